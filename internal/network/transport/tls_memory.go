package transport

import "net"

const (
	// tlsStateBytes is what crypto/tls holds for a connection, apart from its input buffer.
	tlsStateBytes = 5 << 10
	// maxInputBufferBytes bounds that buffer while reads end with their record. crypto/tls doubles
	// it when a record does not fit, and keeps that size until the connection ends.
	maxInputBufferBytes = 2 * maxRecordBytes
)

// GetTLSBytes returns the most memory that TLS takes for a connection of a listener with HasBufferLimit. It is 0 without TLS.
func GetTLSBytes(conn net.Conn) int {
	if _, isTLS := conn.(*TLSConn); isTLS {
		return tlsStateBytes + maxInputBufferBytes
	}
	return 0
}
