// Package follower reads placement maps from the logs of shards that a process does not belong to.
package follower

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

const (
	// demandInterval is the period with which a Follower looks for calls of GetPlacement.
	demandInterval = 50 * time.Millisecond
	// idleTimeout is how long the links to a shard's log outlast the last such call.
	idleTimeout = 5 * time.Minute
	// loadTimeout allows a TLS handshake and a query between distant regions.
	loadTimeout = 400 * time.Millisecond
)

// Sequence orders the maps that the replicas of one log send. The zero value is ready.
type Sequence struct {
	logID keyspace.LogID
	epoch uint64
}

// DecodeNewer returns the map in message, or nil unless it follows the previous one.
func (s *Sequence) DecodeNewer(expected keyspace.Shard, message *wire.Placement) (*placement.Map, error) {
	next := new(placement.Map)
	switch err := wire.Decode(message.Map, next); {
	case err != nil:
		return nil, err
	case next.Shard != expected:
		return nil, fmt.Errorf("the log holds %v, expected %v as in the config file", next.Shard, expected)
	case message.LogID == s.logID && next.Epoch <= s.epoch:
		return nil, nil
	case message.LogID != s.logID && len(next.Regions) == 0 && len(next.Nodes) > 0:
		return nil, nil // The nodes keep the partitions of the earlier log's map until this log assigns some.
	}
	s.logID, s.epoch = message.LogID, next.Epoch
	return next, nil
}

// Follower gives a cache node the other shards' maps, for its clients. It connects
// to a log only on demand, so that most nodes have no link outside their shard.
type Follower struct {
	env    rpc.Env
	links  *rpc.LinkGroup
	logger *slog.Logger
	shards []followedShard
}

type followedShard struct {
	latest     atomic.Pointer[placement.Map]
	isDemanded atomic.Bool
	// isOverdue is set while the links have been open for longer than loadTimeout.
	isOverdue atomic.Bool

	addresses []rpc.Address
	// links is nil without demand.
	links                []*rpc.Link
	demandedAt, openedAt clock.Instant
}

// New returns a follower of the logs whose replicas are listed by shard. It must be called in a turn of env.
func New(env rpc.Env, logs [][]rpc.Address, logger *slog.Logger) *Follower {
	f := &Follower{env: env, links: rpc.NewLinkGroup(env), logger: logger, shards: make([]followedShard, len(logs))}
	for index, addresses := range logs {
		f.shards[index].addresses = addresses
	}
	if len(logs) > 1 {
		rpc.Repeat(env, demandInterval, f.followDemand)
	}
	return f
}

// GetPlacement returns the latest map of a shard. It returns nil until an earlier
// call has made one arrive. It is safe for concurrent use, and does not block.
func (f *Follower) GetPlacement(shardIndex int) *placement.Map {
	if shardIndex >= len(f.shards) {
		return nil
	}
	f.shards[shardIndex].isDemanded.Store(true)
	return f.shards[shardIndex].latest.Load()
}

// IsLoading is GetPlacement that reports whether a missing map is still worth a wait.
func (f *Follower) IsLoading(shardIndex int) bool {
	return f.GetPlacement(shardIndex) == nil && !f.shards[shardIndex].isOverdue.Load()
}

// SetLogReplicas changes the addresses of one shard's log replicas, but not their number. It runs in a turn.
func (f *Follower) SetLogReplicas(shardIndex int, addresses []rpc.Address) {
	f.shards[shardIndex].addresses = addresses
	for index, link := range f.shards[shardIndex].links {
		link.SetAddress(addresses[index])
	}
}

func (f *Follower) followDemand() {
	for index := range f.shards {
		s := &f.shards[index]
		switch {
		case s.isDemanded.Swap(false):
			s.demandedAt = f.env.Now()
			if s.links == nil {
				f.openLinks(index)
			}
		case s.links != nil && f.env.Now().Sub(s.demandedAt) >= idleTimeout:
			s.closeLinks()
		}
		s.isOverdue.Store(s.links != nil && f.env.Now().Sub(s.openedAt) > loadTimeout)
	}
}

func (f *Follower) openLinks(shardIndex int) {
	s, shard := &f.shards[shardIndex], keyspace.ShardCount(len(f.shards)).GetShard(shardIndex)
	s.openedAt = f.env.Now()
	var maps Sequence
	handleMessage := func(message wire.Message) {
		encoded, isPlacement := message.(*wire.Placement)
		if !isPlacement {
			return
		}
		if next, err := maps.DecodeNewer(shard, encoded); err != nil {
			f.logger.Error("cannot use the placement map of another shard", "error", err)
		} else if next != nil {
			s.latest.Store(next)
		}
	}
	for index, address := range s.addresses {
		sendQuery := func() { s.links[index].Send(&wire.PlacementQuery{}) }
		s.links = append(s.links, f.links.NewLink(address, rpc.LinkCallbacks{OnConnect: sendQuery, OnMessage: handleMessage}))
	}
}

func (s *followedShard) closeLinks() {
	for _, link := range s.links {
		link.Close()
	}
	s.links = nil
	s.latest.Store(nil)
}
