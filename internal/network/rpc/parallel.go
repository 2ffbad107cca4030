package rpc

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// maxSpinDuration is how long a goroutine polls instead of sleeping. Waking idle cores takes
// about 40 µs each, one after another, which is much of a task. See journal/decisions/workers.md.
const maxSpinDuration = 200 * time.Microsecond

// ParallelRunner implements Env.RunParallel on goroutines. The zero value is ready.
type ParallelRunner struct {
	current atomic.Pointer[taskGroup]
	// helperCount goroutines are running tasks, or polling for them.
	helperCount atomic.Int64
}

// taskGroup is one call of Run.
type taskGroup struct {
	task                        func(index int)
	count                       int64
	startedCount, finishedCount atomic.Int64
	unfinished                  sync.WaitGroup
}

// Run takes every task that no helper has begun, so a process without an idle core loses little. Calls must not overlap.
func (r *ParallelRunner) Run(count int, task func(index int)) {
	group := &taskGroup{task: task, count: int64(count)}
	group.unfinished.Add(count)
	r.current.Store(group)
	if missingCount := group.count - 1 - r.helperCount.Load(); missingCount > 0 {
		r.helperCount.Add(missingCount)
		for range missingCount {
			go r.runHelper()
		}
		go func() {}() // The scheduler keeps the newest goroutine from other cores for over 100 µs.
	}
	group.runTasks()
	r.current.Store(nil)
	for startedAt := time.Now(); group.finishedCount.Load() < group.count && time.Since(startedAt) < maxSpinDuration; {
	}
	group.unfinished.Wait()
}

func (r *ParallelRunner) runHelper() {
	defer r.helperCount.Add(-1)
	for idleSince := time.Now(); time.Since(idleSince) < maxSpinDuration; runtime.Gosched() {
		if group := r.current.Load(); group != nil && group.runTasks() {
			idleSince = time.Now()
		}
	}
}

// runTasks reports whether it found any.
func (g *taskGroup) runTasks() (hasRun bool) {
	for index := g.startedCount.Add(1) - 1; index < g.count; index = g.startedCount.Add(1) - 1 {
		g.task(int(index))
		g.unfinished.Done()
		g.finishedCount.Add(1)
		hasRun = true
	}
	return hasRun
}
