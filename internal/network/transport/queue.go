package transport

import (
	"context"
	"net"
)

// Queue is a net.Listener whose connections come from Push.
type Queue struct {
	address net.Addr
	conns   chan net.Conn
	ctx     context.Context
	cancel  context.CancelFunc
}

// NewQueue returns a queue whose Addr is address.
func NewQueue(address net.Addr) *Queue {
	ctx, cancel := context.WithCancel(context.Background())
	return &Queue{address: address, conns: make(chan net.Conn), ctx: ctx, cancel: cancel}
}

// Push waits until Accept takes conn. After Close, it closes conn.
func (q *Queue) Push(conn net.Conn) {
	select {
	case q.conns <- conn:
	case <-q.ctx.Done():
		_ = conn.Close()
	}
}

// Accept implements net.Listener.
func (q *Queue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Addr implements net.Listener.
func (q *Queue) Addr() net.Addr { return q.address }

// Close implements net.Listener.
func (q *Queue) Close() error {
	q.cancel()
	return nil
}
