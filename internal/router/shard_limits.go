package router

import (
	"time"

	"example.com/lodestar/internal/frontend"
)

// unreadyShardTimeout bounds a read of a shard without a ready node. It counts from the start of the read.
const unreadyShardTimeout = 200 * time.Millisecond

const reasonUnreadyShard = "no cache node of the key's shard is ready"

// limitWaitForShard keeps a read whose shard has no ready node from delaying the other shards' keys of its page or pipeline.
func (d *Dispatcher) limitWaitForShard(operation *Operation) {
	if deadline := operation.page.startedAt.Add(unreadyShardTimeout); d.topology.shardCount > 1 && d.topology.mode == modeNodes && operation.isRead() && deadline < operation.deadline {
		operation.deadline, operation.hasShortDeadline = deadline, true
		d.timers.watch(operation)
	}
}

// limitSentWaits applies limitWaitForShard to the operations in flight on c, each once.
func (d *Dispatcher) limitSentWaits(c *channel) {
	if d.topology.shardCount == 1 || c.role != roleNode || d.shards[c.shardIndex].hasChannel(healthReady) {
		return
	}
	for _, operation := range c.attempts.listAddedBefore(&c.limitCursor, forever) {
		if operation != nil {
			d.limitWaitForShard(operation)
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

func (d *Dispatcher) expireOperation(operation *Operation) {
	if operation.hasShortDeadline {
		d.fail(operation, frontend.RefusalNoRoute, reasonUnreadyShard, nil)
	} else {
		d.Cancel(operation, ErrTimeout)
	}
}
