package bulk

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

// The shape of a region of the reference fleet.
const (
	fleetPartitionCount keyspace.PartitionCount = 4096
	regionNodeCount                             = 135
	fleetItemCount                              = 667_000_000
	headQueryInterval                           = 100 * time.Millisecond
)

// newReferenceConfig returns a fleet with the reference fleet's key space and partitions.
func newReferenceConfig(env *harness.Env, regionCount int) localcluster.Config {
	config := env.NewFleetConfig()
	config.Regions, config.Items, config.Preload, config.Partitions = regionCount, fleetItemCount, 0, int(fleetPartitionCount)
	return config
}

// startFleetWithoutNodes starts a fleet and kills its cache nodes, for which subscribers stand in.
func startFleetWithoutNodes(ctx context.Context, env *harness.Env, config localcluster.Config, coresByName map[string]harness.Cores) (*harness.Fleet, error) {
	fleet, err := env.StartFleet(ctx, config, coresByName)
	if err != nil {
		return nil, err
	}
	for _, node := range fleet.GetProcesses(pki.RoleCache) {
		if err := node.Kill(ctx); err != nil {
			return nil, err
		}
	}
	return fleet, nil
}

// subscribers follow a log replica as cache nodes of the reference fleet do, and check their records.
type subscribers struct {
	loop *rpc.Loop
	// regionSize is the number of nodes that the shard has in a region.
	regionSize int
	// throughs holds each subscriber's position.
	throughs       []keyspace.Index
	recordCount    uint64
	maxHeadLatency time.Duration
	err            error
}

// startSubscribers subscribes the first nodeCount nodes of a region from after. They
// stop when the scope of env ends.
func startSubscribers(env *harness.Env, fleet *harness.Fleet, replica *harness.Server, nodeCount, regionSize int, after keyspace.Offset) (*subscribers, error) {
	loop, err := startNodeLoop(env, fleet, pki.RoleLog)
	if err != nil {
		return nil, err
	}
	shard := after.LogID.GetShard()
	s := &subscribers{loop: loop, regionSize: regionSize, throughs: make([]keyspace.Index, nodeCount)}
	s.loop.Do(func() {
		for node := range nodeCount {
			s.throughs[node] = after.Index
			request := &wire.Subscribe{After: after}
			for _, partition := range shard.GetPartitions(fleetPartitionCount).List() {
				if int(partition)%s.regionSize == node {
					request.Partitions = append(request.Partitions, partition)
				}
			}
			var link *rpc.Link
			link = rpc.NewLink(s.loop, getRPCAddress(replica), rpc.LinkCallbacks{
				OnConnect: func() { link.Send(request) },
				OnMessage: func(message wire.Message) {
					if s.err == nil {
						s.err = s.handleMessage(node, message)
					}
				},
			})
			s.loop.After(headQueryInterval*time.Duration(node)/time.Duration(s.regionSize), func() {
				rpc.Repeat(s.loop, headQueryInterval, func() { link.Send(&wire.HeadQuery{ID: uint64(s.loop.Now())}) })
			})
		}
	})
	return s, nil
}

func (s *subscribers) handleMessage(node int, message wire.Message) (err error) {
	switch message := message.(type) {
	case *wire.HeadReply:
		s.maxHeadLatency = max(s.maxHeadLatency, s.loop.Now().Sub(clock.Instant(message.ID)))
	case *wire.Records:
		var record keyspace.Record
		for data := message.Records; len(data) > 0; s.recordCount++ {
			if data, err = wire.ParseRecord(data, &record); err != nil {
				return err
			}
			if record.Index <= s.throughs[node] || int(fleetPartitionCount.LocateKey(record.Key))%s.regionSize != node {
				return fmt.Errorf("subscriber %d received record %d of key %q after index %d", node, record.Index, record.Key, s.throughs[node])
			}
			s.throughs[node] = record.Index
		}
		s.throughs[node] = message.Through
	default:
		return fmt.Errorf("subscriber %d received %T", node, message)
	}
	return nil
}

func (s *subscribers) getMaxHeadLatency() (latency time.Duration) {
	s.loop.Do(func() { latency = s.maxHeadLatency })
	return latency
}

// waitUntilThrough waits until every subscriber has passed last. If they are a whole
// region, they must have received recordCount records.
func (s *subscribers) waitUntilThrough(ctx context.Context, last keyspace.Index, recordCount uint64) error {
	return waitInLoop(ctx, s.loop, func() error {
		for node, through := range s.throughs {
			if s.err == nil && through < last {
				return fmt.Errorf("subscriber %d is at index %d, expected %d", node, through, last)
			}
		}
		if s.err == nil && len(s.throughs) == s.regionSize && s.recordCount != recordCount {
			return fmt.Errorf("the subscribers received %d records, expected %d", s.recordCount, recordCount)
		}
		return s.err
	})
}
