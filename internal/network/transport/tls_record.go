package transport

import "encoding/binary"

const (
	recordHeaderBytes = 5
	// readAheadBytes is the size of a read that starts at a record's boundary.
	readAheadBytes = 1 << 10
)

// recordCursor follows the framing of received TLS records, so that a read can end with its record. crypto/tls
// fills its input buffer, and doubles it if a full record then starts near its end. An empty buffer is reused instead.
type recordCursor struct {
	// header[:headerBytes] is an incomplete header.
	header      [recordHeaderBytes]byte
	headerBytes int
	// remainingBytes is the unread part of the current record's body.
	remainingBytes int
}

func (c *recordCursor) getReadLimit() int {
	switch {
	case c.remainingBytes > 0:
		return c.remainingBytes
	case c.headerBytes > 0:
		return recordHeaderBytes - c.headerBytes
	}
	return readAheadBytes
}

func (c *recordCursor) advance(received []byte) {
	for len(received) > 0 {
		bodyBytes := min(c.remainingBytes, len(received))
		copiedBytes := copy(c.header[c.headerBytes:], received[bodyBytes:])
		c.remainingBytes, c.headerBytes, received = c.remainingBytes-bodyBytes, c.headerBytes+copiedBytes, received[bodyBytes+copiedBytes:]
		if c.headerBytes == recordHeaderBytes {
			c.headerBytes, c.remainingBytes = 0, int(binary.BigEndian.Uint16(c.header[recordHeaderBytes-2:]))
		}
	}
}
