package router

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend/native"
)

const (
	// queryInterval is the least time between queries for the maps or the directory.
	queryInterval = 100 * time.Millisecond
	// weightQueryInterval is the period with which a gateway reads the other gateways' weights.
	weightQueryInterval = 250 * time.Millisecond
	// mapSourceDuration is how long one node is asked for other shards' maps. It
	// ignores the queries that arrive while it connects to those shards' logs.
	mapSourceDuration = 3 * rediscoveryInterval
	// unusedMapQueryInterval is the period with which a client of gateways updates the nodes' addresses, for its fallback.
	unusedMapQueryInterval = 5 * time.Minute
)

// queries is the state of the queries that follow the seeds' answer.
type queries struct {
	sentAt clock.Instant
	// mapSource is asked, until mapSourceEndsAt, for the map of each shard that has no connected node.
	mapSource       *link
	mapSourceEndsAt clock.Instant
}

// queryChanges asks for the maps, and for a directory, that have changed.
func (r *Router) queryChanges() {
	for index := range int(r.shardCount) {
		r.queryMap(index)
	}
	r.queryDirectory()
}

// takeQuery reports whether interval has passed since the queries of an earlier turn, or else schedules a tick.
func (r *Router) takeQuery(interval time.Duration) bool {
	if dueAt := r.queries.sentAt.Add(interval); r.now < dueAt && r.now != r.queries.sentAt {
		r.tickAt = min(r.tickAt, dueAt)
		return false
	}
	r.queries.sentAt, r.tickAt = r.now, min(r.tickAt, r.now.Add(interval))
	return true
}

// queryMap asks for the newest map that a node of the shard has. That map can have
// a lower epoch than the router's, because a new log restarts the epochs. A node that is not ready may
// still have the old log's, so it comes last, and a router without seeds keeps the map that the log gave it.
func (r *Router) queryMap(shardIndex int) {
	s, hasSeeds := r.shards[shardIndex], len(r.config.Seeds) > 0
	var newest *link
	for _, l := range s.nodeLinks {
		if l.health == healthUnusable || l.servesOtherShard && s.hasLink(healthReady) {
			continue
		}
		if newest == nil || cmp.Or(cmp.Compare(l.health, newest.health), cmp.Compare(l.status.MapEpoch, newest.status.MapEpoch), cmp.Compare(newest.GetRoundTrip(), l.GetRoundTrip())) > 0 {
			newest = l
		}
	}
	if newest == nil {
		if hasSeeds {
			r.queryOtherShard(shardIndex)
		}
		return
	}
	epoch := newest.status.MapEpoch
	if (epoch > s.getEpoch() && newest.health == healthReady || hasSeeds && epoch != 0 && epoch != s.getEpoch()) && r.takeQuery(queryInterval) {
		r.sendControl(newest, native.TypeMapQuery, nil)
	}
}

// queryOtherShard asks for the map of a shard whose nodes are unknown, or may all have changed their addresses.
func (r *Router) queryOtherShard(shardIndex int) {
	s := r.shards[shardIndex]
	interval := rediscoveryInterval
	if r.gateways.mode == modeGateways && s.placement != nil {
		interval = unusedMapQueryInterval
	}
	if dueAt := s.mapQueriedAt.Add(interval); (s.placement != nil || r.gateways.mode == modeGateways) && r.now < dueAt {
		r.tickAt = min(r.tickAt, dueAt)
		return
	}
	if source := r.selectMapSource(); source != nil && r.takeQuery(queryInterval) {
		s.mapQueriedAt = r.now
		r.sendControl(source, native.TypeShardMapQuery, &native.ShardMapQuery{ShardIndex: uint8(shardIndex)})
	}
}

// selectMapSource returns nil if no node or gateway is usable.
func (r *Router) selectMapSource() *link {
	q := &r.queries
	if q.mapSource != nil && q.mapSource.health != healthUnusable && r.now < q.mapSourceEndsAt {
		return q.mapSource
	}
	usable := slices.DeleteFunc(slices.Clone(r.links), func(l *link) bool {
		return l.health == healthUnusable
	})
	if len(usable) == 0 {
		return nil
	}
	q.mapSource, q.mapSourceEndsAt = usable[r.config.Random.IntN(len(usable))], r.now.Add(mapSourceDuration)
	return q.mapSource
}

func (r *Router) queryDirectory() {
	isGateway := r.gateways.announcement != nil
	if !r.config.UsesGateways && !isGateway {
		return
	}
	var nearest *link
	for _, l := range r.links {
		if l.health == healthUnusable {
			continue
		}
		if nearest == nil || l.status.DirectoryDigest != 0 && (nearest.status.DirectoryDigest == 0 || l.isNearerThan(nearest)) {
			nearest = l
		}
	}
	if nearest == nil {
		return
	}
	hasChanged := nearest.status.DirectoryDigest != r.gateways.digest
	if hasChanged && r.takeQuery(queryInterval) || isGateway && r.takeQuery(weightQueryInterval) {
		r.sendControl(nearest, native.TypeDirectoryQuery, nil)
	}
}
