package operate

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
)

// renewalInterval is the pause between the rounds that renew a scan at each process.
const renewalInterval = 250 * time.Millisecond

// WarmOptions selects the rows with which WarmFleet fills the cache nodes.
type WarmOptions struct {
	// Family is empty for all families.
	Family string
	// RowsPerSecond is divided among the shards. With 0, only the budget limits the scan.
	RowsPerSecond int
	// Timeout, unless 0, bounds the time without progress.
	Timeout time.Duration
}

// WarmFleet scans each origin into its cache nodes, and returns once all have every row. It resumes an unfinished scan of the same family.
func (o *Operator) WarmFleet(ctx context.Context, options WarmOptions) (*WarmProgress, error) {
	scans, err := o.planScans(options)
	if err != nil {
		return nil, err
	}
	// If this fails, the lease ends the scan.
	defer func() { _ = runOnShards(context.WithoutCancel(ctx), scans, (*shardScan).pauseScan) }()
	if err := runOnShards(ctx, scans, (*shardScan).startScan); err != nil {
		return nil, err
	}
	progress, timer := summarizeScans(scans), newProgressTimer(time.Now())
	for {
		err := runOnShards(ctx, scans, (*shardScan).renewScan)
		if ctx.Err() != nil {
			return nil, progress.explainStop(context.Cause(ctx))
		} else if err != nil {
			return nil, err
		}
		progress = summarizeScans(scans)
		idleTime := timer.observeCounts(time.Now(), progress.warmCounts)
		switch {
		case len(progress.unfinishedNodes) == 0:
			return progress, progress.checkUpgraded()
		case options.Timeout > 0 && idleTime > options.Timeout:
			return nil, progress.explainStop(fmt.Errorf("no progress for %v", options.Timeout))
		}
		progress.report(o.Progress)
		_ = clock.Sleep(ctx, renewalInterval) // The next round reports its error.
	}
}

func (o *Operator) planScans(options WarmOptions) (scans []*shardScan, _ error) {
	origins := o.listSeeds(pki.RoleOrigin)
	if options.RowsPerSecond > 0 && options.RowsPerSecond < len(origins) {
		return nil, fmt.Errorf("rows per second is %d, expected at least one for each of the %d shards", options.RowsPerSecond, len(origins))
	}
	for _, origin := range origins {
		rowsPerSecond := keyspace.ShardCount(len(origins)).GetShard(origin.Shard).GetPart(options.RowsPerSecond)
		scans = append(scans, o.newShardScan(origin, status.WarmRequest{Family: options.Family, RowsPerSecond: rowsPerSecond}))
	}
	return scans, nil
}

func runOnShards(ctx context.Context, scans []*shardScan, step func(*shardScan, context.Context) error) error {
	return runConcurrently(scans, func(scan *shardScan) error { return step(scan, ctx) })
}
