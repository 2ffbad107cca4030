package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

// takeOverReadCount consecutive plain reads start a direct loop, so that a
// connection that mixes reads and writes is not passed back and forth.
const takeOverReadCount = 4

var (
	keysRequestPrefix  = []byte("GET " + keysPath)
	batchRequestPrefix = []byte("GET " + batchPath + "?")
	headerEnd          = []byte("\r\n\r\n")

	parserPool = sync.Pool{New: func() any { return &headerParser{buffered: bufio.NewReaderSize(nil, serverBufferBytes)} }}
)

// directLoop serves a connection's plain reads without http.Server, whose own
// work per request costs several times a hit (journal/http.md). It uses the same
// parser and handlers, and returns the connection at the first other request.
type directLoop struct {
	server     *http.Server
	connection *limitedConn
	// ctx has the values that http.Server gives to a request.
	ctx    context.Context
	writer directWriter
	// lastRequest was parsed from a target followed by lastSuffix: the protocol version and the header lines.
	lastRequest *http.Request
	lastSuffix  []byte
	// input is the unparsed part of buffer.
	input  []byte
	buffer [serverBufferBytes]byte
}

// isPlainRead reports whether request is a valid GET that has no body and keeps the connection.
func isPlainRead(request *http.Request) bool {
	for name := range request.Header {
		// http.Server rejects a space, but http.ReadRequest does not.
		if name == "Expect" || strings.Contains(name, " ") {
			return false
		}
	}
	return request.Method == http.MethodGet && request.Proto == "HTTP/1.1" && !request.Close && request.ContentLength == 0 && request.Host != ""
}

// takeOverReads starts a direct loop for a LimitListener's connection that sends only plain reads.
func takeOverReads(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connection := getConnection(request); connection != nil && !connection.isDirect {
			if connection.plainReadCount++; !isPlainRead(request) {
				connection.plainReadCount = 0
			}
			if connection.plainReadCount >= takeOverReadCount && startDirectLoop(connection, writer, request, next) {
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// startDirectLoop passes request to handler in a new loop, or returns false and leaves it to the caller.
func startDirectLoop(connection *limitedConn, writer http.ResponseWriter, request *http.Request, handler http.Handler) bool {
	if !connection.setDirect(true) {
		return false
	}
	_, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		connection.setDirect(false)
		return false
	}
	received, _ := buffered.Peek(buffered.Reader.Buffered())
	connection.unparsed = append(bytes.Clone(received), connection.unparsed...)
	l := &directLoop{
		server: request.Context().Value(http.ServerContextKey).(*http.Server), connection: connection, ctx: context.WithoutCancel(request.Context()),
		writer: directWriter{connection: connection, header: http.Header{}, output: bufio.NewWriterSize(connection, directOutputBytes)},
	}
	go l.run(request.WithContext(l.ctx), handler)
	return true
}

// setDirect registers or removes the connection's direct loop. It refuses a new one once the listener is closed.
func (c *limitedConn) setDirect(isDirect bool) bool {
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !isDirect:
		l.directLoops.Done()
	case l.isClosed.Load():
		return false
	default:
		l.directLoops.Add(1)
	}
	c.isDirect = isDirect
	return true
}

func (l *directLoop) run(request *http.Request, handler http.Handler) {
	c, isOpen := l.connection, true
	for ; request != nil; handler = l.server.Handler {
		handler.ServeHTTP(&l.writer, request)
		if isOpen = l.writer.finishResponse() && (len(l.input) > 0 || l.receiveInput()); !isOpen {
			break
		}
		request = l.parsePlainRead()
	}
	if !isOpen {
		_ = c.Close()
	}
	if c.setDirect(false); isOpen {
		l.returnConnection()
	}
}

func (l *directLoop) receiveInput() bool {
	c := l.connection
	var deadline time.Time
	if l.server.IdleTimeout > 0 {
		deadline = time.Now().Add(l.server.IdleTimeout)
	}
	// The check follows the new deadline, which may have replaced the one that the listener's Close set.
	if c.SetReadDeadline(deadline) != nil || c.listener.isClosed.Load() {
		return false
	}
	size, _ := c.readInput(l.buffer[:])
	c.recordActivity()
	l.input = l.buffer[:size]
	return size > 0
}

type headerParser struct {
	source   bytes.Reader
	buffered *bufio.Reader
}

// parsePlainRead consumes a complete plain read, or returns nil and consumes nothing.
func (l *directLoop) parsePlainRead() *http.Request {
	if !bytes.HasPrefix(l.input, keysRequestPrefix) && !bytes.HasPrefix(l.input, batchRequestPrefix) {
		return nil
	}
	// Most clients repeat their header lines, so only the target has to be parsed.
	target, suffix, _ := bytes.Cut(l.input[len("GET "):], []byte{' '})
	if l.lastRequest != nil && bytes.HasPrefix(suffix, l.lastSuffix) {
		var err error
		l.lastRequest.RequestURI = string(target)
		if l.lastRequest.URL, err = url.ParseRequestURI(l.lastRequest.RequestURI); err != nil {
			return nil
		}
		l.input = suffix[len(l.lastSuffix):]
		return l.lastRequest
	}
	size := bytes.Index(l.input, headerEnd) + len(headerEnd)
	if size < len(headerEnd) || bytes.Count(l.input[:size], []byte{'\n'}) > maxHeaderLines {
		return nil
	}
	parser := parserPool.Get().(*headerParser)
	defer parserPool.Put(parser)
	parser.source.Reset(l.input[:size])
	parser.buffered.Reset(&parser.source)
	request, err := http.ReadRequest(parser.buffered)
	// Input remains if an empty line that ends with a bare LF ended the header earlier.
	if err != nil || parser.buffered.Buffered()+parser.source.Len() > 0 || !isPlainRead(request) {
		return nil
	}
	l.input = l.input[size:]
	l.lastRequest, l.lastSuffix = request.WithContext(l.ctx), append(l.lastSuffix[:0], suffix[:len(suffix)-len(l.input)]...)
	return l.lastRequest
}

// returnConnection lets the server accept the connection again, with its unparsed input.
func (l *directLoop) returnConnection() {
	c := l.connection
	c.unparsed, c.plainReadCount = append(bytes.Clone(l.input), c.unparsed...), 0
	c.header.reset()
	_ = c.SetDeadline(time.Time{})
	listener := &singleListener{Listener: c.listener, connection: c}
	if _ = l.server.Serve(listener); listener.connection != nil {
		_ = c.Close() // The server is shutting down.
	}
}

// singleListener yields one connection. Its Listener supplies only the address.
type singleListener struct {
	net.Listener
	connection net.Conn
}

func (l *singleListener) Accept() (connection net.Conn, err error) {
	if connection, l.connection = l.connection, nil; connection == nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func (*singleListener) Close() error { return nil }
