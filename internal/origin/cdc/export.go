package cdc

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/task"
)

const (
	// defaultExportRate is the rows per second of an export that sets no rate.
	defaultExportRate   = 20_000
	maxPageRows         = 4096
	exportMemTableBytes = 32 << 20
)

var errNoExport = errors.New("this kind of origin has no exports")

// exporter merges a scan of the tables with the store's rows. As in ReadRows, a
// key without a row has not changed, so the scan needs no snapshot and holds back no vacuum.
type exporter struct {
	backend   *Backend
	scheduler task.Scheduler
	limiter   *host.ExportLimiter
	options   host.ExportOptions
	families  Families
	// scanned holds the tables' rows, also those of scans that a gap has outdated. A change's tag is its position among all rowCount.
	scanned  *scratch
	rowCount uint64
	// scans has an element for each of families.
	scans map[*Family]*tableScan
	view  *rowstore.View
}

// Export implements host.ExportFunc.
func (b *Backend) Export(ctx context.Context, options host.ExportOptions) (offset keyspace.Offset, err error) {
	b.history.exportCount.Add(1)
	defer b.history.exportCount.Add(-1)
	ctx, cancel := b.limitToActivation(ctx)
	defer cancel(nil)
	e := &exporter{backend: b, scheduler: b.history.scheduler, options: options, families: Families{}, scans: map[*Family]*tableScan{}}
	e.limiter = b.server.host.NewExportLimiter(cmp.Or(options.RowsPerSecond, defaultExportRate))
	_, err = b.sessions.awaitSession()
	if err := cmp.Or(context.Cause(ctx), err, b.GetFamilies().CheckReadable()); err != nil {
		return offset, fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	if e.scanned, err = b.scratch.openScratch(exportMemTableBytes); err != nil {
		return offset, err
	}
	defer e.scanned.remove()
	if e.view, err = e.scanTables(ctx); err != nil {
		return offset, err
	}
	defer e.view.Close()
	offset = keyspace.Offset{LogID: b.GetLogID(), Index: e.view.Committed}
	if err := b.server.host.WaitUntilSequenced(ctx, offset.Index); err != nil {
		return offset, err
	}
	scanEntries := func(partition keyspace.Partition, visit func(*keyspace.Entry) error) error {
		return e.scanEntries(ctx, partition, visit)
	}
	return offset, host.WriteExport(ctx, b.scratch.fs, options, host.ExportSource{Offset: offset, BuildFilter: e.buildFilter, ScanEntries: scanEntries})
}

// scanKeys visits each key of partition that has a version, once.
func (e *exporter) scanKeys(partition keyspace.Partition, visit func(key []byte, row origin.Row, isPreloaded bool) error) error {
	first, last := e.options.PartitionCount.GetSlotRange(partition)
	// restored holds the keys whose scanned values have the digests of their rows.
	restored := map[string]bool{}
	err := e.scanned.scanChanges(first, last, nil, func(change *taggedChange) error {
		state := change.buildWrite()
		family := e.families[string(keyspace.GetFamily(state.Key))]
		scan := e.scans[family]
		if scan == nil || change.tag < scan.firstIndex {
			return nil
		}
		if row, err := e.view.ReadRow(state.Key); err != nil || family.generation.hasRow(&row) {
			if err != nil || !rowstore.HasDigest(&row) || state.GetKind() != keyspace.KindValue || !rowstore.HasValue(&row, state.Value) {
				return err
			}
			restored[string(state.Key)], row.Kind, row.Value = true, keyspace.KindValue, state.Value
			return visit(state.Key, row, e.options.Preload > 0)
		}
		// A scanned row lacks its value only if that is too large, so a second read is useless.
		isPreloaded := !state.IsInvalidation && change.tag-scan.firstIndex < e.options.CountPreloaded(scan.rowCount)
		return visit(state.Key, family.generation.buildBaseRow(&state), isPreloaded)
	})
	if err != nil {
		return err
	}
	return e.view.ScanRows(first, last, func(key []byte, row origin.Row) error {
		if family := e.families[string(keyspace.GetFamily(key))]; family == nil || !family.generation.hasRow(&row) || restored[string(key)] {
			return nil
		}
		return visit(key, row, e.options.Preload > 0)
	})
}

func (e *exporter) scanEntries(ctx context.Context, partition keyspace.Partition, visit func(*keyspace.Entry) error) error {
	undecoded := undecodedEntries{exporter: e, visit: visit}
	err := e.scanKeys(partition, func(key []byte, row origin.Row, isPreloaded bool) error {
		switch {
		case !isPreloaded:
			return nil
		case row.Kind == keyspace.KindInvalidated:
			return undecoded.addKey(ctx, key, row.Version)
		default:
			return visit(&keyspace.Entry{Key: key, Value: row.Value, Version: row.Version, Kind: row.Kind})
		}
	})
	if err != nil {
		return err
	}
	return undecoded.flushKeys(ctx)
}

func (e *exporter) buildFilter(partition keyspace.Partition) ([]byte, error) {
	var patterns []existence.KeyPattern
	isInFilter := map[string]bool{}
	for _, name := range e.families.listNames() {
		family := e.families[name]
		pattern, hasPattern := family.Mapping.GetKeyPattern()
		// A filter would answer below the versions of pruned tombstones.
		if isInFilter[name] = !family.IsPruned() && hasPattern; !isInFilter[name] {
			continue
		}
		absent := family.generation.buildBaseRow(&origin.Write{IsDelete: true})
		pattern.Absence = existence.Absence{Version: absent.Version, WrittenAt: absent.Index}
		patterns = append(patterns, pattern)
	}
	if len(patterns) == 0 {
		return nil, nil
	}
	var hashes []keyspace.Hash
	err := e.scanKeys(partition, func(key []byte, _ origin.Row, _ bool) error {
		if existence.GetSizeBytes(len(hashes)) < existence.MaxBytes && isInFilter[string(keyspace.GetFamily(key))] {
			hashes = append(hashes, keyspace.HashKey(key))
		}
		return nil
	})
	if err != nil || existence.GetSizeBytes(len(hashes)) >= existence.MaxBytes {
		return nil, err
	}
	filter := existence.New(len(hashes))
	if filter.Scope, err = existence.NewScope(patterns); err != nil {
		return nil, err
	}
	for _, hash := range hashes {
		filter.Add(hash)
	}
	return filter.AppendBinary(nil)
}
