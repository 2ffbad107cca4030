package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
)

const (
	// connectionBytes is what net/http holds for a connection: two goroutines,
	// its buffers and a typical request.
	connectionBytes = 24 << 10
	// minEvictionIdleTime is the silence after which a connection without a request can be closed for a new one.
	minEvictionIdleTime = 2 * time.Second
	rejectionTimeout    = 50 * time.Millisecond
)

// processStart is the origin of activity times. Unlike clock.Now, time.Since needs no system call.
var processStart = time.Now()

type limitedListener struct {
	net.Listener
	account            quota.Account
	maxConnectionCount int

	mutex       sync.Mutex
	connections map[*limitedConn]struct{}
}

// newLimitedListener reserves each connection's memory in budget, up to half of it.
// Past that, a new connection replaces the one that has been idle longest, or gets a 503.
func newLimitedListener(listener net.Listener, budget *frontend.BufferBudget) *limitedListener {
	return &limitedListener{
		Listener: listener, account: quota.Account{Budget: budget.ForConnections()},
		maxConnectionCount: int(budget.GetLimitBytes() / 2 / connectionBytes), connections: map[*limitedConn]struct{}{},
	}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		connection := &limitedConn{Conn: socket, listener: l, reader: bufio.NewReaderSize(socket, maxBufferedReadBytes)}
		connection.recordActivity()
		if l.admitConnection(connection) || l.evictIdleConnection() && l.admitConnection(connection) {
			return connection, nil
		}
		writeRejection(socket, http.StatusServiceUnavailable, "Retry-After: 1\r\nLodestar-Retry-After-Ms: 1000\r\n",
			fmt.Sprintf("too many connections: this node's buffer memory allows at most %d\n", l.maxConnectionCount))
		_ = socket.Close()
	}
}

// writeRejection sends a response outside net/http. Each line of extraHeader ends with CRLF.
func writeRejection(socket net.Conn, status int, extraHeader, body string) {
	_ = socket.SetDeadline(time.Now().Add(rejectionTimeout))
	_, _ = fmt.Fprintf(socket, "HTTP/1.1 %d %s\r\n%sCache-Control: no-store\r\nContent-Type: text/plain; charset=utf-8\r\n"+
		"Content-Length: %d\r\nConnection: close\r\n\r\n%s", status, http.StatusText(status), extraHeader, len(body), body)
}

func (l *limitedListener) admitConnection(connection *limitedConn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) >= l.maxConnectionCount || !l.account.Reserve(connectionBytes) {
		return false
	}
	l.connections[connection] = struct{}{}
	return true
}

func (l *limitedListener) evictIdleConnection() bool {
	var oldest *limitedConn
	oldestActiveAt := int64(time.Since(processStart) - minEvictionIdleTime)
	l.mutex.Lock()
	for connection := range l.connections {
		if activeAt := connection.activeAt.Load(); activeAt < oldestActiveAt && !connection.isInRequest.Load() {
			oldest, oldestActiveAt = connection, activeAt
		}
	}
	l.mutex.Unlock()
	if oldest != nil {
		_ = oldest.Close()
	}
	return oldest != nil
}

type limitedConn struct {
	net.Conn
	listener *limitedListener
	activeAt atomic.Int64
	session  frontend.Session
	// isInRequest is true from the start of a handler until its response has been sent.
	isInRequest atomic.Bool
	// headerLineCount counts the lines received since then.
	headerLineCount atomic.Int64
	// hasTransferEncoding is true if one of those lines is a Transfer-Encoding header.
	hasTransferEncoding atomic.Bool

	// Only Read uses the fields below. linePrefix[:linePrefixBytes] starts the current header line.
	reader          *bufio.Reader
	linePrefix      [len(transferEncodingPrefix)]byte
	linePrefixBytes int
}

func (c *limitedConn) recordActivity() { c.activeAt.Store(int64(time.Since(processStart))) }

func (c *limitedConn) Read(destination []byte) (int, error) {
	size, err := c.readWithinHeaderLimit(destination)
	if size > 0 {
		c.recordActivity()
	}
	return size, err
}

func (c *limitedConn) Write(data []byte) (int, error) {
	c.recordActivity()
	return c.Conn.Write(data)
}

// CloseWrite lets net/http send FIN before it closes a connection with an unread body.
func (c *limitedConn) CloseWrite() error {
	if halfCloser, canHalfClose := c.Conn.(interface{ CloseWrite() error }); canHalfClose {
		return halfCloser.CloseWrite()
	}
	return nil
}

func (c *limitedConn) Close() error {
	l := c.listener
	l.mutex.Lock()
	if _, isOpen := l.connections[c]; isOpen {
		delete(l.connections, c)
		l.account.Release(connectionBytes)
	}
	l.mutex.Unlock()
	return c.Conn.Close()
}

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(request *http.Request) *limitedConn {
	return request.Context().Value(connectionKey{}).(*limitedConn)
}

func getSession(request *http.Request) *frontend.Session { return &getConnection(request).session }

func markRequestStart(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		getConnection(request).isInRequest.Store(true)
		next.ServeHTTP(response, request)
	})
}

func markRequestEnd(socket net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		connection := socket.(*limitedConn)
		connection.headerLineCount.Store(0)
		connection.hasTransferEncoding.Store(false)
		connection.isInRequest.Store(false)
	}
}
