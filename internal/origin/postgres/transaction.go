package postgres

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

const (
	// maxTransactionBytes is the size from which a transaction's changes move to disk.
	maxTransactionBytes = 16 << 20
	// changeOverheadBytes estimates the memory of a change besides its key and value.
	changeOverheadBytes = 160
	// spillMemTableBytes is small, because many streams can have spilled at once.
	spillMemTableBytes = 4 << 20
)

// stage says where a decoded transaction's changes are.
type stage int

const (
	stagePending stage = iota
	stageInBacklog
	stageApplied
)

// transaction is one decoded commit. Only the last state of each key is applied,
// since no query ever saw the earlier ones.
type transaction struct {
	position
	id transactionID

	// changes is in the order of the WAL. The Index of each is its subtransaction's ID in a stream.
	changes   []origin.Write
	byteCount int
	// subtransactionIDs lists, with repetitions, the subtransactions of a stream's changes.
	subtransactionIDs []transactionID
	// spilled, unless nil, holds the changes that precede changes.
	spilled *scratch
	// spilling writes to spilled, so that the server need not wait for the decoder meanwhile.
	spilling errgroup.Group

	evidence rowEvidence
	// reservation, unless nil, holds reservedBytes for the transaction.
	reservation   *semaphore.Weighted
	reservedBytes int64
	stage         stage

	// markerID or write is set for the session's own transactions.
	markerID uint64
	write    *pendingWrite
}

func (t *transaction) addChange(change origin.Write, subtransactionID transactionID) {
	if change.Key == nil {
		return
	}
	change.Index = keyspace.Index(subtransactionID)
	t.changes, t.byteCount = append(t.changes, change), t.byteCount+len(change.Key)+len(change.Value)+changeOverheadBytes
	if count := len(t.subtransactionIDs); subtransactionID != 0 && subtransactionID != t.id && (count == 0 || t.subtransactionIDs[count-1] != subtransactionID) {
		t.subtransactionIDs = append(t.subtransactionIDs, subtransactionID)
	}
}

// getQueuedBytes returns the transaction's share of maxQueuedBytes.
func (t *transaction) getQueuedBytes() int64 {
	if t.spilled != nil {
		return maxTransactionBytes
	}
	return int64(min(changeOverheadBytes+t.byteCount, maxQueuedBytes))
}

func (t *transaction) reserveBytes(ctx context.Context, queuedBytes *semaphore.Weighted) error {
	if err := queuedBytes.Acquire(ctx, t.getQueuedBytes()); err != nil {
		return err
	}
	t.reservation, t.reservedBytes = queuedBytes, t.getQueuedBytes()
	return nil
}

// isLarge reports whether reading the store for each change would delay the next marker.
func (t *transaction) isLarge() bool { return len(t.changes) > maxGroupChanges }

func (t *transaction) spillChanges(b *backend) (err error) {
	if t.spilled == nil {
		if t.spilled, err = b.openScratch(spillMemTableBytes); err != nil {
			return err
		}
	}
	if err := t.spilling.Wait(); err != nil {
		return err
	}
	changes := t.changes
	t.changes, t.byteCount = nil, 0
	t.spilling.Go(func() error { return t.spilled.addWrites(changes) })
	return nil
}

// spillAll moves the remaining changes to disk.
func (t *transaction) spillAll(b *backend) error {
	defer t.releaseReservation()
	return cmp.Or(t.spillChanges(b), t.spilling.Wait())
}

// scanChanges visits the last state of each key of a transaction that has not spilled. visit may retain it.
func (t *transaction) scanChanges(aborted abortedSet, visit func(origin.Write) error) error {
	visitedKeys := make(map[string]struct{}, len(t.changes))
	for _, change := range slices.Backward(t.changes) {
		if _, isVisited := visitedKeys[string(change.Key)]; isVisited || aborted.hasChange(&change) {
			continue
		}
		visitedKeys[string(change.Key)] = struct{}{}
		if err := visit(change); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) releaseReservation() {
	if t.reservation != nil {
		t.reservation.Release(t.reservedBytes)
		t.reservation, t.reservedBytes = nil, 0
	}
}

// release frees the transaction's reservation and disk space.
func (t *transaction) release() {
	if t == nil {
		return
	}
	t.releaseReservation()
	if t.spilled != nil {
		_ = t.spilling.Wait() // The changes are no longer needed.
		t.spilled.remove()
		t.spilled = nil
	}
}
