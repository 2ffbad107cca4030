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
func (m *monitor) queryChanges() {
	for index := range int(m.shardCount) {
		m.queryMap(index)
	}
	m.queryDirectory()
}

// takeQuery reports whether interval has passed since the queries of an earlier turn, or else schedules a tick.
func (m *monitor) takeQuery(interval time.Duration) bool {
	if dueAt := m.queries.sentAt.Add(interval); m.now < dueAt && m.now != m.queries.sentAt {
		m.tickAt = min(m.tickAt, dueAt)
		return false
	}
	m.queries.sentAt, m.tickAt = m.now, min(m.tickAt, m.now.Add(interval))
	return true
}

// queryMap asks for the newest map that a node of the shard has. That map can have
// a lower epoch than the router's, because a new log restarts the epochs. A node that is not ready may
// still have the old log's, so it comes last, and a router without seeds keeps the map that the log gave it.
func (m *monitor) queryMap(shardIndex int) {
	s, hasSeeds := m.shards[shardIndex], len(m.config.Seeds) > 0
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
			m.queryOtherShard(shardIndex)
		}
		return
	}
	epoch := newest.status.MapEpoch
	if (epoch > s.getEpoch() && newest.health == healthReady || hasSeeds && epoch != 0 && epoch != s.getEpoch()) && m.takeQuery(queryInterval) {
		m.sendControl(newest, native.TypeMapQuery, nil)
	}
}

// queryOtherShard asks for the map of a shard whose nodes are unknown, or may all have changed their addresses.
func (m *monitor) queryOtherShard(shardIndex int) {
	s := m.shards[shardIndex]
	interval := rediscoveryInterval
	if m.gateways.mode == modeGateways && s.placement != nil {
		interval = unusedMapQueryInterval
	}
	if dueAt := s.mapQueriedAt.Add(interval); (s.placement != nil || m.gateways.mode == modeGateways) && m.now < dueAt {
		m.tickAt = min(m.tickAt, dueAt)
		return
	}
	if source := m.selectMapSource(); source != nil && m.takeQuery(queryInterval) {
		s.mapQueriedAt = m.now
		m.sendControl(source, native.TypeShardMapQuery, &native.ShardMapQuery{ShardIndex: uint8(shardIndex)})
	}
}

// selectMapSource returns nil if no node or gateway is usable.
func (m *monitor) selectMapSource() *link {
	q := &m.queries
	if q.mapSource != nil && q.mapSource.health != healthUnusable && m.now < q.mapSourceEndsAt {
		return q.mapSource
	}
	usable := slices.DeleteFunc(slices.Clone(m.links), func(l *link) bool {
		return l.health == healthUnusable
	})
	if len(usable) == 0 {
		return nil
	}
	q.mapSource, q.mapSourceEndsAt = usable[m.config.Random.IntN(len(usable))], m.now.Add(mapSourceDuration)
	return q.mapSource
}

func (m *monitor) queryDirectory() {
	isGateway := m.gateways.announcement != nil
	if !m.config.UsesGateways && !isGateway {
		return
	}
	var nearest *link
	for _, l := range m.links {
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
	hasChanged := nearest.status.DirectoryDigest != m.gateways.digest
	if hasChanged && m.takeQuery(queryInterval) || isGateway && m.takeQuery(weightQueryInterval) {
		m.sendControl(nearest, native.TypeDirectoryQuery, nil)
	}
}
