// Package audit compares what a fleet, and optionally a Redis, answers with what the database holds. It only reads.
//
// A comparison queries the database, waits for the staleness bound, reads the keys from each cache, and queries
// the database again. verdict.go has the rule that judges it. See journal/decisions/sql-audit.md.
package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const (
	// MaxKeysPerSecond bounds Options.KeysPerSecond.
	MaxKeysPerSecond = 2000
	// maxComparisonCount bounds the comparisons in progress. Further ones wait.
	maxComparisonCount = 256
	// refreshInterval is the period at which the processes, the families and the hot keys are fetched.
	refreshInterval = 2 * time.Second
	retryDelay      = time.Second
	// originTimeout covers the origin's waits for permits, the query and a marker. cacheTimeout exceeds a node's request timeout.
	originTimeout, cacheTimeout = 10 * time.Second, 3 * time.Second
)

// Options configure an Auditor. All but Redis are required.
type Options struct {
	// GetClient is called for each refresh, in one goroutine. Its credential needs read access.
	GetClient func() *status.Client
	// KeysPerSecond is shared equally by changed, random and hot keys. A list counts once for each of its rows.
	KeysPerSecond int
	Redis         *Redis
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Auditor runs comparisons.
type Auditor struct {
	options     Options
	results     *results
	view        atomic.Pointer[fleetView]
	comparisons errgroup.Group
	// keysPerSecond is that of the options, or less under a small budget.
	keysPerSecond   atomic.Int64
	hotKeyExtraRows extraRowCounter
}

// fleetView is the fleet at one refresh. It is immutable.
type fleetView struct {
	client *status.Client
	fleet  *status.Fleet
}

// New returns an auditor that has not started.
func New(options Options) *Auditor {
	a := &Auditor{options: options, results: newResults(options.Registerer)}
	a.comparisons.SetLimit(maxComparisonCount)
	return a
}

// Run starts comparisons until ctx ends, and returns when those have ended.
func (a *Auditor) Run(ctx context.Context) *Summary {
	var sources sync.WaitGroup
	var families []string
	shardCount, stopSources := 0, func() {}
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, refreshInterval) {
		client := a.options.GetClient()
		client.RequestsHotKeys = true
		view := &fleetView{client: client, fleet: status.Collect(ctx, client)}
		if ctx.Err() != nil {
			break
		}
		a.view.Store(view)
		a.adjustRate(view.fleet)
		var current []string
		if err := view.callOrigin(ctx, 0, http.MethodGet, status.SampleFamiliesPath, nil, &current); err != nil {
			a.reportFailure(ctx, "list the families", err)
		} else if !slices.Equal(current, families) || len(view.fleet.Shards) != shardCount {
			stopSources()
			families, shardCount = current, len(view.fleet.Shards)
			stopSources = a.startSources(ctx, &sources, families, shardCount)
			a.options.Logger.Info("auditing", "families", families, "regions", view.listRegions())
		}
		a.results.addSeries(families, a.listCaches(0))
		a.compareHotKeys(view.fleet, families)
	}
	stopSources()
	sources.Wait()
	_ = a.comparisons.Wait() // They return no error.
	return a.results.buildSummary()
}

func (a *Auditor) reportFailure(ctx context.Context, action string, err error) {
	if ctx.Err() == nil {
		a.results.recordFailure(fmt.Errorf("cannot %s: %w", action, err))
		a.options.Logger.Warn("a request of the audit failed", "action", action, "error", err)
	}
}

// callOrigin sends a request to the shard's active origin replica.
func (v *fleetView) callOrigin(ctx context.Context, shardIndex int, method, path string, body, result any) error {
	origins := slices.DeleteFunc(slices.Clone(v.fleet.GetProcesses(pki.RoleOrigin)), func(origin status.Process) bool { return origin.Shard != shardIndex })
	index := slices.IndexFunc(origins, func(origin status.Process) bool { return origin.Name == v.fleet.Shards[shardIndex].ActiveOrigin })
	if index < 0 {
		var states []string
		for _, origin := range origins {
			states = append(states, fmt.Sprintf("%s is %s %s", origin.Name, origin.State.FormatName(), origin.Reason))
		}
		return fmt.Errorf("no origin replica of shard %d is active: %q", shardIndex, states)
	}
	client := *v.client
	client.Timeout = originTimeout
	err := client.Call(ctx, method, origins[index].HTTPAddr, path, body, result)
	if reply, isReply := errors.AsType[*status.ReplyError](err); isReply && reply.StatusCode == http.StatusNotFound {
		return fmt.Errorf("%s has no route %s: upgrade it to a release that has lodestar audit", origins[index].Name, path)
	} else if err != nil {
		return fmt.Errorf("%s: %w", origins[index].Name, err)
	}
	return nil
}

// listRegions includes those whose nodes are all down.
func (v *fleetView) listRegions() (regions []string) {
	for _, region := range v.fleet.Regions {
		regions = append(regions, region.Name)
	}
	for _, node := range v.fleet.LostNodes {
		regions = append(regions, node.Region)
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// listCaches returns what is compared for the keys of one shard.
func (a *Auditor) listCaches(shardIndex int) (caches []cache) {
	for _, region := range a.view.Load().listRegions() {
		caches = append(caches, &regionCache{view: &a.view, region: region, shardIndex: shardIndex})
	}
	if a.options.Redis != nil {
		caches = append(caches, a.options.Redis)
	}
	return caches
}

// startComparisons compares keys of any shards.
func (a *Auditor) startComparisons(keys [][]byte, extraRows *extraRowCounter) {
	shardCount := keyspace.ShardCount(len(a.view.Load().fleet.Shards))
	keysByShard := map[int][][]byte{}
	for _, key := range keys {
		shardIndex := shardCount.LocateKey(key)
		keysByShard[shardIndex] = append(keysByShard[shardIndex], key)
	}
	for shardIndex, shardKeys := range keysByShard {
		for batch := range slices.Chunk(shardKeys, status.MaxSampleCount) {
			a.startComparison(&comparison{shardIndex: shardIndex, keys: batch, extraRows: extraRows})
		}
	}
}

// startComparison lets c outlive Run's context. Each of its steps has a timeout.
func (a *Auditor) startComparison(c *comparison) {
	c.auditor = a
	a.comparisons.Go(func() error {
		c.run(context.Background())
		return nil
	})
}
