package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	// defaultExportRate is the rows per second of an export that sets no rate.
	defaultExportRate     = 20_000
	exportApplicationName = "lodestar-export"
	// A page holds 1/pagesPerSecond of the rate, up to maxPageRows.
	pagesPerSecond      = 20
	maxPageRows         = 4096
	exportMemTableBytes = 32 << 20
	// exportMarkerTimeout is how long a finished scan waits for decoding or a session.
	exportMarkerTimeout = time.Minute
)

var errGapDuringExport = fmt.Errorf("%w: a gap occurred during the scan", host.ErrUnavailable)

// exporter merges a scan of the tables with the store's rows. As in ReadRows, a
// key without a row has not changed, so the scan needs no snapshot and holds back no vacuum.
type exporter struct {
	options    host.ExportOptions
	schema     *schema
	generation *generation
	// scanned holds the table's rows. A write's Index is its row's position in key order.
	scanned *scratch
	// rowCounts holds the number of rows of each family.
	rowCounts map[*family]uint64
	view      *rowstore.View
}

// export implements host.ExportFunc.
func (b *backend) export(ctx context.Context, options host.ExportOptions) (offset keyspace.Offset, err error) {
	s, g, err := b.getCurrent()
	if err != nil {
		return offset, fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	conn, err := b.connectForExport(ctx, options.Server, g)
	if err != nil {
		return offset, err
	}
	defer closeConnection(conn)
	e := &exporter{options: options, schema: s.schema, generation: g, rowCounts: map[*family]uint64{}}
	if e.scanned, err = b.openScratch(exportMemTableBytes); err != nil {
		return offset, err
	}
	defer e.scanned.remove()
	for _, f := range e.schema.ordered {
		if err := e.scanTable(ctx, conn, f); err != nil {
			return offset, fmt.Errorf("scan %s: %w", f.table, err)
		}
	}
	if err := b.awaitProgressAfterScan(ctx); err != nil {
		return offset, fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	if e.view, err = b.OpenView(); err != nil {
		return offset, err
	}
	defer e.view.Close()
	if b.readable.Load() != g {
		return offset, errGapDuringExport
	}
	offset = keyspace.Offset{LogID: b.GetLogID(), Index: e.view.Committed}
	if err := b.host.WaitUntilSequenced(ctx, offset.Index); err != nil {
		return offset, err
	}
	return offset, host.WriteExport(ctx, b.fs, options, host.ExportSource{Offset: offset, BuildFilter: e.buildFilter, ScanEntries: e.scanEntries})
}

func (b *backend) awaitProgressAfterScan(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, exportMarkerTimeout)
	defer cancel()
	for {
		if _, err := b.AwaitProgress(); err == nil || clock.Sleep(ctx, minRetryDelay) != nil {
			return err
		}
	}
}

// connectForExport returns a connection to a server that has every transaction before g.
func (b *backend) connectForExport(ctx context.Context, server string, g *generation) (*pgconn.PgConn, error) {
	settings := map[string]string{"default_transaction_read_only": "on"}
	if server != host.ServerStandby {
		return connect(ctx, b.config, b.config.URL, exportApplicationName, settings)
	}
	if b.config.StandbyURL == "" {
		return nil, errors.New("origin.postgres.standby_url is not set")
	}
	primary, primaryErr := b.identifyServer(ctx, b.config.URL)
	standby, standbyErr := b.identifyServer(ctx, b.config.StandbyURL)
	switch {
	case primaryErr != nil || standbyErr != nil:
		return nil, errors.Join(primaryErr, standbyErr)
	case standby.SystemID != primary.SystemID || standby.Timeline != primary.Timeline || standby.DBName != primary.DBName:
		return nil, fmt.Errorf("the standby has database %s of system %s on timeline %d, expected the primary's %s, %s and %d",
			standby.DBName, standby.SystemID, standby.Timeline, primary.DBName, primary.SystemID, primary.Timeline)
	}
	conn, err := connect(ctx, b.config, b.config.StandbyURL, exportApplicationName, settings)
	if err != nil {
		return nil, err
	}
	isCurrent, err := queryText(ctx, conn, "SELECT pg_is_in_recovery() AND pg_last_wal_replay_lsn() > $1::pg_lsn", g.startLSN.String())
	if err == nil && isCurrent != "t" {
		err = fmt.Errorf("%w: standby_url is not a standby that has replayed past %v", host.ErrUnavailable, g.startLSN)
	}
	if err != nil {
		closeConnection(conn)
		return nil, err
	}
	return conn, nil
}

func (b *backend) identifyServer(ctx context.Context, serverURL string) (pglogrepl.IdentifySystemResult, error) {
	conn, err := connect(ctx, b.config, serverURL, exportApplicationName, replicationSettings)
	if err != nil {
		return pglogrepl.IdentifySystemResult{}, err
	}
	defer closeConnection(conn)
	return pglogrepl.IdentifySystem(ctx, conn)
}

// scanTable reads the family's rows in key order, a page at a time.
func (e *exporter) scanTable(ctx context.Context, conn *pgconn.PgConn, f *family) error {
	rate := cmp.Or(e.options.RowsPerSecond, defaultExportRate)
	pageRows := min(max(rate/pagesPerSecond, 1), maxPageRows)
	order := fmt.Sprintf(" ORDER BY %s LIMIT %d", f.getKeyName(), pageRows)
	query, arguments := f.buildSelect("IS NOT NULL"+order), []string(nil)
	for {
		startedAt, firstRowCount := time.Now(), e.rowCounts[f]
		result := conn.ExecParams(ctx, query, encodeArguments(arguments), nil, nil, nil)
		var writes []origin.Write
		var lastKey []byte
		err := f.checkFields(result.FieldDescriptions())
		for byteCount := 0; err == nil && result.NextRow(); e.rowCounts[f]++ {
			lastKey = append(lastKey[:0], result.Values()[0]...)
			write := f.buildWrite(result.Values())
			if write.Index = keyspace.Index(e.rowCounts[f]); write.Key != nil && !write.IsDelete {
				writes, byteCount = append(writes, write), byteCount+len(write.Value)
			}
			if byteCount >= maxGroupBytes {
				err, writes, byteCount = e.scanned.addWrites(writes), nil, 0
			}
		}
		_, queryErr := result.Close()
		rowCount := int(e.rowCounts[f] - firstRowCount)
		if err := cmp.Or(err, queryErr, e.scanned.addWrites(writes)); err != nil {
			return err
		}
		if err := clock.Sleep(ctx, time.Duration(rowCount)*time.Second/time.Duration(rate)-time.Since(startedAt)); err != nil || rowCount < pageRows {
			return err
		}
		query, arguments = f.buildSelect("> $1"+order), []string{string(lastKey)}
	}
}

// scanKeys visits each key of partition that has a version, once.
func (e *exporter) scanKeys(partition keyspace.Partition, visit func(key []byte, row origin.Row, isPreloaded bool) error) error {
	first, last := e.options.PartitionCount.GetSlotRange(partition)
	if err := e.view.ScanRows(first, last, func(key []byte, row origin.Row) error { return visit(key, row, e.options.Preload > 0) }); err != nil {
		return err
	}
	return e.scanned.scanWrites(first, last, nil, func(state origin.Write) error {
		if hasChanged, err := e.view.HasRow(state.Key); err != nil || hasChanged {
			return err
		}
		preloadedCount := e.options.CountPreloaded(e.rowCounts[e.schema.families[string(keyspace.GetFamily(state.Key))]])
		return visit(state.Key, e.generation.buildBaseRow(&state), uint64(state.Index) < preloadedCount)
	})
}

func (e *exporter) scanEntries(partition keyspace.Partition, visit func(*keyspace.Entry) error) error {
	return e.scanKeys(partition, func(key []byte, row origin.Row, isPreloaded bool) error {
		if !isPreloaded || row.Kind == keyspace.KindInvalidated {
			return nil
		}
		return visit(&keyspace.Entry{Key: key, Value: row.Value, Version: row.Version, Kind: row.Kind})
	})
}

// buildFilter returns nil after a gap: a filter answers with version 0, which is
// below the version that an absent key then has.
func (e *exporter) buildFilter(partition keyspace.Partition) ([]byte, error) {
	if e.generation.baseIndex != 0 {
		return nil, nil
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
	for _, hash := range hashes {
		filter.Add(hash)
	}
	return filter.AppendBinary(nil)
}
