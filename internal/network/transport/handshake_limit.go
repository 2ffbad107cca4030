package transport

import (
	"time"

	"example.com/lodestar/internal/network/rawsocket"
)

const (
	// handshakeSilence is how long a handshake may wait for its peer while others wait for its slot.
	handshakeSilence      = 2 * time.Second
	handshakePollInterval = 5 * time.Millisecond
)

// registerHandshake waits until fewer than MaxHandshakeCount handshakes are in progress. Meanwhile
// further connections wait in the kernel's queue, so clients that connect at once all succeed in turn.
func (l *Listener) registerHandshake(s *socket) {
	for !l.addHandshake(s) {
		time.Sleep(handshakePollInterval)
	}
}

// addHandshake reports false at the limit, and then closes the handshakes of silent peers. Counting
// its calls, instead of reading the clock, does not blame peers for a busy or paused process.
func (l *Listener) addHandshake(s *socket) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.handshakes) < l.options.MaxHandshakeCount {
		l.handshakes[s] = 0
		s.isAwaitingPeer.Store(true)
		if !rawsocket.HasInput(s.Socket) {
			// Silence in the kernel's queue counts, or each full set of silent peers would delay a client once more.
			l.handshakes[s] = rawsocket.GetInputAge(s.Socket)
		}
		return true
	}
	var lastClosedIndex uint64
	for other, silence := range l.handshakes {
		switch {
		case !other.isAwaitingPeer.Load():
			l.handshakes[other] = 0
		case silence < handshakeSilence:
			l.handshakes[other] += handshakePollInterval
		case !rawsocket.HasInput(other.Socket):
			_ = other.Socket.Close() // Its handshake fails, and drops it.
			lastClosedIndex = max(lastClosedIndex, other.acceptIndex)
		}
	}
	// An earlier peer that has sent nothing has been silent for longer, whatever was counted for it.
	for other := range l.handshakes {
		if other.acceptIndex < lastClosedIndex && !rawsocket.HasInput(other.Socket) && !other.hasHandshakeInput.Load() {
			_ = other.Socket.Close()
		}
	}
	return false
}

func (l *Listener) removeHandshake(s *socket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.handshakes, s)
}
