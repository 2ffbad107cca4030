package cdc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/task"
)

const (
	// A query waits for a row limit of 1/firstListDivisor of the budget, which takes 30 ms if that is exhausted, or for that of a full list.
	// One that ends within its first list is repeated with listRowGrowth times its limit.
	firstListDivisor = 32
	listRowGrowth    = 4
	// Unless it needs more, a query takes at most maxListQueryRows permits, and 1/listBudgetDivisor of the budget. Others wait for those meanwhile.
	maxListQueryRows  = 8192
	listBudgetDivisor = 8
)

var errListOrder = errors.New("the query returned other lists than requested")

// getRowLimit returns how many rows a query with permitCount permits may visit.
func (l ListLimits) getRowLimit(permitCount int) int {
	return (permitCount - l.Overhead) * (l.MaxRowCount + 1) / (l.MaxRowCount + 1 + l.Overhead)
}

// countPermits is the inverse of getRowLimit.
func (l ListLimits) countPermits(rowLimit int) int {
	return rowLimit + l.Overhead + (rowLimit*l.Overhead+l.MaxRowCount)/(l.MaxRowCount+1)
}

// answerListReads queries lists of one family. Each row takes a permit, and so does an empty list (I6).
// The lists of a query share its row limit, so the permits that it reserves do not grow with MaxRowCount.
func (r *queryRunner) answerListReads(ctx context.Context, reader Reader, reads []*keyRead, isRetry bool) error {
	family := reads[0].family
	limits := family.Mapping.GetListLimits()
	// failedRowLimit is that of the last query, if it ended within its first list.
	for failedRowLimit := 0; len(reads) > 0; {
		budget := r.permits.getBudget()
		if limits.getRowLimit(budget) <= failedRowLimit {
			reads[0].err = fmt.Errorf("%w: %q needs more permits than the origin's budget of %d", ErrListTooLarge, reads[0].state.Key, budget)
			reads, failedRowLimit = reads[1:], 0
			continue
		}
		batch := reads[:countQueryKeys(reader, reads)]
		minRowLimit := max(budget/firstListDivisor, listRowGrowth*failedRowLimit, 2)
		minCount := min(limits.countPermits(min(minRowLimit, limits.MaxRowCount+1)), budget)
		maxCount := max(minCount, min(limits.countPermits(len(batch)*(limits.MaxRowCount+1)), maxListQueryRows, budget/listBudgetDivisor))
		permitCount, err := r.awaitListPermits(ctx, minCount, maxCount, reads[0].deadline)
		if err != nil {
			failReads(reads, err)
			break
		}
		answeredCount, usedCount, err := r.queryLists(reader, batch, limits.getRowLimit(permitCount), isRetry)
		failure, err := splitError(err)
		if err != nil {
			return err // The query may still run, so its permits stay in use.
		}
		if failure != nil {
			r.permits.ReleasePermits(permitCount) // It is unknown how many rows the query read.
			failReads(reads, r.failures.RecordFailure(family, failure))
			break
		}
		r.permits.ReleasePermits(usedCount)
		r.permits.returnUnusedPermits(permitCount - usedCount)
		r.metrics.QueriedKeys.Add(float64(usedCount))
		if reads, failedRowLimit = reads[answeredCount:], 0; answeredCount == 0 {
			failedRowLimit = limits.getRowLimit(permitCount)
		}
	}
	return nil
}

// awaitListPermits takes from minCount to maxCount permits. Only one caller at a time keeps
// permits while it waits for more, so that neither smaller queries nor another such caller starve it.
func (r *queryRunner) awaitListPermits(ctx context.Context, minCount, maxCount int, deadline time.Time) (count int, err error) {
	isAccumulating := false
	for err == nil && r.scheduler.Now().Before(deadline) {
		if count += r.permits.TakePermits(maxCount - count); count >= minCount {
			break
		}
		if isAccumulating = isAccumulating || r.isAccumulating.CompareAndSwap(false, true); !isAccumulating {
			r.permits.returnUnusedPermits(count)
			count = 0
		}
		err = task.Sleep(ctx, r.scheduler, pollInterval)
	}
	if isAccumulating {
		r.isAccumulating.Store(false)
	}
	if count >= minCount {
		return count, nil
	}
	if r.permits.returnUnusedPermits(count); err != nil {
		return 0, ErrDisconnected
	}
	return 0, errReadTimeout
}

// queryLists runs one query. It returns how many of the first reads have a result, and the rows that the database read.
func (r *queryRunner) queryLists(reader Reader, reads []*keyRead, rowLimit int, isRetry bool) (answeredCount, usedCount int, _ error) {
	query := KeyQuery{Family: reads[0].family, MaxRowCount: rowLimit, IsRetry: isRetry}
	// A repeated key waits for the next query, so that adjacent lists differ.
	for index, read := range reads {
		if index > 0 && bytes.Equal(read.state.Key, reads[index-1].state.Key) {
			break
		}
		query.Keys = append(query.Keys, read.texts)
	}
	var rows listCollector
	snapshot, err := reader.ReadKeys(query, rows.addRow)
	if err != nil {
		return 0, 0, err
	}
	requested := reads[:len(query.Keys)]
	if rows.rowCount >= rowLimit {
		requested = requested[:min(len(requested), len(rows.lists))]
	}
	if !slices.EqualFunc(rows.lists, requested, func(list listRows, read *keyRead) bool { return bytes.Equal(list.key, read.state.Key) }) {
		return 0, 0, &QueryError{Err: errListOrder}
	}
	limits := query.Family.Mapping.GetListLimits()
	decided := rows.getDecided(rowLimit, limits)
	for index, list := range rows.lists {
		read, cost := reads[index], list.rowCount
		if index >= len(decided) || list.rowCount > limits.MaxRowCount {
			cost += limits.Overhead
		}
		read.rowCount += cost
		usedCount += cost
	}
	for index, list := range decided {
		read := reads[index]
		state, err := list.buildState(limits)
		read.hasOversizedValue = err != nil && (len(list.elements) == list.rowCount || list.rowCount <= limits.MaxRowCount)
		if read.err, read.snapshot = err, snapshot; err == nil {
			read.err = read.reserve(state.Value)
		}
		if read.err == nil {
			read.state = state
		}
	}
	return len(decided), usedCount, nil
}
