package postgres

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/postgres/mapping"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	// A group that reaches either size is committed.
	maxGroupChanges = 16 << 10
	maxGroupBytes   = 4 << 20
	// maxUnsequencedBytes is the backlog of records at which decoding waits for the log.
	maxUnsequencedBytes = 32 << 20
)

// group holds the changes of the store's next commit.
type group struct {
	changes []origin.Write
	// sources is parallel to changes.
	sources   []changeSource
	byteCount int
	// writes holds the writes through Lodestar among changes.
	writes []groupedWrite
	// lastIndexes maps each key of the first indexedCount changes to the index of its last one.
	lastIndexes  map[string]int
	indexedCount int
}

type groupedWrite struct {
	*pendingWrite
	changeIndex int
	existed     bool
}

func (g *group) addChange(change origin.Write, source changeSource) {
	g.changes, g.sources = append(g.changes, change), append(g.sources, source)
	g.byteCount += len(change.Key) + len(change.Value)
}

// addWrite makes the last change the outcome of write.
func (g *group) addWrite(write *pendingWrite, existed bool) {
	g.writes = append(g.writes, groupedWrite{write, len(g.changes) - 1, existed})
}

// findChange returns the last change of key, or nil.
func (g *group) findChange(key []byte) *origin.Write {
	if g.lastIndexes == nil {
		g.lastIndexes = map[string]int{}
	}
	for ; g.indexedCount < len(g.changes); g.indexedCount++ {
		g.lastIndexes[string(g.changes[g.indexedCount].Key)] = g.indexedCount
	}
	if index, isFound := g.lastIndexes[string(key)]; isFound {
		return &g.changes[index]
	}
	return nil
}

func (g *group) isFull() bool {
	return len(g.changes) >= maxGroupChanges || g.byteCount >= maxGroupBytes
}

// setOutcomes is called once the changes have their versions.
func (g *group) setOutcomes() {
	for _, write := range g.writes {
		change := &g.changes[write.changeIndex]
		if write.IsDelete && !change.IsDelete && write.hasDecodedValue.Load() {
			continue // A trigger has kept or restored the value.
		}
		outcome := &origin.Outcome{
			Status: wire.WriteSequenced, Version: change.Version, Index: change.Index, Existed: write.existed,
			IsRewritten: change.GetKind() != write.GetKind() || !bytes.Equal(change.Value, write.Value),
		}
		if outcome.IsRewritten {
			if outcome.RewrittenKind = change.GetKind(); write.ReturnsState {
				outcome.RewrittenValue = bytes.Clone(change.Value)
			}
		}
		write.outcome.Store(outcome)
	}
}

func (g *group) reset() {
	clear(g.changes)
	*g = group{changes: g.changes[:0], sources: g.sources[:0]}
}

// commitChanges saves the group unless it is empty, and then waits while the log is far behind.
func (a *applier) commitChanges(s *session) error {
	if len(a.group.changes) == 0 {
		return nil
	}
	if err := a.saveGroup(); err != nil {
		return err
	}
	return a.awaitLog(s)
}

func (a *applier) awaitLog(s *session) error {
	return a.waitInTurns(s.ctx, func() bool { return a.host.GetUnsequencedBytes() < maxUnsequencedBytes })
}

// saveGroup commits the group together with the state, and publishes its records.
func (a *applier) saveGroup() error {
	if err := a.publishCommit(a.Commit(a.group.changes, rowstore.CommitOptions{State: a.encodeState()})); err != nil {
		return err
	}
	a.watches.recordChanges(a.group.changes, a.group.sources)
	a.group.setOutcomes()
	a.group.reset()
	return nil
}

// listUnapplied completes the cursor.
func (a *applier) listUnapplied() {
	var unapplied []unappliedTransaction
	for _, t := range a.backlog {
		unapplied = append(unapplied, unappliedTransaction{t.position, t.firstIndex})
	}
	for _, t := range a.pending {
		if t.stage == stagePending {
			unapplied = append(unapplied, unappliedTransaction{t.position, a.savedCursor.getFirstIndex(t.position)})
		}
	}
	// A new stream may not yet have repeated these.
	for _, saved := range a.savedCursor.unapplied {
		if saved.commitLSN > a.receivedLSN {
			unapplied = append(unapplied, saved)
		}
	}
	current := &a.state.cursor
	current.unapplied = slices.DeleteFunc(unapplied, func(t unappliedTransaction) bool { return t.commitLSN > current.anchor.commitLSN })
	slices.SortFunc(current.unapplied, func(first, second unappliedTransaction) int { return cmp.Compare(first.commitLSN, second.commitLSN) })
}

func (a *applier) encodeState() []byte {
	a.listUnapplied()
	a.state.families = a.state.families[:0]
	for _, t := range a.trackers {
		saved := savedFamily{name: t.name}
		if t.phase == phaseReadable {
			saved = savedFamily{name: t.name, isReadable: true, generation: t.generation, horizon: t.horizon, definition: t.definition}
			if t.newLabels != nil {
				saved.definition = mapping.Definition{} // The state does not say which labels are new, so a restart is a gap.
			}
		} else if t.phase >= phaseRestarted && t.scope == scopeTable {
			saved.definition = t.definition
		}
		a.state.families = append(a.state.families, saved)
	}
	return wire.Append(nil, &a.state)
}

func (a *applier) publishCommit(batches []origin.Batch, err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", errStore, err)
	}
	a.savedCursor, a.savedAt = a.state.cursor, time.Now()
	a.confirmedLSN.Store(uint64(a.savedCursor.getStartLSN()))
	if len(batches) > 0 {
		a.env.Do(func() { a.host.PublishCommit(batches) })
	}
	return nil
}

// commitRequestedNoOp leaves the group and the saved cursor as they are.
func (a *applier) commitRequestedNoOp() error {
	onPublish := a.onRequestedNoOp.Swap(nil)
	if onPublish == nil {
		return nil
	}
	batches, err := a.CommitNoOp()
	if err != nil {
		return fmt.Errorf("%w: %w", errStore, err)
	}
	a.env.Do(func() {
		a.host.PublishCommit(batches)
		(*onPublish)()
	})
	return nil
}

// saveUsedPermits lets the next process use the other permits at once. It is called after the last session.
func (a *applier) saveUsedPermits() error {
	if a.latest == nil {
		return nil // No session has begun, so the stored state still holds.
	}
	a.state.usedPermitCount = a.permits.getUsedCount()
	return a.saveGroup()
}
