package scanner

import (
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// Pages start at firstPageRows and double, because the size of the rows is unknown.
	firstPageRows = 64
	maxPageRows   = 1 << 15
	// failureRetryDelay follows a page that could not be read.
	failureRetryDelay = 500 * time.Millisecond
)

// pacing delays the page after a failure, and bounds its size.
type pacing struct {
	dueAt clock.Instant
	// maxRowCount keeps a page within about half of maxPageBytes.
	maxRowCount int
	// overhead is that of the last page.
	overhead int
}

func newPacing() pacing { return pacing{dueAt: clock.Never, maxRowCount: firstPageRows} }

// recordRead takes the result of a query that had permitCount permits.
func (p *pacing) recordRead(now clock.Instant, permitCount int, read *pageRead) {
	expectedOverhead := p.overhead
	p.overhead = read.page.overhead
	if read.err != nil {
		// A large page may have exceeded the database's statement timeout.
		p.maxRowCount = max((permitCount-expectedOverhead)/2, 1)
		p.dueAt = max(p.dueAt, now.Add(failureRetryDelay))
		return
	}
	rowBytes := read.page.byteCount/max(read.page.rowCount, 1) + 1
	p.maxRowCount = min(max(p.maxRowCount, 2*(permitCount-p.overhead)), maxPageBytes/2/rowBytes, maxPageRows)
}

// requestPage starts to read the next page if the rate and the permits allow it.
func (s *Scanner) requestPage() {
	c := s.scan
	if s.env.Now() < c.pacing.dueAt {
		return
	}
	size := PageSize{RowsPerSecond: c.RowsPerSecond, MaxRowCount: c.pacing.maxRowCount, Overhead: c.pacing.overhead}
	defer c.limiter.RequestPermits(size)
	if s.isReading {
		return
	}
	if permitCount, returnPermits := c.limiter.TakePermits(s.env.Now(), size); permitCount > 0 {
		s.readPage(PageQuery{Family: c.Family, Cursor: c.pass.getLastCheckpoint().cursor, MaxRowCount: permitCount}, returnPermits)
	}
}

func (s *Scanner) readPage(query PageQuery, returnPermits func()) {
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
		returnPermits()
		s.ScannedRows.Add(float64(read.page.rowCount))
		c.pacing.recordRead(s.env.Now(), query.MaxRowCount, read)
		c.failure = read.err
		if p.pending == read && read.err == nil {
			p.addPage(&read.page)
		}
		p.pending = nil
	})
}
