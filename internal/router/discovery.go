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
	// err is the result of the latest query of the seeds.
	err error
}

// CheckStartup reports whether the first query of the seeds, and the connection attempts after it, have ended.
func (r *Router) CheckStartup() (hasEnded bool, err error) {
	if !r.HasPlacement() {
		return r.discovery.err != nil, r.discovery.err
	}
	r.resumeTicks()
	r.linkSeedGateway()
	isWaiting := slices.ContainsFunc(r.links, (*link).isStarting) || slices.ContainsFunc(r.shards[:r.shardCount], r.expectsMap)
	return !isWaiting || r.now.Sub(r.discovery.seededAt) >= r.getStartupGrace(), nil
}

// getStartupGrace leaves time within Config.StartupTimeout to wait for a seed, and then for the first connections.
func (r *Router) getStartupGrace() time.Duration { return min(startupGrace, r.config.StartupTimeout/3) }

// expectsMap reports whether the router has only just begun to ask for the first map of s.
func (r *Router) expectsMap(s *shard) bool {
	return s.placement == nil && r.gateways.mode == modeNodes && r.now.Sub(max(r.discovery.seededAt, r.gateways.modeChangedAt)) < startupGrace && r.discovery.err == nil
}

// discover asks other processes while the links cannot lead to a ready one. Every node may have changed its address.
func (r *Router) discover() {
	d := &r.discovery
	if d.seeds != nil {
		r.resumeTicks()
		r.selectSeed()
	}
	isConnected := slices.ContainsFunc(r.links, (*link).IsConnected)
	if isConnected {
		r.queryChanges()
	}
	switch {
	case d.seeds != nil || slices.ContainsFunc(r.links, func(l *link) bool { return l.health == healthReady }):
	case !isConnected || !slices.ContainsFunc(r.shards, func(s *shard) bool { return s.getEpoch() > 0 }):
		r.querySeedsAfter(rediscoveryInterval)
	case r.gateways.mode == modeNodes:
		r.querySeedsAfter(unreadyQueryInterval)
	case r.now.Sub(r.gateways.localReadyAt) >= remoteGatewayDuration && r.isSeedingDue(unreadyQueryInterval):
		// If the cause is the log, the nodes are not ready either, and thousands of clients must not dial them all.
		if known := r.shards[r.config.Random.IntN(int(r.shardCount))].placement; known != nil {
			r.addSeed(known.Nodes[r.config.Random.IntN(len(known.Nodes))].Member)
		}
	}
}

func (r *Router) querySeedsAfter(interval time.Duration) {
	if r.isSeedingDue(interval) {
		for _, hostPort := range r.config.Seeds {
			r.addSeed(wire.Member{Region: r.config.Region, RESPAddr: hostPort})
		}
	}
}

// isSeedingDue reports whether interval has passed since the latest query, or else schedules a tick.
func (r *Router) isSeedingDue(interval time.Duration) bool {
	if dueAt := r.discovery.seededAt.Add(interval); r.now < dueAt {
		r.tickAt = min(r.tickAt, dueAt)
		return false
	}
	r.discovery.seededAt = r.now
	return true
}

func (r *Router) addSeed(member wire.Member) {
	r.discovery.seeds = append(r.discovery.seeds, seed{link: r.addLink(roleSeed, member), placement: new(placement.Map)})
}

// querySeed asks for what the seed has. The pong that follows ends the answer.
func (r *Router) querySeed(l *link) {
	if l.status.MapEpoch > 0 {
		r.sendControl(l, native.TypeMapQuery, nil)
	} else {
		r.sendControl(l, native.TypeShardMapQuery, &native.ShardMapQuery{}) // A gateway has no map of its own.
	}
	if l.connection.handshake.Version >= native.Version3 {
		r.sendControl(l, native.TypeRegionsQuery, nil)
	}
	if l.status.DirectoryDigest != 0 {
		r.sendControl(l, native.TypeDirectoryQuery, nil)
	}
}

// findSeed returns a seed that nothing refers to if l's query has ended.
func (r *Router) findSeed(l *link) *seed {
	if index := slices.IndexFunc(r.discovery.seeds, func(s seed) bool { return s.link == l }); index >= 0 {
		return &r.discovery.seeds[index]
	}
	return &seed{placement: new(placement.Map)}
}

func (r *Router) finishSeed(l *link) {
	answer := r.findSeed(l)
	answer.isAnswered = true
	if len(answer.placement.Nodes) == 0 {
		member := *l.peer
		member.RESPAddr = l.member.RESPAddr
		answer.placement = &placement.Map{Nodes: []placement.Node{{Member: member}}}
	}
	r.selectSeed()
}

// selectSeed takes the first seed, in the order of Config.Seeds, that answers within startupGrace, or else any.
// It gives only the default region if it is not ready and a later one is, or if it has no map and a later one has.
func (r *Router) selectSeed() {
	d := &r.discovery
	var failures []error
	var first, firstWithMap *seed
	for _, candidate := range d.seeds {
		switch l := candidate.link; {
		case candidate.isAnswered:
			if first = cmp.Or(first, &candidate); l.status.IsReady {
				r.endSeeding(r.applySeed(&candidate, first.link.peer.Region))
				return
			}
			if candidate.placement.Epoch > 0 {
				firstWithMap = cmp.Or(firstWithMap, &candidate)
			}
		case l.connectError != nil:
			failures = append(failures, fmt.Errorf("%s: %w", l.member.RESPAddr, l.connectError))
		case r.now.Sub(d.seededAt) < r.getStartupGrace():
			return
		}
	}
	if first != nil {
		r.endSeeding(r.applySeed(cmp.Or(firstWithMap, first), first.link.peer.Region))
	} else if len(failures) == len(d.seeds) {
		r.endSeeding(fmt.Errorf("no address in Options.Addrs answered: %w", errors.Join(failures...)))
	}
}

func (r *Router) endSeeding(err error) {
	for _, ended := range r.discovery.seeds {
		ended.link.duty = dutyRetired
		r.disconnect(ended.link, ErrClosed)
	}
	r.discovery.seeds, r.discovery.seededAt, r.discovery.err = nil, r.now, err
}

func (r *Router) applySeed(answer *seed, seedRegion string) error {
	region := r.region
	hasNode := slices.ContainsFunc(answer.placement.Nodes, func(node placement.Node) bool { return node.Region == region })
	switch {
	case r.HasPlacement() && answer.placement.Epoch == 0:
		answer.placement = new(placement.Map) // The router keeps its maps.
	case region == "":
		r.region = seedRegion
	case !r.HasPlacement() && region != seedRegion && !hasNode && !slices.Contains(answer.regions, region) && len(answer.placement.Regions) > 0 && answer.placement.FindRegion(region) == nil:
		return fmt.Errorf("Options.Region is %q, expected a region of the fleet, such as %q", region, seedRegion)
	}
	r.setDirectory(answer.directory)
	if member := *answer.link.peer; r.config.UsesGateways && r.gateways.isListed(member) {
		member.RESPAddr = answer.link.member.RESPAddr
		r.gateways.seed = member
	}
	r.SetPlacement(r.now, answer.placement)
	if isGateway := r.gateways.isListed(*answer.link.peer); r.gateways.level == healthResponsive && answer.link.status.IsReady && !isGateway {
		r.setMode(modeNodes)
	}
	return nil
}

func (r *Router) handlePlacement(l *link, placementMap *placement.Map) {
	if l.role == roleSeed {
		r.findSeed(l).placement = placementMap
	} else {
		r.SetPlacement(r.now, placementMap)
	}
}

func (r *Router) handleDirectory(l *link, directory native.Directory) {
	if l.role == roleSeed {
		r.findSeed(l).directory = directory
	} else {
		r.setDirectory(directory)
	}
}
