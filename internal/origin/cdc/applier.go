package cdc

import (
	"context"
	"slices"
	"time"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/task"
)

const (
	// commitInterval is how long received transactions wait for more, unless a marker follows them.
	commitInterval = 5 * time.Millisecond
	// visibilityPollInterval is the period of snapshots while commits are invisible.
	visibilityPollInterval = 100 * time.Millisecond
	// saveInterval is the longest that the cursor stays unsaved while no key changes.
	saveInterval = 500 * time.Millisecond
)

// applier commits the transactions of one stream to the store, and completes its markers. It has one task.
//
// It applies a transaction only once a snapshot shows that its commit is visible, and the connector has reported
// the gaps up to that snapshot. Later transactions overtake an invisible one, such as one that waits for a
// synchronous standby. That keeps the order of each key, because it still holds its rows' locks.
type applier struct {
	scheduler task.Scheduler
	limits    *limitHolder
	server    *server
	history   *History
	watches   *keyWatches
	commands  *commandQueue
	session   *session
	stream    Stream
	queue     *transactionQueue
	onMarker  func(id uint64, committed Position)

	// anchor is ahead of the history's by batch.
	anchor Position
	// anchorEnd is the EndSequence of anchor, or 0 until the stream has advanced that.
	anchorEnd Sequence
	// received is that of the last transaction from the queue.
	received Sequence
	// pending holds the received transactions that are not yet in batch, in the order of their commits.
	pending []*Transaction
	// unobservedBytes is the size of those that arrived after the last snapshot.
	unobservedBytes int
	backlog         backlog
	// isResuming is set until backlog has all that an earlier stream began. It cannot advance before, because it is last in, first out.
	isResuming bool
	// isDroppingSuperseded stops the stream while the backlog shrinks without any record.
	isDroppingSuperseded bool
	batch                commitBatch
	// snapshotDueAt is valid while there are pending transactions.
	snapshotDueAt time.Time
}

// run applies transactions until ctx ends or the stream must.
func (a *applier) run(ctx context.Context) error {
	a.resumeCursor()
	defer a.dropUnsaved()
	for keepaliveDueAt := a.scheduler.Now().Add(KeepaliveInterval); ctx.Err() == nil; {
		idleTime, err := a.runStep()
		if err != nil {
			return err
		}
		now := a.scheduler.Now()
		if !now.Before(keepaliveDueAt) {
			keepaliveDueAt = now.Add(KeepaliveInterval)
			a.stream.SendKeepalive()
		}
		if len(a.pending) > 0 {
			idleTime = min(idleTime, a.snapshotDueAt.Sub(now))
		}
		if idleTime > 0 && (a.isBacklogFull() || a.queue.getLength() == 0) {
			a.scheduler.Wait(min(idleTime, keepaliveDueAt.Sub(now)), a.queue.added, a.commands.added, ctx.Done())
		}
	}
	return nil
}

func (a *applier) resumeCursor() { a.anchor, a.isResuming = a.history.savedCursor.Anchor, true }

// runStep handles all that is queued, and then one batch of the backlog, so that neither starves the other.
// It returns for how long the backlog needs no other step.
func (a *applier) runStep() (idleTime time.Duration, _ error) {
	for count := a.queue.getLength(); count > 0 && !a.isBacklogFull(); count-- {
		if err := a.handleTransaction(a.queue.takeTransaction()); err != nil {
			return 0, err
		}
	}
	if now := a.scheduler.Now(); len(a.pending) > 0 && !now.Before(a.snapshotDueAt) {
		// Queued transactions go into one batch, until a marker or its size ends that.
		if a.unobservedBytes > 0 && a.queue.getLength() > 0 {
			a.snapshotDueAt = now.Add(commitInterval)
		} else if err := a.observeAndApply(); err != nil {
			return 0, err
		}
	}
	if err := a.commands.runCommand(a); err != nil || a.isResuming || len(a.backlog) == 0 {
		return task.Forever, err
	}
	if !a.server.hasLogRoom(a.limits.Load().BacklogWindowBytes) {
		return pollInterval, nil
	}
	return 0, a.advanceBacklog()
}

// dropUnsaved frees the transactions that the next stream repeats.
func (a *applier) dropUnsaved() {
	for _, t := range a.backlog {
		t.release()
	}
	for _, t := range a.pending {
		t.release()
	}
}

func (a *applier) handleTransaction(t *Transaction) error {
	a.received = t.position.Sequence
	if t.markerID != 0 {
		t.release()
		return a.handleMarker(t)
	}
	if a.unobservedBytes == 0 {
		a.snapshotDueAt = a.scheduler.Now().Add(commitInterval)
	}
	a.pending = append(a.pending, t)
	if a.unobservedBytes += t.getQueuedBytes(); a.unobservedBytes >= maxBatchBytes {
		return a.observeAndApply()
	}
	return nil
}

func (a *applier) observeAndApply() error {
	seen, err := a.stream.TakeSnapshot()
	if err != nil {
		return err
	}
	if err := a.applyVisible(seen); err != nil {
		return err
	}
	if len(a.pending) > 0 {
		a.session.markers.requestMarker() // It brings the next snapshot.
	}
	return a.commitChanges()
}

func (a *applier) handleMarker(t *Transaction) error {
	m, err := a.session.markers.takeReceived(t.markerID)
	if m == nil {
		return err
	}
	if a.scheduler.Wait(task.Forever, m.committed, a.session.ctx.Done()) == 1 {
		return ErrDisconnected
	}
	if err := a.applyThroughMarker(m, t); err != nil {
		return err
	}
	h := a.history
	h.requestRecoveryMarkers(a.session.markers)
	applied := &AppliedMarker{
		ID: m.id, Snapshot: m.seen, Sequence: t.position.Sequence, RestartSequence: a.buildCursor().GetStart(),
		history: h, backlog: a.backlog, markers: a.session.markers,
	}
	result, err := a.stream.HandleMarker(applied)
	// A generation that has started is saved and published even after an error, because the next stream continues it.
	hasChanged := result.HasChanged || applied.hasStarted
	// The first marker replaces an anchor that the previous server has too.
	if m.id == 1 || hasChanged || result.NeedsNewStream || len(a.batch.changes) > 0 || a.scheduler.Now().Sub(h.savedAt) >= saveInterval {
		if err := a.saveBatch(); err != nil {
			return err
		}
	}
	if hasChanged {
		h.PublishFamilies()
	}
	if err == nil && m.id == 1 {
		err = a.stream.RecordContinuity()
	}
	if err == nil {
		err = h.CommitRequests()
	}
	if err != nil {
		return err
	}
	a.completeMarker(m, t.position)
	if result.NeedsNewStream {
		a.session.markers.requestMarker()
		return ErrStreamOutdated
	}
	return a.server.awaitLog(a.session.ctx)
}

// applyThroughMarker adds to the batch all that m covers. t is the transaction of m.
func (a *applier) applyThroughMarker(m *marker, t *Transaction) error {
	seen, err := a.stream.AdoptSnapshot(m.seen)
	if err != nil {
		return err
	}
	if err := a.applyVisible(seen); err != nil {
		return err
	}
	if err := a.prioritizeMarkerKeys(m); err != nil {
		return err
	}
	if err := a.renewAbsentKeys(t, m); err != nil {
		return err
	}
	a.anchor, a.anchorEnd = t.position, t.EndSequence
	return nil
}

func (a *applier) completeMarker(m *marker, committed Position) {
	a.onMarker(m.id, committed)
	a.history.feed.recordMarker(m.startedAt, committed)
	families := a.history.GetFamilies()
	a.session.lag.Store(new(a.backlog.describeLag(families, a.scheduler.Now())))
	m.progress.Progress = origin.Progress{
		Index: a.history.store.GetCommitted(), LaggingFamilies: a.backlog.listLaggingFamilies(families), VersionFloors: a.history.listVersionFloors(),
	}
	for name, family := range families {
		if family.IsSuspended && !a.backlog.hasFamily(name) {
			m.progress.suspendedFamilies = append(m.progress.suspendedFamilies, name)
		}
	}
	slices.Sort(m.progress.suspendedFamilies)
	a.session.lastMarker.Store(m)
	close(m.applied)
}

// commitChanges saves the batch unless it is empty, and then waits while the log is far behind.
func (a *applier) commitChanges() error {
	if len(a.batch.changes) == 0 {
		return nil
	}
	if err := a.saveBatch(); err != nil {
		return err
	}
	return a.server.awaitLog(a.session.ctx)
}

// saveBatch commits the batch together with the cursor, and publishes its records.
func (a *applier) saveBatch() error {
	if err := a.stream.AwaitReplicated(a.anchor.Sequence, a.anchorEnd); err != nil {
		return err
	}
	if err := a.history.saveChanges(a.batch.changes, a.buildCursor()); err != nil {
		return err
	}
	a.watches.recordChanges(a.batch.changes, a.batch.sources)
	a.history.feed.offerChanges(a.batch.changes, a.batch.sources)
	a.batch.setOutcomes()
	a.batch.reset()
	return nil
}
