package postgres

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/cdc"
)

const (
	// extraConnectionCount is the number of write connections besides the first, which exist only while batches queue.
	extraConnectionCount = 3
	// minParallelWrites is the size of a batch from which another connection saves more than its transaction costs.
	minParallelWrites = 256
	// maxTurnWait bounds how long a batch holds its rows while an earlier one runs, or waits for a synchronous standby.
	maxTurnWait = 500 * time.Millisecond
)

// errEarlierBatch means that a batch was rolled back because an earlier one did not commit in time.
var errEarlierBatch = errors.New("an earlier batch has not committed")

// requestExtraConnections does not block. The writer must be exclusive.
func (w *writer) requestExtraConnections() {
	select {
	case w.extraDemand <- struct{}{}:
	default:
	}
}

// maintainExtraConnections runs until the session ends. Each set of connections lasts for writeConnectionLifetime.
func (w *writer) maintainExtraConnections() {
	ctx := w.session.ctx
	defer w.setExtraConnections(nil)
	for ctx.Err() == nil {
		if len(w.extraDemand) == 0 {
			w.setExtraConnections(nil)
		}
		select {
		case <-w.extraDemand:
			w.setExtraConnections(w.openExtraConnections())
			_ = clock.Sleep(ctx, writeConnectionLifetime) // The loop ends with ctx.
		case <-ctx.Done():
		}
	}
}

// openExtraConnections returns those that the server accepts. Writes need none of them.
func (w *writer) openExtraConnections() (opened []*writeConnection) {
	for range extraConnectionCount {
		if next, err := w.session.openWriteConnection(); err == nil {
			opened = append(opened, next)
		} else {
			break
		}
	}
	ctx, cancel := context.WithTimeout(w.session.ctx, cdc.EvidenceTimeout)
	defer cancel()
	if w.session.core.ConfirmEpoch(ctx) != nil {
		closeWriteConnections(opened) // A successor may have missed them.
		return nil
	}
	return opened
}

func (w *writer) setExtraConnections(next []*writeConnection) {
	w.mutex.Lock()
	previous := w.extraConnections
	if slices.ContainsFunc(next, func(c *writeConnection) bool { return c.monetaryLocale != w.monetaryLocale }) {
		previous, next = append(previous, next...), nil // The first connection's replacement ends the session.
	}
	w.extraConnections = next
	w.mutex.Unlock()
	closeWriteConnections(previous)
}

func closeWriteConnections(connections []*writeConnection) {
	for _, c := range connections {
		closeConnection(c.conn)
	}
}

// runBatches runs consecutive batches at once, and commits them in order. A batch changes the rows that it shares with an earlier one only
// after that has committed, so they do not wait for each other's row locks. It returns each one's error, which is nil for a prefix.
func runBatches(ctx context.Context, runs []*batchRun) (causes []error, _ error) {
	causes, connectionErrors := make([]error, len(runs)), make([]error, len(runs))
	var running sync.WaitGroup
	var previous chan error
	for index, run := range runs {
		turn, result := previous, make(chan error, 1)
		previous = result
		running.Go(func() {
			causes[index] = run.applyAndCommit(ctx, func() error { return awaitTurn(turn) })
			if result <- causes[index]; causes[index] != nil {
				connectionErrors[index] = run.rollBack(ctx, causes[index])
			}
		})
	}
	running.Wait()
	return causes, errors.Join(connectionErrors...)
}

// awaitTurn returns nil once the previous batch, if there is one, has committed.
func awaitTurn(previous <-chan error) error {
	if previous == nil {
		return nil
	}
	timer := time.NewTimer(maxTurnWait)
	defer timer.Stop()
	select {
	case err := <-previous:
		if err == nil {
			return nil
		}
	case <-timer.C:
	}
	return errEarlierBatch
}
