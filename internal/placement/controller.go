package placement

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// DefaultFailureGrace is the default of ControllerOptions.FailureGrace.
const DefaultFailureGrace = time.Minute

const (
	// heartbeatTimeout is the time without a heartbeat after which a node is dead.
	heartbeatTimeout = 1500 * time.Millisecond
	// maxTickInterval is the longest interval between ticks that is not a pause
	// of the controller's own process.
	maxTickInterval = 750 * time.Millisecond

	// A region's first assignment waits for this long after the last join:
	// joinTimeout if InitialNodes is 0, and missingNodeTimeout if it is unmet.
	joinTimeout        = 2 * time.Second
	missingNodeTimeout = 10 * time.Second

	// Every map goes to every node, so the interval between maps grows with the fleet.
	minMapInterval     = 200 * time.Millisecond
	mapIntervalPerNode = time.Millisecond
)

// ControllerOptions configures a Controller.
type ControllerOptions struct {
	PartitionCount keyspace.PartitionCount
	// Shard selects the partitions to assign.
	Shard keyspace.Shard
	// InitialNodes is the number of nodes that a region's first assignment
	// waits for, or 0 if that is unknown.
	InitialNodes int
	// FailureGrace is how long a dead node keeps its partitions. Zero selects
	// DefaultFailureGrace.
	FailureGrace time.Duration
	// MaxStale is the longest max_stale of any family.
	MaxStale time.Duration
	// LockedNodes are the RPC addresses of nodes that lock one data directory per name.
	// A heartbeat from one shows that the former holders at the others have exited.
	LockedNodes []string
	// IsReplacementLog means that processes may hold leases of an earlier log.
	IsReplacementLog bool
}

// Controller turns heartbeats into maps. It does no I/O, and equal inputs give
// equal maps. It assumes that every map it returns is committed, in order, so
// the caller discards it on losing leadership.
type Controller struct {
	options ControllerOptions
	members map[string]*member
	regions []*regionState // sorted by name

	formerHolders []*formerHolder
	// shortLeaseExpiredEpoch is Map.ShortLeaseExpiredEpoch.
	shortLeaseExpiredEpoch uint64
	longestLease           time.Duration
	// departedAliveEpoch is at or past the last map that listed as alive an address which no member has any more.
	departedAliveEpoch uint64

	epoch       uint64
	hasChanges  bool
	publishedAt clock.Instant
	tickedAt    clock.Instant
	// listeningSince is when the controller started or last resumed from a
	// pause. Heartbeats missed before then do not count against a node.
	listeningSince clock.Instant
}

// member is the controller's view of one cache node.
type member struct {
	Node
	region      *regionState
	heartbeatAt clock.Instant
	isLeaving   bool
	// aliveAt is the time of the last heartbeat that was not from a stopping process.
	aliveAt clock.Instant
	// addedAt is when the node enlarged an assigned region. It is clock.Never for
	// the region's first nodes, once the node has replaced a dead one, and after replacementWindow.
	addedAt clock.Instant
	// lock is that of the process at this address. Before lockChangedAt, one there had another.
	lock          wire.DirectoryLock
	lockChangedAt clock.Instant
	hasReported   bool
	// isSilent is that of the latest tick: the node has not been alive since its region's last addition.
	isSilent bool
	// isExpired means dead for longer than the failure grace.
	isExpired  bool
	ownedCount int
	// aliveEpoch is at or past the last map that listed the node as alive.
	aliveEpoch uint64
	// reportedAliveEpoch is that of its latest heartbeat. unwitnessedEpoch is at or past the last map in which it needed no witness.
	reportedAliveEpoch, unwitnessedEpoch uint64
	// hasStopped means that the process at this address has only NameLease.
	hasStopped bool
	// contestedUntil is when the last heartbeat of a process that waits for this name expires.
	contestedUntil clock.Instant

	// The remaining fields are scratch space for rebalance and buildMap.
	plannedCount, incomingCount, quota int
	index                              NodeIndex
}

// NewController returns a controller that continues from committed, which is
// nil if no map exists yet.
func NewController(options ControllerOptions, committed *Map, now clock.Instant) *Controller {
	options.FailureGrace = cmp.Or(options.FailureGrace, DefaultFailureGrace)
	c := &Controller{options: options, members: map[string]*member{}, publishedAt: clock.Never, tickedAt: now, listeningSince: now}
	if committed != nil {
		c.restoreMap(committed, now)
	} else if options.IsReplacementLog {
		c.appendFormerHolder(wire.NameHolder{RPCAddr: unknownAddress})
	}
	c.raiseLongestLease(max(NameLease, options.MaxStale))
	return c
}

func (c *Controller) restoreMap(committed *Map, now clock.Instant) {
	c.longestLease = committed.LongestLease
	c.shortLeaseExpiredEpoch = committed.ShortLeaseExpiredEpoch
	c.epoch, c.options.PartitionCount = committed.Epoch, committed.PartitionCount
	members := make([]*member, len(committed.Nodes))
	for index, node := range committed.Nodes {
		members[index] = c.addMember(node, now)
	}
	c.departedAliveEpoch = committed.Epoch - 1
	c.recordUnwitnessedNodes(committed)
	for _, holder := range committed.FormerHolders {
		c.formerHolders = append(c.formerHolders, &formerHolder{FormerHolder: holder, committedAt: now})
	}
	for _, name := range committed.AddedNodes {
		if m := c.members[name]; m != nil {
			m.addedAt = now
		}
	}
	for _, name := range committed.SilentNodes {
		if m := c.members[name]; m != nil {
			m.aliveAt, m.isSilent = clock.Never, true
		}
	}
	for _, assignment := range committed.Regions {
		c.ensureRegion(assignment.Name).restoreAssignment(assignment, c.options.Shard, members, now)
	}
}

// HandleHeartbeat records a node's heartbeat. It does not retain heartbeat.
func (c *Controller) HandleHeartbeat(now clock.Instant, heartbeat *wire.Heartbeat) {
	node := Node{Member: heartbeat.Member, IsAlive: !heartbeat.IsStopping}
	m := c.members[node.Name]
	c.recordWitness(now, heartbeat)
	c.recordEarlierLeases(now, &heartbeat.EarlierLeases)
	if heartbeat.IsStopping {
		c.recordStop(heartbeat)
	}
	// A name belongs to one process until that stops or is dead.
	hasHolderExited := m != nil && c.hasPassedLock(now, m, heartbeat.Lock)
	if m != nil && m.IsAlive && m.RPCAddr != node.RPCAddr && !hasHolderExited {
		m.contestedUntil = now.Add(heartbeatTimeout)
		return
	}
	if m != nil && m.Region != node.Region {
		c.removeMember(m)
		m = nil
	}
	if m == nil {
		if heartbeat.IsStopping || node.Name == "" || node.Region == "" || len(c.members) >= int(NoNode) {
			return
		}
		m, c.hasChanges = c.addMember(node, now), true
	}
	if m.RPCAddr != node.RPCAddr {
		if !hasHolderExited {
			c.addFormerHolder(m)
		}
		m.contestedUntil = clock.Never
		c.removeFormerHolder(node.Member)
		c.departedAliveEpoch = max(c.departedAliveEpoch, m.aliveEpoch)
		m.hasStopped, m.aliveEpoch = false, c.epoch
	}
	m.recordLock(now, heartbeat.Lock)
	m.reportedAliveEpoch = heartbeat.AliveEpoch
	if node.IsAlive {
		m.aliveAt = now
	}
	m.hasStopped = m.hasStopped && !node.IsAlive
	if m.Node != node || m.isLeaving != heartbeat.IsLeaving {
		c.hasChanges = c.hasChanges || m.Node != node
		m.Node, m.isLeaving, m.isExpired, m.region.needsRebalance = node, heartbeat.IsLeaving, false, true
	}
	m.heartbeatAt = now
	for _, partition := range heartbeat.WarmPartitions {
		if region := m.region; int(partition) < len(region.successors) && region.successors[partition] == m && !m.isLeaving && m.IsAlive {
			region.setOwner(partition, m)
			region.needsRebalance, c.hasChanges = true, true
		}
	}
}

// Tick returns the next map to commit, or nil. Call it every 50-100 ms.
func (c *Controller) Tick(now clock.Instant) *Map {
	if now.Sub(c.tickedAt) > maxTickInterval {
		c.listeningSince = now
	}
	c.tickedAt = now
	if now.Sub(c.publishedAt) < max(minMapInterval, time.Duration(len(c.members))*mapIntervalPerNode) {
		return nil
	}
	for _, region := range c.regions {
		c.updateRegion(now, region)
	}
	c.regions = slices.DeleteFunc(c.regions, func(region *regionState) bool { return len(region.members) == 0 })
	// A map that assigns nothing is of use only to the nodes of an earlier log, whose leases it renews.
	if !c.hasChanges || c.epoch == 0 && !c.options.IsReplacementLog && !slices.ContainsFunc(c.regions, (*regionState).isAssigned) {
		return nil
	}
	c.epoch++
	c.hasChanges, c.publishedAt = false, now
	return c.buildMap()
}

func (c *Controller) updateRegion(now clock.Instant, region *regionState) {
	// Until every live node has reported, it is unknown which are dead or leaving.
	hasAllReports := now.Sub(c.listeningSince) > heartbeatTimeout
	if hasAllReports {
		c.detectFailures(now, region)
		c.removeReplacedMembers(region)
		c.expireMembers(now, region)
	}
	c.markSilentMembers(region)
	switch {
	case !region.isAssigned():
		if c.isReadyForAssignment(now, region) {
			region.assignPartitions(c.options.PartitionCount, c.options.Shard)
			c.hasChanges = true
		}
	case hasAllReports && region.needsRebalance:
		c.hasChanges = region.rebalance() || c.hasChanges
	}
	for _, m := range slices.Backward(region.members) {
		// Any other dead node stays listed, so that the operator sees it.
		if !m.IsAlive && m.ownedCount == 0 && (m.isLeaving || !region.isAssigned()) {
			c.removeMember(m)
		}
	}
}

func (c *Controller) detectFailures(now clock.Instant, region *regionState) {
	for _, m := range region.members {
		if m.IsAlive && now.Sub(m.heartbeatAt) > heartbeatTimeout {
			m.IsAlive, region.needsRebalance, c.hasChanges = false, true, true
		}
	}
}

func (c *Controller) expireMembers(now clock.Instant, region *regionState) {
	if region.hasUnreplacedMassFailure() {
		region.massFailureAt = now
	}
	for _, m := range region.members {
		if m.addedAt != clock.Never && now.Sub(m.addedAt) > replacementWindow {
			m.addedAt, c.hasChanges = clock.Never, true
		}
		// The grace restarts when a mass failure ends, so that the last nodes
		// to return keep their partitions too.
		graceStart := max(m.heartbeatAt.Add(heartbeatTimeout), region.massFailureAt, c.listeningSince)
		if isExpired := !m.IsAlive && now.Sub(graceStart) >= c.options.FailureGrace; isExpired != m.isExpired {
			m.isExpired, region.needsRebalance = isExpired, true
		}
	}
}

func (c *Controller) isReadyForAssignment(now clock.Instant, region *regionState) bool {
	nodeCount, idleTime := len(region.listReceivers()), now.Sub(region.joinedAt)
	if c.options.InitialNodes <= 0 {
		return nodeCount > 0 && idleTime >= joinTimeout
	}
	return nodeCount >= c.options.InitialNodes || nodeCount > 0 && idleTime >= missingNodeTimeout
}

func (c *Controller) ensureRegion(name string) *regionState {
	index, isFound := slices.BinarySearchFunc(c.regions, name, func(region *regionState, name string) int { return cmp.Compare(region.name, name) })
	if !isFound {
		c.regions = slices.Insert(c.regions, index, &regionState{name: name, massFailureAt: clock.Never})
	}
	return c.regions[index]
}

func (c *Controller) addMember(node Node, now clock.Instant) *member {
	m := &member{Node: node, region: c.ensureRegion(node.Region), heartbeatAt: now, aliveAt: now, aliveEpoch: c.epoch, addedAt: clock.Never, lockChangedAt: clock.Never}
	if m.region.isAssigned() {
		m.addedAt = now
	}
	c.members[node.Name] = m
	c.removeFormerHolder(node.Member)
	m.region.addMember(m, now)
	return m
}

func (c *Controller) removeMember(m *member) {
	delete(c.members, m.Name)
	c.addFormerHolder(m)
	c.departedAliveEpoch = max(c.departedAliveEpoch, m.aliveEpoch)
	m.region.removeMember(m)
	c.hasChanges = true
}

func (c *Controller) buildMap() *Map {
	built := &Map{Epoch: c.epoch, PartitionCount: c.options.PartitionCount, Shard: c.options.Shard, LongestLease: c.longestLease, Nodes: make([]Node, 0, len(c.members))}
	for _, region := range c.regions {
		for _, m := range region.members {
			m.index = NodeIndex(len(built.Nodes))
			built.Nodes = append(built.Nodes, m.Node)
			if m.IsAlive {
				m.aliveEpoch = c.epoch
			}
			if m.addedAt != clock.Never {
				built.AddedNodes = append(built.AddedNodes, m.Name)
			}
			if m.isSilent {
				built.SilentNodes = append(built.SilentNodes, m.Name)
			}
		}
		if region.isAssigned() {
			built.Regions = append(built.Regions, Region{Name: region.name, Owners: listIndexes(region.owners), Successors: listIndexes(region.successors)})
		}
	}
	for _, holder := range c.formerHolders {
		built.FormerHolders = append(built.FormerHolders, holder.FormerHolder)
	}
	built.ShortLeaseExpiredEpoch = c.shortLeaseExpiredEpoch
	c.recordUnwitnessedNodes(built)
	return built
}

func listIndexes(members []*member) []NodeIndex {
	indexes := make([]NodeIndex, len(members))
	for partition, m := range members {
		indexes[partition] = NoNode
		if m != nil {
			indexes[partition] = m.index
		}
	}
	return indexes
}
