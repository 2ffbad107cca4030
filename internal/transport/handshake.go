// Package transport accepts and secures TCP connections. It bounds their number,
// their idle time, and the time and CPU that their TLS handshakes take.
package transport

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"time"
)

// closeNotifyTimeout bounds the write of the alert that ends a TLS connection.
const closeNotifyTimeout = 50 * time.Millisecond

// Handshaker performs TLS handshakes. Any number may wait for the network, but
// they compute on at most half of the threads, one step at a time. The rest wait
// outside the run queue, so a burst of them does not delay requests.
type Handshaker struct{ slots chan struct{} }

// NewHandshaker returns a handshaker for the present GOMAXPROCS.
func NewHandshaker() *Handshaker {
	return &Handshaker{slots: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))}
}

// SecureClient performs the client's handshake on stream. It closes stream on failure.
func (h *Handshaker) SecureClient(ctx context.Context, stream net.Conn, config *tls.Config) (*TLSConn, error) {
	conn, err := h.performHandshake(ctx, stream, config, tls.Client)
	if err != nil {
		_ = stream.Close()
	}
	return conn, err
}

func (h *Handshaker) performHandshake(
	ctx context.Context, stream net.Conn, config *tls.Config, newConn func(net.Conn, *tls.Config) *tls.Conn,
) (*TLSConn, error) {
	records := &recordStream{Conn: stream, handshake: &handshake{ctx: ctx, slots: h.slots}}
	conn := &TLSConn{Conn: newConn(records, config), records: records}
	err := conn.HandshakeContext(ctx)
	records.handshake.releaseSlot()
	records.handshake = nil
	if err != nil {
		return nil, err
	}
	return conn, nil
}

type handshake struct {
	ctx     context.Context
	slots   chan struct{}
	hasSlot bool
}

// acquireSlot returns without a slot once the handshake has been abandoned.
func (h *handshake) acquireSlot() error {
	select {
	case h.slots <- struct{}{}:
		h.hasSlot = true
		return nil
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
}

func (h *handshake) releaseSlot() {
	if h.hasSlot {
		h.hasSlot = false
		<-h.slots
	}
}
