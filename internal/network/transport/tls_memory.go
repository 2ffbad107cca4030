package transport

import "net"

const (
	// tlsStateBytes is what crypto/tls holds for a connection, apart from its input buffer.
	tlsStateBytes = 5 << 10
	// initialInputBytes of the input buffer are a part of a connection's fixed cost.
	initialInputBytes = 2 << 10
)

// GetTLSBytes returns the fixed memory of the TLS of an accepted connection, which its server reserves. It is 0 without TLS.
func GetTLSBytes(conn net.Conn) int {
	if _, isTLS := conn.(*TLSConn); isTLS {
		return tlsStateBytes + initialInputBytes
	}
	return 0
}

// ObserveTLSGrowth makes the reads of conn report each growth of its TLS memory beyond GetTLSBytes. Call it before the first read.
// crypto/tls grows its input buffer to fit a record, which cannot be refused, and keeps that size until the connection ends.
func ObserveTLSGrowth(conn net.Conn, onGrowth func(addedBytes int)) {
	if secured, isTLS := conn.(*TLSConn); isTLS {
		input := &secured.records.input
		input.onGrowth = onGrowth
		if input.addedBytes > 0 {
			onGrowth(input.addedBytes)
		}
	}
}

// inputEstimate follows the size of the input buffer of crypto/tls, whose free part is the destination of each read.
type inputEstimate struct {
	// addedBytes is the size beyond initialInputBytes.
	addedBytes int
	onGrowth   func(addedBytes int)
}

func (e *inputEstimate) recordRead(destinationBytes int) {
	if growth := destinationBytes - initialInputBytes - e.addedBytes; growth > 0 {
		e.addedBytes += growth
		if e.onGrowth != nil {
			e.onGrowth(growth)
		}
	}
}
