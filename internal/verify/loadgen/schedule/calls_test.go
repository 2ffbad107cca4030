package schedule

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestOpenLoopCountsTheWaitForASlowServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := make(chan struct{}, 1)
		result, err := MeasureOpenLoop(t.Context(), 10_000, time.Second, func(int64) error {
			server <- struct{}{}
			time.Sleep(time.Millisecond)
			<-server
			return nil
		})
		if slowest := result.Latencies.GetQuantile(1000); err != nil || result.CallCount < 9000 || result.CallCount > 11_000 || slowest < 8*time.Second {
			t.Errorf("%d calls took at most %v, with error %v; expected about 10,000 and 9 s", result.CallCount, slowest, err)
		}
	})
}

func TestAnErrorEndsEitherLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		_, openError := MeasureOpenLoop(t.Context(), 100, time.Hour, func(int64) error { return io.EOF })
		_, closedError := MeasureClosedLoop(t.Context(), 2, time.Hour, func(callerIndex int, _ *rand.Rand) error {
			time.Sleep(time.Millisecond)
			return []error{nil, io.EOF}[callerIndex]
		})
		if !errors.Is(openError, io.EOF) || !errors.Is(closedError, io.EOF) || time.Since(startedAt) > time.Minute {
			t.Errorf("errors are %v and %v after %v, expected EOF at once", openError, closedError, time.Since(startedAt))
		}
	})
}
