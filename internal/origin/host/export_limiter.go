package host

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/scanner"
)

// exportProviderTimeout is how long an export waits while no admission server is connected.
const exportProviderTimeout = time.Minute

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

// AwaitPermits waits for the permits of 1 to maxRowCount rows and of overhead, as in scanner.PageSize. The caller calls returnPermits once, after the reads.
func (l *ExportLimiter) AwaitPermits(ctx context.Context, maxRowCount, overhead int) (permitCount int, returnPermits func(), _ error) {
	env, size := l.host.env, scanner.PageSize{RowsPerSecond: l.rowsPerSecond, MaxRowCount: maxRowCount, Overhead: overhead}
	for providerSeenAt := time.Now(); time.Since(providerSeenAt) < exportProviderTimeout; {
		var returnInTurn func()
		var err error
		env.Do(func() {
			if err = l.host.checkExportEpoch(); err != nil {
				return
			}
			permitCount, returnInTurn = l.limiter.TakePermits(env.Now(), size)
			l.rowCount += int64(max(permitCount-overhead, 0))
			l.limiter.RequestPermits(size)
			if l.host.HasPermitProvider() {
				providerSeenAt = time.Now()
			}
		})
		if err != nil {
			return 0, nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if permitCount > 0 {
			return permitCount, func() { env.Do(returnInTurn) }, nil
		}
		if err := clock.Sleep(ctx, exportPollInterval); err != nil {
			return 0, nil, err
		}
	}
	return 0, nil, fmt.Errorf("%w: its rows need permits of the budget, and no admission server was connected for %v", ErrUnavailable, exportProviderTimeout)
}
