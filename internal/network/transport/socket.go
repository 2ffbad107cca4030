package transport

import (
	"errors"
	"sync/atomic"

	"example.com/lodestar/internal/network/multiplex"
)

// tlsStateBytes is what crypto/tls holds for a connection, apart from its input buffer.
const tlsStateBytes = 5 << 10

var errBudgetExhausted = errors.New("buffer memory of client connections is exhausted")

// socket is an accepted connection that its listener tracks.
type socket struct {
	*multiplex.Conn
	listener *Listener
	// silentCheckCount counts the idle checks since the last read.
	silentCheckCount atomic.Int32
	// isAwaitingPeer is true during a Read of the handshake.
	isAwaitingPeer atomic.Bool
	isInHandshake  bool
	// largestReadBytes is accessed only by Read. It estimates the input buffer of crypto/tls.
	largestReadBytes int
	// reservedBytes is guarded by the listener's mutex.
	reservedBytes int
}

func (s *socket) Read(destination []byte) (int, error) {
	if growth := len(destination) - s.largestReadBytes; growth > 0 && s.listener.isChargingTLS() {
		if !s.reserveBytes(growth) {
			return 0, errBudgetExhausted
		}
		s.largestReadBytes = len(destination)
	}
	if s.isInHandshake {
		s.isAwaitingPeer.Store(true)
		defer s.isAwaitingPeer.Store(false)
	}
	size, err := s.Conn.Read(destination)
	if size > 0 && s.silentCheckCount.Load() != 0 {
		s.silentCheckCount.Store(0)
	}
	return size, err
}

func (s *socket) reserveBytes(size int) bool {
	l := s.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isOpen := l.sockets[s]; !isOpen {
		return true // The next system call reports that it is closed.
	}
	if !l.account.Reserve(size) {
		return false
	}
	s.reservedBytes += size
	return true
}

func (s *socket) Close() error {
	l := s.listener
	l.mutex.Lock()
	delete(l.sockets, s)
	if s.reservedBytes > 0 {
		l.account.Release(s.reservedBytes)
		s.reservedBytes = 0
	}
	l.mutex.Unlock()
	return s.Conn.Close()
}
