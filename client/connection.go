package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
)

const (
	// connectTimeout bounds a dial with its handshake.
	connectTimeout = 2 * time.Second
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	// With many nodes down, the redial delay grows by redialSpacing for each, up
	// to maxSpacedRedialDelay.
	redialSpacing        = 8 * time.Millisecond
	maxSpacedRedialDelay = time.Second
)

// startLink adds a link to member. It requires Client.mutex.
func (c *Client) startLink(member wire.Member) *link {
	ctx, stop := context.WithCancel(c.lifetime)
	l := &link{member: member, schedule: &c.schedule, stop: stop, attempted: make(chan struct{})}
	c.links = append(c.links, l)
	c.goroutines.Go(func() { c.runLink(ctx, l) })
	return l
}

// runLink keeps l connected until ctx ends.
func (c *Client) runLink(ctx context.Context, l *link) {
	markAttempted := sync.OnceFunc(func() { close(l.attempted) })
	for delay := minRedialDelay; ctx.Err() == nil; delay = min(2*delay, c.getMaxRedialDelay()) {
		if connection, err := c.openConnection(ctx, l.member.Region, l.member.RESPAddr, l.markReceived); err == nil {
			c.serveConnection(ctx, l, connection, markAttempted)
			if time.Since(connection.openedAt) > maxRedialDelay {
				delay = minRedialDelay
			}
		} else {
			c.recordConnectFailure(l, err)
		}
		markAttempted()
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
		}
	}
	markAttempted()
	c.mutex.Lock()
	defer c.unlock()
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
}

func (c *Client) getMaxRedialDelay() time.Duration {
	c.mutex.Lock()
	defer c.unlock()
	unusableCount := len(c.links) - len(c.routes.localLinks[healthResponsive]) - len(c.routes.remoteLinks[healthResponsive])
	return min(max(maxRedialDelay, time.Duration(unusableCount)*redialSpacing), maxSpacedRedialDelay)
}

func (l *link) markReceived() { l.hasReceived.Store(true) }

// connection is an upgraded connection to a node.
type connection struct {
	net.Conn
	// socket is Conn without TLS.
	socket      net.Conn
	writer      writer
	onRead      func()
	frames      *native.FrameReader
	hello       native.Hello
	openedAt    time.Time
	roundTrip   time.Duration
	credentials *native.Credentials
}

// Read reports progress, so that a large reply does not look like a stall.
func (c *connection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.onRead()
	return size, err
}

func (c *Client) openConnection(ctx context.Context, region, hostPort string, onRead func()) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := c.options.Dial(ctx, region, hostPort)
	if err != nil {
		return nil, err
	}
	socket := conn
	if c.options.TLSConfig != nil {
		if conn, err = startTLS(ctx, conn, c.options.TLSConfig, hostPort); err != nil {
			return nil, err
		}
	}
	connection := &connection{
		Conn: conn, socket: socket, writer: writer{start: make(chan struct{}, 1)},
		onRead: onRead, openedAt: time.Now(), credentials: c.credentials.Load(),
	}
	if connection.frames, connection.hello, err = native.Upgrade(ctx, connection, *connection.credentials); err != nil {
		_ = conn.Close()
		if rejection, isRejected := errors.AsType[*native.RejectionError](err); isRejected {
			err = &AuthError{Reason: rejection.Line}
		}
		return nil, err
	}
	connection.roundTrip = time.Since(connection.openedAt)
	return connection, nil
}

// tlsConn closes the socket without the TLS closure alert, whose write can block
// on a paused node. Frames carry their own sizes, so a truncation is detected.
type tlsConn struct{ *tls.Conn }

func (c tlsConn) Close() error { return c.NetConn().Close() }

// startTLS performs the handshake on conn, and closes conn if that fails.
func startTLS(ctx context.Context, conn net.Conn, config *tls.Config, hostPort string) (net.Conn, error) {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(hostPort) // Dial has accepted hostPort.
	}
	secured := tlsConn{tls.Client(conn, config)}
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", hostPort, err)
	}
	return secured, nil
}

func (c *Client) attachConnection(l *link, connection *connection, reset context.CancelFunc) {
	c.mutex.Lock()
	defer c.unlock()
	now := time.Now()
	l.isConnected, l.reset, l.nodeName, l.status = true, reset, &connection.hello.Member.Name, connection.hello.Status
	l.credentials, l.connectError, l.isRotating = connection.credentials, nil, false
	l.socket, l.writer = connection.socket, &connection.writer
	l.roundTrip, l.isPingPending = connection.roundTrip, false
	// The handshake may have waited for a paused node; the first pong corrects roundTrip.
	l.requestPing(now, 0)
	c.updateHealth(l, now)
	c.releaseParked()
}

// serveConnection returns once the connection has failed and its operations have moved.
func (c *Client) serveConnection(ctx context.Context, l *link, connection *connection, onAttached func()) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	c.attachConnection(l, connection, cancel)
	onAttached()
	var writer sync.WaitGroup
	writer.Go(func() { c.writeBatches(ctx, l, &connection.writer, connection) })
	err := c.readFrames(l, connection.frames)
	c.mutex.Lock()
	c.handleDisconnect(l, err)
	c.unlock()
	cancel()
	_ = connection.Close()
	writer.Wait()
}
