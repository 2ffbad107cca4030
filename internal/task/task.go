// Package task lets blocking code run in the seeded simulation. Such code reaches time and concurrency
// only through a Scheduler: it has no go statement, select or timer, and holds no mutex during a Wait.
package task

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"
)

const (
	// Forever is a timeout that never passes.
	Forever time.Duration = math.MaxInt64
	// TimedOut is the result of a Wait that no signal ended.
	TimedOut = -1
	// MaxSignalCount bounds the signals of one Wait.
	MaxSignalCount = 3
)

// Scheduler runs tasks: goroutines in production, and coroutines on virtual time in the simulation.
type Scheduler interface {
	// Now reads a monotonic clock.
	Now() time.Time
	// Go starts a task.
	Go(run func())
	// Wait blocks the calling task until it receives from one of signals, and returns that one's index,
	// or TimedOut after timeout. A signal is nil, a Notifier, or a channel that is only ever closed.
	Wait(timeout time.Duration, signals ...<-chan struct{}) int
}

// System is the production Scheduler.
type System struct{}

// Now implements Scheduler.
func (System) Now() time.Time { return time.Now() }

// Go implements Scheduler.
func (System) Go(run func()) { go run() }

// Wait implements Scheduler.
func (System) Wait(timeout time.Duration, signals ...<-chan struct{}) int {
	var padded [MaxSignalCount]<-chan struct{}
	if copy(padded[:], signals) < len(signals) {
		panic(fmt.Sprintf("Wait has %d signals, expected at most %d", len(signals), MaxSignalCount))
	}
	var expired <-chan time.Time
	if timeout != Forever {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-padded[0]:
		return 0
	case <-padded[1]:
		return 1
	case <-padded[2]:
		return 2
	case <-expired:
		return TimedOut
	}
}

// Sleep waits for duration or the end of ctx, and returns the cause if ctx has ended.
func Sleep(ctx context.Context, scheduler Scheduler, duration time.Duration) error {
	scheduler.Wait(duration, ctx.Done())
	return context.Cause(ctx)
}

// Notifier is a signal that ends one Wait for any number of earlier calls of Notify.
type Notifier chan struct{}

// NewNotifier returns a Notifier that is not set.
func NewNotifier() Notifier { return make(Notifier, 1) }

// Notify never blocks.
func (n Notifier) Notify() {
	select {
	case n <- struct{}{}:
	default:
	}
}

// Group is a set of tasks that one task starts and waits for. Its zero value is empty.
type Group struct {
	running []chan struct{}
	mutex   sync.Mutex // guards err
	err     error
}

// Go starts run as a task of the group.
func (g *Group) Go(scheduler Scheduler, run func() error) {
	done := make(chan struct{})
	g.running = append(g.running, done)
	scheduler.Go(func() {
		defer close(done)
		err := run()
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.err == nil {
			g.err = err
		}
	})
}

// Wait returns the first error of any task, once all have returned.
func (g *Group) Wait(scheduler Scheduler) error {
	for ; len(g.running) > 0; g.running = g.running[1:] {
		scheduler.Wait(Forever, g.running[0])
	}
	return g.err
}
