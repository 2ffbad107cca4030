package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/postgres/mapping"
	"example.com/lodestar/internal/origin/rowstore"
)

// maxExportRounds ends an export of a table whose gaps are more frequent than its scan.
const maxExportRounds = 10

// A page must not wait for a lock while it holds permits, which are those of the present budget and process (I6).
var exportSettings = extendQuerySettings(map[string]string{"lock_timeout": readSettings["lock_timeout"]})

// tableScan locates the rows of one scan in exporter.scanned.
type tableScan struct {
	firstIndex keyspace.Index
	rowCount   uint64
}

// scanTables scans each family, and again after each of its gaps. It returns a view in which every scanned generation lasts.
func (e *exporter) scanTables(ctx context.Context) (*rowstore.View, error) {
	for round := 0; ; round++ {
		view, err := e.backend.OpenView()
		if err != nil {
			return nil, err
		}
		if round > 0 && len(e.dropOutdatedScans(e.backend.getViews())) == 0 {
			return view, nil
		}
		view.Close()
		unscanned, err := e.awaitUnscannedFamilies(ctx)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", host.ErrUnavailable, err)
		}
		if round == maxExportRounds {
			return nil, fmt.Errorf("%w: gaps of the families %q interrupted %d scans in a row", host.ErrUnavailable, slices.Sorted(maps.Keys(unscanned)), round)
		}
		if err := e.scanFamilies(ctx, unscanned); err != nil {
			return nil, err
		}
	}
}

// dropOutdatedScans returns the families of current that then have no scan.
func (e *exporter) dropOutdatedScans(current familyViews) familyViews {
	maps.DeleteFunc(e.families, func(_ string, scanned *familyView) bool { return !current.hasSameHorizon(scanned) })
	unscanned := maps.Clone(current)
	maps.DeleteFunc(unscanned, func(name string, _ *familyView) bool { return e.families[name] != nil })
	return unscanned
}

// awaitUnscannedFamilies waits for the recovery of the families that have had a gap.
func (e *exporter) awaitUnscannedFamilies(ctx context.Context) (familyViews, error) {
	for deadline := time.Now().Add(exportEvidenceTimeout); ; {
		unscanned := e.dropOutdatedScans(e.backend.getViews())
		if err := unscanned.checkReadable(); err == nil || time.Now().After(deadline) || clock.Sleep(ctx, minRetryDelay) != nil {
			return unscanned, err
		}
	}
}

// scanFamilies adds to e.families those whose tables kept their definitions during the scan.
func (e *exporter) scanFamilies(ctx context.Context, families familyViews) error {
	s, err := e.backend.awaitSession()
	if err != nil {
		return fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	conn, err := e.connectToSource(ctx, families)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	catalog, err := newCatalogReader(ctx, conn, s.searchPath, e.backend.config.GetSlot())
	if err != nil {
		return err
	}
	for name, family := range families {
		// A changed definition is a gap that the origin is about to see.
		if err := e.scanTable(ctx, catalog, family); err == nil {
			e.families[name] = family
		} else if !errors.Is(err, errSchemaChanged) {
			return fmt.Errorf("scan %s: %w", family.TableName, err)
		}
	}
	if err := e.backend.awaitEvidenceAfterScan(ctx, conn, e.options.Server); err != nil {
		return fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	return nil
}

// connectToSource returns a connection to a server that has every transaction before the families' generations and horizons.
func (e *exporter) connectToSource(ctx context.Context, families familyViews) (*pgconn.PgConn, error) {
	if e.options.Server != host.ServerStandby {
		return connectToPrimary(ctx, e.backend.config, exportApplicationName, exportSettings)
	}
	var startLSN pglogrepl.LSN
	for _, family := range families {
		startLSN = max(startLSN, family.generation.startLSN, family.horizon.commitLSN)
	}
	return e.backend.connectToStandby(ctx, startLSN)
}

// scanTable reads the family's rows in key order, a page at a time.
func (e *exporter) scanTable(ctx context.Context, catalog *catalogReader, family *familyView) error {
	var lastKey []string
	scan := &tableScan{firstIndex: e.rowCount}
	e.scans[family] = scan
	for {
		pageRows, returnPermits, err := e.awaitPagePermits(ctx)
		if err != nil {
			return err
		}
		firstIndex := e.rowCount
		pageKey, err := e.scanPage(ctx, catalog, family, family.BuildPage(lastKey, pageRows))
		returnPermits()
		if hasCode(err, codeLockNotAvailable) && clock.Sleep(ctx, maxRetryDelay) == nil {
			continue
		}
		lastKey, scan.rowCount = pageKey, uint64(e.rowCount-scan.firstIndex)
		if err != nil || int(e.rowCount-firstIndex) < pageRows {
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
		write.Index = e.rowCount
		e.rowCount++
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
