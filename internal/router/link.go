package router

import (
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/network/routing"
)

const (
	// ConnectTimeout bounds a dial with its handshake.
	ConnectTimeout = 2 * time.Second
	// With many nodes down, the redial delay grows by redialSpacing for each, up to
	// maxSpacedRedialDelay. That is also the delay for a gateway, which has thousands of clients.
	redialSpacing        = 8 * time.Millisecond
	maxSpacedRedialDelay = time.Second
)

// Transport opens the connections of a Router, and schedules the turns of its dispatchers.
type Transport interface {
	// Dial starts connecting. It reports input and failure to connection, in later turns of the first dispatcher.
	Dial(region, hostPort string, connection *Connection) Socket
	// WakeDispatcher has a turn of the dispatcher with this index follow. It is called in another's turn, and does not block.
	WakeDispatcher(index int)
}

// Socket is the output of a connection. No method blocks, and their calls do not overlap.
type Socket interface {
	// Write copies data, which is sent once the dial has completed.
	Write(data []byte)
	GetUnsentBytes() int
	// IsLagging reports whether this process has yet to read input that has arrived,
	// or to start a write. Silence is then not the node's fault.
	IsLagging() bool
	Close()
}

// role is what a link leads to.
type role uint8

const (
	roleNode role = iota
	roleGateway
	// roleSeed is one query to an address of Config.Seeds.
	roleSeed
	// rolePeer is another gateway, which this one only pings.
	rolePeer
)

func (r role) takesRequests() bool { return r == roleNode || r == roleGateway }

// duty says whether a link takes new operations.
type duty uint8

const (
	dutyActive duty = iota
	// dutyRotating lasts until the link has reconnected, for new credentials or to discard expired replies.
	dutyRotating
	// dutyRetired links are removed after their last reply.
	dutyRetired
)

// health ranks links as targets for new requests.
type health uint8

const (
	// healthUnusable means disconnected, stalled, draining or retired.
	healthUnusable health = iota
	// healthResponsive means that the node answers but is not ready.
	healthResponsive
	healthReady
)

// link is the monitor's state for one node or gateway, across reconnections.
type link struct {
	condition
	duty  duty
	queue sendQueue

	member wire.Member
	// shard and region are nil unless the role is roleNode.
	shard  *shard
	region *region
	// peer is the member in the latest Hello, without the instance ID that its connection reports.
	peer       *wire.Member
	connection *Connection
	routing.Link
	publishedRoundTrip atomicDuration
	// servesOtherShard is set once the connected process, which has the node's name, has refused a key of its shard as foreign.
	servesOtherShard bool
	// isAccused is the verdict on a peer. isStandIn is true if a gateway was dialed in place of another.
	isAccused, isStandIn bool
	// isQueued is true until dialQueuedNodes has started the first dial.
	isQueued bool
	// connectError is why the latest connection or dial ended. It is nil while the link is open.
	connectError error
}

// isIdle reports whether no dispatcher has reported an open attempt. Any other attempt is unsent.
func (l *link) isIdle() bool { return l.queue.open == 0 }

// isStarting reports whether the link's first connection attempt has yet to end.
func (l *link) isStarting() bool {
	return !l.IsConnected() && l.connectError == nil && l.duty != dutyRetired
}

func (l *link) setStatus(status native.Status) {
	l.status, l.isAvoided = status, status.Warming != "" && (l.isAvoided || status.HasManySenders && l.shard != nil && l.shard.isMostlyWarming(l, status.Warming))
}

func (l *link) computeHealth() health {
	switch {
	case l.GetState() != routing.StateOpen || l.duty != dutyActive || !l.role.takesRequests() || l.status.IsDraining:
		return healthUnusable
	case l.status.IsReady && !l.servesOtherShard:
		return healthReady
	default:
		return healthResponsive
	}
}

func (m *monitor) addLink(linkRole role, member wire.Member) *link {
	l := m.addUndialedLink(linkRole, member)
	m.dial(l)
	return l
}

func (m *monitor) addUndialedLink(linkRole role, member wire.Member) *link {
	l := &link{condition: condition{role: linkRole}, member: member}
	l.queue.Sender = &linkSender{m, l}
	m.links = append(m.links, l)
	return l
}

func (m *monitor) dial(l *link) {
	handshake, commands := native.StartHandshake(m.credentials, native.LatestVersion)
	handshake.MinVersion = m.getMinVersion(l.role)
	l.connection = &Connection{router: m.router, link: l, handshake: handshake, credentials: m.credentials, announcedAt: clock.Never}
	l.connection.serverClock.Store(new(routing.ClockSample))
	l.RecordDial(m.now)
	l.connection.socket = m.router.transport.Dial(l.member.Region, l.member.RESPAddr, l.connection)
	l.connection.socket.Write(commands)
	m.mayHaveChanged = true
	m.resumeTicks()
}

// requiresName is false for a link to a seed's address, behind which a load balancer may choose any process.
func (m *monitor) requiresName(l *link) bool {
	return l.role == rolePeer || l.role == roleGateway && l != m.gateways.seedLink || l.role == roleNode && l.shard.getEpoch() > 0
}

func (m *monitor) handleHello(l *link, hello *native.Hello) error {
	listed := hello.Member
	listed.Name = wire.TrimInstanceID(listed.Name)
	if m.requiresName(l) && listed.Name != l.member.Name && listed.Name != l.member.GetQualifiedName() {
		return fmt.Errorf("the process at %s is %q, expected %q", l.member.RESPAddr, hello.Member.Name, l.member.Name)
	}
	l.peer, l.connectError, l.servesOtherShard = &listed, nil, false
	l.setStatus(hello.Status)
	l.connection.peer, l.connection.openedAt = &hello.Member, m.now
	if l.duty == dutyRotating {
		l.duty = dutyActive
	}
	// The handshake may have waited for a paused node; the first pong corrects the round trip.
	l.recordPong(m.now)
	if m.config.NeedsEvidence {
		m.sendControl(l, native.TypeEvidenceRequest, nil)
	}
	if l.role == roleSeed {
		m.querySeed(l)
	}
	m.requestPing(l, 0)
	m.dialQueuedNodes()
	return nil
}

// disconnect closes l's connection and schedules the next dial. Each dispatcher then moves its operations.
func (m *monitor) disconnect(l *link, cause error) {
	if l.connection == nil {
		return
	}
	l.connection.socket.Close()
	l.connection.closeCause.Store(&cause)
	if _, isRejected := errors.AsType[*native.RejectionError](cause); l.duty == dutyRotating && l.GetState() == routing.StateConnecting && !isRejected {
		l.duty = dutyActive
	}
	l.connection, l.connectError = nil, cause
	l.queue.discardMessage()
	l.RecordDisconnect(m.now, m.config.Random, m.getMaxRedialDelay(l))
	m.mayHaveChanged = true
	m.resumeTicks()
	m.updateHealth(l)
	// A failed dial changes no health. Until the next one starts, waiting operations would be refused.
	if l.role == roleGateway && l.duty == dutyActive {
		m.updateGateways()
	}
}

func (m *monitor) getMaxRedialDelay(l *link) time.Duration {
	if l.role == roleGateway || l.role == rolePeer {
		return maxSpacedRedialDelay
	}
	unusableCount := len(m.links)
	for _, s := range m.shards {
		unusableCount -= s.linkCounts[healthResponsive]
	}
	return min(max(routing.MaxRedialDelay, time.Duration(unusableCount)*redialSpacing), maxSpacedRedialDelay)
}

func (l *link) isNearerThan(other *link) bool {
	return l.GetRoundTrip() < other.GetRoundTrip()
}

// updateHealth must follow each change of a link's state.
func (m *monitor) updateHealth(links ...*link) {
	hasChanged := false
	for _, l := range links {
		previous := l.health
		l.health = l.computeHealth()
		hasChanged = hasChanged || l.health != previous
	}
	if hasChanged {
		m.resumeTicks()
		m.indexLinks()
		m.updateGateways()
	}
}

// getMinVersion returns Version4 for a sidecar or a near cache. It returns Version3 for a gateway, which needs getServerDeadline, and for the query of a seed that must confirm Config.Region.
func (m *monitor) getMinVersion(linkRole role) native.Version {
	if m.config.NeedsEvidence && m.config.UsesGateways {
		return native.Version4
	}
	if m.config.NeedsEvidence || linkRole == roleSeed && m.config.Region != "" && !m.hasPlacement() {
		return native.Version3
	}
	return native.Version2
}
