package alternatives

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/client"
	"example.com/lodestar/internal/verify/localcluster"
)

const (
	// maxLimiterWait leaves a miss time for its round trip within 250 ms.
	maxLimiterWait = 150 * time.Millisecond
	// deleteTimeout outlasts every fault, so a delete is late and not lost.
	deleteTimeout = time.Minute
)

// cacheAside deletes a written key in every region, and fills a miss from the database.
type cacheAside struct {
	fleet *valkeyFleet
	// limiter is shared by all regions, so that any one can use the whole budget.
	limiter *rate.Limiter
	fills   singleflight.Group
}

func startCacheAside(ctx context.Context, env *harness.Env, config localcluster.Config) (*system, error) {
	f, err := newValkeyFleet(env, config)
	if err != nil {
		return nil, err
	}
	for _, region := range config.GetRegionNames() {
		for range config.NodesPerRegion {
			if err := f.startShard(ctx, region); err != nil {
				return nil, err
			}
		}
	}
	burst := max(config.OriginBudget/100, 1)
	if err := f.startApplications(&cacheAside{fleet: f, limiter: rate.NewLimiter(rate.Limit(config.OriginBudget-burst), burst)}); err != nil {
		return nil, err
	}
	for _, region := range config.GetRegionNames() {
		if err := f.loadRegion(ctx, region); err != nil {
			return nil, err
		}
	}
	return &f.system, nil
}

func (c *cacheAside) fillMiss(ctx context.Context, region string, target *shard, key string) client.KeyResult {
	filled, err, _ := c.fills.Do(region+" "+key, func() (any, error) {
		limiterContext, cancel := context.WithTimeout(ctx, maxLimiterWait)
		defer cancel()
		if err := c.limiter.Wait(limiterContext); err != nil {
			return nil, &client.RefusedError{Reason: err.Error()}
		}
		var current row
		if err := c.fleet.database.call(region, func() { current = c.fleet.database.readRow(key) }); err != nil {
			return nil, err
		}
		// A failed SET only causes another miss.
		_ = target.Do(ctx, buildCommand(target, "SET", key, string(current), "NX", "EX", "600"))
		return current, nil
	})
	if err != nil {
		return client.KeyResult{Err: err}
	}
	return filled.(row).getResult(target.name, client.SourceOrigin)
}

// propagateWrite sends the deletes from the database's region. That gives a fill
// less time to overtake one than deletes from the writer's region would.
func (c *cacheAside) propagateWrite(key string, _ row) {
	for _, shards := range c.fleet.applications[originRegion].shards {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), deleteTimeout)
			defer cancel()
			// A shard that is down restarts empty, and needs no delete.
			target := shards[c.fleet.getShardIndex([]byte(key))]
			_ = target.Do(ctx, buildCommand(target, "DEL", key))
		}()
	}
}
