package rpc

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
)

const (
	// probeInterval is the least time between pings on a link that is in use.
	probeInterval = 25 * time.Millisecond
	// repeatProbeInterval is the time between the pings for one slow request.
	repeatProbeInterval = 200 * time.Millisecond
	// maxProbeInterval is the time after which a link in use is pinged although
	// messages arrive, to measure the round trip.
	maxProbeInterval = time.Second
	// startTimeout is how long a first connection attempt counts as LinkStarting.
	startTimeout = time.Second
	// idleCheckCount is the number of silent checks before an idle link is pinged.
	idleCheckCount = 4
	// deadCheckCount is the number of checks that a ping may stay unanswered.
	// Counting checks instead of time lets a process that was paused read its
	// sockets before it judges its peers.
	deadCheckCount = 4

	// minBatchRoundTrip is the round trip from which a link sends in batches, whose
	// delay then adds little to it.
	minBatchRoundTrip = 20 * time.Millisecond

	// The least round trip rises by the elapsed time over baseDriftDivisor, 6 ms per minute, so that it follows a longer route.
	baseDriftDivisor = 10_000
)

// LinkState is a Link's view of the remote process.
type LinkState uint8

// The link states.
const (
	// LinkStarting means that the first connection attempt is in progress.
	LinkStarting LinkState = iota
	// LinkUp means connected and answering.
	LinkUp
	// LinkStalled means connected, with a ping that is overdue.
	LinkStalled
	// LinkDown means not connected.
	LinkDown
)

// linkPhase is a Link's step in its lifecycle.
type linkPhase uint8

const (
	// phaseBackground is a first attempt that nothing waits for, and that the group's queue has delayed.
	phaseBackground linkPhase = iota
	// phaseStarting is any other first attempt.
	phaseStarting
	phaseConnected
	phaseRedialing
	phaseClosed
)

// LinkCallbacks receives a Link's events. OnConnect and OnDisconnect are
// optional, and they alternate.
type LinkCallbacks struct {
	OnConnect    func()
	OnMessage    func(wire.Message)
	OnDisconnect func()
}

// Link keeps one connection to an address open, redials it after a failure and
// detects a stalled peer. Pings travel in the same socket write as requests, so
// a link in use costs no additional write.
type Link struct {
	env       Env
	group     *LinkGroup
	address   Address
	callbacks LinkCallbacks

	conn         Conn
	phase        linkPhase
	isDialQueued bool
	redials      flow.Backoff

	batch            []wire.Message
	batchSentAt      clock.Instant
	minBatchInterval time.Duration

	// expectedSilence is the longest time between the messages of a healthy peer, or 0 if unknown.
	expectedSilence time.Duration

	liveness         flow.Liveness
	pingSentAt       clock.Instant
	receivedAt       clock.Instant
	silentCheckCount int
	// lastRoundTrip is the latest ping's, which ended at pongReceivedAt, and baseRoundTrip the connection's least.
	lastRoundTrip, baseRoundTrip time.Duration
	pongReceivedAt               clock.Instant
}

// NewLink starts connecting to address, in a group of its own. It must be called in a turn of env.
func NewLink(env Env, address Address, callbacks LinkCallbacks) *Link {
	return NewLinkGroup(env).NewLink(address, callbacks)
}

// DialNow says that the link is needed now, so that a dial skips the group's queue.
func (l *Link) DialNow() {
	if l.phase == phaseBackground {
		l.phase = phaseStarting
	}
	if l.isDialQueued {
		l.group.cancelDial(l)
		l.dial()
	}
}

// SetMinBatchInterval makes SendBatched send at most once per interval, also to a near peer.
func (l *Link) SetMinBatchInterval(interval time.Duration) {
	l.minBatchInterval = interval
	l.SetRequestInterval(interval)
}

// SetRequestInterval says that a busy link sends a request once per interval, so
// that the replies show that the peer is alive. A pong would double the packets of a
// peer whose replies take time, because it leaves at once.
func (l *Link) SetRequestInterval(interval time.Duration) { l.expectedSilence = 2 * interval }

// GetVersion returns the version of the connection, or wire.Version1 without one.
func (l *Link) GetVersion() wire.Version {
	if l.phase != phaseConnected {
		return wire.Version1
	}
	return l.conn.GetVersion()
}

// IsFirstAttempt reports whether no dial has yet succeeded or failed.
func (l *Link) IsFirstAttempt() bool { return l.phase <= phaseStarting }

// GetAddress returns the remote address.
func (l *Link) GetAddress() Address { return l.address }

// GetRoundTrip returns the smoothed round-trip time, or 0 before the first connection.
func (l *Link) GetRoundTrip() time.Duration { return l.liveness.GetRoundTrip() }

// GetQueueDelay returns by how much the latest ping exceeded the least round trip
// of the connection, or a pending one already does.
func (l *Link) GetQueueDelay() time.Duration {
	roundTrip := l.lastRoundTrip
	if l.isPingPending() {
		roundTrip = max(roundTrip, l.env.Now().Sub(l.pingSentAt))
	}
	return roundTrip - l.baseRoundTrip
}

// GetBufferedBytes returns the bytes that were sent and not yet written.
func (l *Link) GetBufferedBytes() int {
	if l.conn == nil {
		return 0
	}
	return l.conn.GetBufferedBytes()
}

// Send sends message if the link is connected. A false result means that the
// message was certainly not sent.
func (l *Link) Send(message wire.Message) bool {
	if l.phase != phaseConnected {
		return false
	}
	l.conn.Send(message)
	l.Probe()
	return true
}

// SendBatched is Send, except that a distant link that has sent recently holds
// message for its next batch. The caller must not modify message until then. It
// may be sent after later calls of Send, and it is lost with the connection.
func (l *Link) SendBatched(message wire.Message) bool {
	if l.phase != phaseConnected {
		return false
	}
	if len(l.batch) == 0 {
		now, interval := l.env.Now(), l.minBatchInterval
		if l.liveness.GetRoundTrip() >= minBatchRoundTrip {
			interval = max(interval, l.group.batchInterval)
		}
		if elapsed := now.Sub(l.batchSentAt); elapsed == 0 || elapsed >= interval {
			l.batchSentAt = now
			return l.Send(message)
		}
		l.group.addToBatch(l, interval)
	}
	l.batch = append(l.batch, message)
	return true
}

// HasSent reports whether a message that was passed to SendBatched at passedAt has left its batch.
func (l *Link) HasSent(passedAt clock.Instant) bool { return passedAt <= l.batchSentAt }

// SendBatch sends the messages that SendBatched holds.
func (l *Link) SendBatch() {
	if len(l.batch) == 0 {
		return
	}
	for _, message := range l.batch {
		l.conn.Send(message)
	}
	l.clearBatch()
	l.Probe()
}

func (l *Link) clearBatch() {
	clear(l.batch)
	l.batch, l.batchSentAt = l.batch[:0], l.env.Now()
}

// Probe pings the peer unless a ping is pending or recent, or can leave with a
// batch. A caller that waits for a reply calls it periodically, so that GetState
// detects a stall.
func (l *Link) Probe() {
	now := l.env.Now()
	interval := max(probeInterval, l.minBatchInterval)
	if now.Sub(l.receivedAt) < l.expectedSilence {
		interval = maxProbeInterval
	}
	if l.phase == phaseConnected && !l.isPingPending() && len(l.batch) == 0 && now.Sub(l.pingSentAt) >= interval {
		l.sendPing()
	}
}

// ProbeForRequest is Probe for a caller that has waited since sentAt. After one ping
// it pings rarely, because every node of a region may be waiting for the same peer.
func (l *Link) ProbeForRequest(sentAt clock.Instant) {
	if l.pingSentAt < sentAt || l.env.Now().Sub(l.pingSentAt) >= repeatProbeInterval {
		l.Probe()
	}
}

// GetState returns the state of the link.
func (l *Link) GetState() LinkState {
	switch {
	case l.phase == phaseStarting && l.GetSilence() < startTimeout:
		return LinkStarting
	case l.phase != phaseConnected:
		return LinkDown
	case l.isPingPending() && flow.IsOverdue(l.GetSilence(), l.liveness.GetRoundTrip()):
		return LinkStalled
	default:
		return LinkUp
	}
}

// GetSilence returns the time since the latest ping was sent or a message arrived.
func (l *Link) GetSilence() time.Duration { return l.env.Now().Sub(max(l.pingSentAt, l.receivedAt)) }

// Reset closes the connection, calls OnDisconnect if it was connected, and redials.
func (l *Link) Reset() { l.disconnect(l.phase == phaseConnected) }

func (l *Link) disconnect(wasConnected bool) {
	if l.conn == nil {
		return
	}
	l.conn.Close()
	l.conn = nil
	l.clearBatch()
	if l.phase != phaseClosed {
		l.phase = phaseRedialing
		l.env.After(l.redials.TakeDelay(l.env.Random(), flow.MaxRedialDelay), func() { l.group.requestDial(l) })
	}
	if wasConnected && l.callbacks.OnDisconnect != nil {
		l.callbacks.OnDisconnect()
	}
}

// Close is Reset without the redial.
func (l *Link) Close() {
	wasConnected := l.phase == phaseConnected
	l.phase = phaseClosed
	l.group.cancelDial(l)
	l.disconnect(wasConnected)
}

// HandleMessage implements Handler.
func (l *Link) HandleMessage(_ Conn, message wire.Message) {
	l.receivedAt, l.silentCheckCount = l.env.Now(), 0
	if _, isPong := message.(*wire.Pong); !isPong {
		l.callbacks.OnMessage(message)
		return
	}
	sample := l.liveness.RecordPong(l.receivedAt)
	driftedBase := l.baseRoundTrip + l.receivedAt.Sub(l.pongReceivedAt)/baseDriftDivisor
	l.lastRoundTrip, l.baseRoundTrip, l.pongReceivedAt = sample, sample, l.receivedAt
	if l.phase == phaseConnected {
		l.baseRoundTrip = min(sample, driftedBase)
		return
	}
	l.liveness, l.redials = flow.NewLiveness(sample), flow.Backoff{}
	l.phase = phaseConnected
	if l.callbacks.OnConnect != nil {
		l.callbacks.OnConnect()
	}
}

// HandleClose implements Handler.
func (l *Link) HandleClose(Conn, error) { l.Reset() }

func (l *Link) dial() {
	l.conn = l.env.Dial(l.address, l)
	l.sendPing()
}

func (l *Link) sendPing() {
	l.liveness.RecordPing(l.env.Now())
	l.pingSentAt, l.silentCheckCount = l.env.Now(), 0
	l.conn.Send(&wire.Ping{})
}

func (l *Link) isPingPending() bool { return !l.liveness.IsPingDue(l.env.Now(), 0) }
