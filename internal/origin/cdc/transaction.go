package cdc

import (
	"cmp"
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/task"
)

// changeOverheadBytes estimates the memory of a change besides its key and value.
const changeOverheadBytes = 160

// stage says where a received transaction's changes are.
type stage int

const (
	stagePending stage = iota
	stageInBacklog
	stageApplied
)

// Transaction is one commit of a stream. Only the last state of each key is applied, since no query ever saw the earlier ones.
type Transaction struct {
	ID TransactionID
	// Details belongs to the connector, for Stream.CheckTransactions.
	Details any
	// EndSequence is where its commit ends in the database's log. The connector may set it before Sink.Commit, for Stream.AwaitReplicated.
	EndSequence Sequence

	sink     *Sink
	position Position
	// isRepeated is set if the store includes the transaction.
	isRepeated bool
	families   []string
	// changes is in the order of the stream. The tag of each is its subtransaction.
	changes   []taggedChange
	byteCount int
	// subtransactionIDs lists, with repetitions, the subtransactions of the changes.
	subtransactionIDs []TransactionID

	// spillBytes, unless 0, is the byteCount from which changes moves to spilled.
	spillBytes int
	// spilled, unless nil, holds the changes that precede changes.
	spilled *scratch
	// spilling writes to spilled, so that the database need not wait for the stream meanwhile.
	spilling task.Group
	// spillErr is never cleared, because AddChange drops the changes that follow it.
	spillErr error

	reservedBytes int
	stage         stage
	// markerID or write is set for the session's own transactions.
	markerID uint64
	write    *Write
	// batch is nil unless the transaction has several writes.
	batch *writeBatch
}

// AddChange takes the new state of a key, and retains its bytes. One row may yield any number of changes. A change whose value is
// unknown is an invalidation. subtransactionID is 0 unless the change may have been rolled back alone; see Stream.ListAborted.
func (t *Transaction) AddChange(change origin.Write, subtransactionID TransactionID) {
	if change.Key == nil || t.isRepeated || t.spillErr != nil {
		return
	}
	if family := keyspace.GetFamily(change.Key); !slices.ContainsFunc(t.families, func(name string) bool { return name == string(family) }) {
		t.families = append(t.families, string(family))
	}
	if count := len(t.subtransactionIDs); subtransactionID != 0 && subtransactionID != t.ID && (count == 0 || t.subtransactionIDs[count-1] != subtransactionID) {
		t.subtransactionIDs = append(t.subtransactionIDs, subtransactionID)
	}
	if t.batch != nil {
		t.addBatchChange(change, subtransactionID)
		return
	}
	t.changes = append(t.changes, tagChange(&change, uint64(subtransactionID)))
	if t.byteCount += len(change.Key) + len(change.Value) + changeOverheadBytes; t.spillBytes != 0 && t.byteCount >= t.spillBytes {
		t.sink.spillTransaction(t)
	}
}

// AddFamily makes a family lag while the transaction is in the backlog, even without a change of it.
func (t *Transaction) AddFamily(name string) {
	if !slices.Contains(t.families, name) {
		t.families = append(t.families, name)
	}
}

// IsRepeated reports whether Sink.SetPosition has shown that the transaction will be dropped.
func (t *Transaction) IsRepeated() bool { return t.isRepeated }

// SetMarker identifies the transaction as that of the session's EmitMarker(id).
func (t *Transaction) SetMarker(id uint64) {
	t.markerID = id
	t.sink.session.markers.receivedID.Store(id)
}

// SetWrite identifies the transaction as that of the session's write id. It returns nil if nothing waits for that any more.
func (t *Transaction) SetWrite(id uint64) *Write {
	t.write = t.sink.session.writes.findWrite(id)
	return t.write
}

// getQueuedBytes returns the transaction's share of MaxQueuedBytes.
func (t *Transaction) getQueuedBytes() int {
	if t.spilled != nil {
		return MaxTransactionBytes
	}
	return min(changeOverheadBytes+t.byteCount, MaxQueuedBytes)
}

// isLarge reports whether reading the store for each change would delay the next marker.
func (t *Transaction) isLarge() bool { return len(t.changes) > maxBatchChanges }

// spillChanges starts to move changes to disk, and returns a channel that is closed afterwards. Or it sets spillErr, and returns nil.
func (t *Transaction) spillChanges() <-chan struct{} {
	if t.spilled == nil && t.spillErr == nil {
		t.spilled, t.spillErr = t.sink.scratch.openSharedScratch()
	}
	if t.spillErr = cmp.Or(t.spillErr, t.spilling.Wait(t.sink.scheduler)); t.spillErr != nil {
		return nil
	}
	changes, done := t.changes, make(chan struct{})
	t.changes, t.byteCount = nil, 0
	t.spilling.Go(t.sink.scheduler, func() error {
		defer close(done)
		return t.spilled.addChanges(changes)
	})
	return done
}

// spillAll moves the remaining changes to disk.
func (t *Transaction) spillAll() error {
	defer t.releaseReservation()
	t.spillChanges()
	return cmp.Or(t.spillErr, t.spilling.Wait(t.sink.scheduler))
}

// abortedSet holds the subtransactions that were rolled back.
type abortedSet map[TransactionID]bool

func (s abortedSet) hasChange(change *taggedChange) bool { return s[TransactionID(change.tag)] }

// scanChanges visits the last state of each key of a transaction that has not spilled. visit may retain it.
func (t *Transaction) scanChanges(aborted abortedSet, visit func(origin.Write) error) error {
	visitedKeys := make(map[string]struct{}, len(t.changes))
	for _, change := range slices.Backward(t.changes) {
		if _, isVisited := visitedKeys[string(change.key)]; isVisited || aborted.hasChange(&change) {
			continue
		}
		visitedKeys[string(change.key)] = struct{}{}
		if err := visit(change.buildWrite()); err != nil {
			return err
		}
	}
	return nil
}

func (t *Transaction) releaseReservation() {
	if t.reservedBytes != 0 {
		t.sink.queue.releaseBytes(t.reservedBytes)
		t.reservedBytes = 0
	}
}

// release frees the transaction's reservation and disk space.
func (t *Transaction) release() {
	t.releaseReservation()
	if t.spilled != nil {
		_ = t.spilling.Wait(t.sink.scheduler) // The changes are no longer needed.
		t.spilled.remove()
		t.spilled = nil
	}
}
