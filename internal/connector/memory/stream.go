package memory

import (
	"context"
	"errors"
	"slices"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/task"
)

// stream implements cdc.Stream.
type stream struct {
	*session
	start cdc.Sequence
}

// sentTransaction is a transaction of which the sink has changeCount changes.
type sentTransaction struct {
	*cdc.Transaction
	changeCount int
}

// receivedEntry is a logEntry with the changes that it covers.
type receivedEntry struct {
	logEntry
	changes []rowChange
}

// Receive implements cdc.Stream.
func (s *stream) Receive(ctx context.Context, sink *cdc.Sink) error {
	open := map[*Transaction]*sentTransaction{}
	for next := s.start; ; {
		entries, err := s.readEntries(next)
		if err != nil {
			return err
		}
		if len(entries) == 0 {
			s.Scheduler.Wait(task.Forever, s.logChanged, ctx.Done())
		}
		err = s.awaitMessage(ctx)
		for ; len(entries) > 0 && err == nil; entries = entries[1:] {
			next, err = entries[0].sequence+1, s.sendEntry(ctx, sink, open, &entries[0])
		}
		if err != nil {
			return err
		}
	}
}

// readEntries also trims the log, as far as the core has confirmed it.
func (s *stream) readEntries(next cdc.Sequence) (entries []receivedEntry, _ error) {
	err := s.runIfConnected(func(d *Database) {
		if d.log = d.log[d.findEntry(s.history.GetConfirmedSequence()):]; d.streamPauseCount > 0 {
			return
		}
		for _, entry := range d.log[d.findEntry(next):] {
			entries = append(entries, receivedEntry{entry, entry.transaction.changes[:entry.changeCount]})
		}
	})
	return entries, err
}

func (s *stream) sendEntry(ctx context.Context, sink *cdc.Sink, open map[*Transaction]*sentTransaction, entry *receivedEntry) error {
	source := entry.transaction
	if open[source] == nil {
		open[source] = &sentTransaction{Transaction: sink.BeginTransaction(source.id)}
	}
	t := open[source]
	for ; t.changeCount < len(entry.changes); t.changeCount++ {
		change := &entry.changes[t.changeCount]
		t.AddChange(s.buildChange(change), change.subtransactionID)
		for _, invalidation := range s.database.listInvalidations(change) {
			t.AddChange(invalidation, change.subtransactionID)
		}
	}
	if entry.kind == entryChanges {
		return sink.Suspend(t.Transaction)
	}
	if delete(open, source); entry.kind == entryAbort {
		sink.Abort(t.Transaction)
		return nil
	}
	if err := sink.SetPosition(t.Transaction, cdc.Position{Sequence: entry.sequence}); err != nil {
		return err
	}
	if message := source.message; message != nil && message.session == s.session {
		if message.markerID != 0 {
			t.SetMarker(message.markerID)
		} else if write := t.SetWrite(message.writeID); write != nil {
			write.SetPriorState(message.prior)
		}
	}
	return sink.Commit(ctx, t.Transaction)
}

func (s *stream) buildChange(change *rowChange) origin.Write {
	if s.MaxStreamedBytes != 0 && len(change.value) > s.MaxStreamedBytes {
		return origin.Write{Key: []byte(change.key), IsInvalidation: true}
	}
	return origin.Write{Key: []byte(change.key), Value: change.value, IsDelete: change.value == nil}
}

// TakeSnapshot implements cdc.Stream.
func (s *stream) TakeSnapshot() (cdc.Snapshot, error) { return s.observeTables() }

// AdoptSnapshot implements cdc.Stream.
func (s *stream) AdoptSnapshot(marker cdc.Snapshot) (cdc.Snapshot, error) {
	if seen := marker.(*snapshot); seen.number > s.latest.number {
		return seen, s.checkTables(s.history, seen)
	}
	return s.latest, nil
}

// CheckTransactions implements cdc.Stream. Only snapshots show gaps.
func (*stream) CheckTransactions([]*cdc.Transaction) error { return nil }

// ListAborted implements cdc.Stream.
func (s *stream) ListAborted(ids []cdc.TransactionID) (aborted []cdc.TransactionID, _ error) {
	err := s.runStatement(func(d *Database) {
		aborted = slices.DeleteFunc(slices.Clone(ids), func(id cdc.TransactionID) bool { return !d.isAborted[id] })
	})
	return aborted, err
}

// HandleMarker implements cdc.Stream. A generation waits for the invisible commits that the stream has not sent.
func (s *stream) HandleMarker(marker *cdc.AppliedMarker) (cdc.MarkerResult, error) {
	if first := marker.Snapshot.(*snapshot).firstInvisible; first == 0 || first >= s.start {
		for _, name := range s.names {
			marker.StartGeneration(name)
		}
	}
	return cdc.MarkerResult{}, nil
}

// AwaitReplicated implements cdc.Stream.
func (*stream) AwaitReplicated(_, _ cdc.Sequence) error { return nil }

// RecordContinuity implements cdc.Stream.
func (*stream) RecordContinuity() error { return nil }

// SendKeepalive implements cdc.Stream.
func (*stream) SendKeepalive() {}

// Close implements cdc.Stream.
func (s *stream) Close(cause error) error {
	if errors.Is(cause, cdc.ErrDiscontinuous) {
		return errors.Join(cause, s.history.Abandon(cause.Error()))
	}
	return cause
}
