package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/status"
)

const (
	// renewalInterval is the pause between the rounds that renew a scan at each process.
	renewalInterval = 250 * time.Millisecond
	// originRestartTimeout is how long the start of a scan waits for an origin, before that counts as down.
	originRestartTimeout = time.Minute
	// maxRescanRestartCount is the number of restarts at which a family counts as discarded faster than it can be scanned.
	maxRescanRestartCount = 3
)

var errRestartLimit = errors.New("the scan has reached its limit of restarts")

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
// A family that is discarded during a scan of all families is then scanned again by itself.
func (o *Operator) WarmFleet(ctx context.Context, options WarmOptions) (*WarmProgress, error) {
	progress, err := o.runScans(ctx, options, math.MaxInt)
	if err != nil {
		return nil, err
	}
	for _, options.Family = range progress.discardedFamilies {
		o.Progress.ReportNotice(fmt.Sprintf("Scanning %s again, because it was discarded during the scan.", status.DescribeFamily(options.Family)))
		switch rescan, err := o.runScans(ctx, options, maxRescanRestartCount); {
		case errors.Is(err, errRestartLimit):
			progress.coldFamilies = append(progress.coldFamilies, options.Family)
		case err != nil:
			return nil, fmt.Errorf("the scan of all families has ended, but %s was discarded during it, and its own scan failed: %w", status.DescribeFamily(options.Family), err)
		default:
			progress.RowCount += rescan.RowCount
			progress.evictionCount += rescan.evictionCount
		}
	}
	return progress, nil
}

// runScans runs one scan at each origin. It returns errRestartLimit once any has restarted maxRestartCount times.
func (o *Operator) runScans(ctx context.Context, options WarmOptions, maxRestartCount int) (*WarmProgress, error) {
	scans, err := o.planScans(options)
	if err != nil {
		return nil, err
	}
	// If this fails, the lease ends the scan.
	defer func() { _ = runOnShards(context.WithoutCancel(ctx), scans, (*shardScan).pauseScan) }()
	if err := o.startScans(ctx, scans, min(cmp.Or(options.Timeout, originRestartTimeout), originRestartTimeout)); err != nil {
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
		previous := progress
		progress = summarizeScans(scans)
		progress.addDiscardedFamilies(previous.discardedFamilies) // A node that restarts forgets them.
		idleTime := timer.observeCounts(time.Now(), progress.warmCounts)
		switch {
		case len(progress.unfinishedNodes) == 0 && !progress.hasEmptyShard:
			return progress, nil
		case slices.ContainsFunc(scans, func(scan *shardScan) bool { return scan.progress.RestartCount >= maxRestartCount }):
			return nil, errRestartLimit
		case options.Timeout > 0 && idleTime > options.Timeout:
			return nil, progress.explainStop(fmt.Errorf("no progress for %v", options.Timeout))
		}
		progress.report(o.Progress)
		_ = clock.Sleep(ctx, renewalInterval) // The next round reports its error.
	}
}

// startScans waits up to timeout for the origins that do not answer.
func (o *Operator) startScans(ctx context.Context, scans []*shardScan, timeout time.Duration) error {
	if err := runOnShards(ctx, scans, (*shardScan).selectScan); err != nil {
		return err
	}
	for deadline := time.Now().Add(timeout); ; {
		if err := runOnShards(ctx, scans, (*shardScan).renewAtOrigin); err != nil {
			return err
		}
		var err error
		for _, scan := range scans {
			err = errors.Join(err, scan.originErr)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
		o.Progress.ReportText("Waiting for " + strings.ReplaceAll(err.Error(), "\n", "; "))
		if clock.Sleep(ctx, renewalInterval) != nil {
			return fmt.Errorf("%w, while waiting for %w", context.Cause(ctx), err)
		}
	}
}

func (o *Operator) planScans(options WarmOptions) (scans []*shardScan, _ error) {
	shardCount := o.countShards()
	if options.RowsPerSecond > 0 && options.RowsPerSecond < int(shardCount) {
		return nil, fmt.Errorf("rows per second is %d, expected at least one for each of the %d shards", options.RowsPerSecond, shardCount)
	}
	for _, shardIndex := range o.listShardIndexes() {
		rowsPerSecond := shardCount.GetShard(shardIndex).GetPart(options.RowsPerSecond)
		scans = append(scans, o.newShardScan(o.listOrigins(shardIndex)[0], status.WarmRequest{Family: options.Family, RowsPerSecond: rowsPerSecond}))
	}
	return scans, nil
}

func runOnShards(ctx context.Context, scans []*shardScan, step func(*shardScan, context.Context) error) error {
	return runConcurrently(scans, func(scan *shardScan) error { return step(scan, ctx) })
}
