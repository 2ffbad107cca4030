package cdc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/origin/scanner"
	"example.com/lodestar/internal/task"
)

const (
	// maxExportRounds ends an export of a table whose gaps are more frequent than its scan.
	maxExportRounds = 10
	// exportEvidenceTimeout is how long a finished scan waits for the stream or a session.
	exportEvidenceTimeout = time.Minute
)

// tableScan locates the rows of one scan in exporter.scanned.
type tableScan struct {
	firstIndex uint64
	rowCount   uint64
}

// scanTables scans each family, and again after each of its gaps. It returns a view in which every scanned generation lasts.
func (e *exporter) scanTables(ctx context.Context) (*rowstore.View, error) {
	for round := 0; ; round++ {
		view, err := e.backend.OpenView()
		if err != nil {
			return nil, err
		}
		if round > 0 && len(e.dropOutdatedScans(e.backend.GetFamilies())) == 0 {
			return view, nil
		}
		view.Close()
		unscanned, err := e.awaitUnscannedFamilies(ctx)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", host.ErrUnavailable, err)
		}
		if round == maxExportRounds {
			return nil, fmt.Errorf("%w: gaps of the families %q interrupted %d scans in a row", host.ErrUnavailable, unscanned.listNames(), round)
		}
		if err := e.scanFamilies(ctx, unscanned); err != nil {
			return nil, err
		}
	}
}

// dropOutdatedScans returns the families of current that then have no scan.
func (e *exporter) dropOutdatedScans(current Families) Families {
	maps.DeleteFunc(e.families, func(_ string, scanned *Family) bool { return !current.hasSameHorizon(scanned) })
	unscanned := maps.Clone(current)
	maps.DeleteFunc(unscanned, func(name string, _ *Family) bool { return e.families[name] != nil })
	return unscanned
}

// awaitUnscannedFamilies waits for the recovery of the families that have had a gap.
func (e *exporter) awaitUnscannedFamilies(ctx context.Context) (Families, error) {
	for deadline := e.scheduler.Now().Add(exportEvidenceTimeout); ; {
		unscanned := e.dropOutdatedScans(e.backend.GetFamilies())
		if err := unscanned.CheckReadable(); err == nil || e.scheduler.Now().After(deadline) || task.Sleep(ctx, e.scheduler, minRetryDelay) != nil {
			return unscanned, err
		}
	}
}

// scanFamilies adds to e.families those whose tables kept their definitions during the scan.
func (e *exporter) scanFamilies(ctx context.Context, families Families) error {
	s, err := e.backend.sessions.awaitConfirmedSession()
	if err != nil {
		return fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	source, isExporter := s.source.(Exporter)
	if !isExporter {
		return errNoExport
	}
	reader, err := source.OpenExport(ctx, e.options.Server, families.getStart())
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := e.backend.server.confirmEpoch(ctx); err != nil {
		return err
	}
	for _, name := range families.listNames() {
		// A changed definition is a gap that the origin is about to see.
		family := families[name]
		if err := e.scanTable(ctx, reader.OpenTable(family), family); err == nil {
			e.families[name] = family
		} else if !errors.Is(err, ErrSchemaChanged) {
			return fmt.Errorf("scan %s: %w", family.Mapping.GetTableName(), err)
		}
	}
	if err := e.awaitEvidenceAfterScan(ctx, reader); err != nil {
		return fmt.Errorf("%w: %w", host.ErrUnavailable, err)
	}
	return nil
}

// awaitEvidenceAfterScan returns nil once the store has every change that reader can have seen.
func (e *exporter) awaitEvidenceAfterScan(ctx context.Context, reader ExportReader) error {
	for deadline := e.scheduler.Now().Add(exportEvidenceTimeout); ; {
		source, err := e.backend.AwaitEvidence()
		switch {
		case err == nil:
			// A crash could have erased commits that the scan saw before any marker made them durable.
			return reader.CheckSession(ctx, source)
		case e.scheduler.Now().After(deadline) || task.Sleep(ctx, e.scheduler, minRetryDelay) != nil:
			return err
		}
	}
}

// getStart returns a commit at or past every transaction before the families' generations and horizons.
func (v Families) getStart() (start Sequence) {
	for _, family := range v {
		start = max(start, family.generation.Start, family.horizon.Sequence)
	}
	return start
}

// scanTable reads the family's rows, a page at a time.
func (e *exporter) scanTable(ctx context.Context, rows TableReader, family *Family) error {
	pages := PageSource(rows)
	if family.isList() {
		pages = &listTableReader{rows: rows, family: family, permits: e.backend.Permits}
	}
	scan := &tableScan{firstIndex: e.rowCount}
	e.scans[family] = scan
	for overhead := 0; ; {
		permitCount, returnPermits, err := e.awaitPagePermits(ctx, overhead)
		if err != nil {
			return err
		}
		isLast := false
		// The overhead is counted after the wait, during which the table can gain partitions.
		if overhead, err = pages.CountOverhead(ctx); err == nil && permitCount > overhead {
			isLast, err = e.scanPage(ctx, pages, permitCount-overhead)
		} else if err == nil {
			err = scanner.CheckOverhead(overhead, e.backend.Permits.getBudget())
		}
		returnPermits()
		if isLocked(err) && task.Sleep(ctx, e.scheduler, maxRetryDelay) == nil {
			continue
		}
		scan.rowCount = e.rowCount - scan.firstIndex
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
	for ; err == nil; err = task.Sleep(ctx, e.scheduler, pollInterval) {
		if permitCount = e.backend.Permits.takeExportPermits(borrowedCount); permitCount > 0 {
			return permitCount, func() {
				e.backend.Permits.releaseExportPermits()
				returnBorrowed()
			}, nil
		}
	}
	returnBorrowed()
	return 0, nil, err
}

// scanPage stores the rows of the next page.
func (e *exporter) scanPage(ctx context.Context, pages PageSource, pageRows int) (isLast bool, _ error) {
	var changes []taggedChange
	var storeErr error
	byteCount := 0
	isLast, err := pages.ReadPage(ctx, pageRows, func(write origin.Write) {
		if write.Key != nil && !write.IsDelete {
			changes = append(changes, tagChange(&write, e.rowCount))
			byteCount += len(write.Value)
		}
		if e.rowCount++; byteCount >= maxBatchBytes {
			storeErr = cmp.Or(storeErr, e.scanned.addChanges(changes))
			changes, byteCount = nil, 0
		}
	})
	return isLast, cmp.Or(err, storeErr, e.scanned.addChanges(changes))
}
