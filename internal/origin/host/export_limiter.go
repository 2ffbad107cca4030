package host

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/scanner"
)

// exportLenderTimeout is how long an export waits while no admission server is connected.
const exportLenderTimeout = time.Minute

// ExportLimiter supplies the permits for the rows of one export (I6). It is used outside the turns, and calls may overlap.
type ExportLimiter struct {
	host          *Host
	rowsPerSecond int
	// The remaining fields are used in turns.
	limiter  *scanner.Limiter
	rowCount int64
}

// NewExportLimiter returns the limiter of the export in progress. With a rowsPerSecond of 0, only the budget limits it.
func (h *Host) NewExportLimiter(rowsPerSecond int) *ExportLimiter {
	l := &ExportLimiter{host: h, rowsPerSecond: rowsPerSecond, limiter: h.NewLimiter()}
	h.exportLimiter.Store(l)
	return l
}

// AwaitPermits waits until 1 to maxRowCount rows may be read. The caller calls returnPermits once, after the reads.
func (l *ExportLimiter) AwaitPermits(ctx context.Context, maxRowCount int) (rowCount int, returnPermits func(), _ error) {
	env := l.host.env
	for lenderSeenAt := time.Now(); time.Since(lenderSeenAt) < exportLenderTimeout; {
		var returnInTurn func()
		env.Do(func() {
			rowCount, returnInTurn = l.limiter.TakePermits(env.Now(), l.rowsPerSecond, maxRowCount)
			l.rowCount += int64(rowCount)
			l.limiter.RequestPermits(l.rowsPerSecond, maxRowCount)
			if l.host.HasLender() {
				lenderSeenAt = time.Now()
			}
		})
		if rowCount > 0 {
			return rowCount, func() { env.Do(returnInTurn) }, nil
		}
		if err := clock.Sleep(ctx, exportPollInterval); err != nil {
			return 0, nil, err
		}
	}
	return 0, nil, fmt.Errorf("%w: its rows need permits of the budget, and no admission server was connected for %v", ErrUnavailable, exportLenderTimeout)
}
