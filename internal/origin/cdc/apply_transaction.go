package cdc

import (
	"cmp"
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

// applyVisible moves the pending transactions that are visible in seen to the batch, which is empty.
func (a *applier) applyVisible(seen Snapshot) error {
	a.unobservedBytes, a.snapshotDueAt = 0, a.scheduler.Now().Add(visibilityPollInterval)
	var visible []*Transaction
	for _, t := range a.pending {
		if seen.HasEnded(t.ID) {
			visible = append(visible, t)
		}
	}
	if err := a.stream.CheckTransactions(visible); err != nil {
		return err
	}
	for _, t := range visible {
		if err := a.applyTransaction(t); err != nil {
			return err
		}
	}
	a.pending = slices.DeleteFunc(a.pending, func(t *Transaction) bool { return t.stage != stagePending })
	// No transaction of an earlier backlog follows the anchor, and each of them is visible.
	a.isResuming = a.isResuming && a.received < a.anchor.Sequence
	return a.spillInvisible()
}

// spillInvisible moves the largest pending transactions to disk, until the others leave the stream half of
// its queue. Each of them holds a connection to the server while it waits, which bounds their number.
func (a *applier) spillInvisible() error {
	reservedBytes := 0
	for _, t := range a.pending {
		reservedBytes += t.reservedBytes
	}
	for reservedBytes > MaxQueuedBytes/2 {
		largest := slices.MaxFunc(a.pending, func(first, second *Transaction) int { return cmp.Compare(first.reservedBytes, second.reservedBytes) })
		reservedBytes -= largest.reservedBytes
		if err := largest.spillAll(); err != nil {
			return err
		}
	}
	return nil
}

func (a *applier) findAborted(t *Transaction) (abortedSet, error) {
	if len(t.subtransactionIDs) == 0 {
		return nil, nil
	}
	ids, err := a.stream.ListAborted(t.subtransactionIDs)
	aborted := abortedSet{}
	for _, id := range ids {
		aborted[id] = true
	}
	return aborted, err
}

func (a *applier) applyTransaction(t *Transaction) error {
	aborted, err := a.findAborted(t)
	if err != nil {
		return err
	}
	if t.spilled != nil || a.history.savedCursor.getFirstIndex(t.position) != 0 {
		return a.addToBacklog(t, aborted)
	}
	families, isLarge, isWriteFound := a.history.GetFamilies(), t.isLarge(), false
	err = t.scanWrittenChanges(aborted, func(change origin.Write, write *Write) error {
		family := families.getFollowed(keyspace.GetFamily(change.Key))
		if family == nil {
			return nil // The change precedes the family's next generation.
		}
		if write != nil {
			isWriteFound = true
			a.addChange(t, family, change, a.backlog)
			a.batch.addWrite(write, write.getPriorState().Existed)
			return nil
		}
		if !isLarge && family.Mapping.MayRepeatValues() && !a.backlog.hasFamily(family.Name) {
			if isRepeated, err := a.isCurrentValue(family, &change); isRepeated || err != nil {
				return err
			}
		}
		a.addChange(t, family, change, a.backlog)
		return nil
	})
	if err == nil && t.write != nil && !isWriteFound {
		err = a.applyEmptyWrite(t)
	}
	if err != nil {
		return err
	}
	t.stage = stageApplied
	t.release()
	if a.batch.isFull() {
		return a.commitChanges()
	}
	return nil
}

// addChange makes t the anchor only now: a stream may send a commit without a change, which the next one would omit. family is current.
func (a *applier) addChange(t *Transaction, family *Family, change origin.Write, overtaken backlog) {
	if family.IsSuspended {
		change = origin.Write{Key: change.Key, IsInvalidation: true}
	}
	source := changeSource{id: t.ID, stamp: t.position.Stamp}
	for _, earlier := range overtaken {
		earlier.markSuperseded(change.Key)
		source.overtakenIndex = max(source.overtakenIndex, earlier.firstIndex)
		if change.IsInvalidation {
			source.overtakenIDs = append(source.overtakenIDs, earlier.ID)
		}
	}
	if t.position.Sequence > a.anchor.Sequence {
		a.anchor, a.anchorEnd = t.position, t.EndSequence
	}
	if change.IsDelete {
		a.history.deleteCount++
	}
	a.batch.addChange(change, source)
}

// applyEmptyWrite gives a new version to the delete of an absent key. Any other
// write that changed nothing met a trigger or a concurrent insert, and gets none.
func (a *applier) applyEmptyWrite(t *Transaction) error {
	write, families := t.write, a.history.GetFamilies()
	if !write.IsDelete || !families.continues(write.Family) {
		return nil
	}
	if err := a.prioritizeKeys([][]byte{write.Key}); err != nil {
		return err
	}
	family, prior := families[write.Family.Name], write.getPriorState()
	// After a rename, the write may have looked for the key in another table.
	wasAbsent := family.Mapping.HasSameTarget(write.Family.Mapping) && !prior.Existed
	row, err := a.readLatestRow(family, write.Key)
	isUnchanged := row.Kind == 0
	if err == nil && row.Kind == keyspace.KindInvalidated {
		if a.batch.findChange(write.Key) != nil {
			err = a.saveBatch() // The watch lists only saved records.
		}
		isUnchanged = a.watches.areRecordsVisible(write.watch, prior.Snapshot)
	}
	if err == nil && (row.Kind == keyspace.KindAbsent || isUnchanged && wasAbsent) {
		a.addChange(t, family, origin.Write{Key: write.Key, IsDelete: true}, a.backlog)
		a.batch.addWrite(write, false)
	}
	return err
}

func (a *applier) isCurrentValue(family *Family, change *origin.Write) (bool, error) {
	row, err := a.readLatestRow(family, change.Key)
	if change.IsDelete {
		return !change.IsInvalidation && row.Kind == keyspace.KindAbsent, err
	}
	return !change.IsInvalidation && rowstore.HasValue(&row, change.Value), err
}

// readLatestRow returns the kind and value of the last change of key in the generation, or a kind of 0.
func (a *applier) readLatestRow(family *Family, key []byte) (origin.Row, error) {
	if change := a.batch.findChange(key); change != nil {
		return origin.Row{Kind: change.GetKind(), Value: change.Value}, nil
	}
	return a.history.readChangedRow(family, key)
}

// buildCursor returns the cursor of the store together with the batch.
func (a *applier) buildCursor() Cursor {
	saved := &a.history.savedCursor
	var unapplied []UnappliedTransaction
	for _, t := range a.backlog {
		unapplied = append(unapplied, UnappliedTransaction{t.position, t.firstIndex})
	}
	for _, t := range a.pending {
		if t.stage == stagePending {
			unapplied = append(unapplied, UnappliedTransaction{t.position, saved.getFirstIndex(t.position)})
		}
	}
	// This stream may not yet have repeated these.
	for _, t := range saved.Unapplied {
		if t.Position.Sequence > a.received {
			unapplied = append(unapplied, t)
		}
	}
	unapplied = slices.DeleteFunc(unapplied, func(t UnappliedTransaction) bool { return t.Position.Sequence > a.anchor.Sequence })
	slices.SortFunc(unapplied, func(first, second UnappliedTransaction) int {
		return cmp.Compare(first.Position.Sequence, second.Position.Sequence)
	})
	return Cursor{Anchor: a.anchor, Unapplied: unapplied}
}
