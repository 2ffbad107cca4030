package postgres

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin"
)

// maxBatchLockTimeouts bounds the batches of one group that may time out on a lock. Its other writes then run alone.
const maxBatchLockTimeouts = 16

// A group's writes are answered together, so it starts none after 1/groupTimeDivisor of the time until the first one's deadline.
const groupTimeDivisor = 4

// writeGroup applies the writes of one call in order: consecutive ones in a batch where they allow it, and each other one alone.
// Only a write that runs alone can fail, so a batch that meets any error is rolled back and divided.
type writeGroup struct {
	writer *writer
	// writes holds those that have yet to run.
	writes []*pendingWrite
	// batchLimit halves with each error, and doubles with each other step.
	batchLimit                    int
	singleCount, lockTimeoutCount int
	// probeDeadline keeps the round trips of a large group from ending the session.
	probeDeadline time.Time
	// fullTimeout is the lock_timeout of a single write without hasShortTimeout.
	fullTimeout time.Duration
	// postponeAt is 0 if the first write has no deadline.
	postponeAt clock.Instant
}

func newWriteGroup(w *writer, writes []*pendingWrite) *writeGroup {
	var postponeAt clock.Instant
	if index := slices.IndexFunc(writes, func(write *pendingWrite) bool { return !write.IsRejected() }); index >= 0 && writes[index].Deadline != 0 {
		now := clock.Now()
		postponeAt = now.Add(writes[index].Deadline.Sub(now) / groupTimeDivisor)
	}
	return &writeGroup{
		writer: w, writes: writes, postponeAt: postponeAt, batchLimit: maxBatchWrites, probeDeadline: time.Now().Add(w.session.core.RaiseTimeout(groupLockTimeout)),
		fullTimeout: min(groupLockTimeout/time.Duration(min(max(len(writes), 1), origin.MinTakenWrites)), lockTimeout),
	}
}

func (g *writeGroup) isOutOfTime() bool { return g.postponeAt != 0 && clock.Now() >= g.postponeAt }

// run takes at least one write. It returns an error only if a connection is unusable.
func (g *writeGroup) run(ctx context.Context) (err error) {
	for offeredCount := len(g.writes); len(g.writes) > 0 && g.singleCount < origin.MinTakenWrites && err == nil; {
		if len(g.writes) < offeredCount && g.isOutOfTime() {
			break
		}
		if series := g.findSeries(g.writes, 1+len(g.writer.extraConnections)); series != nil {
			err = g.runSeries(ctx, series)
		} else {
			err = g.runSingles(ctx)
		}
	}
	for _, write := range g.writes {
		write.IsPostponed = err == nil
	}
	return err
}

// findSeries returns up to batchCount batches that start writes, or nil.
func (g *writeGroup) findSeries(writes []*pendingWrite, batchCount int) *batchSeries {
	if len(writes) < minBatchWrites || !writes[0].isBatchable && !writes[0].IsRejected() || g.lockTimeoutCount >= maxBatchLockTimeouts {
		return nil
	}
	if g.batchLimit < maxBatchWrites {
		batchCount = 1 // An error would roll back the others too.
	}
	limit := min(g.batchLimit, max((len(writes)+batchCount-1)/batchCount, minParallelWrites))
	if series := buildSeries(writes, batchCount, limit, g.writer.session.getBatchLockShare(writes[0].family)); len(series.batches) > 0 {
		return series
	}
	return nil
}

// runSingles runs the writes that precede the next batch.
func (g *writeGroup) runSingles(ctx context.Context) error {
	count := 1
	if g.batchLimit < minBatchWrites {
		// One of the last batch's writes has an error.
		count, g.batchLimit = minBatchWrites, minBatchWrites
	}
	limit := min(len(g.writes), origin.MinTakenWrites-g.singleCount)
	for count = min(count, limit); count < limit && g.findSeries(g.writes[count:min(count+minBatchWrites, len(g.writes))], 1) == nil; {
		count++
	}
	singles, err := g.writer.runPipeline(ctx, g.writes[:count], g)
	g.writes, g.singleCount = g.writes[len(singles):], g.singleCount+len(singles)
	if slices.ContainsFunc(singles, func(write *pendingWrite) bool { return write.isLocked }) {
		for _, write := range g.writes {
			g.writer.locks.admitWrite(write, lockTimeout) // Its row may have just timed out.
		}
	}
	return err
}

func (g *writeGroup) runSeries(ctx context.Context, series *batchSeries) error {
	w := g.writer
	connections, runs := append([]*writeConnection{w.writeConnection}, w.extraConnections...), make([]*batchRun, len(series.batches))
	for index, batch := range series.batches {
		runs[index] = newBatchRun(connections[index], series, batch, w.session.token)
	}
	if len(runs) > 1 || series.batches[0].acceptedCount >= 2*minParallelWrites {
		w.requestExtraConnections()
	}
	causes, err := runBatches(ctx, runs)
	w.locks.recordResult(series.batches[0].statements[0].writes[0], time.Now())
	for index, batch := range series.batches {
		if causes[index] != nil {
			g.recordFailure(batch, causes[index])
			break
		}
		g.writes, g.batchLimit = g.writes[batch.writeCount:], min(2*g.batchLimit, maxBatchWrites)
		w.session.metrics.batchedWrites.Add(float64(batch.acceptedCount))
	}
	return err
}

func (g *writeGroup) recordFailure(batch *writeBatch, cause error) {
	if hasCode(cause, codeLockNotAvailable) {
		g.lockTimeoutCount++
	}
	if !errors.Is(cause, errUnbatchable) {
		g.batchLimit = batch.acceptedCount / 2
	}
}
