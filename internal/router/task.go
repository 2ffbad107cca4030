package router

import (
	"sync/atomic"

	"example.com/lodestar/internal/clock"
)

// Task is work for a turn. It can be posted again once Run has been called.
type Task struct {
	Run  func(now clock.Instant)
	next *Task
}

// taskStack holds posted tasks, newest first. It is safe for concurrent use.
type taskStack struct{ newest atomic.Pointer[Task] }

// push reports whether the stack was empty.
func (s *taskStack) push(task *Task) bool {
	for {
		previous := s.newest.Load()
		task.next = previous
		if s.newest.CompareAndSwap(previous, task) {
			return previous == nil
		}
	}
}

// taskQueue is a taskStack whose consumer can take a few tasks at a time.
type taskQueue struct {
	taskStack
	// oldest lists the tasks that have left the stack. Only the consumer uses it.
	oldest *Task
}

// take returns a list of up to maxCount tasks, oldest first, and whether it has reached that count.
func (q *taskQueue) take(maxCount int) (first *Task, isFull bool) {
	link := &first
	for range maxCount {
		if q.oldest == nil {
			q.oldest = q.takeAll()
		}
		task := q.oldest
		if task == nil {
			return first, false
		}
		q.oldest, task.next = task.next, nil
		*link, link = task, &task.next
	}
	return first, true
}

// takeAll returns a list of the tasks, oldest first.
func (s *taskStack) takeAll() (oldest *Task) {
	if s.newest.Load() == nil {
		return nil
	}
	for newest := s.newest.Swap(nil); newest != nil; {
		newest.next, oldest, newest = oldest, newest, newest.next
	}
	return oldest
}

func runTasks(first *Task, now clock.Instant) {
	for first != nil {
		current := first
		first, current.next = current.next, nil
		current.Run(now)
	}
}

func runTaskLists(now clock.Instant, first, second *Task) {
	runTasks(first, now)
	runTasks(second, now)
}
