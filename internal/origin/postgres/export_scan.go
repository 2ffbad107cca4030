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

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/postgres/mapping"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/origin/scanner"
)

// maxExportRounds ends an export of a table whose gaps are more frequent than its scan.
const maxExportRounds = 10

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
	conn, err := connectToPrimary(ctx, e.backend.config, exportApplicationName, rowSettings)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	catalog, err := newCatalogReader(ctx, conn, s.searchPath, e.backend.config.GetSlot())
	if err != nil {
		return err
	}
	var standby *catalogReader
	if e.options.Server == host.ServerStandby {
		standbyConn, err := e.backend.connectToStandby(ctx, families.getStartLSN())
		if err != nil {
			return err
		}
		defer closeConnection(standbyConn)
		if standby, err = newCatalogReader(ctx, standbyConn, s.searchPath, e.backend.config.GetSlot()); err != nil {
			return err
		}
	}
	for name, family := range families {
		// A changed definition is a gap that the origin is about to see.
		if err := e.scanTable(ctx, newPageReader(family.Family, catalog, standby), family); err == nil {
			e.families[name] = family
		} else if !errors.Is(err, errSchemaChanged) {
			return fmt.Errorf("scan %s: %w", family.TableName, err)
		}
	}
	if err := e.backend.awaitEvidenceAfterScan(ctx, conn); err != nil {
		return fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	return nil
}

// getStartLSN returns an LSN past every transaction before the families' generations and horizons.
func (v familyViews) getStartLSN() (startLSN pglogrepl.LSN) {
	for _, family := range v {
		startLSN = max(startLSN, family.generation.startLSN, family.horizon.commitLSN)
	}
	return startLSN
}

// pageReader reads one table in key order.
type pageReader interface {
	// countOverhead returns the most rows that the next query reads beyond its rowCount.
	countOverhead(ctx context.Context) (int, error)
	// readPage runs one query of at most rowCount rows. After an error, the next call repeats those rows.
	readPage(ctx context.Context, rowCount int, visit func(texts [][]byte)) (isLast bool, _ error)
}

// newPageReader takes nil for standby to read only the primary.
func newPageReader(family *mapping.Family, primary, standby *catalogReader) pageReader {
	pages := &primaryPages{family: family, primary: primary}
	if standby == nil {
		return pages
	}
	return &standbyPages{primaryPages: pages, standby: standby}
}

type primaryPages struct {
	family  *mapping.Family
	primary *catalogReader
	// lastKey holds the key columns of the last row that was read, or nil.
	lastKey []string
}

// countOverhead implements pageReader.
func (p *primaryPages) countOverhead(ctx context.Context) (int, error) {
	return p.primary.countPageOverhead(ctx, p.family, p.lastKey)
}

// readPage implements pageReader.
func (p *primaryPages) readPage(ctx context.Context, rowCount int, visit func(texts [][]byte)) (isLast bool, _ error) {
	lastKey, readCount := p.lastKey, 0
	err := p.primary.queryRows(ctx, p.family, p.family.BuildPage(p.lastKey, rowCount), func(texts [][]byte) {
		lastKey = p.copyKey(texts)
		readCount++
		visit(texts)
	})
	if err == nil {
		p.lastKey = lastKey
	}
	return readCount < rowCount, err
}

func (p *primaryPages) copyKey(texts [][]byte) []string {
	key := make([]string, len(p.family.GetKeyFields()))
	for index := range key {
		key[index] = string(texts[index])
	}
	return key
}

// scanTable reads the family's rows, a page at a time.
func (e *exporter) scanTable(ctx context.Context, pages pageReader, family *familyView) error {
	scan := &tableScan{firstIndex: e.rowCount}
	e.scans[family] = scan
	for overhead := 0; ; {
		permitCount, returnPermits, err := e.awaitPagePermits(ctx, overhead)
		if err != nil {
			return err
		}
		isLast := false
		// The overhead is counted after the wait, during which the table can gain partitions.
		if overhead, err = pages.countOverhead(ctx); err == nil && permitCount > overhead {
			isLast, err = e.scanPage(ctx, pages, family, permitCount-overhead)
		} else if err == nil {
			err = scanner.CheckOverhead(overhead, e.backend.permits.getBudget())
		}
		returnPermits()
		if hasCode(err, codeLockNotAvailable) && clock.Sleep(ctx, maxRetryDelay) == nil {
			continue
		}
		scan.rowCount = uint64(e.rowCount - scan.firstIndex)
		if err != nil || isLast {
			return err
		}
	}
}

// awaitPagePermits takes the permits of one page from admission, and then from the gate.
func (e *exporter) awaitPagePermits(ctx context.Context, overhead int) (permitCount int, returnPermits func(), _ error) {
	borrowedCount, returnBorrowed, err := e.limiter.AwaitPermits(ctx, maxPageRows, overhead)
	if err != nil {
		return 0, nil, err
	}
	for ; err == nil; err = clock.Sleep(ctx, pollInterval) {
		if permitCount = e.backend.permits.takeExportPermits(borrowedCount); permitCount > 0 {
			return permitCount, func() {
				e.backend.permits.releaseExportPermits()
				returnBorrowed()
			}, nil
		}
	}
	returnBorrowed()
	return 0, nil, err
}

// scanPage stores the rows of the next page.
func (e *exporter) scanPage(ctx context.Context, pages pageReader, family *familyView, pageRows int) (isLast bool, _ error) {
	var writes []origin.Write
	var storeErr error
	byteCount := 0
	isLast, err := pages.readPage(ctx, pageRows, func(texts [][]byte) {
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
	return isLast, cmp.Or(err, storeErr, e.scanned.addWrites(writes))
}
