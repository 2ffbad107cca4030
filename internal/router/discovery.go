package router

import (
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
	// rediscoveryInterval is the period of seed queries while no link is connected.
	rediscoveryInterval = time.Second
	// queryInterval is the least time between queries for the map or the directory.
	queryInterval = 100 * time.Millisecond
	// weightQueryInterval is the period with which a gateway reads the other gateways' weights.
	weightQueryInterval = 250 * time.Millisecond
)

// seed is one query to an address of Config.Seeds. It has a connection of its
// own, because Transport.Dial needs a node's region, which is not yet known.
type seed struct {
	link       *link
	placement  *placement.Map
	directory  native.Directory
	isAnswered bool
}

// discovery is the state of the queries for the map and the directory.
type discovery struct {
	// seeds is parallel to Config.Seeds while they are being queried.
	seeds []seed
	// seededAt is when the latest query of the seeds began, or succeeded.
	seededAt, queriedAt clock.Instant
	// err is the result of the latest query of the seeds.
	err error
}

// CheckStartup reports whether the first query of the seeds, and the connection attempts after it, have ended.
func (r *Router) CheckStartup() (hasEnded bool, err error) {
	if r.routes.placement == nil {
		return r.discovery.err != nil, r.discovery.err
	}
	r.resumeTicks()
	return !slices.ContainsFunc(r.links, (*link).isStarting) || r.now.Sub(r.discovery.seededAt) >= startupGrace, nil
}

// discover asks the seeds while no link is connected, because every node may have changed its address.
func (r *Router) discover() {
	d := &r.discovery
	switch {
	case d.seeds != nil:
		r.resumeTicks()
		r.selectSeed()
	case slices.ContainsFunc(r.links, (*link).isConnected):
		r.queryChanges()
	case r.now.Sub(d.seededAt) < rediscoveryInterval:
		r.tickAt = min(r.tickAt, d.seededAt.Add(rediscoveryInterval))
	default:
		d.seededAt = r.now
		for _, hostPort := range r.config.Seeds {
			d.seeds = append(d.seeds, seed{link: r.addLink(roleSeed, wire.Member{Region: r.config.Region, RESPAddr: hostPort}), placement: new(placement.Map)})
		}
	}
}

// querySeed asks for what the seed has. The pong that follows ends the answer.
func (r *Router) querySeed(l *link) {
	if l.status.MapEpoch > 0 {
		r.sendControl(l, native.TypeMapQuery, nil)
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
func (r *Router) selectSeed() {
	d := &r.discovery
	var failures []error
	for _, candidate := range d.seeds {
		switch l := candidate.link; {
		case candidate.isAnswered:
			r.endSeeding(r.applySeed(&candidate))
			return
		case l.connectError != nil:
			failures = append(failures, fmt.Errorf("%s: %w", l.member.RESPAddr, l.connectError))
		case r.now.Sub(d.seededAt) < startupGrace:
			return
		}
	}
	if len(failures) == len(r.config.Seeds) {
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

func (r *Router) applySeed(answer *seed) error {
	region, seedRegion := r.routes.region, answer.link.peer.Region
	hasNode := slices.ContainsFunc(answer.placement.Nodes, func(node placement.Node) bool { return node.Region == region })
	switch {
	case r.routes.placement != nil && answer.placement.Epoch == 0:
		return nil
	case region == "":
		r.routes.region = seedRegion
	case r.routes.placement == nil && region != seedRegion && !hasNode && len(answer.placement.Regions) > 0 && answer.placement.FindRegion(region) == nil:
		return fmt.Errorf("Options.Region is %q, expected a region of the fleet, such as %q", region, seedRegion)
	}
	r.setDirectory(answer.directory)
	r.SetPlacement(r.now, answer.placement)
	return nil
}

// queryChanges asks for the newest map that a connected link has, and for a directory that
// has changed. The newest map can have a lower epoch than the router's, because a new log restarts the epochs.
func (r *Router) queryChanges() {
	d := &r.discovery
	var newest, nearest *link
	for _, l := range r.links {
		if l.health == healthUnusable {
			continue
		}
		if newest == nil || l.status.MapEpoch > newest.status.MapEpoch || l.status.MapEpoch == newest.status.MapEpoch && l.isNearerThan(newest) {
			newest = l
		}
		if nearest == nil || l.status.DirectoryDigest != 0 && (nearest.status.DirectoryDigest == 0 || l.isNearerThan(nearest)) {
			nearest = l
		}
	}
	if newest == nil {
		return
	}
	// A router that uses only gateways needs no more of the map than an address at which to ask for it.
	needsMap := r.routes.nodeLinks != nil && newest.status.MapEpoch != 0 && newest.status.MapEpoch != r.routes.getEpoch() &&
		(len(r.config.Seeds) > 0 || newest.status.MapEpoch > r.routes.getEpoch())
	isGateway := r.gateways.announcement != nil
	needsDirectory := (r.config.UsesGateways || isGateway) && nearest.status.DirectoryDigest != r.gateways.digest
	dueAt := d.queriedAt.Add(queryInterval)
	switch {
	case needsMap || needsDirectory:
	case isGateway:
		dueAt = d.queriedAt.Add(weightQueryInterval)
	default:
		return
	}
	r.tickAt = min(r.tickAt, dueAt)
	if r.now < dueAt {
		return
	}
	d.queriedAt = r.now
	if needsMap {
		r.sendControl(newest, native.TypeMapQuery, nil)
	}
	if nearest.connection.handshake.Version == native.Version1 {
		r.setDirectory(nil)
	} else if needsDirectory || isGateway {
		r.sendControl(nearest, native.TypeDirectoryQuery, nil)
	}
}

func (l *link) isNearerThan(other *link) bool {
	return l.liveness.GetRoundTrip() < other.liveness.GetRoundTrip()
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

// SetPlacement opens links to the nodes that joined, and retires those of the
// nodes that left once they have answered.
func (r *Router) SetPlacement(now clock.Instant, placementMap *placement.Map) {
	if r.isClosed || len(placementMap.Nodes) == 0 {
		return
	}
	r.now = now
	unclaimed := make(map[wire.Member]*link)
	for _, l := range r.links {
		if l.role == roleNode && l.duty != dutyRetired {
			unclaimed[l.member] = l
		}
	}
	var nodeLinks []*link
	for _, node := range placementMap.Nodes {
		if r.gateways.mode == modeGateways {
			break
		}
		l := unclaimed[node.Member]
		if l == nil {
			l = r.addLink(roleNode, node.Member)
		}
		nodeLinks = append(nodeLinks, l)
		delete(unclaimed, node.Member)
	}
	r.routes.setPlacement(placementMap, nodeLinks)
	for _, l := range unclaimed {
		l.duty = dutyRetired
	}
	r.routes.indexLinks(r.links)
	r.updateHealth(r.links...)
}
