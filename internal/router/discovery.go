package router

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/placement"
)

const (
	// startupGrace is how long a router waits for a seed, or for a first connection, when others have answered.
	startupGrace = time.Second
	// rediscoveryInterval is the period of seed queries while no link is connected, or none is ready and no map is known.
	rediscoveryInterval = time.Second
	// unreadyQueryInterval is the period at which a router whose links are all unready asks the seeds or, behind gateways, one node.
	unreadyQueryInterval = 10 * time.Second
)

// seed is one query to an address of Config.Seeds. It has a connection of its
// own, because Transport.Dial needs a node's region, which is not yet known.
type seed struct {
	link       *link
	placement  *placement.Map
	directory  native.Directory
	regions    native.Regions
	isAnswered bool
}

// discovery is the state of the queries of the seeds.
type discovery struct {
	// seeds holds the queries in progress.
	seeds []seed
	// seededAt is when the latest query of the seeds began, or succeeded.
	seededAt clock.Instant
	// remoteQueryInterval is the time until the next search for other regions' gateways. It doubles with each query, and is 0 while a link is ready.
	remoteQueryInterval time.Duration
	// err is the result of the latest query of the seeds.
	err error
}

func (m *monitor) checkStartup() (hasEnded bool, err error) {
	if !m.hasPlacement() {
		return m.discovery.err != nil, m.discovery.err
	}
	m.resumeTicks()
	m.linkSeedGateway()
	isWaiting := slices.ContainsFunc(m.links, (*link).isStarting) || slices.ContainsFunc(m.shards[:m.shardCount], m.expectsMap)
	return !isWaiting || m.now.Sub(m.discovery.seededAt) >= m.getStartupGrace(), nil
}

// getStartupGrace leaves time within Config.StartupTimeout to wait for a seed, and then for the first connections.
func (m *monitor) getStartupGrace() time.Duration {
	return min(startupGrace, m.config.StartupTimeout/3)
}

// expectsMap reports whether the router has only just begun to ask for the first map of s.
func (m *monitor) expectsMap(s *shard) bool {
	return s.placement == nil && m.gateways.mode == modeNodes && m.now.Sub(max(m.discovery.seededAt, m.gateways.modeChangedAt)) < startupGrace && m.discovery.err == nil
}

// discover asks other processes while the links cannot lead to a ready one. Every node may have changed its address.
func (m *monitor) discover() {
	d := &m.discovery
	if d.seeds != nil {
		m.resumeTicks()
		m.selectSeed()
	}
	isConnected := slices.ContainsFunc(m.links, (*link).IsConnected)
	if isConnected {
		m.queryChanges()
	}
	switch {
	case d.seeds != nil:
	case slices.ContainsFunc(m.links, func(l *link) bool { return l.health == healthReady }):
		d.remoteQueryInterval = 0
	case !isConnected || !slices.ContainsFunc(m.shards, func(s *shard) bool { return s.getEpoch() > 0 }):
		m.querySeedsAfter(rediscoveryInterval)
	case m.gateways.mode == modeNodes:
		m.querySeedsAfter(unreadyQueryInterval)
	default:
		m.queryPastGateways()
	}
}

// queryPastGateways runs while the gateways answer and none is ready. If the cause is the log, the nodes are not ready
// either, and thousands of clients must not dial them all. If the cause is a network partition, their directory lacks the regions beyond it.
func (m *monitor) queryPastGateways() {
	needsDirectory := m.gateways.isDirectoryExhausted && slices.ContainsFunc(m.shards[:m.shardCount], func(s *shard) bool {
		return s.placement != nil && slices.ContainsFunc(s.placement.Regions, func(r placement.Region) bool { return m.isUnlistedRemoteRegion(r.Name) })
	})
	d, interval := &m.discovery, unreadyQueryInterval
	if needsDirectory {
		interval = d.remoteQueryInterval
	}
	if !needsDirectory && !m.mayLeaveGateways() || !m.isSeedingDue(interval) {
		return
	}
	d.remoteQueryInterval = min(max(2*d.remoteQueryInterval, rediscoveryInterval), unreadyQueryInterval)
	known := m.shards[m.config.Random.IntN(int(m.shardCount))].placement
	if known == nil {
		return
	}
	if m.mayLeaveGateways() {
		m.addRandomSeed(known.Nodes)
	}
	remoteNodes := slices.DeleteFunc(slices.Clone(known.Nodes), func(node placement.Node) bool { return !m.isUnlistedRemoteRegion(node.Region) })
	if needsDirectory && len(remoteNodes) > 0 {
		m.addRandomSeed(remoteNodes)
		m.addConfiguredSeeds()
	}
}

func (m *monitor) isUnlistedRemoteRegion(name string) bool {
	return name != m.region && !m.gateways.isRegionListed(name)
}

// mayLeaveGateways reports whether a ready node is preferred to gateways that are not ready.
func (m *monitor) mayLeaveGateways() bool {
	return m.now.Sub(m.gateways.localReadyAt) >= remoteGatewayDuration
}

func (m *monitor) addRandomSeed(nodes []placement.Node) {
	m.addSeed(nodes[m.config.Random.IntN(len(nodes))].Member)
}

func (m *monitor) addConfiguredSeeds() {
	for _, hostPort := range m.config.Seeds {
		m.addSeed(wire.Member{Region: m.config.Region, RESPAddr: hostPort})
	}
}

func (m *monitor) querySeedsAfter(interval time.Duration) {
	if m.isSeedingDue(interval) {
		m.addConfiguredSeeds()
	}
}

// isSeedingDue reports whether interval has passed since the latest query, or else schedules a tick.
func (m *monitor) isSeedingDue(interval time.Duration) bool {
	if dueAt := m.discovery.seededAt.Add(interval); m.now < dueAt {
		m.tickAt = min(m.tickAt, dueAt)
		return false
	}
	m.discovery.seededAt = m.now
	return true
}

func (m *monitor) addSeed(member wire.Member) {
	m.discovery.seeds = append(m.discovery.seeds, seed{link: m.addLink(roleSeed, member), placement: new(placement.Map)})
}

// querySeed asks for what the seed has. The pong that follows ends the answer.
func (m *monitor) querySeed(l *link) {
	if l.status.MapEpoch > 0 {
		m.sendControl(l, native.TypeMapQuery, nil)
	} else {
		m.sendControl(l, native.TypeShardMapQuery, &native.ShardMapQuery{}) // A gateway has no map of its own.
	}
	if l.connection.handshake.Version >= native.Version3 {
		m.sendControl(l, native.TypeRegionsQuery, nil)
	}
	if l.status.DirectoryDigest != 0 {
		m.sendControl(l, native.TypeDirectoryQuery, nil)
	}
}

// findSeed returns a seed that nothing refers to if l's query has ended.
func (m *monitor) findSeed(l *link) *seed {
	if index := slices.IndexFunc(m.discovery.seeds, func(s seed) bool { return s.link == l }); index >= 0 {
		return &m.discovery.seeds[index]
	}
	return &seed{placement: new(placement.Map)}
}

func (m *monitor) finishSeed(l *link) {
	answer := m.findSeed(l)
	answer.isAnswered = true
	if len(answer.placement.Nodes) == 0 {
		member := *l.peer
		member.RESPAddr = l.member.RESPAddr
		answer.placement = &placement.Map{Nodes: []placement.Node{{Member: member}}}
	}
	m.selectSeed()
}

// selectSeed takes the first seed, in the order of Config.Seeds, that answers within startupGrace, or else any.
// It gives only the default region if it is not ready and a later one is, or if it has no map and a later one has.
func (m *monitor) selectSeed() {
	d := &m.discovery
	var failures []error
	var first, firstWithMap *seed
	for _, candidate := range d.seeds {
		switch l := candidate.link; {
		case candidate.isAnswered:
			if first = cmp.Or(first, &candidate); l.status.IsReady {
				m.endSeeding(m.applySeed(&candidate, first.link.peer.Region))
				return
			}
			if candidate.placement.Epoch > 0 {
				firstWithMap = cmp.Or(firstWithMap, &candidate)
			}
		case l.connectError != nil:
			failures = append(failures, fmt.Errorf("%s: %w", l.member.RESPAddr, l.connectError))
		case m.now.Sub(d.seededAt) < m.getStartupGrace():
			return
		}
	}
	if first != nil {
		m.endSeeding(m.applySeed(cmp.Or(firstWithMap, first), first.link.peer.Region))
	} else if len(failures) == len(d.seeds) {
		m.endSeeding(fmt.Errorf("no address in Options.Addrs answered: %w", errors.Join(failures...)))
	}
}

func (m *monitor) endSeeding(err error) {
	for _, ended := range m.discovery.seeds {
		ended.link.duty = dutyRetired
		m.disconnect(ended.link, ErrClosed)
	}
	m.mayHaveChanged = true
	m.discovery.seeds, m.discovery.seededAt, m.discovery.err = nil, m.now, err
}

func (m *monitor) applySeed(answer *seed, seedRegion string) error {
	region := m.region
	hasNode := slices.ContainsFunc(answer.placement.Nodes, func(node placement.Node) bool { return node.Region == region })
	switch {
	case m.hasPlacement() && answer.placement.Epoch == 0:
		answer.placement = new(placement.Map) // The router keeps its maps.
	case region == "":
		m.region = seedRegion
	case !m.hasPlacement() && region != seedRegion && !hasNode && !slices.Contains(answer.regions, region) && len(answer.placement.Regions) > 0 && answer.placement.FindRegion(region) == nil:
		return fmt.Errorf("Options.Region is %q, expected a region of the fleet, such as %q", region, seedRegion)
	}
	m.setDirectory(answer.directory)
	if member := *answer.link.peer; m.config.UsesGateways && m.gateways.isListed(member) {
		member.RESPAddr = answer.link.member.RESPAddr
		m.gateways.seed = member
	}
	m.setPlacement(answer.placement)
	isReadyNode := answer.link.status.IsReady && !m.gateways.isListed(*answer.link.peer)
	if m.gateways.level == healthResponsive && isReadyNode && m.mayLeaveGateways() && m.countGateways(false).starting == 0 {
		m.setMode(modeNodes)
	}
	return nil
}

func (m *monitor) handlePlacement(l *link, placementMap *placement.Map) {
	if l.role == roleSeed {
		m.findSeed(l).placement = placementMap
	} else {
		m.setPlacement(placementMap)
	}
}

func (m *monitor) handleDirectory(l *link, directory native.Directory) {
	if l.role == roleSeed {
		m.findSeed(l).directory = directory
	} else {
		m.setDirectory(directory)
	}
}
