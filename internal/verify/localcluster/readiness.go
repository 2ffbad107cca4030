package localcluster

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	pollInterval = 50 * time.Millisecond
	// startTimeout is generous because the time to load a snapshot grows with --items.
	startTimeout = 10 * time.Minute
)

// WaitUntilReady waits until /readyz of each process returns 200. It fails as
// soon as any process of the fleet has exited unexpectedly.
func (f *Fleet) WaitUntilReady(ctx context.Context, processes []*Process) error {
	for _, process := range processes {
		if err := f.WaitUntil(ctx, func() error { return process.CheckReady(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilWarm waits until each cache node holds at least one partition, and
// has finished restoring and warming all of them.
func (f *Fleet) WaitUntilWarm(ctx context.Context, nodes []*Process) error {
	for _, node := range nodes {
		err := f.WaitUntil(ctx, func() error {
			metrics, err := node.ScrapeMetrics(ctx)
			warmCount, partitionCount := metrics[`lodestar_partitions{state="warm"}`], metrics["lodestar_partitions"]
			// With fewer partitions than nodes, some nodes own none.
			isUnassigned := partitionCount == 0 && f.config.Partitions >= max(f.config.NodesPerRegion, int(f.config.GetShardCount())*countPeers(nodes, node))
			if err == nil && (warmCount < partitionCount || isUnassigned) {
				return fmt.Errorf("%s has %v of %v partitions warm", node.Name, warmCount, partitionCount)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// countPeers counts the nodes of node's region and shard, which include node and any that have joined.
func countPeers(nodes []*Process, node *Process) (count int) {
	for _, other := range nodes {
		if other.Role == node.Role && other.Region == node.Region && (node.Shard == nil || *other.Shard == *node.Shard) {
			count++
		}
	}
	return count
}

// CheckUnexpectedExits returns an error for each process that exited by itself.
func (f *Fleet) CheckUnexpectedExits() error {
	var problems []error
	for _, process := range f.GetProcesses() {
		problems = append(problems, process.CheckUnexpectedExit())
	}
	return errors.Join(problems...)
}

// WaitUntil polls check until it returns nil. It fails when ctx ends, with the
// last error of check, or when a process has exited unexpectedly.
func (f *Fleet) WaitUntil(ctx context.Context, check func() error) error {
	return Poll(ctx, check, f.CheckUnexpectedExits)
}

// Poll repeats check until it returns nil. It fails when ctx ends, with the last
// error of check, or when checkCanContinue fails.
func Poll(ctx context.Context, check, checkCanContinue func() error) error {
	var lastError error
	for {
		err := check()
		if err == nil {
			return nil
		}
		// A check that ctx interrupted does not say what the wait was for.
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastError)
		case <-time.After(pollInterval):
		}
		if err := checkCanContinue(); err != nil {
			return err
		}
	}
}
