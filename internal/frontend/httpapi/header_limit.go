package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
)

const (
	// maxHeaderLines bounds a request's header map. net/http limits only bytes, and
	// a line of 4 bytes takes about 100 bytes of heap.
	maxHeaderLines = 100
	// serverBufferBytes is the size of net/http's read buffer.
	serverBufferBytes = 4 << 10
	// maxBufferedReadBytes bounds the lines that net/http parses before the next check.
	maxBufferedReadBytes = 512
)

// headerLimit counts the lines that a connection receives between two handlers.
type headerLimit struct {
	isInRequest atomic.Bool
	lineCount   atomic.Int64
}

func (l *headerLimit) reset() {
	l.lineCount.Store(0)
	l.isInRequest.Store(false)
}

// LimitHeaderLines makes server answer 431 once a request's header is incomplete
// after maxHeaderLines lines. Call it after setting server.Handler. It applies to
// the connections of a LimitListener.
func LimitHeaderLines(server *http.Server) {
	next := server.Handler
	server.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if connection := getConnection(request); connection != nil {
			connection.header.isInRequest.Store(true)
		}
		next.ServeHTTP(response, request)
	})
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		if connection, isLimited := socket.(*limitedConn); isLimited && state == http.StateIdle {
			connection.header.reset()
		}
	}
}

// readWithinHeaderLimit judges the lines of earlier reads only: those are all
// header lines if net/http reads again before it calls the handler.
func (c *limitedConn) readWithinHeaderLimit(destination []byte) (int, error) {
	// net/http starts a read of one byte, to detect a disconnect, just before the handler.
	isInHeader := !c.header.isInRequest.Load() && len(destination) > 1
	if lineCount := c.header.lineCount.Load(); isInHeader && lineCount > maxHeaderLines {
		writeRejection(c.Conn, http.StatusRequestHeaderFieldsTooLarge, "",
			fmt.Sprintf("request header has at least %d lines, expected at most %d\n", lineCount, maxHeaderLines))
		_ = c.CloseWrite()
		return 0, io.EOF
	}
	if len(destination) <= serverBufferBytes {
		destination = destination[:min(len(destination), maxBufferedReadBytes)]
	}
	size, err := c.readInput(destination)
	if isInHeader {
		c.header.lineCount.Add(int64(bytes.Count(destination[:size], []byte{'\n'})))
	}
	return size, err
}
