package audit

import (
	"bytes"
	"context"
	"slices"
	"time"
)

// A change is polled for at intervals of minPollInterval, or of 1/pollDivisor of the time so far if that is longer.
const (
	minPollInterval = 5 * time.Millisecond
	pollDivisor     = 10
)

// polledChange is a change that no read has shown yet.
type polledChange struct {
	keyIndex int
	last     reply
	// lastAge is the change's age when the first of the reads was sent that returned last.
	lastAge time.Duration
}

func (c *comparison) measureRegion(ctx context.Context, region cache) {
	delays := c.pollChanges(ctx, region, func(keyIndex int, r *reply) bool { return r.failure == "" && r.version >= c.changes[keyIndex].Version })
	for keyIndex, delay := range delays {
		c.auditor.results.recordDelay(c.getSeries(region, keyIndex), delay)
	}
}

// isVisibleInRedis takes a missing entry for the change, because an application would then query the database.
func (c *comparison) isVisibleInRedis(keyIndex int, r *reply) bool {
	rows := c.firstRows.Load()
	return r.failure == verdictUncached || r.failure == "" && rows != nil && r.equalsRow(&(*rows)[keyIndex])
}

// pollChanges returns, by the key's index, the time from each commit until the first read was sent that shows it. It stops past the
// bound, and then returns that time. It omits a key whose read has failed. isVisible may accept a reply that it has rejected before.
func (c *comparison) pollChanges(ctx context.Context, target cache, isVisible func(keyIndex int, r *reply) bool) map[int]time.Duration {
	delays, pending := map[int]time.Duration{}, make([]*polledChange, len(c.keys))
	for index := range pending {
		pending[index] = &polledChange{keyIndex: index, last: reply{failure: verdictFailed}}
	}
	for {
		keys := make([][]byte, len(pending))
		for index, change := range pending {
			keys[index] = c.keys[change.keyIndex]
		}
		elapsed := time.Since(c.reportedAt)
		for index, r := range c.readCache(ctx, target, keys) {
			change := pending[index]
			age := c.changes[change.keyIndex].Age + elapsed
			if last := &change.last; r.failure != last.failure || r.version != last.version || !bytes.Equal(r.value, last.value) {
				change.last, change.lastAge = r, age
			}
			switch {
			case r.failure == verdictFailed:
			case isVisible(change.keyIndex, &r):
				delays[change.keyIndex] = change.lastAge
			case age > stalenessBound:
				delays[change.keyIndex] = age
			default:
				continue
			}
			pending[index] = nil
		}
		if pending = slices.DeleteFunc(pending, func(change *polledChange) bool { return change == nil }); len(pending) == 0 {
			return delays
		}
		time.Sleep(max(minPollInterval, elapsed/pollDivisor))
	}
}
