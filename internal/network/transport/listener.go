package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/network/rawsocket"
)

const (
	// idleChecksPerTimeout divides the idle timeout into checks. Counting them lets
	// a process that was paused read its sockets before it judges its peers.
	idleChecksPerTimeout = 8
	acceptRetryDelay     = 50 * time.Millisecond
)

// The reasons for which a listener closes a connection.
const (
	DropLimit     = "limit"
	DropIdle      = "idle"
	DropHandshake = "handshake"
)

// Options configure a Listener.
type Options struct {
	// MaxConnectionCount bounds the open connections. It is required.
	MaxConnectionCount int
	// DescriptorLimit is set for a client port. At that limit, further connections wait in the kernel's queue.
	DescriptorLimit *DescriptorLimit
	// IdleTimeout closes a connection that sends nothing. It is 0 if the protocol's server does that.
	IdleTimeout time.Duration
	// OnDrop reports a connection that the listener closed. It is required.
	OnDrop func(reason string, peer net.Addr, cause error)

	// GetTLSConfig returns the configuration of a new connection. It is nil for
	// plain TCP, and otherwise the next three fields are required.
	GetTLSConfig     func() *tls.Config
	Handshaker       *Handshaker
	HandshakeTimeout time.Duration
	// MaxHandshakeCount bounds the handshakes in progress. A further one waits, and
	// replaces those whose peers are silent.
	MaxHandshakeCount int
	// PlaintextReply is sent to a client that does not speak TLS.
	PlaintextReply string
	// HasBufferLimit keeps each connection within GetTLSBytes: it batches no writes, and its reads end with their record.
	HasBufferLimit bool
}

// Listener is a net.Listener. With TLS, Accept returns a *TLSConn.
type Listener struct {
	*Queue
	source  net.Listener
	options Options

	mutex   sync.Mutex // guards the fields below
	sockets map[*socket]struct{}
	// handshakes holds how long each has kept other connections waiting for its peer.
	handshakes map[*socket]time.Duration
}

// NewListener takes over source, which is a *net.TCPListener or a *net.UnixListener.
func NewListener(source net.Listener, options Options) *Listener {
	l := &Listener{Queue: NewQueue(source.Addr()), source: source, options: options, sockets: map[*socket]struct{}{}, handshakes: map[*socket]time.Duration{}}
	go l.acceptSockets()
	if options.IdleTimeout > 0 {
		go l.closeIdleSockets()
	}
	return l
}

// Close stops accepting. The connections that Accept has returned stay open.
func (l *Listener) Close() error { return errors.Join(l.source.Close(), l.Queue.Close()) }

func (l *Listener) acceptSockets() {
	for acceptIndex := uint64(0); ; acceptIndex++ {
		accepted, err := l.acceptWithinLimit()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			l.options.OnDrop(DropLimit, l.Addr(), err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		s := &socket{Conn: multiplex.NewConn(accepted.(rawsocket.Socket)), listener: l, acceptIndex: acceptIndex}
		switch err := l.admitSocket(s); {
		case err != nil:
			l.dropSocket(s, DropLimit, err)
		case l.options.GetTLSConfig == nil:
			l.Push(s)
		default:
			l.registerHandshake(s)
			go l.secureSocket(s)
		}
	}
}

// acceptWithinLimit reserves the connection's descriptor, until releaseDescriptor.
func (l *Listener) acceptWithinLimit() (net.Conn, error) {
	if limit := l.options.DescriptorLimit; limit != nil && limit.sockets.Acquire(l.ctx, 1) != nil {
		return nil, net.ErrClosed
	}
	accepted, err := l.source.Accept()
	if err != nil {
		l.releaseDescriptor()
	}
	return accepted, err
}

func (l *Listener) releaseDescriptor() {
	if limit := l.options.DescriptorLimit; limit != nil {
		limit.sockets.Release(1)
	}
}

func (l *Listener) admitSocket(s *socket) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.sockets) >= l.options.MaxConnectionCount {
		return fmt.Errorf("%d connections are open, which is the limit", len(l.sockets))
	}
	l.sockets[s] = struct{}{}
	return nil
}

func (l *Listener) secureSocket(s *socket) {
	ctx, cancel := context.WithTimeout(l.ctx, l.options.HandshakeTimeout)
	defer cancel()
	s.isInHandshake = true
	conn, err := l.options.Handshaker.performHandshake(ctx, &recordStream{Conn: s, hasBufferLimit: l.options.HasBufferLimit}, l.options.GetTLSConfig(), tls.Server)
	s.isInHandshake = false
	defer l.removeHandshake(s) // The limit also bounds the connections that await Accept.
	if header, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && header.Conn != nil {
		_, _ = io.WriteString(s, l.options.PlaintextReply)
	}
	switch {
	case err == nil:
		l.Push(conn)
	case errors.Is(err, io.EOF): // A load balancer's TCP check.
		_ = s.Close()
	default:
		l.dropSocket(s, DropHandshake, err)
	}
}

func (l *Listener) dropSocket(s *socket, reason string, cause error) {
	l.options.OnDrop(reason, s.RemoteAddr(), cause)
	_ = s.Close()
}

func (l *Listener) closeIdleSockets() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-time.After(l.options.IdleTimeout / idleChecksPerTimeout):
		}
		var idle []*socket
		l.mutex.Lock()
		for s := range l.sockets {
			if s.silentCheckCount.Add(1) > idleChecksPerTimeout {
				idle = append(idle, s)
			}
		}
		l.mutex.Unlock()
		for _, s := range idle {
			l.dropSocket(s, DropIdle, fmt.Errorf("nothing was received for %v", l.options.IdleTimeout))
		}
	}
}
