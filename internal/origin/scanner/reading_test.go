package scanner

import (
	"errors"
	"testing"
	"time"
)

// slowTable has partitions to merge, and fails a page of over maxRowCount rows, as a statement timeout does.
type slowTable struct {
	*testOrigin
	overhead, maxRowCount int
}

func (s slowTable) ScanPage(query PageQuery, page *Page) ([]byte, error) {
	if query.MaxRowCount = max(query.MaxRowCount-s.overhead, 0); query.MaxRowCount > s.maxRowCount {
		return nil, errors.New("statement timeout")
	}
	page.SetOverhead(s.overhead)
	return s.testOrigin.ScanPage(query, page)
}

// The empty page that finds the overhead after a failure says nothing about the size of the rows.
func TestPagesWithAnOverheadShrinkUntilTheySucceed(t *testing.T) {
	o := startOrigin(t)
	o.scanner.Source = slowTable{testOrigin: o, overhead: 400, maxRowCount: 30}
	o.rowsPerSecond = 0
	stream := o.newStream()
	o.runScan(time.Minute, stream)
	stream.expectEnd(testRowCount)
}
