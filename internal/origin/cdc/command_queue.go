package cdc

import (
	"context"
	"sync"

	"example.com/lodestar/internal/task"
)

// command is work that must not overlap a commit of the store.
type command struct {
	run func(*applier) error
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// commandQueue passes commands to the applier of the current or next stream.
type commandQueue struct {
	scheduler task.Scheduler
	added     task.Notifier
	mutex     sync.Mutex // guards commands
	commands  []*command
}

func newCommandQueue(scheduler task.Scheduler) *commandQueue {
	return &commandQueue{scheduler: scheduler, added: task.NewNotifier()}
}

// runInApplier calls run between two transactions of a stream. An error also ends that stream.
func (q *commandQueue) runInApplier(ctx context.Context, run func(*applier) error) error {
	added := q.addCommand(run)
	if q.scheduler.Wait(task.Forever, added.done, ctx.Done()) == 1 {
		return ctx.Err()
	}
	return added.err
}

func (q *commandQueue) addCommand(run func(*applier) error) *command {
	added := &command{run: run, done: make(chan struct{})}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.commands = append(q.commands, added)
	q.added.Notify()
	return added
}

// clearCommands is called once nothing waits for them.
func (q *commandQueue) clearCommands() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.commands = nil
}

// runCommand runs the first command, if there is one.
func (q *commandQueue) runCommand(a *applier) error {
	q.mutex.Lock()
	if len(q.commands) == 0 {
		q.mutex.Unlock()
		return nil
	}
	first := q.commands[0]
	if q.commands = q.commands[1:]; len(q.commands) > 0 {
		q.added.Notify()
	}
	q.mutex.Unlock()
	defer close(first.done)
	first.err = first.run(a)
	return first.err
}
