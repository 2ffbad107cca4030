package httpapi

import (
	"fmt"
	"io"
	"net/http"
)

const (
	// maxHeaderLines bounds a request's header map. net/http limits only bytes, and
	// a line of 4 bytes takes about 100 bytes of heap.
	maxHeaderLines = 100
	// serverBufferBytes is the size of net/http's read buffer.
	serverBufferBytes = 4 << 10
	// maxBufferedReadBytes is the size of the buffer from which net/http gets single lines.
	maxBufferedReadBytes = 512
)

// Read answers 431 once a header is incomplete after maxHeaderLines lines.
// It checks the lines of earlier reads only: those are all
// header lines if net/http reads again before it calls the handler.
func (c *limitedConn) Read(destination []byte) (int, error) {
	// net/http starts a read of one byte, to detect a disconnect, just before the handler.
	isInHeader := !c.isInRequest.Load() && len(destination) > 1
	if lineCount := c.headerLineCount.Load(); isInHeader && lineCount > maxHeaderLines {
		writeRejection(c.Conn, http.StatusRequestHeaderFieldsTooLarge,
			fmt.Sprintf("request header has at least %d lines, expected at most %d\n", lineCount, maxHeaderLines))
		_ = c.CloseWrite()
		return 0, io.EOF
	}
	size, err := c.readLine(destination)
	c.readBytes.Add(int64(size))
	c.recordLine(destination[:size], isInHeader || len(destination) == 1)
	return size, err
}
