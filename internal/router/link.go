package router

import (
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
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

// Transport opens the connections of a Router.
type Transport interface {
	// Dial starts connecting. It reports input and failure to connection, in later turns.
	Dial(region, hostPort string, connection *Connection) Socket
}

// Socket is the output of a connection. No method blocks.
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
)

// duty says whether a link takes new operations.
type duty uint8

const (
	dutyActive duty = iota
	// dutyRotating lasts until the link has reconnected with new credentials.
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

// link is the router's state for one node or gateway, across reconnections.
type link struct {
	health health
	duty   duty
	role   role
	// isAvoided lasts from a status with HasManySenders until the node is warm. Its senders have left by then, so the status does not.
	isAvoided bool
	// isOutlier is true while the node is one of a few slow ones in its region.
	isOutlier bool
	batch     linkBatch
	attempts  attemptTable
	window    replyWindow
	throttle  flow.Throttle
	status    native.Status

	member wire.Member
	// shard and region are nil unless the role is roleNode.
	shard  *shard
	region *region
	// peer is the member in the latest Hello.
	peer       *wire.Member
	connection *Connection
	routing.Link
	// servesOtherShard is set once the connected process, which has the node's name, has refused a key of its shard as foreign.
	servesOtherShard bool
	// connectError is why the latest connection or dial ended. It is nil while the link is open.
	connectError error
	// replyDelay is the smoothed time that a gateway takes to answer a read.
	replyDelay time.Duration

	// The attempts before these IDs have been considered for a hedge, for another route, and for a shorter deadline.
	hedgeCursor, rerouteCursor, limitCursor uint64
	// hedgesResumeAt is in the future while the node refuses reads for the origin's budget.
	hedgesResumeAt clock.Instant
	// The resident reads that can still expire have IDs from residentCursor up to residentEndID.
	residentCursor, residentEndID uint64
	// None is sent until input follows residentPausedUntil.
	residentPausedUntil clock.Instant
}

// isStarting reports whether the link's first connection attempt has yet to end.
func (l *link) isStarting() bool {
	return !l.IsConnected() && l.connectError == nil && l.duty != dutyRetired
}

func (l *link) setStatus(status native.Status) {
	l.status, l.isAvoided = status, status.Warming != "" && (l.isAvoided || status.HasManySenders && l.shard != nil && l.shard.isMostlyWarming(l, status.Warming))
}

func (l *link) computeHealth() health {
	switch {
	case l.GetState() != routing.StateOpen || l.duty != dutyActive || l.role == roleSeed || l.status.IsDraining:
		return healthUnusable
	case l.status.IsReady && !l.servesOtherShard:
		return healthReady
	default:
		return healthResponsive
	}
}

func (r *Router) addLink(linkRole role, member wire.Member) *link {
	l := &link{role: linkRole, member: member, hedgesResumeAt: clock.Never}
	l.batch.Sender = &linkSender{r, l}
	r.links = append(r.links, l)
	r.dial(l)
	return l
}

func (r *Router) dial(l *link) {
	handshake, commands := native.StartHandshake(r.config.Credentials, r.getOfferedVersion(l.role))
	l.connection = &Connection{router: r, link: l, handshake: handshake, credentials: r.config.Credentials, announcedAt: clock.Never}
	l.RecordDial(r.now)
	l.connection.socket = r.transport.Dial(l.member.Region, l.member.RESPAddr, l.connection)
	l.connection.socket.Write(commands)
	r.invalidateOutages()
	r.resumeTicks()
}

// requiresName is false for a link to a seed's address, behind which a load balancer may choose any process.
func (r *Router) requiresName(l *link) bool {
	return l.role == roleGateway && l != r.gateways.seedLink || l.role == roleNode && l.shard.getEpoch() > 0
}

func (r *Router) handleHello(l *link, hello *native.Hello) error {
	if r.requiresName(l) && hello.Member.Name != l.member.Name && hello.Member.Name != l.member.GetQualifiedName() {
		return fmt.Errorf("the process at %s is %q, expected %q", l.member.RESPAddr, hello.Member.Name, l.member.Name)
	}
	l.peer, l.connectError, l.servesOtherShard = &hello.Member, nil, false
	l.setStatus(hello.Status)
	l.residentPausedUntil = r.now.Add(residentDelay)
	if l.duty == dutyRotating {
		l.duty = dutyActive
	}
	// The handshake may have waited for a paused node; the first pong corrects the round trip.
	l.RecordPong(r.now)
	if r.config.NeedsEvidence {
		r.sendControl(l, native.TypeEvidenceRequest, nil)
	}
	if l.role == roleSeed {
		r.querySeed(l)
	}
	r.requestPing(l, 0)
	return nil
}

// disconnect closes l's connection, moves its operations, and schedules the next dial.
func (r *Router) disconnect(l *link, cause error) {
	if l.connection == nil {
		return
	}
	l.connection.socket.Close()
	l.connection.releaseFrame()
	if _, isRejected := errors.AsType[*native.RejectionError](cause); l.duty == dutyRotating && l.GetState() == routing.StateConnecting && !isRejected {
		l.duty = dutyActive
	}
	l.connection, l.connectError, l.window = nil, cause, replyWindow{}
	l.batch.control, l.batch.needsPing = nil, false
	l.RecordDisconnect(r.now, r.config.Random, r.getMaxRedialDelay(l))
	r.invalidateOutages()
	r.resumeTicks()
	r.updateHealth(l)
	r.abandonSentAttempts(l, cause)
}

func (r *Router) getMaxRedialDelay(l *link) time.Duration {
	if l.role == roleGateway {
		return maxSpacedRedialDelay
	}
	unusableCount := len(r.links)
	for _, s := range r.shards {
		unusableCount -= len(s.localLinks[healthResponsive]) + len(s.remoteLinks[healthResponsive])
	}
	return min(max(routing.MaxRedialDelay, time.Duration(unusableCount)*redialSpacing), maxSpacedRedialDelay)
}

// updateHealth must follow each change of a link's state. It moves the operations
// that a link has not sent if that link has become worse.
func (r *Router) updateHealth(links ...*link) {
	var worsened []*link
	hasChanged := false
	for _, l := range links {
		previous := l.health
		l.health = l.computeHealth()
		hasChanged = hasChanged || l.health != previous
		if l.health < previous {
			worsened = append(worsened, l)
		}
	}
	if !hasChanged {
		return
	}
	r.resumeTicks()
	r.indexLinks()
	r.updateGateways()
	for _, l := range worsened {
		r.rerouteUnsent(l)
	}
	r.releaseParked()
}

func (l *link) isNearerThan(other *link) bool {
	return l.GetRoundTrip() < other.GetRoundTrip()
}
