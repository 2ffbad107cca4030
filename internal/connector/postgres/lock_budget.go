package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// Reads leave the server's other sessions part of its lock table. The read connections share a quarter of it.
// A read that exceeds its connection's share runs alone among such reads of its shard, and is refused if it needs over half.
// The shards of a database share that half through a shardLock.

var errWideReadTimeout = errors.New("other queries that lock many partitions are running, expected them to end or a larger max_locks_per_transaction")

// getLockShare returns how many relations of f each read connection may lock at any time.
func (c *connector) getLockShare(f *mapping.Family) int {
	return f.Table.LockTableSize / 4 / c.config.CountShards() / cmp.Or(c.config.ReadConnections, config.DefaultReadConnections)
}

// getBatchLockShare returns how many relations the batches of all write connections may lock at any time.
func (c *connector) getBatchLockShare(f *mapping.Family) int {
	return f.Table.LockTableSize / 8 / c.config.CountShards()
}

// reserveLocks precedes a read that locks at most lockCount relations of f. Its error is a *cdc.QueryError.
func (c *connector) reserveLocks(ctx context.Context, f *mapping.Family, lockCount int) (release func(), _ error) {
	if lockCount <= c.getLockShare(f) {
		return func() {}, nil
	}
	if err := f.CheckLockCount(lockCount); err != nil {
		return nil, &cdc.QueryError{Err: err, Retention: failureRetention}
	}
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	if c.wideReads.Acquire(ctx, 1) != nil {
		return nil, &cdc.QueryError{Err: errWideReadTimeout}
	}
	shardCount := c.config.CountShards()
	if shardCount == 1 {
		return func() { c.wideReads.Release(1) }, nil
	}
	if err := c.shardLock.acquireLock(ctx, c.session.Load(), lockCount > f.Table.LockTableSize/2/shardCount); err != nil {
		c.wideReads.Release(1)
		return nil, &cdc.QueryError{Err: fmt.Errorf("wait for the other shards' queries that lock many partitions: %w", err)}
	}
	return func() {
		c.shardLock.releaseLock()
		c.wideReads.Release(1)
	}, nil
}

// CountQueryKeys implements cdc.BatchLimiter.
func (r *reader) CountQueryKeys(family *cdc.Family, keys [][]string) int {
	f := getMapping(family)
	if share := r.session.getLockShare(f); f.LockCounts.Table > share {
		return f.CountKeysWithinLocks(keys, share)
	}
	return len(keys)
}
