package router

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
)

// unreadyShardTimeout bounds a read of a shard without a ready node. It counts from the start of the read.
const unreadyShardTimeout = 200 * time.Millisecond

const reasonUnreadyShard = "no cache node of the key's shard is ready"

// pendingCounts describes the operations that have not ended.
type pendingCounts struct{ keyCount, writeBytes int }

func (c *pendingCounts) add(operation *Operation, sign int) {
	c.keyCount += sign
	c.writeBytes += sign * len(operation.Value)
}

// describeExcess returns why a new operation, which the pending counts include, must be refused, or "".
func (r *Router) describeExcess(operation *Operation) string {
	own, total, shardCount := &r.shards[operation.shardIndex].pending, &r.pending, int(r.shardCount)
	switch keyLimit, byteLimit := r.config.MaxPendingKeys, r.config.MaxPendingWriteBytes; {
	case flow.ExceedsReserve(own.keyCount, total.keyCount, keyLimit, shardCount):
		return "the pending keys of the key's shard exceed its part of MaxPendingKeys"
	case len(operation.Value) == 0:
		return ""
	case total.writeBytes > byteLimit:
		return fmt.Sprintf("pending write bytes would be %d, which exceeds MaxPendingWriteBytes (%d)", total.writeBytes, byteLimit)
	case flow.ExceedsReserve(own.writeBytes-len(operation.Value), total.writeBytes, byteLimit, shardCount):
		return "the pending write bytes of the key's shard exceed its part of MaxPendingWriteBytes"
	default:
		return ""
	}
}

// limitWaitForShard keeps a read whose shard has no ready node from delaying the other shards' keys of its page or pipeline.
func (r *Router) limitWaitForShard(operation *Operation) {
	if deadline := operation.page.startedAt.Add(unreadyShardTimeout); r.shardCount > 1 && r.gateways.mode == modeNodes && operation.isRead() && deadline < operation.deadline {
		operation.deadline, operation.hasShortDeadline = deadline, true
		r.timers.watch(operation)
	}
}

// limitSentWaits applies limitWaitForShard to the operations in flight on l, each once.
func (r *Router) limitSentWaits(l *link) {
	if r.shardCount == 1 || l.shard == nil || l.shard.hasLink(healthReady) {
		return
	}
	for _, operation := range l.attempts.listAddedBefore(&l.limitCursor, forever) {
		if operation != nil {
			r.limitWaitForShard(operation)
		}
	}
}

// translateShortTimeout turns a node's timeout at the deadline of limitWaitForShard into the refusal of expireOperation.
// RefusalTimeout would mean the caller's own deadline, after which a gateway repeats the read for callers with later ones.
func translateShortTimeout(outcome *Outcome) *Outcome {
	if outcome.Code != frontend.RefusalTimeout || outcome.Cause != nil {
		return outcome
	}
	translated := *outcome
	translated.Code, translated.Reason = frontend.RefusalNoRoute, reasonUnreadyShard
	return &translated
}

func (r *Router) expireOperation(operation *Operation) {
	if operation.hasShortDeadline {
		r.fail(operation, frontend.RefusalNoRoute, reasonUnreadyShard, nil)
	} else {
		r.Cancel(operation, ErrTimeout)
	}
}
