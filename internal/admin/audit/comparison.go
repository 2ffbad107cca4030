package audit

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
)

// maxLoggedValueBytes of each value are in the record of a mismatch.
const maxLoggedValueBytes = 200

// cache is a region or a Redis.
type cache interface {
	getName() cacheName
	// readKeys returns a reply for each key.
	readKeys(ctx context.Context, keys [][]byte) ([]reply, error)
}

// cacheName holds the labels of a cache. Redis has no region.
type cacheName struct{ kind, region string }

// comparison is that of a few keys of one shard, in every cache.
type comparison struct {
	auditor    *Auditor
	shardIndex int
	keys       [][]byte
	extraRows  *extraRowCounter
	// changes is nil, or parallel to keys. The origin's reply with them arrived at reportedAt.
	changes    []status.ChangeSample
	reportedAt time.Time
	// firstRows is nil until the first query has returned.
	firstRows atomic.Pointer[[]status.RowSample]
}

func (c *comparison) run(ctx context.Context) {
	caches := c.auditor.listCaches(c.shardIndex)
	var polls sync.WaitGroup
	var redisDelays map[int]time.Duration
	for _, target := range caches {
		switch _, isRedis := target.(*Redis); {
		case c.changes == nil:
		case isRedis:
			polls.Go(func() { redisDelays = c.pollChanges(ctx, target, c.isVisibleInRedis) })
		default:
			polls.Go(func() { c.measureRegion(ctx, target) })
		}
	}
	before, after, err := c.compareCaches(ctx, caches)
	if polls.Wait(); err != nil {
		c.recordUnverified(ctx, caches, err)
		return
	}
	// Without versions, a value shows a change only if no other change followed it.
	for keyIndex, delay := range redisDelays {
		if isUnchanged(&before[keyIndex], &after[keyIndex]) && before[keyIndex].LastVersion == c.changes[keyIndex].Version {
			c.auditor.results.recordDelay(c.getSeries(c.auditor.options.Redis, keyIndex), delay)
		}
	}
}

// compareCaches records a verdict for each key in each cache, unless a query fails.
func (c *comparison) compareCaches(ctx context.Context, caches []cache) (before, after []status.RowSample, err error) {
	if before, err = c.queryRows(ctx); err != nil {
		return nil, nil, err
	}
	c.firstRows.Store(new(before))
	time.Sleep(stalenessBound)
	var reads sync.WaitGroup
	replies := make([][]reply, len(caches))
	for index, target := range caches {
		reads.Go(func() { replies[index] = c.readCache(ctx, target, c.keys) })
	}
	reads.Wait()
	if after, err = c.queryRows(ctx); err != nil {
		return nil, nil, err
	}
	for index, target := range caches {
		for keyIndex := range c.keys {
			c.recordResult(target, keyIndex, &before[keyIndex], &after[keyIndex], &replies[index][keyIndex])
		}
	}
	return before, after, nil
}

func (c *comparison) getSeries(target cache, keyIndex int) series {
	return series{string(keyspace.GetFamily(c.keys[keyIndex])), target.getName()}
}

func (c *comparison) queryRows(ctx context.Context) ([]status.RowSample, error) {
	var samples status.RowSamples
	if err := c.auditor.view.Load().callOrigin(ctx, c.shardIndex, http.MethodPost, status.SampleRowsPath, status.RowsRequest{Keys: c.keys}, &samples); err != nil {
		return nil, err
	}
	if len(samples.Rows) != len(c.keys) {
		return nil, fmt.Errorf("the origin returned %d rows, expected %d", len(samples.Rows), len(c.keys))
	}
	if c.firstRows.Load() == nil {
		c.extraRows.Add(int64(max(samples.PermitCount-len(c.keys), 0)))
	}
	if index := slices.IndexFunc(samples.Rows, func(row status.RowSample) bool { return row.Error != "" }); index >= 0 {
		c.auditor.reportFailure(ctx, fmt.Sprintf("query %q", c.keys[index]), errors.New(samples.Rows[index].Error))
	}
	return samples.Rows, nil
}

func (c *comparison) readCache(ctx context.Context, target cache, keys [][]byte) []reply {
	timeoutContext, cancel := context.WithTimeout(ctx, cacheTimeout)
	defer cancel()
	replies, err := target.readKeys(timeoutContext, keys)
	if err != nil {
		c.auditor.reportFailure(ctx, "read from "+target.getName().kind, err)
		return slices.Repeat([]reply{{failure: verdictFailed}}, len(keys))
	}
	return replies
}

func (c *comparison) recordUnverified(ctx context.Context, caches []cache, cause error) {
	c.auditor.reportFailure(ctx, "query the database", cause)
	for _, target := range caches {
		for keyIndex := range c.keys {
			c.auditor.results.recordResult(c.getSeries(target, keyIndex), verdictUnverified)
		}
	}
}

func (c *comparison) recordResult(target cache, keyIndex int, before, after *status.RowSample, r *reply) {
	result := judgeReply(before, after, r)
	if result == verdictMismatch {
		c.auditor.options.Logger.Error("mismatch", "key", string(c.keys[keyIndex]), "cache", target.getName().kind, "region", target.getName().region, "server", r.server,
			"value", formatValue(r.exists, r.value), "expected", formatValue(after.Exists, after.Value), "version", r.version, "last_version", before.LastVersion)
	}
	c.auditor.results.recordResult(c.getSeries(target, keyIndex), result)
}

func formatValue(exists bool, value []byte) string {
	switch {
	case !exists:
		return "(absent)"
	case len(value) > maxLoggedValueBytes:
		return fmt.Sprintf("%s... (%d bytes)", value[:maxLoggedValueBytes], len(value))
	default:
		return string(value)
	}
}
