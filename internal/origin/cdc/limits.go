package cdc

import (
	"sync/atomic"
	"time"
)

const (
	// MaxTransactionBytes is the default size from which a transaction's changes move to disk.
	MaxTransactionBytes = 16 << 20
	// MaxQueuedBytes bounds the transactions between a stream and the store.
	MaxQueuedBytes = 4 * MaxTransactionBytes
	// MaxUnsequencedBytes is the size of the unsequenced records at which the applier waits for the log.
	MaxUnsequencedBytes = 32 << 20
)

// Limits are the thresholds of the rare paths. Tests and the simulation lower them, to reach those with little data.
type Limits struct {
	// SpillBytes is the size from which a transaction moves to disk, and then through the backlog.
	SpillBytes int
	// BacklogWindowBytes bounds the backlog's unsequenced records, which each head waits for. 0 pauses the backlog.
	BacklogWindowBytes int
	// BacklogStepChanges bounds the backlog's changes between two looks at the stream.
	BacklogStepChanges int
	// PruneInterval is the least time between passes, and so the least age of a pruned tombstone. An export's standby may lag by that much.
	PruneInterval time.Duration
	// A family is pruned once it has more tombstones than MinTombstoneCount, and than its table has rows.
	MinTombstoneCount uint64
	// MaxValueBytes is the size of the store's rows from which it keeps digests instead of values.
	MaxValueBytes uint64
	// MinRequestTimeout raises each timeout of a request's wait for a session, a query, earlier writes or a marker. It is 0 in production.
	// A test that is not about those timeouts sets it, to outlast a stall of its host. Each marker still has only EvidenceTimeout.
	MinRequestTimeout time.Duration
}

// DefaultLimits are those of production.
var DefaultLimits = Limits{
	SpillBytes: MaxTransactionBytes, BacklogWindowBytes: 2 << 20, BacklogStepChanges: maxBatchChanges,
	PruneInterval: 10 * time.Minute, MinTombstoneCount: 1_000_000, MaxValueBytes: 1 << 30,
}

type limitHolder = atomic.Pointer[Limits]

func (l *Limits) raiseTimeout(timeout time.Duration) time.Duration {
	return max(timeout, l.MinRequestTimeout)
}

// ChangeLimits applies change to a running origin. Calls must not overlap.
func (b *Backend) ChangeLimits(change func(*Limits)) {
	limits := *b.limits.Load()
	change(&limits)
	b.setLimits(limits)
}

func (b *Backend) setLimits(limits Limits) {
	b.limits.Store(&limits)
	b.LimitValues(limits.MaxValueBytes)
}
