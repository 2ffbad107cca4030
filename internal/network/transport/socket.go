package transport

import (
	"sync/atomic"

	"example.com/lodestar/internal/network/multiplex"
)

// socket is an accepted connection that its listener tracks.
type socket struct {
	*multiplex.Conn
	listener *Listener
	// silentCheckCount counts the idle checks since the last read.
	silentCheckCount atomic.Int32
	isClosed         atomic.Bool
	// isAwaitingPeer is true before the handshake, and during each Read of it.
	isAwaitingPeer atomic.Bool
	isInHandshake  bool
	// hasHandshakeInput is false until the handshake has read a byte.
	hasHandshakeInput atomic.Bool
	// acceptIndex rises in the order in which the connections arrived.
	acceptIndex uint64
}

func (s *socket) Read(destination []byte) (int, error) {
	if s.isInHandshake {
		s.isAwaitingPeer.Store(true)
		defer s.isAwaitingPeer.Store(false)
	}
	size, err := s.Conn.Read(destination)
	if size > 0 && s.isInHandshake {
		s.hasHandshakeInput.Store(true)
	}
	if size > 0 && s.silentCheckCount.Load() != 0 {
		s.silentCheckCount.Store(0)
	}
	return size, err
}

func (s *socket) Close() error {
	l := s.listener
	l.mutex.Lock()
	delete(l.sockets, s)
	l.mutex.Unlock()
	if !s.isClosed.Swap(true) {
		defer l.releaseDescriptor()
	}
	return s.Conn.Close()
}
