package clock

import (
	"context"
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
