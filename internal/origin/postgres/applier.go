package postgres

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

const (
	// commitInterval is how long decoded transactions wait for more, unless a marker follows them.
	commitInterval = 5 * time.Millisecond
	// visibilityPollInterval is the period of observations while commits are invisible.
	visibilityPollInterval = 100 * time.Millisecond
	// saveInterval is the longest that the cursor stays unsaved while no key changes.
	saveInterval = 500 * time.Millisecond
)

// applier commits decoded transactions to the store, publishes their records, and handles gaps.
// It outlives sessions, and one goroutine uses it at a time.
//
// It applies a transaction only once an observation shows that its commit is visible, and that the
// catalogs after it continue those before it. Later transactions overtake one that waits for a
// synchronous standby. That keeps the order of each key, because it still holds its rows' locks.
type applier struct {
	*backend
	// state is ahead of the store by group, and by markers. Its families are in trackers.
	state       state
	savedCursor cursor
	savedAt     time.Time
	// confirmedLSN is the start LSN of savedCursor.
	confirmedLSN   atomic.Uint64
	trackers       []*tracker
	lastEpoch      uint64
	isSlotUnusable bool
	unprintable    *unprintableRowError
	// streamUsableAt is the last marker at which the stream was not outdated.
	streamUsableAt time.Time
	// backlogWindowBytes belongs to the turns. Tests pause the backlog with 0.
	backlogWindowBytes int
	// tasks carries the work of runInApplier.
	tasks chan func() error
	// isScanned is set unless a key was deleted since the last pass of pruning began.
	isScanned bool

	// isUpgrade is set if the current session found a position, but no server that the origin has followed.
	isUpgrade bool
	// server, catalog and latest belong to the current session. The trackers have been checked against latest.
	server  probeResult
	catalog *catalogReader
	latest  *observation

	// The remaining fields belong to the current stream, which started at streamLSN.
	streamLSN pglogrepl.LSN
	// receivedLSN is that of the last transaction from the decoder.
	receivedLSN pglogrepl.LSN
	// pending holds the decoded transactions that are not yet in group, in the order of their commits.
	pending []*transaction
	// unobservedBytes is the size of those that arrived after the last observation.
	unobservedBytes int64
	backlog         []*largeTransaction
	// hasMarker is set once a marker is applied. Only then does backlog have all that an earlier stream began.
	hasMarker bool
	group     group
}

func newApplier(b *backend) (*applier, error) {
	a := &applier{backend: b, state: state{usedPermitCount: allPermits}, backlogWindowBytes: defaultBacklogWindowBytes, tasks: make(chan func() error)}
	encoded, err := b.LoadState()
	if err == nil && encoded != nil {
		err = wire.Decode(encoded, &a.state)
	}
	if err != nil {
		return nil, fmt.Errorf("load the position in PostgreSQL's WAL: %w", err)
	}
	a.savedCursor = a.state.cursor
	b.permits.usedCount, a.state.usedPermitCount = a.state.usedPermitCount, allPermits
	a.restoreTrackers(a.state.families)
	return a, nil
}

func (a *applier) restoreTrackers(families []savedFamily) {
	for _, saved := range families {
		t := &tracker{name: saved.name, generation: saved.generation, horizon: saved.horizon, definition: saved.definition}
		if saved.isReadable {
			t.phase = phaseReadable
		}
		a.trackers = append(a.trackers, t)
	}
	for _, settings := range a.mappings.Load().families {
		if a.findTracker(settings.GetFamily()) == nil {
			a.trackers = append(a.trackers, &tracker{name: settings.GetFamily()})
		}
	}
	a.publishViews()
}

// beginSession checks the families against the catalogs before s serves any request.
func (a *applier) beginSession(s *session, catalog *catalogReader) error {
	a.catalog = catalog
	for _, t := range a.trackers {
		if t.phase == phaseAwaitingWriters || t.phase == phaseAwaitingStream {
			t.phase = phaseRestarted // Its marker IDs are those of another session.
		}
		if t.newLabels != nil {
			t.newLabels.firstMarkerID = 0
		}
	}
	if err := a.observeCatalogs(s); err != nil {
		return err
	}
	if a.isUpgrade {
		if err := a.discardAfterUpgrade(); err != nil {
			return err
		}
	}
	return a.saveGroup() // The count of permits from a clean shutdown is now outdated.
}

func (a *applier) observeCatalogs(s *session) error {
	seen, err := a.catalog.observeTablesAndTypes(s.ctx, a.mappings.Load())
	if err != nil {
		return fmt.Errorf("read the catalogs: %w", err)
	}
	a.latest = seen
	return a.checkCatalogs()
}

// run applies the transactions of a stream that starts at startLSN, until ctx ends or the stream must.
func (a *applier) run(ctx context.Context, s *session, startLSN pglogrepl.LSN, transactions <-chan *transaction) (err error) {
	a.streamLSN = startLSN
	defer a.dropUnsaved()
	var commitTimer, backlogTimer <-chan time.Time
	visibilityTicker := time.NewTicker(visibilityPollInterval)
	defer visibilityTicker.Stop()
	keepalives := time.Tick(keepaliveInterval)
	for err == nil {
		if backlogTimer == nil && a.hasMarker && len(a.backlog) > 0 {
			backlogTimer = time.After(0)
		}
		input := transactions
		if a.isBacklogFull() {
			input = nil
		}
		select {
		case <-backlogTimer:
			if backlogTimer = nil; a.hasLogRoomForBacklog() {
				err = a.runBacklogTurn(s, transactions)
			} else {
				backlogTimer = time.After(pollInterval)
			}
		case <-ctx.Done():
			return nil
		case <-commitTimer:
			commitTimer = nil
			// Queued transactions go into one group, until a marker or its size ends that.
			if len(transactions) == 0 {
				err = a.observeAndApply(s)
			}
		case <-visibilityTicker.C:
			if len(a.pending) > 0 && a.unobservedBytes == 0 {
				err = a.observeAndApply(s)
			}
		case <-keepalives:
			s.sendKeepalive(a.catalog.conn)
		case task := <-a.tasks:
			err = task()
		case t := <-input:
			err = a.handleTransaction(s, t)
		}
		if a.unobservedBytes == 0 {
			commitTimer = nil
		} else if commitTimer == nil {
			commitTimer = time.After(commitInterval)
		}
	}
	return err
}

// runBacklogTurn handles all that is queued, and then one group of the backlog, so that neither starves the other.
func (a *applier) runBacklogTurn(s *session, transactions <-chan *transaction) error {
	for count := len(transactions); count > 0 && !a.isBacklogFull(); count-- {
		if err := a.handleTransaction(s, <-transactions); err != nil {
			return err
		}
	}
	return a.advanceBacklog(s)
}

// dropUnsaved returns to the saved cursor. The next stream repeats what follows it.
func (a *applier) dropUnsaved() {
	for _, t := range a.backlog {
		t.release()
	}
	for _, t := range a.pending {
		t.release()
	}
	a.pending, a.unobservedBytes, a.receivedLSN = nil, 0, 0
	a.backlog, a.hasMarker = nil, false
	a.group.reset()
	a.state.cursor = a.savedCursor
}

func (a *applier) handleTransaction(s *session, t *transaction) error {
	a.receivedLSN = t.commitLSN
	if t.markerID != 0 {
		t.release()
		return a.handleMarker(s, t)
	}
	a.pending = append(a.pending, t)
	a.unobservedBytes += t.getQueuedBytes()
	if a.unobservedBytes >= maxGroupBytes {
		return a.observeAndApply(s)
	}
	return nil
}

func (a *applier) observeAndApply(s *session) error {
	if err := a.observeCatalogs(s); err != nil {
		return err
	}
	if err := a.applyVisible(s); err != nil {
		return err
	}
	if len(a.pending) > 0 {
		s.markers.requestMarker() // It brings the next observation.
	}
	return a.commitChanges(s)
}

func (a *applier) handleMarker(s *session, t *transaction) error {
	m, err := s.markers.takeDecoded(t.markerID)
	if m == nil {
		return err
	}
	select {
	case <-m.committed:
	case <-s.ctx.Done():
		return errDisconnected
	}
	if err := a.adoptObservation(s, m.seen); err != nil {
		return err
	}
	if err := a.applyVisible(s); err != nil {
		return err
	}
	if err := a.expediteMarkerKeys(m); err != nil {
		return err
	}
	if err := a.renewAbsentKeys(t, m); err != nil {
		return err
	}
	a.state.cursor.anchor, a.hasMarker = t.position, true
	a.listUnapplied()
	a.unprintable.checkEnded(m, t.commitLSN)
	hasChanged, err := a.advanceRecoveries(s, m, t.commitLSN)
	if err != nil {
		return err
	}
	for _, family := range a.trackers {
		hasChanged = !a.isLagging(family.name) && family.advanceLayout(m.seen) || hasChanged
	}
	isReplaced, err := a.shouldReplaceStream(s)
	if err != nil {
		return err
	}
	// The first marker replaces an anchor that the previous server has too.
	if m.id == 1 || hasChanged || isReplaced || len(a.group.changes) > 0 || time.Since(a.savedAt) >= saveInterval {
		if err := a.saveGroup(); err != nil {
			return err
		}
	}
	if hasChanged {
		a.publishViews()
	}
	if err := a.commitRequestedNoOp(); err != nil {
		return err
	}
	if m.id == 1 {
		if err := a.recordFollowed(); err != nil {
			return err
		}
	}
	a.completeMarker(m, t.position)
	if isReplaced {
		s.markers.requestMarker()
		return errStreamOutdated
	}
	return a.awaitLog(s)
}

// adoptObservation checks the families against seen, unless they have been checked against a later observation.
func (a *applier) adoptObservation(s *session, seen *observation) error {
	if seen.mappings != a.latest.mappings {
		return a.observeCatalogs(s)
	}
	if !a.latest.snapshot.precedes(&seen.snapshot) {
		return nil
	}
	a.latest = seen
	return a.checkCatalogs()
}

func (a *applier) completeMarker(m *marker, committed position) {
	if a.failure.Swap(nil) != nil || m.id == 1 {
		a.logger.Info("following PostgreSQL", "lsn", committed.commitLSN, "index", a.GetCommitted())
	}
	a.metrics.recordMarker()
	a.silentStreamCount.Store(0)
	a.lag.Store(new(a.describeLag()))
	m.progress.Progress = origin.Progress{Index: a.GetCommitted(), LaggingFamilies: a.listLaggingFamilies(), VersionFloors: a.listVersionFloors()}
	for _, t := range a.trackers {
		if t.isSuspended() && !a.isLagging(t.name) {
			m.progress.suspendedFamilies = append(m.progress.suspendedFamilies, t.name)
		}
	}
	close(m.applied)
}

// applyVisible moves the pending transactions that are visible in a.latest to the group, which is empty.
func (a *applier) applyVisible(s *session) error {
	a.unobservedBytes = 0
	var visible []*transaction
	var gaps []gap
	for _, t := range a.pending {
		if a.latest.snapshot.hasEnded(t.id) {
			visible = append(visible, t)
			gaps = t.evidence.appendGaps(gaps, t.id, a.trackers, &a.latest.snapshot)
		}
	}
	if len(gaps) > 0 {
		if err := a.handleGaps(gaps); err != nil {
			return err
		}
	}
	for _, t := range visible {
		if err := a.applyTransaction(s, t); err != nil {
			return err
		}
	}
	a.pending = slices.DeleteFunc(a.pending, func(t *transaction) bool { return t.stage != stagePending })
	return a.spillInvisible()
}

// spillInvisible moves the largest pending transactions to disk, until the others leave the decoder half of
// its queue. Each of them holds a connection to the server while it waits, which bounds their number.
func (a *applier) spillInvisible() error {
	var reservedBytes int64
	for _, t := range a.pending {
		reservedBytes += t.reservedBytes
	}
	for reservedBytes > maxQueuedBytes/2 {
		largest := slices.MaxFunc(a.pending, func(first, second *transaction) int { return cmp.Compare(first.reservedBytes, second.reservedBytes) })
		reservedBytes -= largest.reservedBytes
		if err := largest.spillAll(a.backend); err != nil {
			return err
		}
	}
	return nil
}

func (a *applier) applyTransaction(s *session, t *transaction) error {
	aborted, err := findAborted(s.ctx, a.catalog.conn, t.subtransactionIDs)
	if err != nil {
		return err
	}
	if t.spilled != nil || a.savedCursor.getFirstIndex(t.position) != 0 {
		return a.addToBacklog(s, t, aborted)
	}
	views, isLarge, isWriteFound := a.getViews(), t.isLarge(), false
	err = t.scanChanges(aborted, func(change origin.Write) error {
		view := views.getFollowed(keyspace.GetFamily(change.Key))
		if view == nil {
			return nil // The change precedes the family's next generation.
		}
		if t.write != nil && bytes.Equal(change.Key, t.write.Key) {
			isWriteFound = true
			a.addChange(t, change, a.backlog)
			a.group.addWrite(t.write, t.write.existed.Load())
			return nil
		}
		if !isLarge && !view.CoversRow() && !a.isLagging(view.Settings.GetFamily()) {
			// Without the old row, a change of other columns looks like one of the key.
			if isRepeated, err := a.isCurrentValue(view, &change); isRepeated || err != nil {
				return err
			}
		}
		a.addChange(t, change, a.backlog)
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
	if a.group.isFull() {
		return a.commitChanges(s)
	}
	return nil
}

// addChange makes t the anchor only now: a stream's commit is sent even without a change, but would not be sent again.
func (a *applier) addChange(t *transaction, change origin.Write, overtaken []*largeTransaction) {
	if a.getViews()[string(keyspace.GetFamily(change.Key))].isSuspended {
		change = origin.Write{Key: change.Key, IsInvalidation: true}
	}
	source := changeSource{id: t.id}
	for _, earlier := range overtaken {
		earlier.markOvertaken(change.Key)
		source.overtakenIndex = max(source.overtakenIndex, earlier.firstIndex)
	}
	if t.commitLSN > a.state.cursor.anchor.commitLSN {
		a.state.cursor.anchor = t.position
	}
	a.isScanned = a.isScanned && !change.IsDelete
	a.group.addChange(change, source)
}

// applyEmptyWrite gives a new version to the delete of an absent key. Any other
// write that changed nothing met a trigger or a concurrent insert, and gets none.
func (a *applier) applyEmptyWrite(t *transaction) error {
	if !t.write.IsDelete || !a.getViews().continues(t.write.family) {
		return nil
	}
	if err := a.expediteKeys([][]byte{t.write.Key}); err != nil {
		return err
	}
	// After a schema's rename, the write may have looked for the key in another table.
	wasAbsent := a.getViews()[t.write.family.Settings.GetFamily()].HasKeptSchemaName(t.write.family.Family) && !t.write.existed.Load()
	row, err := a.readLatestRow(t.write.family, t.write.Key)
	isUnchanged := row.Kind == 0
	if err == nil && row.Kind == keyspace.KindInvalidated {
		if a.group.findChange(t.write.Key) != nil {
			err = a.saveGroup() // The watch lists only saved records.
		}
		isUnchanged = a.watches.areRecordsVisible(t.write.watch, t.write.snapshot.Load())
	}
	if err == nil && (row.Kind == keyspace.KindAbsent || isUnchanged && wasAbsent) {
		a.addChange(t, origin.Write{Key: t.write.Key, IsDelete: true}, a.backlog)
		a.group.addWrite(t.write, false)
	}
	return err
}

func (a *applier) isCurrentValue(view *familyView, change *origin.Write) (bool, error) {
	row, err := a.readLatestRow(view, change.Key)
	return !change.IsInvalidation && row.Kind == change.GetKind() && bytes.Equal(row.Value, change.Value), err
}

// readLatestRow returns the kind and value of the last change of key in the generation, or a kind of 0.
func (a *applier) readLatestRow(view *familyView, key []byte) (origin.Row, error) {
	if change := a.group.findChange(key); change != nil {
		return origin.Row{Kind: change.GetKind(), Value: change.Value}, nil
	}
	return a.readChangedRow(view, key)
}
