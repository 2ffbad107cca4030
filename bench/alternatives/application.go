package alternatives

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/rueidis"

	"example.com/lodestar/client"
)

const (
	requestTimeout = time.Second
	// failoverDuration is how long reads avoid a shard after its error.
	failoverDuration = 100 * time.Millisecond
)

// design is what distinguishes the two uses of Valkey.
type design interface {
	// fillMiss answers a key that shard does not hold.
	fillMiss(ctx context.Context, region string, target *shard, key string) client.KeyResult
	// propagateWrite runs in the database's region, straight after the commit.
	propagateWrite(key string, written row)
}

// shard is an auto-pipelining client of one Valkey server.
type shard struct {
	rueidis.Client
	name     string
	failedAt atomic.Pointer[time.Time]
}

// application is the one client process of a region. It implements workload.Client.
type application struct {
	fleet  *valkeyFleet
	design design
	// regions lists the application's own region first.
	regions []string
	shards  map[string][]*shard
}

// startApplications connects each region's application to every shard.
func (f *valkeyFleet) startApplications(d design) error {
	regions := f.config.GetRegionNames()
	for index, region := range regions {
		a := &application{fleet: f, design: d, regions: slices.Concat(regions[index:], regions[:index]), shards: map[string][]*shard{}}
		network := f.newNetwork(region)
		for _, node := range f.options.Nodes {
			connected, err := rueidis.NewClient(rueidis.ClientOption{
				InitAddress: []string{node.Addr}, ForceSingleClient: true, DisableCache: true, DisableRetry: true,
				AlwaysPipelining: true, PipelineMultiplex: -1,
				DialCtxFn: func(ctx context.Context, address string, _ *net.Dialer, _ *tls.Config) (net.Conn, error) {
					return network.Dial(ctx, node.Region, address)
				},
			})
			if err != nil {
				return err
			}
			f.env.AddCleanup(func() error { connected.Close(); return nil })
			a.shards[node.Region] = append(a.shards[node.Region], &shard{Client: connected, name: node.Name})
		}
		f.applications[region] = a
	}
	return nil
}

func (a *application) MGet(ctx context.Context, keys []string, _ ...client.ReadOption) ([]client.KeyResult, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	indexesByShard := map[int][]int{}
	for index, key := range keys {
		shardIndex := a.fleet.getShardIndex([]byte(key))
		indexesByShard[shardIndex] = append(indexesByShard[shardIndex], index)
	}
	results := make([]client.KeyResult, len(keys))
	var calls sync.WaitGroup
	for shardIndex, indexes := range indexesByShard {
		calls.Go(func() {
			var shardKeys []string
			for _, index := range indexes {
				shardKeys = append(shardKeys, keys[index])
			}
			target, replies, err := a.readWithFailover(ctx, shardIndex, shardKeys)
			for position, index := range indexes {
				if err != nil {
					results[index].Err = err
				} else if stored, err := replies[position].ToString(); err == nil {
					results[index] = row(stored).getResult(target.name, client.SourceLocal)
				} else {
					calls.Go(func() { results[index] = a.design.fillMiss(ctx, a.regions[0], target, keys[index]) })
				}
			}
		})
	}
	calls.Wait()
	return results, nil
}

// readWithFailover reads keys from the first region whose shard works.
func (a *application) readWithFailover(ctx context.Context, shardIndex int, keys []string) (*shard, []rueidis.RedisMessage, error) {
	for _, region := range a.regions {
		target := a.shards[region][shardIndex]
		if failedAt := target.failedAt.Load(); failedAt != nil && time.Since(*failedAt) < failoverDuration {
			continue
		}
		if replies, err := target.Do(ctx, buildCommand(target, "MGET", keys...)).ToArray(); err == nil {
			return target, replies, nil
		}
		target.failedAt.Store(new(time.Now()))
	}
	return nil, nil, errors.New("the shard failed in every region")
}

func (a *application) Set(_ context.Context, key string, value []byte) (client.WriteResult, error) {
	var written row
	err := a.fleet.database.call(a.regions[0], func() {
		written = a.fleet.database.writeRow(key, value)
		a.design.propagateWrite(key, written)
	})
	if err != nil {
		return client.WriteResult{}, err
	}
	// The history names a node for each reply.
	result := written.getResult(a.shards[a.regions[0]][a.fleet.getShardIndex([]byte(key))].name, client.SourceOrigin)
	return client.WriteResult{Version: result.Version, Node: result.Node}, nil
}

func (a *application) Delete(ctx context.Context, key string) (client.WriteResult, error) {
	return a.Set(ctx, key, nil)
}

// Close does nothing, because the benchmark's Env closes the connections.
func (*application) Close() error { return nil }
