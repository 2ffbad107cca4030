package cdc

import (
	"context"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/scanner"
)

// maxListPageRows bounds the memory of a page of lists, whose elements each hold a key.
const maxListPageRows = 8192

// listPage is what one page of a list family's rows decides. Each list comes from one query, and so from one snapshot.
type listPage struct {
	// states holds an invalidation for each list that is left to a miss.
	states []origin.Write
	// lastKey is nil, or the last list of the page that needs no other.
	lastKey []byte
	// isCut is set if the next page must start after lastKey, or where this one did, instead of after the last row.
	isCut bool
	// missingRowCount is how many rows the next page needs, if this one ended within its first list.
	missingRowCount int
}

// buildListPage takes the rows of a query for rowLimit rows. No page gets more than half of the budget.
func buildListPage(rows *listCollector, family *Family, rowLimit, overhead, budget int) (page listPage) {
	limits := family.Mapping.GetListLimits()
	decided := rows.getDecided(rowLimit, limits)
	for _, list := range decided {
		if list.key != nil {
			state, _ := list.buildState(limits) // An oversized list is an invalidation.
			page.states, page.lastKey = append(page.states, state), list.key
		}
	}
	if page.isCut = len(decided) < len(rows.lists); !page.isCut || page.lastKey != nil {
		return page
	}
	if maxRowCount := min(limits.MaxRowCount, budget/2-overhead-1); rowLimit <= maxRowCount {
		page.missingRowCount = min(listRowGrowth*rowLimit, maxRowCount)
		return page
	}
	return listPage{states: []origin.Write{{Key: rows.lists[len(decided)].key, IsInvalidation: true}}}
}

// queryLists is queryRows for a list family. The overhead that it leaves makes the next page larger.
func (r *pageRead) queryLists(reader Reader, budget int) error {
	var rows listCollector
	query := PageQuery{Family: r.family, LastKey: r.lastKey, RowCount: min(r.permitCount-r.overhead, maxListPageRows)}
	lastRowKey, err := reader.ReadPage(query, func(row origin.Write) bool {
		rows.addRow(row)
		return true
	})
	if err != nil {
		return err
	}
	page := buildListPage(&rows, r.family, query.RowCount, r.overhead, budget)
	r.states, r.overhead = page.states, r.overhead+page.missingRowCount
	switch {
	case rows.rowCount < query.RowCount:
		r.lastKey, r.isLast = nil, true
	case !page.isCut:
		r.lastKey = lastRowKey
	case page.lastKey != nil:
		r.lastKey, err = r.family.Mapping.ParseKey(page.lastKey)
	}
	if err != nil {
		return &QueryError{Err: err}
	}
	return nil
}

// listTableReader is the PageSource of the lists in a TableReader's rows.
type listTableReader struct {
	rows    TableReader
	family  *Family
	permits *PermitGate
	// overhead is that of rows. The next page needs more than missingRowCount rows.
	overhead, missingRowCount int
}

// CountOverhead implements PageSource.
func (r *listTableReader) CountOverhead(ctx context.Context) (_ int, err error) {
	if r.overhead, err = r.rows.CountOverhead(ctx); err != nil {
		return 0, err
	}
	if scanner.CheckOverhead(r.overhead+r.missingRowCount, r.permits.getBudget()) != nil {
		r.missingRowCount = 0 // The budget was lowered.
	}
	return r.overhead + r.missingRowCount, nil
}

// ReadPage implements PageSource.
func (r *listTableReader) ReadPage(ctx context.Context, rowCount int, visit func(origin.Write)) (isLast bool, err error) {
	var rows listCollector
	lastKey, rowLimit := r.rows.GetLastKey(), rowCount+r.missingRowCount
	if isLast, err = r.rows.ReadPage(ctx, rowLimit, rows.addRow); err != nil {
		return false, err
	}
	page := buildListPage(&rows, r.family, rowLimit, r.overhead, r.permits.getBudget())
	for _, state := range page.states {
		visit(state)
	}
	if r.missingRowCount = page.missingRowCount; page.isCut {
		if page.lastKey != nil {
			lastKey, err = r.family.Mapping.ParseKey(page.lastKey)
		}
		r.rows.SetLastKey(lastKey)
	}
	return isLast, err
}
