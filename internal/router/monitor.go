package router

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
)

// monitor keeps a connection to each node or gateway, judges its health, and publishes the result
// as a topology. It knows no operation. Router.mutex guards it, with its links.
type monitor struct {
	router      *Router
	config      *Config
	credentials native.Credentials
	// now is the latest time of any turn.
	now      clock.Instant
	isClosed bool

	// links includes retired links until they have closed.
	links []*link
	// region is empty until a seed has answered, unless Config has it.
	region  string
	regions map[string]*region
	// shards has at least shardCount elements. The count is 1 until a map gives another.
	shards       []*shard
	shardCount   keyspace.ShardCount
	discovery    discovery
	queries      queries
	gateways     gatewayTable
	schedule     sendSchedule
	batchingMode BatchingMode
	rounds       roundDetector
	activity     activity

	tickAt clock.Instant
	// mayHaveChanged is true if the published topology may be outdated. draft is the memory for the comparison.
	mayHaveChanged bool
	draft          topology
	statistics     Statistics
}

func (m *monitor) initialize(now clock.Instant, r *Router) {
	*m = monitor{
		router: r, config: &r.config, credentials: r.config.Credentials, now: now, tickAt: now, mayHaveChanged: true,
		region: r.config.Region, regions: map[string]*region{}, discovery: discovery{seededAt: clock.Never}, queries: queries{sentAt: clock.Never},
		gateways: gatewayTable{localReadyAt: clock.Never, responsiveAt: clock.Never, modeChangedAt: clock.Never, exceededAt: forever, lacksSpareSince: forever,
			remoteDelay: time.Duration(r.config.Random.Int64N(int64(maxRemoteDelay)))},
	}
	m.schedule.expedited = flow.NewTokenBucket(expediteSpacing, expediteBurstCount)
	m.schedule.grants = make([][]*link, r.config.DispatcherCount)
	m.setShardCount(1)
}

func (m *monitor) close() {
	m.isClosed, m.mayHaveChanged = true, true
	for _, l := range m.links {
		m.disconnect(l, ErrClosed)
	}
}

func (m *monitor) getStatistics() Statistics {
	statistics := m.statistics
	statistics.LinkCount = len(m.links)
	for _, s := range m.shards {
		statistics.ReadyLinkCount += s.linkCounts[healthReady]
	}
	for _, l := range m.links {
		if !l.isIdle() {
			statistics.BusyLinkCount++
		}
		if l.keepsStalling {
			statistics.StallingLinkCount++
		}
	}
	return statistics
}
