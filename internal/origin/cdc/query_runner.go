package cdc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/scanner"
	"example.com/lodestar/internal/task"
)

// queryRunner runs every query of fills and scans, within the permits (I6).
type queryRunner struct {
	scheduler task.Scheduler
	permits   *PermitGate
	metrics   *Metrics
	failures  *FamilyFailures
	// isAccumulating is set while awaitListPermits keeps permits.
	isAccumulating atomic.Bool
}

func newQueryRunner(scheduler task.Scheduler, permits *PermitGate, metrics *Metrics) *queryRunner {
	return &queryRunner{scheduler: scheduler, permits: permits, metrics: metrics, failures: NewFamilyFailures(scheduler)}
}

// serveQueries answers requests on one connection, until the session's ctx ends or the connection is unusable.
func (r *queryRunner) serveQueries(ctx context.Context, queue *queryQueue, reader Reader) (err error) {
	for keepaliveDueAt := r.scheduler.Now().Add(KeepaliveInterval); err == nil && ctx.Err() == nil; {
		switch r.scheduler.Wait(keepaliveDueAt.Sub(r.scheduler.Now()), queue.added, ctx.Done()) {
		case 0:
			err = r.answerRequests(ctx, reader, queue.takeRequests())
		case task.TimedOut:
			keepaliveDueAt = r.scheduler.Now().Add(KeepaliveInterval)
			reader.SendKeepalive()
		}
	}
	return err
}

// answerRequests, like each of the methods below, returns an error only if the connection is unusable.
func (r *queryRunner) answerRequests(ctx context.Context, reader Reader, requests []*queryRequest) (err error) {
	if len(requests) == 1 && requests[0].page != nil {
		page := requests[0].page
		if err = r.answerPage(ctx, reader, page); err != nil {
			page.err, err = ErrDisconnected, fmt.Errorf("scan %s: %w", page.family.Mapping.GetTableName(), err)
		}
	} else if len(requests) == 1 && requests[0].sample != nil {
		err = r.answerKeySample(ctx, reader, requests[0].sample)
	} else if err = r.answerFamilies(ctx, reader, requests); err != nil {
		err = fmt.Errorf("read rows: %w", err)
	}
	for _, request := range requests {
		if err != nil {
			failReads(request.reads, ErrDisconnected)
		}
		close(request.done)
	}
	return err
}

func (r *queryRunner) answerFamilies(ctx context.Context, reader Reader, requests []*queryRequest) error {
	var families []*Family
	readsByFamily := map[*Family][]*keyRead{}
	for _, request := range requests {
		for _, read := range request.reads {
			if readsByFamily[read.family] = append(readsByFamily[read.family], read); len(readsByFamily[read.family]) == 1 {
				families = append(families, read.family)
			}
		}
	}
	for _, family := range families {
		reads := readsByFamily[family]
		if err := r.failures.CheckUnlocked(family); err != nil {
			failReads(reads, err)
		} else if err := r.answerReads(ctx, reader, reads, false); err != nil {
			return err
		}
		if err := r.retryLockedReads(ctx, reader, reads); err != nil {
			return err
		}
	}
	return nil
}

// answerReads queries keys of one family.
func (r *queryRunner) answerReads(ctx context.Context, reader Reader, reads []*keyRead, isRetry bool) error {
	if reads[0].family.isList() {
		return r.answerListReads(ctx, reader, reads, isRetry)
	}
	for len(reads) > 0 {
		count, err := r.awaitPermits(ctx, countQueryKeys(reader, reads), reads[0].deadline)
		if err != nil {
			failReads(reads, err)
			break
		}
		failure, err := splitError(r.queryKeys(reader, reads[:count], isRetry))
		if err != nil {
			return err // The query may still run, so its permits stay in use.
		}
		r.permits.ReleasePermits(count)
		if failure != nil {
			if failure.IsLocked {
				count = len(reads)
			}
			failReads(reads[:count], r.failures.RecordFailure(reads[0].family, failure))
		}
		if slices.ContainsFunc(reads[:count], func(read *keyRead) bool { return errors.Is(read.err, origin.ErrReadMemory) }) {
			failReads(reads[count:], origin.ErrReadMemory) // Their values would be dropped too.
			break
		}
		reads = reads[count:]
	}
	return nil
}

// countQueryKeys returns how many of the first reads, which have one family, can share a query.
func countQueryKeys(reader Reader, reads []*keyRead) int {
	reads = reads[:min(len(reads), MaxQueryKeys)]
	limiter, isLimited := reader.(BatchLimiter)
	if !isLimited {
		return len(reads)
	}
	keys := make([][]string, len(reads))
	for index, read := range reads {
		keys[index] = read.texts
	}
	return limiter.CountQueryKeys(reads[0].family, keys)
}

// splitError returns the result of a Reader as the failure of its statement, or that of its connection.
func splitError(err error) (*QueryError, error) {
	if failure, isStatement := errors.AsType[*QueryError](err); isStatement {
		return failure, nil
	}
	return nil, err
}

// retryLockedReads queries the keys that a partial lock has failed, if their own rows are unlocked. Each takes a new permit.
func (r *queryRunner) retryLockedReads(ctx context.Context, reader Reader, reads []*keyRead) error {
	var failed []*keyRead
	var keys [][]string
	for _, read := range reads {
		if failure, _ := splitError(read.err); failure != nil && failure.IsPartial {
			failed, keys = append(failed, read), append(keys, read.texts)
		}
	}
	if len(failed) == 0 {
		return nil
	}
	indexes, err := reader.(PartitionedReader).ListUnlockedKeys(failed[0].family, keys)
	if err != nil || len(indexes) == 0 {
		_, err = splitError(err) // After a failed statement, the reads keep their errors.
		return err
	}
	unlocked := make([]*keyRead, len(indexes))
	for position, index := range indexes {
		read := failed[index]
		read.state, read.err, unlocked[position] = origin.Write{Key: read.state.Key, IsDelete: true}, nil, read
	}
	return r.answerReads(ctx, reader, unlocked, true)
}

// awaitPermits returns how many of rowCount rows may be read now. Its error is that of the request.
func (r *queryRunner) awaitPermits(ctx context.Context, rowCount int, deadline time.Time) (int, error) {
	for r.scheduler.Now().Before(deadline) {
		if count := r.permits.TakePermits(rowCount); count > 0 {
			return count, nil
		}
		if task.Sleep(ctx, r.scheduler, pollInterval) != nil {
			return 0, ErrDisconnected
		}
	}
	return 0, errReadTimeout
}

// queryKeys runs one query, and returns any error of it.
func (r *queryRunner) queryKeys(reader Reader, reads []*keyRead, isRetry bool) error {
	query := KeyQuery{Family: reads[0].family, Keys: make([][]string, 0, len(reads)), IsRetry: isRetry}
	readsByKey := make(map[string][]*keyRead, len(reads))
	for _, read := range reads {
		if readsByKey[string(read.state.Key)] == nil {
			query.Keys = append(query.Keys, read.texts)
		}
		readsByKey[string(read.state.Key)] = append(readsByKey[string(read.state.Key)], read)
	}
	r.metrics.QueriedKeys.Add(float64(len(reads)))
	snapshot, err := reader.ReadKeys(query, func(state origin.Write) {
		for _, read := range readsByKey[string(state.Key)] {
			if read.err = read.reserve(state.Value); read.err == nil {
				read.state = state
			}
		}
	})
	for _, read := range reads {
		read.snapshot = snapshot
	}
	return err
}

func (r *queryRunner) answerPage(ctx context.Context, reader Reader, page *pageRead) (err error) {
	if page.err = r.failures.CheckUnlocked(page.family); page.err != nil {
		return nil
	}
	if page.permitCount, page.err = r.awaitPermits(ctx, page.permitCount, r.scheduler.Now().Add(readTimeout)); page.err != nil {
		return nil
	}
	if page.overhead, err = reader.CountPageOverhead(page.family, page.lastKey); err == nil && page.permitCount > page.overhead {
		err = page.queryRows(reader, r.permits.getBudget())
	}
	failure, err := splitError(err)
	if err != nil {
		return err // The query may still run, so its permits stay in use.
	}
	r.permits.ReleasePermits(page.permitCount)
	if failure == nil && page.permitCount <= page.overhead {
		if err := scanner.CheckOverhead(page.overhead, r.permits.getBudget()); err != nil {
			failure = &QueryError{Err: err}
		}
	}
	if failure != nil {
		page.err = r.failures.RecordFailure(page.family, failure)
	}
	return nil
}
