package httpapi

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/frontend"
)

const (
	// connectionBytes is what net/http holds for a connection: two goroutines,
	// its buffers and a typical request.
	connectionBytes = 24 << 10
	// minEvictionIdleTime is the silence after which a connection can be closed
	// for a new one. It exceeds the default request timeout.
	minEvictionIdleTime = 2 * time.Second
	rejectionTimeout    = 50 * time.Millisecond
	// drainTimeout bounds the wait of Close for a client that does not read.
	drainTimeout = 2 * time.Second
)

// processStart is the origin of activity times. Unlike clock.Now, time.Since needs no system call.
var processStart = time.Now()

type limitedListener struct {
	net.Listener
	budget             *frontend.BufferBudget
	maxConnectionCount int

	mutex       sync.Mutex
	connections map[*limitedConn]struct{}
	// isClosed is set under mutex. directLoops counts the connections that net/http does not track.
	isClosed    atomic.Bool
	directLoops sync.WaitGroup
}

// LimitListener reserves each connection's memory in budget, up to half of it.
// Past that, a new connection replaces the one that has been idle longest, or gets a 503.
func LimitListener(listener net.Listener, budget *frontend.BufferBudget) net.Listener {
	return &limitedListener{
		Listener: listener, budget: budget, maxConnectionCount: int(budget.GetLimitBytes() / 2 / connectionBytes),
		connections: map[*limitedConn]struct{}{},
	}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		connection := &limitedConn{Conn: socket, listener: l}
		connection.recordActivity()
		if l.admitConnection(connection) || l.evictIdleConnection() && l.admitConnection(connection) {
			return connection, nil
		}
		writeRejection(socket, http.StatusServiceUnavailable, "Retry-After: 1\r\nLodestar-Retry-After-Ms: 1000\r\n",
			fmt.Sprintf("too many connections: this node's buffer memory allows at most %d\n", l.maxConnectionCount))
		_ = socket.Close()
	}
}

// Close also ends the direct loops, after the responses that they are sending.
func (l *limitedListener) Close() error {
	err := l.Listener.Close()
	l.mutex.Lock()
	l.isClosed.Store(true)
	for connection := range l.connections {
		if connection.isDirect {
			_ = connection.SetReadDeadline(time.Now())
			defer time.AfterFunc(drainTimeout, func() { _ = connection.Close() }).Stop()
		}
	}
	l.mutex.Unlock()
	l.directLoops.Wait()
	return err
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
	if len(l.connections) >= l.maxConnectionCount || !l.budget.Reserve(connectionBytes) {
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
		if activeAt := connection.activeAt.Load(); activeAt < oldestActiveAt {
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
	header   headerLimit

	// plainReadCount counts the consecutive plain reads that net/http has served.
	plainReadCount int
	// isDirect is true while a direct loop owns the connection. It is set under the listener's mutex.
	isDirect bool
	// unparsed is the input that a direct loop left for net/http.
	unparsed []byte
}

func (c *limitedConn) readInput(destination []byte) (int, error) {
	if len(c.unparsed) == 0 {
		return c.Conn.Read(destination)
	}
	size := copy(destination, c.unparsed)
	if c.unparsed = c.unparsed[size:]; len(c.unparsed) == 0 {
		c.unparsed = nil
	}
	return size, nil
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
		l.budget.Release(connectionBytes)
	}
	l.mutex.Unlock()
	return c.Conn.Close()
}

// connectionAddr carries a connection to its handlers, which see only its local address.
type connectionAddr struct {
	net.Addr
	connection *limitedConn
}

func (c *limitedConn) LocalAddr() net.Addr {
	return connectionAddr{Addr: c.Conn.LocalAddr(), connection: c}
}

// getConnection returns the request's connection, or nil without LimitListener.
func getConnection(request *http.Request) *limitedConn {
	address, _ := request.Context().Value(http.LocalAddrContextKey).(connectionAddr)
	return address.connection
}

// getSession returns the session of the request's connection, or nil without LimitListener.
func getSession(request *http.Request) *frontend.Session {
	if connection := getConnection(request); connection != nil {
		return &connection.session
	}
	return nil
}
