package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/scanner"
)

// borrowTimeout exceeds the time after which a used permit is reusable.
const borrowTimeout = 1500 * time.Millisecond

var errNoPermits = errors.New("admission has lent too few permits of the budget")

// BorrowPermits waits for count permits (I6), which it shares with scans and exports. It is called outside
// the turns. The caller calls returnPermits once, after the reads. The audit counts each permit as a read.
func (h *Host) BorrowPermits(ctx context.Context, count int) (returnPermits func(), err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, borrowTimeout, errNoPermits)
	defer cancel()
	var returnsInTurn []func()
	returnPermits = func() {
		h.env.Do(func() {
			for _, returnInTurn := range returnsInTurn {
				returnInTurn()
			}
		})
	}
	for limiter, missingCount := h.NewLimiter(), count; missingCount > 0 && err == nil; {
		err = errStopping
		h.env.Do(func() {
			if err = h.CheckNotStandby(); err != nil {
				return
			}
			if takenCount, returnInTurn := limiter.TakePermits(h.env.Now(), scanner.PageSize{MaxRowCount: missingCount}); takenCount > 0 {
				missingCount, returnsInTurn = missingCount-takenCount, append(returnsInTurn, returnInTurn)
			}
			if missingCount > 0 {
				limiter.RequestPermits(scanner.PageSize{MaxRowCount: missingCount})
			}
		})
		if err == nil && missingCount > 0 && clock.Sleep(ctx, exportPollInterval) != nil {
			err = context.Cause(ctx)
		}
	}
	if err != nil {
		returnPermits()
		return nil, fmt.Errorf("borrow %d permits: %w", count, err)
	}
	return returnPermits, nil
}
