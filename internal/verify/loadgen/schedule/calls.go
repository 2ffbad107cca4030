package schedule

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/verify/history"
)

// Result describes the calls of one measurement, all of which succeeded.
type Result struct {
	CallCount int64
	// Latencies count from each call's scheduled time.
	Latencies history.Histogram
}

// MeasureOpenLoop starts rate calls per second for duration, each on a goroutine of its
// own, as an HTTP server would. It waits for them. The first error ends the load.
func MeasureOpenLoop(ctx context.Context, rate float64, duration time.Duration, perform func(callIndex int64) error) (*Result, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	type call struct {
		index     int64
		scheduled time.Duration
	}
	result, start := new(Result), time.Now()
	var latencyMutex sync.Mutex
	workers := Workers[call]{Perform: func(c call) {
		if err := perform(c.index); err != nil {
			fail(err)
		}
		latencyMutex.Lock()
		defer latencyMutex.Unlock()
		result.Latencies.Add(time.Since(start) - c.scheduled)
	}}
	stream := NewStream(rate, func(scheduled time.Duration) {
		workers.Start(call{result.CallCount, scheduled})
		result.CallCount++
	})
	loadContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	Run(loadContext, start, []*Stream{stream}, nil)
	workers.Close()
	return result, context.Cause(ctx)
}

// MeasureClosedLoop finds the most calls that a server takes from callerCount callers: each
// repeats its call as soon as it ends, for duration. It returns their number, and no
// latency, which a closed loop understates. The first error ends the load.
func MeasureClosedLoop(ctx context.Context, callerCount int, duration time.Duration, perform func(callerIndex int, random *rand.Rand) error) (int64, error) {
	var callCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	deadline := time.Now().Add(duration)
	for callerIndex := range callerCount {
		group.Go(func() error {
			for random := newRandom(); time.Now().Before(deadline); callCount.Add(1) {
				if err := cmp.Or(perform(callerIndex, random), ctx.Err()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return callCount.Load(), err
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), 0)) }
