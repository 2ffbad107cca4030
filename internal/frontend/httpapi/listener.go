package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/auth"
)

const (
	// connectionBytes is what net/http holds for a connection: two goroutines,
	// its buffers and a typical request.
	connectionBytes = 24 << 10
	// minEvictionIdleTime is the silence after which a connection without a request can be closed for a new one.
	minEvictionIdleTime = 2 * time.Second
	rejectionTimeout    = 50 * time.Millisecond
	// maxOverflowCount connections past the limit get one request each, so that health checks and metrics still work.
	maxOverflowCount = 16
)

type limitedListener struct {
	net.Listener
	port quota.Port
	// overflow is oldest first. Only Accept uses it.
	overflow []*limitedConn
}

// newLimitedListener admits connections through table, up to half of limit.
func newLimitedListener(listener net.Listener, bufferLimit *frontend.BufferLimit, table *quota.ConnectionTable) *limitedListener {
	return &limitedListener{Listener: listener, port: quota.Port{Table: table, MaxBytes: int(bufferLimit.GetLimitBytes() / 2), MinIdleTime: minEvictionIdleTime}}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &limitedConn{Conn: socket, listener: l, reader: bufio.NewReaderSize(socket, maxBufferedReadBytes), session: new(frontend.Session)}
	if c.slot = l.port.Admit(c.getFixedBytes(), c.startClose); c.slot == nil {
		l.addOverflow(c)
	}
	return c, nil
}

// addOverflow waits until an overflow connection has ended, or until the oldest has had its grace and can be closed.
func (l *limitedListener) addOverflow(added *limitedConn) {
	for ; ; time.Sleep(quota.PollInterval) {
		l.overflow = slices.DeleteFunc(l.overflow, func(c *limitedConn) bool { return c.isClosed.Load() })
		if len(l.overflow) == maxOverflowCount && time.Since(l.overflow[0].overflowedAt) >= quota.AuthenticationGrace {
			l.overflow[0].startClose()
			l.overflow = slices.Delete(l.overflow, 0, 1)
		}
		if len(l.overflow) < maxOverflowCount {
			added.overflowedAt, l.overflow = time.Now(), append(l.overflow, added)
			return
		}
	}
}

// refuseOverflow answers 503 on a connection past the limit.
func refuseOverflow(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		c := getConnection(request)
		if c.slot != nil {
			next(writer, request)
			return
		}
		writeFailure(writer, &frontend.Result{Status: frontend.StatusRefused, RetryAfter: time.Second, Reason: fmt.Sprintf(
			"too many connections: this node's buffer memory, RLIMIT_NOFILE and max_connections allow at most %d", c.listener.port.GetMaxCount(c.getFixedBytes()))})
	}
}

// writeRejection sends a response outside net/http.
func writeRejection(socket net.Conn, status int, body string) {
	_ = socket.SetDeadline(time.Now().Add(rejectionTimeout))
	_, _ = fmt.Fprintf(socket, "HTTP/1.1 %d %s\r\nCache-Control: no-store\r\nContent-Type: text/plain; charset=utf-8\r\n"+
		"Content-Length: %d\r\nConnection: close\r\n\r\n%s", status, http.StatusText(status), len(body), body)
}

type limitedConn struct {
	net.Conn
	listener *limitedListener
	// slot is nil for an overflow connection, which has overflowedAt instead.
	slot         *quota.Slot
	overflowedAt time.Time
	isClosed     atomic.Bool
	session      *frontend.Session
	// isInRequest is true from the start of a handler until its response has been sent.
	isInRequest atomic.Bool
	// headerLineCount counts the lines received since then.
	headerLineCount atomic.Int64
	// hasTransferEncoding is true if one of those lines is a Transfer-Encoding header.
	hasTransferEncoding atomic.Bool
	pendingQueue        frontend.InputQueue
	// readBytes counts the input that net/http has taken, and requestOffset what it had taken before the current request.
	readBytes     atomic.Int64
	requestOffset int64
	// respondedAt is the end of the previous request, or 0.
	respondedAt clock.Instant
	// hadInputAtWrite is true if the socket had unread bytes before the latest Write.
	hadInputAtWrite bool
	progress        writeProgress

	// Only Read uses the fields below. linePrefix[:linePrefixBytes] starts the current header line.
	reader          *bufio.Reader
	linePrefix      [len(transferEncodingPrefix)]byte
	linePrefixBytes int
}

func (c *limitedConn) getFixedBytes() int {
	return connectionBytes + c.listener.port.Table.ComputeTLSCharge(transport.GetTLSBytes(c.Conn))
}

// CloseWrite lets net/http send FIN before it closes a connection with an unread body.
func (c *limitedConn) CloseWrite() error {
	if halfCloser, canHalfClose := c.Conn.(interface{ CloseWrite() error }); canHalfClose {
		return halfCloser.CloseWrite()
	}
	return nil
}

func (c *limitedConn) Close() error {
	c.isClosed.Store(true)
	if c.slot != nil {
		c.slot.Release()
	}
	return c.Conn.Close()
}

// startClose does not wait for the alert that ends TLS.
func (c *limitedConn) startClose() { go func() { _ = c.Close() }() }

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	if slot := connection.(*limitedConn).slot; slot != nil {
		ctx = auth.WithAccessObserver(ctx, slot.MarkAuthenticated)
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(request *http.Request) *limitedConn {
	return request.Context().Value(connectionKey{}).(*limitedConn)
}

func getSession(request *http.Request) *frontend.Session { return getConnection(request).session }

func markRequestStart(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		c := getConnection(request)
		c.isInRequest.Store(true)
		c.advanceQueue()
		if c.slot != nil {
			c.slot.MarkBusy()
		} else {
			response.Header().Set("Connection", "close")
		}
		next.ServeHTTP(response, request)
	})
}

func markRequestEnd(socket net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		connection := socket.(*limitedConn)
		connection.headerLineCount.Store(0)
		connection.hasTransferEncoding.Store(false)
		connection.isInRequest.Store(false)
		connection.respondedAt = clock.Now()
		connection.endQueue()
		if connection.slot != nil {
			connection.slot.MarkIdle(connection.listener.port.Table.ReadClock())
		}
	}
}
