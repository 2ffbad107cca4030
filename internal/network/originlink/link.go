// Package originlink follows the active one of a shard's origin replicas. It keeps a connection to each
// open, so a failover costs one message from the successor and no handshake. It only routes: the log
// fences a superseded replica (I10).
package originlink

import (
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/network/rpc"
)

// queryInterval is the period at which a Link shows each replica that it still reaches it.
const queryInterval = time.Second

// replica is the connection to one origin replica, and what that has announced on it.
type replica struct {
	link       *rpc.Link
	activation wire.Activation
	// isAwaited is set from an ActivationQuery until its answer.
	isAwaited bool
}

// Link behaves as one rpc.Link to the active replica. A change of replica is a disconnect and a connect, and
// no message of the former replica follows it. Its methods run in turns.
type Link struct {
	// Link belongs to the active replica or, while there is none, to the last one.
	*rpc.Link
	// IsIdle, unless nil, reports that the caller awaits no message of the active replica. A successor then replaces that at once.
	IsIdle func() bool

	env       rpc.Env
	callbacks rpc.LinkCallbacks
	replicas  []*replica
	// active is nil between OnDisconnect and OnConnect.
	active   *replica
	isClosed bool
}

// New starts connecting to addresses, which must not be empty. A single one is active whenever it is connected.
func New(env rpc.Env, addresses []rpc.Address, callbacks rpc.LinkCallbacks) *Link {
	l := &Link{env: env, callbacks: callbacks}
	for _, address := range addresses {
		r := new(replica)
		r.link = rpc.NewLink(env, address, rpc.LinkCallbacks{
			OnConnect:    func() { l.handleConnect(r) },
			OnMessage:    func(message wire.Message) { l.handleMessage(r, message) },
			OnDisconnect: func() { l.handleDisconnect(r) },
		})
		l.replicas = append(l.replicas, r)
	}
	if l.Link = l.replicas[0].link; l.HasStandbys() {
		env.After(queryInterval, l.repeatQueries)
	}
	return l
}

func (l *Link) repeatQueries() {
	if l.isClosed {
		return
	}
	for _, r := range l.replicas {
		if r.link.GetVersion() >= wire.Version7 {
			r.link.Send(&wire.ActivationQuery{})
		}
	}
	l.env.After(queryInterval, l.repeatQueries)
}

// HasStandbys reports whether the shard has several replicas.
func (l *Link) HasStandbys() bool { return len(l.replicas) > 1 }

// IsAnnounced reports whether the active replica has said that it accepts requests. Otherwise it may still be starting.
func (l *Link) IsAnnounced() bool { return l.active != nil && l.isQueried(l.active) }

func (l *Link) isQueried(r *replica) bool {
	return l.HasStandbys() && r.link.GetVersion() >= wire.Version5
}

// IsConnected reports whether a replica is active.
func (l *Link) IsConnected() bool { return l.active != nil }

// GetState returns the state of the link to the active replica. Without one, it is rpc.LinkDown once every replica was tried.
func (l *Link) GetState() rpc.LinkState {
	if l.active != nil {
		return l.Link.GetState()
	}
	for _, r := range l.replicas {
		if r.link.GetState() == rpc.LinkStarting || r.isAwaited && r.link.GetState() == rpc.LinkUp {
			return rpc.LinkStarting
		}
	}
	return rpc.LinkDown
}

// Send is rpc.Link.Send to the active replica.
func (l *Link) Send(message wire.Message) bool { return l.active != nil && l.Link.Send(message) }

// SendBatched is rpc.Link.SendBatched to the active replica.
func (l *Link) SendBatched(message wire.Message) bool {
	return l.active != nil && l.Link.SendBatched(message)
}

// FollowClock is rpc.Link.FollowClock for every replica.
func (l *Link) FollowClock() {
	for _, r := range l.replicas {
		r.link.FollowClock()
	}
}

// SetMinBatchInterval is rpc.Link.SetMinBatchInterval for every replica.
func (l *Link) SetMinBatchInterval(interval time.Duration) {
	for _, r := range l.replicas {
		r.link.SetMinBatchInterval(interval)
	}
}

// Close ends every connection.
func (l *Link) Close() {
	l.isClosed = true
	for _, r := range l.replicas {
		r.link.Close()
	}
}

func (l *Link) handleConnect(r *replica) {
	if r.isAwaited = l.isQueried(r); r.isAwaited {
		r.link.Send(&wire.ActivationQuery{})
		return
	}
	r.activation.IsActive = true
	l.selectReplica()
}

func (l *Link) handleMessage(from *replica, message wire.Message) {
	if activation, isActivation := message.(*wire.Activation); isActivation {
		isReactivated := from == l.active && !from.activation.IsActive && activation.IsActive
		if from.activation, from.isAwaited = *activation, false; isReactivated {
			from.link.Reset() // It has forgotten this connection's requests.
		}
		l.selectReplica()
	} else if from == l.active {
		l.callbacks.OnMessage(message)
	}
}

func (l *Link) handleDisconnect(r *replica) {
	r.activation, r.isAwaited = wire.Activation{}, false
	if r == l.active {
		l.active = nil
		if l.callbacks.OnDisconnect != nil {
			l.callbacks.OnDisconnect()
		}
		l.selectReplica()
	}
}

// findLatest returns the active replica with the highest epoch. If there is none, it returns l.active, which may still send replies.
func (l *Link) findLatest() *replica {
	latest := l.active
	for _, r := range l.replicas {
		if r.activation.IsActive && (latest == nil || !latest.activation.IsActive || r.activation.Epoch > latest.activation.Epoch) {
			latest = r
		}
	}
	return latest
}

// selectReplica leaves a replica by resetting its connection, which also ends all state that it keeps for this process.
func (l *Link) selectReplica() {
	switch current, latest := l.active, l.findLatest(); {
	case l.isClosed || latest == nil:
	case current == nil:
		l.active, l.Link = latest, latest.link
		if l.callbacks.OnConnect != nil {
			l.callbacks.OnConnect()
		}
	case latest != current && (current.link.GetState() != rpc.LinkUp || l.IsIdle != nil && l.IsIdle()):
		current.link.Reset()
	case latest != current:
		// The predecessor's last replies may be unread, because sockets are read in any order.
		l.env.After(current.link.GetRoundTrip()+routing.StallMargin, func() {
			if l.active == current && l.findLatest() != current {
				current.link.Reset()
			}
		})
	}
}
