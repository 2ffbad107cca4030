package router

import (
	"fmt"
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
)

// pendingCounts describes the operations that have not ended.
type pendingCounts struct{ keyCount, writeBytes int }

func (c *pendingCounts) add(operation *Operation) {
	c.keyCount++
	c.writeBytes += len(operation.Value)
}

func (c *pendingCounts) subtract(other pendingCounts) {
	c.keyCount -= other.keyCount
	c.writeBytes -= other.writeBytes
}

// limits holds the counts that bound all dispatchers in sum. It is safe for concurrent use.
type limits struct {
	config *Config
	// Only the first dispatcher changes incompleteReplyBytes. lacksReplyMemory asks it to free those of stalled links.
	incompleteReplyBytes atomic.Int64
	lacksReplyMemory     atomic.Bool
	// spareFrame belongs to the first dispatcher, which handles a frame before it takes further input.
	spareFrame []byte

	// mutex guards the fields below. A dispatcher takes it once per page, and once per turn.
	mutex   sync.Mutex
	pending pendingCounts
	shards  [keyspace.MaxShardCount]shardLimits
	// rereadBytes is the most that the discarded reads which were resent in the tick rereadTick can return.
	rereadBytes int
	rereadTick  uint64
}

// shardLimits keeps a failure of one shard's nodes from using another shard's retries.
type shardLimits struct {
	pending pendingCounts
	// resends covers all further attempts but hedges.
	resends flow.RetryLimit
	hedges  routing.HedgeQuota
	// uncreditedCount counts the operations of the current page.
	uncreditedCount int
}

func (l *limits) initialize(config *Config) {
	l.config = config
	for index := range l.shards {
		l.shards[index] = shardLimits{resends: flow.RetryLimit{Share: resendShare, Reserve: resendReserve}}
	}
}

func (l *limits) getPending() pendingCounts {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pending
}

func (l *limits) takeResend(now clock.Instant, shardIndex int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.shards[shardIndex].resends.TakeRetry(now)
}

func (l *limits) takeHedge(now clock.Instant, shardIndex int, mayBorrow, continuesPage bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hedges := &l.shards[shardIndex].hedges
	return hedges.TakeHedge(now) || mayBorrow && hedges.BorrowHedge(continuesPage)
}

// takeRereadMemory reports whether one more discarded read may be resent in this tick.
func (l *limits) takeRereadMemory(tickCount uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if tickCount > l.rereadTick {
		l.rereadTick, l.rereadBytes = tickCount, 0
	}
	if l.rereadBytes+int(l.incompleteReplyBytes.Load()) >= l.config.MaxIncompleteReplyBytes/2 {
		return false
	}
	l.rereadBytes += keyspace.MaxValueBytes
	return true
}

// admitOperations sets isAdmitted in those that fit. It returns the reason for each other one, by its index.
func (d *Dispatcher) admitOperations(operations []*Operation) (excesses []string) {
	l, shardCount := &d.router.limits, int(d.topology.shardCount)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	d.releasePendingLocked()
	pageExcess := ""
	if count, limit := l.pending.keyCount+len(operations), l.config.MaxPendingKeys; count > limit {
		pageExcess = fmt.Sprintf("pending key count would be %d, which exceeds MaxPendingKeys (%d)", count, limit)
	}
	for index, operation := range operations {
		s, excess := &l.shards[operation.shardIndex], pageExcess
		s.uncreditedCount++
		// In a single shard, only pageExcess refuses a read.
		if excess == "" && (shardCount > 1 || len(operation.Value) > 0) {
			excess = l.describeExcess(operation, shardCount)
		}
		if excess == "" {
			operation.isAdmitted = true
			l.pending.add(operation)
			s.pending.add(operation)
			continue
		}
		if excesses == nil {
			excesses = make([]string, len(operations))
		}
		excesses[index] = excess
	}
	for index := range shardCount {
		if s := &l.shards[index]; s.uncreditedCount > 0 {
			s.resends.RecordRequests(d.now, s.uncreditedCount)
			s.hedges.RecordRequests(d.now, s.uncreditedCount)
			s.uncreditedCount = 0
		}
	}
	return excesses
}

// describeExcess returns why a new operation must be refused, or "". It requires l.mutex.
func (l *limits) describeExcess(operation *Operation, shardCount int) string {
	own, writeBytes := &l.shards[operation.shardIndex].pending, l.pending.writeBytes+len(operation.Value)
	switch keyLimit, byteLimit := l.config.MaxPendingKeys, l.config.MaxPendingWriteBytes; {
	case flow.ExceedsReserve(own.keyCount+1, l.pending.keyCount+1, keyLimit, shardCount):
		return "the pending keys of the key's shard exceed its part of MaxPendingKeys"
	case len(operation.Value) == 0:
		return ""
	case writeBytes > byteLimit:
		return fmt.Sprintf("pending write bytes would be %d, which exceeds MaxPendingWriteBytes (%d)", writeBytes, byteLimit)
	case flow.ExceedsReserve(own.writeBytes, writeBytes, byteLimit, shardCount):
		return "the pending write bytes of the key's shard exceed its part of MaxPendingWriteBytes"
	default:
		return ""
	}
}

// releasePending returns the part of the limits that this turn's ended operations held.
func (d *Dispatcher) releasePending() {
	if d.hasReleased {
		d.router.limits.mutex.Lock()
		defer d.router.limits.mutex.Unlock()
		d.releasePendingLocked()
	}
}

func (d *Dispatcher) releasePendingLocked() {
	if !d.hasReleased {
		return
	}
	d.hasReleased = false
	for index, s := range d.shards {
		d.router.limits.pending.subtract(s.released)
		d.router.limits.shards[index].pending.subtract(s.released)
		s.released = pendingCounts{}
	}
}
