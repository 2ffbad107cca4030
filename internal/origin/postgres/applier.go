package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	// A group that reaches either size is committed.
	maxGroupChanges = 16 << 10
	maxGroupBytes   = 4 << 20
	// commitInterval is how long a group waits for more changes, unless a marker ends it.
	commitInterval = 5 * time.Millisecond
	// saveInterval is the longest that the applied position stays unsaved while no key changes.
	saveInterval = 500 * time.Millisecond
)

// The SQLSTATEs of a stream that cannot be continued.
const (
	codeSlotInvalidated    = "55000"
	codeWALRemoved         = "58P01"
	codePublicationMissing = "42704"
)

var errSchemaChanged = errors.New("the schema of a mapped table changed")

// applier commits decoded transactions to the store in groups, publishes their
// records, and handles gaps. It outlives sessions, and one goroutine uses it at a time.
type applier struct {
	*backend
	// state is ahead of the store by the changes in group.
	state state
	// saved is the state in the store.
	saved state
	// durableLSN is the applied commit LSN in the store.
	durableLSN atomic.Uint64
	savedAt    time.Time
	// fingerprint is that of the generation, also before it is readable.
	fingerprint string
	// isDiscarding is set from a gap until the next generation starts.
	isDiscarding   bool
	isSlotUnusable bool
	visibility     visibility

	group      []origin.Write
	groupBytes int
	// unchecked lists the transactions in group whose DDL, if any, no fingerprint has included.
	unchecked []transactionID
	// groupWrites holds the writes through Lodestar whose changes are in group.
	groupWrites []groupedWrite
}

type groupedWrite struct {
	*pendingWrite
	groupIndex int
}

func newApplier(b *backend) (*applier, error) {
	a := &applier{backend: b}
	encoded, err := b.LoadState()
	if err == nil && encoded != nil {
		err = wire.Decode(encoded, &a.state)
	}
	if err != nil {
		return nil, fmt.Errorf("load the position in PostgreSQL's WAL: %w", err)
	}
	a.saved = a.state
	if a.fingerprint, a.isDiscarding = a.state.fingerprint, a.state.fingerprint == ""; !a.isDiscarding {
		a.durableLSN.Store(uint64(a.state.applied.commitLSN))
		b.readable.Store(new(a.state.generation))
	}
	return a, nil
}

// run applies transactions until the channel is closed or the session must end.
func (a *applier) run(s *session, transactions <-chan *transaction) (err error) {
	defer a.dropGroup()
	var commitTimer <-chan time.Time
	for err == nil {
		select {
		case <-commitTimer:
			// A backlog goes into one group, until a marker or the group's size ends that.
			if commitTimer = time.After(commitInterval); len(transactions) == 0 {
				commitTimer, err = nil, a.commitGroup(s)
			}
		case t, isOpen := <-transactions:
			if !isOpen {
				return nil
			}
			s.queuedBytes.Release(t.getQueuedBytes())
			err = a.applyTransaction(s, t)
			if t.release(); len(a.group) == 0 {
				commitTimer = nil
			} else if commitTimer == nil {
				commitTimer = time.After(commitInterval)
			}
		}
	}
	return err
}

func (a *applier) applyTransaction(s *session, t *transaction) error {
	if t.marker != nil {
		return a.applyMarker(s, t)
	}
	a.visibility.addCommit(t.id)
	if t.gapCause != "" {
		// A marker that does not see t would start a generation that the next marker ends.
		return errors.Join(a.beginGap(t.gapCause), a.checkCatalogs(s, []transactionID{t.id}))
	}
	if t.hasMovedColumns {
		// The next session could not decode the earlier transactions.
		return errors.Join(errColumnsMoved, a.commitGroup(s))
	}
	if a.isDiscarding {
		return nil
	}
	aborted, err := s.findAborted(t.subtransactionIDs)
	if err != nil {
		return err
	}
	isFirst, isWriteFound := true, false
	err = t.scanChanges(s.backend, aborted, func(change origin.Write) error {
		if a.isDiscarding {
			return nil
		}
		if isFirst {
			isFirst, a.unchecked = false, append(a.unchecked, t.id)
			a.state.applied, a.state.isPartial = t.position, true
		}
		if t.write != nil && bytes.Equal(change.Key, t.write.Key) {
			a.groupWrites, isWriteFound = append(a.groupWrites, groupedWrite{t.write, len(a.group)}), true
		}
		a.group, a.groupBytes = append(a.group, change), a.groupBytes+len(change.Key)+len(change.Value)
		if t.spilled != nil && a.isGroupFull() {
			// After a crash, all of the transaction is applied again. That repeats
			// values at higher versions, and never shows an older one.
			return a.commitGroup(s)
		}
		return nil
	})
	if err == nil && t.write != nil && !isWriteFound {
		err = a.applyEmptyWrite(t.write)
	}
	if err != nil {
		return err
	}
	if a.state.isPartial = false; a.isGroupFull() {
		return a.commitGroup(s)
	}
	return nil
}

func isSameValue(first, second *origin.Write) bool {
	return first.GetKind() == second.GetKind() && bytes.Equal(first.Value, second.Value)
}

func (a *applier) isGroupFull() bool {
	return len(a.group) >= maxGroupChanges || a.groupBytes >= maxGroupBytes
}

// applyEmptyWrite gives a new version to the delete of an absent key. Any other
// write that changed nothing met a trigger or a concurrent insert, and stays unknown.
func (a *applier) applyEmptyWrite(write *pendingWrite) error {
	if !write.IsDelete || write.generation != a.readable.Load() {
		return nil
	}
	row, err := a.ReadRow(write.Key)
	if err != nil {
		return err
	}
	for _, change := range slices.Backward(a.group) {
		if bytes.Equal(change.Key, write.Key) {
			row.Kind = change.GetKind()
			break
		}
	}
	if row.Kind == keyspace.KindAbsent || row.Kind == 0 && !write.existed {
		write.existed = false
		a.groupWrites = append(a.groupWrites, groupedWrite{write, len(a.group)})
		a.group = append(a.group, origin.Write{Key: write.Key, IsDelete: true})
	}
	return nil
}

// checkCatalogs begins a gap if the catalogs have changed by the end of the transactions ids.
func (a *applier) checkCatalogs(s *session, ids []transactionID) error {
	fingerprint, err := s.loadFingerprintAfter(ids)
	if err == nil {
		err = a.checkFingerprint(s, fingerprint)
	}
	if a.isDiscarding {
		s.firstMarkerID = s.markers.requestMarker().id
	}
	return err
}

func (a *applier) checkFingerprint(s *session, fingerprint string) error {
	if !hasSameDefinitions(fingerprint, s.schema.fingerprint) {
		// The next session also waits for the open transactions, which may have seen the old definitions.
		return errors.Join(errSchemaChanged, a.beginGap("the schema changed"))
	}
	if fingerprint != a.fingerprint {
		return a.beginGap("a table was truncated or rewritten")
	}
	return nil
}

func (a *applier) applyMarker(s *session, t *transaction) error {
	if err := a.checkFingerprint(s, t.marker.fingerprint); err != nil {
		return err
	}
	a.unchecked = slices.DeleteFunc(a.unchecked, t.marker.snapshot.isVisible)
	a.visibility.handleMarker(t.id, &t.marker.snapshot)
	barriers := s.markers.removeThrough(t.marker.id)
	if a.state.fingerprint == "" {
		s.markers.requestMarker() // Each step of a recovery takes one.
	}
	if a.isDiscarding && (!a.visibility.isComplete || t.marker.id < s.firstMarkerID) {
		return nil // The barriers time out, since the caches are not yet discarded.
	}
	a.state.applied = t.position
	if a.isDiscarding {
		if err := a.startGeneration(t); err != nil {
			return err
		}
	}
	becomesReadable := a.state.fingerprint == "" && a.visibility.isGenerationVisible()
	if becomesReadable {
		a.state.fingerprint, a.state.hasBeenReadable = a.fingerprint, true
	}
	if becomesReadable || len(a.group) > 0 || time.Since(a.savedAt) >= saveInterval {
		if err := a.commitGroup(s); err != nil {
			return err
		}
	}
	if a.isDiscarding {
		return nil // The group's catalog check met a gap.
	}
	if a.state.fingerprint != "" && a.readable.Load() == nil {
		a.readable.Store(new(a.state.generation))
	}
	if a.state.fingerprint != "" && (a.failure.Swap(nil) != nil || t.marker.id == 1 || becomesReadable) {
		a.logger.Info("following PostgreSQL", "lsn", t.commitLSN, "index", a.GetCommitted())
	}
	a.metrics.recordMarker()
	for _, current := range barriers {
		current.index = a.GetCommitted()
		close(current.applied)
	}
	return nil
}

// beginGap durably ends the generation. No progress is reported until the next one starts.
func (a *applier) beginGap(cause string) error {
	if a.isDiscarding {
		return nil
	}
	a.logger.Warn("met a gap in PostgreSQL's changes; every cached entry will be discarded", "cause", cause)
	a.metrics.gaps.Inc()
	a.readable.Store(nil)
	a.dropGroup()
	a.isDiscarding, a.state.fingerprint, a.state.isPartial = true, "", false
	return a.saveGroup()
}

// handleStreamError begins a gap if retrying the stream would be in vain.
func (a *applier) handleStreamError(err error) error {
	failure := getStatementError(err)
	if failure != nil && (failure.Code == codeSlotInvalidated || failure.Code == codeWALRemoved) {
		a.isSlotUnusable = true
		return a.beginGap("the replication slot lost its WAL")
	}
	if failure != nil && failure.Code == codePublicationMissing || errors.Is(err, errDiscontinuous) {
		return a.beginGap(err.Error())
	}
	return nil
}

// startGeneration discards the store's rows and the caches' entries, after the marker t.
func (a *applier) startGeneration(t *transaction) error {
	a.isDiscarding, a.fingerprint, a.state.startLSN = false, t.marker.fingerprint, t.commitLSN
	a.visibility.startGeneration()
	if !a.state.hasBeenReadable && a.GetCommitted() == 0 {
		return nil // Nothing is cached yet.
	}
	a.state.baseIndex = a.GetResetIndex()
	return a.publishCommit(a.Reset(wire.Append(nil, &a.state)))
}

// commitGroup checks the catalogs, saves the group, and then waits while the log is far behind.
func (a *applier) commitGroup(s *session) error {
	if len(a.unchecked) > 0 {
		if err := a.checkCatalogs(s, a.unchecked); err != nil {
			return err
		}
	}
	if err := a.saveGroup(); err != nil {
		return err
	}
	return a.waitInTurns(s.ctx, func() bool { return a.host.GetUnsequencedBytes() < maxUnsequencedBytes })
}

// saveGroup commits the group together with the state, and publishes its records.
func (a *applier) saveGroup() error {
	if err := a.publishCommit(a.Commit(a.group, rowstore.CommitOptions{State: wire.Append(nil, &a.state)})); err != nil {
		return err
	}
	for _, write := range a.groupWrites {
		change := &a.group[write.groupIndex]
		write.outcome = origin.Outcome{
			Status: wire.WriteSequenced, Version: change.Version, Index: change.Index,
			Existed: write.existed, IsRewritten: !isSameValue(change, &write.Write),
		}
	}
	a.dropGroup()
	return nil
}

// dropGroup returns to the saved state. Writes in the group that were not saved stay unknown.
func (a *applier) dropGroup() {
	clear(a.group)
	a.group, a.groupBytes, a.groupWrites, a.unchecked = a.group[:0], 0, nil, a.unchecked[:0]
	a.state = a.saved
}

func (a *applier) publishCommit(batches []origin.Batch, err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", errStore, err)
	}
	if a.saved, a.savedAt = a.state, time.Now(); a.isDiscarding {
		a.durableLSN.Store(0) // The position may belong to another history.
	} else {
		a.durableLSN.Store(uint64(a.state.applied.commitLSN))
	}
	if len(batches) > 0 {
		a.env.Do(func() { a.host.PublishCommit(batches) })
	}
	return nil
}
