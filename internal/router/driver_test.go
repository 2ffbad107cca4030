package router

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend/native"
)

func TestDriverUsesAsManyDispatchersAsItsLoadNeeds(t *testing.T) {
	const processorCount = 8
	var now clock.Instant
	// The bubble's clock stands still, so no timer runs a turn.
	synctest.Test(t, func(t *testing.T) {
		d := NewDriver(Config{DispatcherCount: CountDispatchers(processorCount)}, DriverOptions{Now: func() clock.Instant { return now }})
		defer d.Close()
		for _, test := range []struct {
			busyShare     float64
			expectedCount int
		}{{0.2, 1}, {0.5, 2}, {1.5, 5}, {7, processorCount}, {0.1, 1}} {
			now = now.Add(spreadPeriod)
			d.recordTurn(d.Executors[0], now.Add(-time.Duration(test.busyShare*float64(spreadPeriod))))
			selected := map[int]bool{}
			for range 1000 {
				selected[d.SelectExecutor().Index] = true
			}
			if len(selected) != test.expectedCount || selected[0] != (test.expectedCount == 1) {
				t.Errorf("busyShare = %v: selected = %v, expected %d executors, and the first only alone", test.busyShare, selected, test.expectedCount)
			}
		}
	})
}

func TestReaderDrainsAFullInbox(t *testing.T) {
	d := NewDriver(Config{DispatcherCount: 2}, DriverOptions{})
	defer d.Close()
	frame, _, _ := native.SplitFrame(encodeResults(1<<dispatcherIDShift, answerFields, largeValue), 2*len(largeValue))
	recipient := d.Executors[1]
	recipient.isWoken.Store(true) // Its goroutine never gets a processor.
	d.Do(func(clock.Instant) { _ = d.Executors[0].handleResults(new(Connection), frame) })
	if !recipient.IsInboxFull() {
		t.Fatal("IsInboxFull = false after a large result, expected true")
	}
	if d.drainFullInboxes(); recipient.inbox.queuedBytes.Load() > 0 || cap(recipient.inbox.spare.data) > 0 {
		t.Errorf("the inbox holds %d bytes and retains %d, expected none", recipient.inbox.queuedBytes.Load(), cap(recipient.inbox.spare.data))
	}
}

func TestLoopRunsTheWokenTurnsOfItsDispatcherUntilItDetaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDriver(Config{DispatcherCount: 3}, DriverOptions{Now: func() clock.Instant { return 0 }})
		defer d.Close()
		roundCount := 0
		loop := d.AttachLoop(1, func() { roundCount++ })
		d.spread.width.Store(2)
		owned := d.Executors[loop.SelectDispatcher()]
		for index, step := range []struct {
			action             func()
			expectedRoundCount int
			expectsWoken       bool
		}{{owned.wake, 1, true}, {owned.wake, 1, true}, {loop.RunPending, 1, false}, {owned.wake, 2, true}, {loop.Detach, 2, false}, {owned.wake, 2, false}} {
			step.action()
			if synctest.Wait(); roundCount != step.expectedRoundCount || owned.isWoken.Load() != step.expectsWoken {
				t.Fatalf("step %d: roundCount = %d and isWoken = %t, expected %d and %t", index, roundCount, owned.isWoken.Load(), step.expectedRoundCount, step.expectsWoken)
			}
		}
	})
}
