package cdc

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/scanner"
	"example.com/lodestar/internal/task"
)

// Pruning removes from the store the rows of ended generations, and the old tombstones of families that have too many.
//
// A key without a tombstone has lost its version. The next read that finds it absent therefore gives it
// a new one, in a record, so that no version falls and no cache keeps one that the origin has replaced.

const (
	// pruneIdleFactor is the least ratio of the time between passes to the duration of one.
	pruneIdleFactor = 20
	// prunePageRows bounds the rows of one iterator, and those that the applier checks between two transactions.
	prunePageRows = 1024
)

var errNoVersion = errors.New("the absent key's tombstone was pruned, and it has no new version yet")

// PruneHorizon is zero, or says that the store may lack a family's tombstones through Index.
type PruneHorizon struct {
	Index keyspace.Index
	// Sequence is at or past the commits of those records.
	Sequence Sequence
}

// IsPruned reports whether the store may lack tombstones of the family.
func (f *Family) IsPruned() bool { return f.horizon.Index != 0 }

// hasSameHorizon is continues that also requires that no change was pruned which a query under earlier may have missed.
func (v Families) hasSameHorizon(earlier *Family) bool {
	return v.continues(earlier) && v[earlier.Name].horizon == earlier.horizon
}

// isPrunable reports whether no read needs row, given that the next generation of any family starts at or after discardIndex.
func (v Families) isPrunable(key []byte, row *origin.Row, discardIndex keyspace.Index) bool {
	family := v.getFollowed(keyspace.GetFamily(key))
	if family == nil {
		return row.Index <= discardIndex
	}
	return !family.generation.hasRow(row) || row.Kind == keyspace.KindAbsent && row.Index <= family.horizon.Index
}

// Pruner scans the store. The applier makes each change for it.
type Pruner struct {
	scheduler task.Scheduler
	limits    *limitHolder
	history   *History
	commands  *commandQueue
	estimator scanner.Source
	// nextHorizon is where the last pass began, and selected lists the families that had too many tombstones in it.
	nextHorizon PruneHorizon
	selected    []string
	// discardIndex and deleteCount are those of the history when the last pass began.
	discardIndex keyspace.Index
	deleteCount  uint64
	// isComplete is set unless that pass kept a row for the backlog.
	isComplete bool
}

// NewPruner returns a pruner whose first pass scans the store. A running origin has one already.
func (b *Backend) NewPruner() *Pruner {
	return &Pruner{scheduler: b.history.scheduler, limits: b.limits, history: b.history, commands: b.commands, estimator: b}
}

func (p *Pruner) runPasses(ctx context.Context) {
	for delay := p.limits.Load().PruneInterval; task.Sleep(ctx, p.scheduler, delay) == nil; {
		startedAt := p.scheduler.Now()
		if err := p.RunPass(ctx); err != nil && ctx.Err() == nil {
			p.history.logger.Error("cannot prune the origin's store", "error", err)
		}
		delay = max(p.limits.Load().PruneInterval, pruneIdleFactor*p.scheduler.Now().Sub(startedAt))
	}
}

// RunPass removes the rows of ended generations, and the tombstones that the previous pass selected.
func (p *Pruner) RunPass(ctx context.Context) error {
	var needsScan bool
	err := p.commands.runInApplier(ctx, func(*applier) error {
		h, horizon := p.history, p.nextHorizon
		needsScan = len(p.selected) > 0 || !p.isComplete || p.deleteCount != h.deleteCount || p.discardIndex != h.discardIndex
		p.isComplete, p.deleteCount, p.discardIndex = true, h.deleteCount, h.discardIndex
		p.nextHorizon = PruneHorizon{h.store.GetCommitted(), h.savedCursor.Anchor.Sequence}
		return h.advanceHorizons(p.selected, horizon)
	})
	if err != nil || !needsScan {
		return err
	}
	tombstoneCounts := map[string]uint64{}
	for position := []byte{}; position != nil; {
		var keys [][]byte
		if keys, position, err = p.scanPage(position, tombstoneCounts); err == nil && len(keys) > 0 {
			err = p.commands.runInApplier(ctx, func(a *applier) error { return p.pruneRows(keys, a.getFirstBacklogIndex()) })
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	p.selected = nil
	for family, count := range tombstoneCounts {
		if rowCount, _ := p.estimator.EstimateRows(family); count > max(p.limits.Load().MinTombstoneCount, rowCount) {
			p.selected = append(p.selected, family)
		}
	}
	return nil
}

// scanPage returns the prunable keys among the rows after position, and counts the other tombstones. next is nil at the end.
func (p *Pruner) scanPage(position []byte, tombstoneCounts map[string]uint64) (keys [][]byte, next []byte, _ error) {
	families, rowCount := p.history.GetFamilies(), 0
	err := p.history.store.ScanRowsAfter(position, func(position, key []byte, row origin.Row) error {
		if families.isPrunable(key, &row, p.discardIndex) {
			keys = append(keys, bytes.Clone(key))
		} else if row.Kind == keyspace.KindAbsent {
			tombstoneCounts[string(keyspace.GetFamily(key))]++
		}
		if rowCount++; rowCount < prunePageRows {
			return nil
		}
		next = bytes.Clone(position)
		return errScanStopped
	})
	if errors.Is(err, errScanStopped) {
		err = nil
	}
	return keys, next, err
}

// advanceHorizons saves and publishes horizon before any tombstone through it is pruned. An export would have to scan those families again.
func (h *History) advanceHorizons(families []string, horizon PruneHorizon) error {
	if len(families) == 0 || h.exportCount.Load() > 0 {
		return nil
	}
	for _, t := range h.trackers {
		if t.status == statusReadable && horizon.Index > t.generation.BaseIndex && slices.Contains(families, t.name) {
			t.horizon = horizon
			h.logger.Info("pruning a family's tombstones", "family", t.name, "through_index", horizon.Index)
		}
	}
	if err := h.saveState(); err != nil {
		return err
	}
	h.PublishFamilies()
	return nil
}

// pruneRows removes the rows of keys that are still prunable, and that precede the backlog at endIndex.
func (p *Pruner) pruneRows(keys [][]byte, endIndex keyspace.Index) error {
	families, store := p.history.GetFamilies(), p.history.store
	var pruned [][]byte
	err := store.VisitRows(keys, func(index int, row origin.Row) error {
		if row.Index >= endIndex {
			p.isComplete = false // The row may have overtaken a change in the backlog.
		} else if families.isPrunable(keys[index], &row, p.history.discardIndex) {
			pruned = append(pruned, keys[index])
		}
		return nil
	})
	if err != nil {
		return err
	}
	batches, err := store.RemoveRows(pruned)
	if err == nil && len(batches) > 0 {
		p.history.server.publishCommit(batches, nil)
	}
	return err
}

// getFirstBacklogIndex returns the lowest firstIndex of the backlog, also of what a new stream has yet to repeat, or else the next index.
func (a *applier) getFirstBacklogIndex() keyspace.Index {
	index := a.history.store.GetCommitted() + 1
	for _, t := range a.backlog {
		index = min(index, t.firstIndex)
	}
	for _, t := range a.history.savedCursor.Unapplied {
		if t.FirstIndex != 0 {
			index = min(index, t.FirstIndex)
		}
	}
	return index
}

// renewAbsentKeys gives a tombstone to the keys of m that a fill has found absent, and that still have no row.
func (a *applier) renewAbsentKeys(t *Transaction, m *marker) error {
	families := a.history.GetFamilies()
	for _, key := range m.keys {
		family := a.watches.findAbsentFamily(key)
		if family == nil || m.deferredKeys[string(key)] || !families.continues(family) {
			continue
		}
		row, err := a.readLatestRow(family, key)
		if err != nil {
			return err
		}
		if row.Kind == 0 {
			a.addChange(t, family, origin.Write{Key: key, IsDelete: true}, a.backlog)
		}
	}
	return nil
}
