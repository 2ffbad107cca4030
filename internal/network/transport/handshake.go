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

const (
	// closeNotifyTimeout bounds the write of the alert that ends a TLS connection.
	closeNotifyTimeout = 50 * time.Millisecond
	// A slot pauses for handshakePause after each handshakeQuantum of computation.
	// Go polls the network promptly only when no goroutine is runnable, so without
	// the pause, requests wait behind a whole burst of handshakes.
	handshakeQuantum = 3 * time.Millisecond
	handshakePause   = time.Millisecond
)

// Handshaker performs TLS handshakes. Any number may wait for the network, but
// they compute on at most half of the threads, one step at a time. The rest wait
// outside the run queue.
type Handshaker struct {
	// slots holds each free slot, as the time that it has computed since its last pause.
	slots chan time.Duration
}

// NewHandshaker returns a handshaker for the present GOMAXPROCS.
func NewHandshaker() *Handshaker {
	h := &Handshaker{slots: make(chan time.Duration, max(runtime.GOMAXPROCS(0)/2, 1))}
	for range cap(h.slots) {
		h.slots <- 0
	}
	return h
}

// SecureClient performs the client's handshake on stream. It closes stream on failure.
func (h *Handshaker) SecureClient(ctx context.Context, stream net.Conn, config *tls.Config) (*TLSConn, error) {
	conn, err := h.performHandshake(ctx, &recordStream{Conn: stream}, config, tls.Client)
	if err != nil {
		_ = stream.Close()
	}
	return conn, err
}

func (h *Handshaker) performHandshake(
	ctx context.Context, records *recordStream, config *tls.Config, newConn func(net.Conn, *tls.Config) *tls.Conn,
) (*TLSConn, error) {
	records.handshake = &handshake{ctx: ctx, slots: h.slots}
	conn := &TLSConn{Conn: newConn(records, config), records: records}
	err := records.handshake.acquireSlot()
	if err == nil {
		err = conn.HandshakeContext(ctx)
	}
	records.handshake.releaseSlot()
	records.handshake = nil
	if err != nil {
		return nil, err
	}
	return conn, nil
}

type handshake struct {
	ctx           context.Context
	slots         chan time.Duration
	hasSlot       bool
	receivedBytes int
	// computingSince is the time of acquireSlot, less the slot's earlier computation.
	computingSince time.Time
}

// acquireSlot fails once the handshake has been abandoned.
func (h *handshake) acquireSlot() error {
	select {
	case computeTime := <-h.slots:
		h.hasSlot, h.computingSince = true, time.Now().Add(-computeTime)
		return nil
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
}

func (h *handshake) releaseSlot() {
	if !h.hasSlot {
		return
	}
	h.hasSlot = false
	if computeTime := time.Since(h.computingSince); computeTime < handshakeQuantum {
		h.slots <- computeTime
	} else {
		time.AfterFunc(handshakePause, func() { h.slots <- 0 })
	}
}
