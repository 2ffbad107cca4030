package rpc

import (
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
	for range count - 1 {
		go runTasks()
	}
	runTasks()
	unfinished.Wait()
}
