package clock

import (
	"context"
	"iter"
	"time"
)

// Sleep waits for duration or the end of ctx, and returns the cause if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}

// Ticks yields once per interval until ctx ends. As a time.Ticker does, it drops the ticks that a slow caller misses.
func Ticks(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case now := <-ticker.C:
				if !yield(now) {
					return
				}
			}
		}
	}
}
