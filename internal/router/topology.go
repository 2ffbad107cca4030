package router

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/placement"
)

// topology is all that a dispatcher knows of the fleet. It is immutable once it is published.
type topology struct {
	topologySettings
	// links has only those that take requests.
	links  []linkState
	shards []shardState
	// gatewayChoices indexes the links that take pages.
	gatewayChoices []int
}

type topologySettings struct {
	region     string
	shardCount keyspace.ShardCount
	// gatewayHealth is that of gatewayChoices.
	gatewayHealth health
	mode          mode
	isClosed      bool
}

// linkState is a link as a topology has it.
type linkState struct {
	condition
	// link identifies it across topologies. Its fields need Router.mutex.
	link *link
	// connection is nil unless the handshake has ended.
	connection *Connection
	// regionName is the node's or gateway's.
	regionName         string
	shardIndex         int
	isLocal, isStalled bool
	// willResume is true if a ready node that keeps stalling is in another brief stall.
	willResume bool
	// Round trips change with each pong, which is too often for a new topology. Only a node has a regionRoundTrip.
	roundTrip, regionRoundTrip *atomicDuration
}

// condition is the monitor's judgment of a link.
type condition struct {
	health health
	role   role
	// isAvoided lasts from a status with HasManySenders until the node is warm. Its senders have left by then, so the status does not.
	isAvoided bool
	// keepsStalling is true while the process is one of a few that stall repeatedly. isOutlier is true for such a node, and for one of a few slow ones.
	isOutlier, keepsStalling bool
	status                   native.Status
}

func (c *condition) hasSpareCapacity() bool {
	return c.status.Warming == "" && c.status.Load == flow.LoadNormal && !c.isOutlier
}

type shardState struct {
	// placement is nil before the first map.
	placement *placement.Map
	// nodeLinks is parallel to placement.Nodes, or nil while only gateways are used.
	nodeLinks []*link
	// outage is set only while no link of the shard, and no gateway, is responsive.
	outage outage
}

type atomicDuration struct{ nanoseconds atomic.Int64 }

func (d *atomicDuration) load() time.Duration { return time.Duration(d.nanoseconds.Load()) }

func (d *atomicDuration) store(duration time.Duration) { d.nanoseconds.Store(int64(duration)) }

func (t *topology) isEqual(other *topology) bool {
	return t.topologySettings == other.topologySettings && slices.Equal(t.links, other.links) && slices.Equal(t.gatewayChoices, other.gatewayChoices) &&
		slices.EqualFunc(t.shards, other.shards, func(first, second shardState) bool {
			return first.placement == second.placement && first.outage == second.outage && slices.Equal(first.nodeLinks, second.nodeLinks)
		})
}

// publishTopology replaces the router's topology if that is outdated, and otherwise does not allocate.
func (m *monitor) publishTopology() {
	if !m.mayHaveChanged {
		return
	}
	m.mayHaveChanged = false
	m.describeTopology(&m.draft)
	if current := m.router.topology.Load(); current == nil || !current.isEqual(&m.draft) {
		m.router.topology.Store(&topology{m.draft.topologySettings, slices.Clone(m.draft.links), slices.Clone(m.draft.shards), slices.Clone(m.draft.gatewayChoices)})
		m.activity.wakeActive()
	}
}

func (m *monitor) describeTopology(t *topology) {
	t.topologySettings = topologySettings{region: m.region, shardCount: m.shardCount, gatewayHealth: m.gateways.level, mode: m.gateways.mode, isClosed: m.isClosed}
	clear(t.links)
	t.links, t.shards, t.gatewayChoices = t.links[:0], t.shards[:0], t.gatewayChoices[:0]
	for _, l := range m.links {
		if l.role == roleGateway && slices.Contains(m.gateways.choices, l) {
			t.gatewayChoices = append(t.gatewayChoices, len(t.links))
		}
		if l.role.takesRequests() {
			t.links = append(t.links, m.describeLink(l))
		}
	}
	for _, s := range m.shards {
		state := shardState{placement: s.placement, nodeLinks: s.nodeLinks}
		if !m.hasLink(s, healthResponsive) {
			state.outage = m.describeOutage(s)
		}
		t.shards = append(t.shards, state)
	}
}

func (m *monitor) describeLink(l *link) linkState {
	state := linkState{
		condition: l.condition, link: l, regionName: l.member.Region, roundTrip: &l.publishedRoundTrip,
		isLocal: l.member.Region == m.region, isStalled: l.GetState() == routing.StateStalled,
	}
	if l.IsConnected() {
		state.connection = l.connection
	}
	if l.role == roleNode {
		state.shardIndex, state.regionRoundTrip = l.shard.index, &l.region.publishedRoundTrip
		state.willResume = state.isStalled && l.keepsStalling && l.duty == dutyActive && l.status.IsReady && l.GetSilence(m.now) < routing.BriefStallDuration
	}
	return state
}
