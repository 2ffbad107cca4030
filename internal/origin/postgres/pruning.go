package postgres

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// Pruning removes from the store the rows of ended generations, and the old tombstones of families that have too many.
//
// A key without a tombstone has lost its version. The next read that finds it absent therefore gives it
// a new one, in a record, so that no version falls and no cache keeps one that the origin has replaced.

const (
	// pruneInterval is the least time between passes, and so the least age of a pruned tombstone. An export's standby may lag by that much.
	pruneInterval = 10 * time.Minute
	// pruneIdleFactor is the least ratio of the time between passes to the duration of one.
	pruneIdleFactor = 20
	// A family is pruned once it has more tombstones than this, and than its table has rows.
	defaultMinTombstoneCount = 1_000_000
	// prunePageRows bounds the rows of one iterator, and those that the applier checks between two transactions.
	prunePageRows = 1024
)

var errNoVersion = errors.New("the absent key's tombstone was pruned, and it has no new version yet")

// pruneHorizon is zero, or says that the store may lack a family's tombstones through index.
type pruneHorizon struct {
	index keyspace.Index
	// commitLSN is at or past the commits of those records.
	commitLSN pglogrepl.LSN
}

func (v *familyView) isPruned() bool { return v.horizon.index != 0 }

// hasSameHorizon is continues that also requires that no change was pruned which a query under earlier may have missed.
func (v familyViews) hasSameHorizon(earlier *familyView) bool {
	return v.continues(earlier) && v[earlier.Settings.GetFamily()].horizon == earlier.horizon
}

// isPrunable reports whether no read needs row, given that the next generation of any family starts at or after discardIndex.
func (v familyViews) isPrunable(key []byte, row *origin.Row, discardIndex keyspace.Index) bool {
	view := v.getFollowed(keyspace.GetFamily(key))
	if view == nil {
		return row.Index <= discardIndex
	}
	return !view.generation.hasRow(row) || row.Kind == keyspace.KindAbsent && row.Index <= view.horizon.index
}

// pruner scans the store. The applier makes each change for it.
type pruner struct {
	*backend
	minTombstoneCount uint64
	// nextHorizon is where the last pass began, and selected lists the families that had too many tombstones in it.
	nextHorizon pruneHorizon
	selected    []string
	// discardIndex is that of the state when the last pass began.
	discardIndex keyspace.Index
}

func (b *backend) pruneStore(ctx context.Context) {
	p := &pruner{backend: b, minTombstoneCount: defaultMinTombstoneCount}
	for delay := pruneInterval; clock.Sleep(ctx, delay) == nil; {
		startedAt := time.Now()
		if err := p.runPass(ctx); err != nil && ctx.Err() == nil {
			b.logger.Error("cannot prune the origin's store", "error", err)
		}
		delay = max(pruneInterval, pruneIdleFactor*time.Since(startedAt))
	}
}

// runInApplier calls task between two transactions of a stream. An error also ends that stream.
func (b *backend) runInApplier(ctx context.Context, task func(*applier) error) error {
	result := make(chan error, 1)
	select {
	case b.applier.tasks <- func() error {
		err := task(b.applier)
		result <- err
		return err
	}:
		return <-result
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *pruner) runPass(ctx context.Context) error {
	var needsScan bool
	err := p.runInApplier(ctx, func(a *applier) error {
		needsScan = len(p.selected) > 0 || !a.isScanned || p.discardIndex != a.state.discardIndex
		p.discardIndex = a.state.discardIndex
		horizon := p.nextHorizon
		a.isScanned, p.nextHorizon = true, pruneHorizon{a.GetCommitted(), a.savedCursor.anchor.commitLSN}
		return a.advanceHorizons(p.selected, horizon)
	})
	if err != nil || !needsScan {
		return err
	}
	tombstoneCounts := map[string]uint64{}
	for position := []byte{}; position != nil; {
		var keys [][]byte
		if keys, position, err = p.scanPage(position, tombstoneCounts); err == nil && len(keys) > 0 {
			err = p.runInApplier(ctx, func(a *applier) error { return a.pruneRows(keys) })
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	p.selected = nil
	for family, count := range tombstoneCounts {
		if rowCount, _ := p.EstimateRows(family); count > max(p.minTombstoneCount, rowCount) {
			p.selected = append(p.selected, family)
		}
	}
	return nil
}

// scanPage returns the prunable keys among the rows after position, and counts the other tombstones. next is nil at the end.
func (p *pruner) scanPage(position []byte, tombstoneCounts map[string]uint64) (keys [][]byte, next []byte, _ error) {
	views, rowCount := p.getViews(), 0
	err := p.ScanRowsAfter(position, func(position, key []byte, row origin.Row) error {
		if views.isPrunable(key, &row, p.discardIndex) {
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
func (a *applier) advanceHorizons(families []string, horizon pruneHorizon) error {
	if len(families) == 0 || a.exportCount.Load() > 0 {
		return nil
	}
	for _, t := range a.trackers {
		if t.phase == phaseReadable && horizon.index > t.generation.baseIndex && slices.Contains(families, t.name) {
			t.horizon = horizon
			a.logger.Info("pruning a family's tombstones", "family", t.name, "through_index", horizon.index)
		}
	}
	if err := a.saveGroup(); err != nil {
		return err
	}
	a.publishViews()
	return nil
}

// pruneRows removes the rows of keys that are still prunable.
func (a *applier) pruneRows(keys [][]byte) error {
	views, endIndex := a.getViews(), a.getFirstBacklogIndex()
	var pruned [][]byte
	err := a.VisitRows(keys, func(index int, row origin.Row) error {
		if row.Index >= endIndex {
			a.isScanned = false // The row may have overtaken a change in the backlog.
		} else if views.isPrunable(keys[index], &row, a.state.discardIndex) {
			pruned = append(pruned, keys[index])
		}
		return nil
	})
	if err != nil {
		return err
	}
	return a.RemoveRows(pruned)
}

// getFirstBacklogIndex returns the lowest firstIndex of the backlog, also of what a new stream has yet to repeat, or else the next index.
func (a *applier) getFirstBacklogIndex() keyspace.Index {
	index := a.GetCommitted() + 1
	for _, t := range a.backlog {
		index = min(index, t.firstIndex)
	}
	for _, t := range a.savedCursor.unapplied {
		if t.firstIndex != 0 {
			index = min(index, t.firstIndex)
		}
	}
	return index
}

// renewAbsentKeys gives a tombstone to the keys of m that a fill has found absent, and that still have no row.
func (a *applier) renewAbsentKeys(t *transaction, m *marker) error {
	views := a.getViews()
	for _, key := range m.keys {
		view := a.watches.findAbsentFamily(key)
		if view == nil || m.deferredKeys[string(key)] || !views.continues(view) {
			continue
		}
		row, err := a.readLatestRow(view, key)
		if err != nil {
			return err
		}
		if row.Kind == 0 {
			a.addChange(t, origin.Write{Key: key, IsDelete: true}, a.backlog)
		}
	}
	return nil
}
