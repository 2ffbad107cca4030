package scanner

import (
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// A page at an explicit rate holds the rows of pageInterval. A scan that is late makes up for at most that much time.
	pageInterval = 100 * time.Millisecond
	// Pages start at firstPageRows and double, because the size of the rows is unknown.
	firstPageRows = 64
	maxPageRows   = 1 << 15
	// failureRetryDelay follows a page that could not be read.
	failureRetryDelay = 500 * time.Millisecond
)

// pacing decides when the next page is read, and its size.
type pacing struct {
	dueAt clock.Instant
	// maxRowCount keeps a page within about half of maxPageBytes.
	maxRowCount int
}

func newPacing() pacing { return pacing{dueAt: clock.Never, maxRowCount: firstPageRows} }

// takeRows charges and returns the size of a page at an explicit rate.
func (p *pacing) takeRows(now clock.Instant, rowsPerSecond int) int {
	rowCount := min(max(rowsPerSecond/int(time.Second/pageInterval), 1), p.maxRowCount)
	p.dueAt = max(p.dueAt, now.Add(-pageInterval)).Add(time.Duration(rowCount) * time.Second / time.Duration(rowsPerSecond))
	return rowCount
}

// recordRead takes the result of a query for requestedCount rows.
func (p *pacing) recordRead(now clock.Instant, requestedCount int, read *pageRead) {
	if read.err != nil {
		// A large page may have exceeded the database's statement timeout.
		p.maxRowCount = max(requestedCount/2, 1)
		p.dueAt = max(p.dueAt, now.Add(failureRetryDelay))
		return
	}
	rowBytes := read.page.byteCount/max(read.page.rowCount, 1) + 1
	p.maxRowCount = min(max(p.maxRowCount, 2*requestedCount), maxPageBytes/2/rowBytes, maxPageRows)
}

// requestPage starts to read the next page if the rate or the permits allow it.
func (s *Scanner) requestPage() {
	c := s.scan
	if s.env.Now() < c.pacing.dueAt {
		return
	}
	if c.RowsPerSecond == 0 {
		defer s.Permits.BorrowPermits(c.pacing.maxRowCount)
	}
	if s.isReading {
		return
	}
	query := PageQuery{Family: c.Family, Cursor: c.pass.getLastCheckpoint().cursor}
	if c.RowsPerSecond == 0 {
		query.MaxRowCount, query.Budget = s.Permits.UsePermits(c.pacing.maxRowCount)
	} else {
		query.MaxRowCount = c.pacing.takeRows(s.env.Now(), c.RowsPerSecond)
	}
	if query.MaxRowCount == 0 {
		s.Permits.ReturnPermits()
		return
	}
	s.readPage(query)
}

func (s *Scanner) readPage(query PageQuery) {
	c, p := s.scan, s.scan.pass
	committed, start := s.Host.GetCommitted(), p.getLastCheckpoint()
	read := &pageRead{asOf: committed.Index, page: Page{shard: committed.LogID.GetShard()}}
	query.AsOf = read.asOf
	p.pending = read
	s.isReading = true
	s.env.Go(func() {
		var next []byte
		next, read.err = s.Source.ScanPage(query, &read.page)
		read.page.finishBlocks(read.asOf, start, next)
	}, func() {
		s.isReading = false
		s.Permits.ReturnPermits()
		s.ScannedRows.Add(float64(read.page.rowCount))
		c.pacing.recordRead(s.env.Now(), query.MaxRowCount, read)
		c.failure = read.err
		if p.pending == read && read.err == nil {
			p.addPage(&read.page)
		}
		p.pending = nil
	})
}
