package rpc

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// RunOnGoroutines implements Env.RunParallel. The caller takes every task that no other goroutine
// has begun, so a process without an idle core loses little more than the starts of the goroutines.
func RunOnGoroutines(count int, task func(index int)) {
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(count)
	runTasks := func() {
		for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
			task(index)
			unfinished.Done()
		}
	}
	// That is one more than the idle cores, because the scheduler keeps the newest goroutine from them for over 100 µs.
	for range min(count, runtime.GOMAXPROCS(0)) {
		go runTasks()
	}
	runTasks()
	unfinished.Wait()
}
