package rpc

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/routing"
)

const (
	// repeatProbeInterval is the time between the pings for one slow request.
	repeatProbeInterval = 200 * time.Millisecond
	// maxProbeInterval is the time after which a link in use is pinged although
	// messages arrive, to measure the round trip.
	maxProbeInterval = time.Second
	// startTimeout is how long a first connection attempt counts as LinkStarting.
	startTimeout = time.Second
)

var linkTimeouts = routing.Timeouts{Connect: dialTimeout, Silence: 3500 * time.Millisecond}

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
	// phaseRunning follows the first attempt, whatever its result.
	phaseRunning
	phaseClosed
)

// LinkCallbacks receives a Link's events. OnConnect and OnDisconnect are
// optional, and they alternate.
type LinkCallbacks struct {
	OnConnect    func()
	OnMessage    func(wire.Message)
	OnDisconnect func()
	// ReceiveLimit, unless nil, bounds the memory of the messages on their way to OnMessage.
	ReceiveLimit *ReceiveLimit
}

// Link drives a routing.Link over an Env: it keeps one connection to an address open. Pings
// travel in the same socket write as requests, so a link in use costs no additional write.
type Link struct {
	env       Env
	group     *LinkGroup
	address   Address
	callbacks LinkCallbacks

	conn         Conn
	core         routing.Link
	phase        linkPhase
	isDialQueued bool
	hasTimedOut  bool
	batch        linkBatch
	followsClock bool
	clockSample  routing.ClockSample

	// expectedSilence is the longest time between the messages of a healthy peer, or 0 if unknown.
	expectedSilence time.Duration
	// lastRoundTrip is the latest ping's, and baseRoundTrip the connection's.
	lastRoundTrip time.Duration
	baseRoundTrip routing.BaseRoundTrip
	// upSince is the end of the latest handshake or stall.
	upSince clock.Instant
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

// SetRequestInterval says that a busy link sends a request once per interval, so
// that the replies show that the peer is alive. A pong would double the packets of a
// peer whose replies take time, because it leaves at once.
func (l *Link) SetRequestInterval(interval time.Duration) { l.expectedSilence = 2 * interval }

// GetVersion returns the version of the connection, or wire.OldestVersion without one.
func (l *Link) GetVersion() wire.Version {
	if !l.core.IsConnected() {
		return wire.OldestVersion
	}
	return l.conn.GetVersion()
}

// IsConnected reports whether the state is LinkUp or LinkStalled.
func (l *Link) IsConnected() bool { return l.core.IsConnected() }

// IsFirstAttempt reports whether no dial has yet succeeded or failed.
func (l *Link) IsFirstAttempt() bool { return l.phase <= phaseStarting }

// HasTimedOut reports whether the peer had been silent for long when the latest connection ended.
func (l *Link) HasTimedOut() bool { return l.hasTimedOut }

// GetAddress returns the remote address.
func (l *Link) GetAddress() Address { return l.address }

// GetRoundTrip returns the smoothed round-trip time, or 0 before the first connection.
func (l *Link) GetRoundTrip() time.Duration { return l.core.GetRoundTrip() }

// GetQueueDelay returns by how much the latest ping exceeded the least round trip
// of the connection, or a pending one already does.
func (l *Link) GetQueueDelay() time.Duration {
	return l.baseRoundTrip.GetQueueDelay(max(l.lastRoundTrip, l.core.GetPingAge(l.env.Now())))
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
	if !l.core.IsConnected() {
		return false
	}
	l.conn.Send(message)
	l.Probe()
	return true
}

// Probe pings the peer unless a ping is pending or recent, or can leave with a
// batch. A caller that waits for a reply calls it periodically, so that GetState
// detects a stall.
func (l *Link) Probe() {
	now := l.env.Now()
	interval := max(routing.ProbeInterval, l.batch.minInterval)
	if now.Sub(l.core.GetReceivedAt()) < l.expectedSilence {
		interval = maxProbeInterval
	}
	if l.core.IsConnected() && len(l.batch.messages) == 0 && l.core.IsPingDue(now, interval) {
		l.core.RecordPing(now)
		l.conn.Send(&wire.Ping{})
		l.group.scheduleCheck(l.core.GetOverdueAt())
	}
}

// ProbeForRequest is Probe for a caller that has waited since sentAt. After one ping
// it pings rarely, because every node of a region may be waiting for the same peer.
func (l *Link) ProbeForRequest(sentAt clock.Instant) {
	if pingedAt := l.core.GetPingedAt(); pingedAt < sentAt || l.env.Now().Sub(pingedAt) >= repeatProbeInterval {
		l.Probe()
	}
}

// GetState returns the state of the link.
func (l *Link) GetState() LinkState {
	switch {
	case l.core.GetState() == routing.StateOpen:
		return LinkUp
	case l.core.GetState() == routing.StateStalled:
		return LinkStalled
	case l.phase == phaseStarting && l.GetSilence() < startTimeout:
		return LinkStarting
	default:
		return LinkDown
	}
}

// GetSilence returns the time since the latest ping was sent or input arrived.
func (l *Link) GetSilence() time.Duration {
	return l.env.Now().Sub(max(l.core.GetPingedAt(), l.core.GetReceivedAt()))
}

// Reset closes the connection, calls OnDisconnect if it was connected, and redials.
func (l *Link) Reset() {
	if l.conn == nil {
		return
	}
	wasConnected := l.core.IsConnected()
	l.hasTimedOut = l.core.GetSilence(l.env.Now()) > routing.BriefStallDuration
	l.conn.Close()
	l.conn = nil
	l.batch.clearMessages()
	l.phase = max(l.phase, phaseRunning)
	l.core.RecordDisconnect(l.env.Now(), l.env.Random(), routing.MaxRedialDelay)
	l.scheduleAction()
	if wasConnected && l.callbacks.OnDisconnect != nil {
		l.callbacks.OnDisconnect()
	}
}

// Close is Reset without the redial.
func (l *Link) Close() {
	l.phase = phaseClosed
	l.group.cancelDial(l)
	l.Reset()
}

// recordInput follows a message or a part of one. A pong can wait behind a bulk transfer, so any input ends a stall.
func (l *Link) recordInput() {
	l.core.RecordInput(l.env.Now())
	if l.core.GetState() == routing.StateStalled {
		l.core.SetStalled(false)
		l.upSince = l.env.Now()
		l.group.scheduleCheck(l.core.GetOverdueAt())
	}
}

// HandleMessage implements Handler.
func (l *Link) HandleMessage(_ Conn, message wire.Message) {
	l.recordInput()
	if pong, isPong := message.(*wire.Pong); !isPong {
		l.callbacks.OnMessage(message)
	} else if l.recordClock(pong) {
		l.handlePong()
	}
}

func (l *Link) handlePong() {
	now, wasConnected := l.env.Now(), l.core.IsConnected()
	if !wasConnected {
		l.baseRoundTrip = routing.BaseRoundTrip{}
	}
	l.lastRoundTrip = l.core.RecordPong(now)
	if l.baseRoundTrip.RecordSample(now, l.lastRoundTrip); wasConnected {
		return
	}
	l.phase, l.upSince = phaseRunning, now
	if l.callbacks.OnConnect != nil {
		l.callbacks.OnConnect()
	}
}

// HandleClose implements Handler.
func (l *Link) HandleClose(Conn, error) { l.Reset() }

func (l *Link) dial() {
	l.core.RecordDial(l.env.Now())
	l.conn = l.env.Dial(l.address, l)
	l.conn.Send(&wire.Ping{})
	l.scheduleAction()
}

func (l *Link) scheduleAction() {
	_, dueAt := l.core.PlanAction(l.env.Now(), linkTimeouts)
	l.group.scheduleCheck(dueAt)
}

// check takes the action that is due, and returns when to call it again. pause is
// the time for which this process did not run.
func (l *Link) check(pause time.Duration) clock.Instant {
	if l.isDialQueued || l.phase == phaseClosed {
		return routing.Forever
	}
	now := l.env.Now()
	l.core.DiscountPause(now, pause)
	l.core.DetectStall(now, 0, nil)
	switch action, dueAt := l.core.PlanAction(now, linkTimeouts); {
	case action == routing.ActionDial:
		l.group.requestDial(l)
	case action != routing.ActionNone:
		l.Reset()
	case l.core.GetState() == routing.StateOpen:
		return l.core.GetOverdueAt()
	default:
		return dueAt
	}
	return routing.Forever
}
