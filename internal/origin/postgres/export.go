package postgres

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/postgres/mapping"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	// defaultExportRate is the rows per second of an export that sets no rate.
	defaultExportRate   = 20_000
	maxPageRows         = 4096
	exportMemTableBytes = 32 << 20
)

var errGapDuringExport = fmt.Errorf("%w: a gap occurred during the scan", host.ErrUnavailable)

// exporter merges a scan of the tables with the store's rows. As in ReadRows, a
// key without a row has not changed, so the scan needs no snapshot and holds back no vacuum.
type exporter struct {
	backend  *backend
	limiter  *host.ExportLimiter
	options  host.ExportOptions
	families familyViews
	// scanned holds the table's rows. A write's Index is its row's position in key order.
	scanned *scratch
	// rowCounts holds the number of rows of each family.
	rowCounts map[*familyView]uint64
	view      *rowstore.View
}

// export implements host.ExportFunc.
func (b *backend) export(ctx context.Context, options host.ExportOptions) (offset keyspace.Offset, err error) {
	e := &exporter{backend: b, options: options, rowCounts: map[*familyView]uint64{}}
	e.limiter = b.host.NewExportLimiter(cmp.Or(options.RowsPerSecond, defaultExportRate))
	s, err := b.awaitSession()
	e.families = b.getViews()
	if err := cmp.Or(err, e.families.checkReadable()); err != nil {
		return offset, fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	conn, err := e.connectToSource(ctx, b)
	if err != nil {
		return offset, err
	}
	defer closeConnection(conn)
	catalog, err := newCatalogReader(ctx, conn, s.searchPath, b.config.GetSlot())
	if err != nil {
		return offset, err
	}
	if e.scanned, err = b.openScratch(exportMemTableBytes); err != nil {
		return offset, err
	}
	defer e.scanned.remove()
	for _, family := range e.families {
		if err := e.scanTable(ctx, catalog, family); err != nil {
			return offset, fmt.Errorf("scan %s: %w", family.TableName, err)
		}
	}
	if err := b.awaitEvidenceAfterScan(ctx, conn, options.Server); err != nil {
		return offset, fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	if e.view, err = b.OpenView(); err != nil {
		return offset, err
	}
	defer e.view.Close()
	if current := b.getViews(); !maps.EqualFunc(e.families, current, func(earlier, _ *familyView) bool { return current.continues(earlier) }) {
		return offset, errGapDuringExport
	}
	offset = keyspace.Offset{LogID: b.GetLogID(), Index: e.view.Committed}
	if err := b.host.WaitUntilSequenced(ctx, offset.Index); err != nil {
		return offset, err
	}
	scanEntries := func(partition keyspace.Partition, visit func(*keyspace.Entry) error) error {
		return e.scanEntries(ctx, partition, visit)
	}
	return offset, host.WriteExport(ctx, b.fs, options, host.ExportSource{Offset: offset, BuildFilter: e.buildFilter, ScanEntries: scanEntries})
}

// connectToSource returns a connection to a server that has every transaction before the families' generations.
func (e *exporter) connectToSource(ctx context.Context, b *backend) (*pgconn.PgConn, error) {
	if e.options.Server != host.ServerStandby {
		return connectToPrimary(ctx, b.config, exportApplicationName, querySettings)
	}
	var startLSN pglogrepl.LSN
	for _, family := range e.families {
		startLSN = max(startLSN, family.generation.startLSN)
	}
	return b.connectToStandby(ctx, startLSN)
}

// scanTable reads the family's rows in key order, a page at a time.
func (e *exporter) scanTable(ctx context.Context, catalog *catalogReader, family *familyView) error {
	var lastKey []string
	for {
		pageRows, returnPermits, err := e.awaitPagePermits(ctx)
		if err != nil {
			return err
		}
		firstRowCount := e.rowCounts[family]
		lastKey, err = e.scanPage(ctx, catalog, family, family.BuildPage(lastKey, pageRows))
		returnPermits()
		if err != nil || int(e.rowCounts[family]-firstRowCount) < pageRows {
			return err
		}
	}
}

// awaitPagePermits takes the permits of one page from admission, and then from the gate.
func (e *exporter) awaitPagePermits(ctx context.Context) (rowCount int, returnPermits func(), _ error) {
	borrowedCount, returnBorrowed, err := e.limiter.AwaitPermits(ctx, maxPageRows)
	if err != nil {
		return 0, nil, err
	}
	for ; err == nil; err = clock.Sleep(ctx, pollInterval) {
		if rowCount = e.backend.permits.takeExportPermits(borrowedCount); rowCount > 0 {
			return rowCount, func() {
				e.backend.permits.releaseExportPermits()
				returnBorrowed()
			}, nil
		}
	}
	returnBorrowed()
	return 0, nil, err
}

// scanPage stores the rows of query, and returns the key columns of the last.
func (e *exporter) scanPage(ctx context.Context, catalog *catalogReader, family *familyView, query mapping.Statement) ([]string, error) {
	var writes []origin.Write
	var storeErr error
	lastKey, byteCount := make([]string, len(family.GetKeyFields())), 0
	err := catalog.queryRows(ctx, family.Family, query, func(texts [][]byte) {
		for index := range lastKey {
			lastKey[index] = string(texts[index])
		}
		write := family.BuildWrite(texts)
		e.backend.checkRowPlacement(family.Family, write.Key)
		write.Index = keyspace.Index(e.rowCounts[family])
		e.rowCounts[family]++
		if write.Key != nil && !write.IsDelete {
			writes = append(writes, write)
			byteCount += len(write.Value)
		}
		if byteCount >= maxGroupBytes {
			storeErr = cmp.Or(storeErr, e.scanned.addWrites(writes))
			writes, byteCount = nil, 0
		}
	})
	return lastKey, cmp.Or(err, storeErr, e.scanned.addWrites(writes))
}

// scanKeys visits each key of partition that has a version, once.
func (e *exporter) scanKeys(partition keyspace.Partition, visit func(key []byte, row origin.Row, isPreloaded bool) error) error {
	first, last := e.options.PartitionCount.GetSlotRange(partition)
	err := e.view.ScanRows(first, last, func(key []byte, row origin.Row) error {
		if family := e.families[string(keyspace.GetFamily(key))]; family == nil || !family.generation.hasRow(&row) {
			return nil
		}
		return visit(key, row, e.options.Preload > 0)
	})
	if err != nil {
		return err
	}
	return e.scanned.scanWrites(first, last, nil, func(state origin.Write) error {
		family := e.families[string(keyspace.GetFamily(state.Key))]
		if row, err := e.view.ReadRow(state.Key); err != nil || family.generation.hasRow(&row) {
			return err
		}
		return visit(state.Key, family.generation.buildBaseRow(&state), uint64(state.Index) < e.options.CountPreloaded(e.rowCounts[family]))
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

// buildFilter returns nil after a gap: a filter answers with version 0, which is below the version that
// an absent key then has. It also does for times in keys, whose misspellings cache nodes cannot recognize.
func (e *exporter) buildFilter(partition keyspace.Partition) ([]byte, error) {
	var patterns []existence.KeyPattern
	for _, name := range slices.Sorted(maps.Keys(e.families)) {
		family := e.families[name]
		if family.generation.baseIndex != 0 || family.HasTimeKey() {
			return nil, nil
		}
		patterns = append(patterns, existence.KeyPattern{Keys: family.Settings.Keys, KeyColumn: family.Settings.KeyColumn})
	}
	var hashes []keyspace.Hash
	err := e.scanKeys(partition, func(key []byte, _ origin.Row, _ bool) error {
		if existence.GetSizeBytes(len(hashes)) < existence.MaxBytes {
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
