package router

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/fatal"
)

// Executor runs the turns of one Dispatcher, in the goroutines that have work for it.
// Its methods are safe for concurrent use, outside its turns.
type Executor struct {
	// Dispatcher is used only in turns.
	*Dispatcher
	// Index is the position in Driver.Executors.
	Index int

	driver *Driver
	// tasks holds what Post adds, and inputs what the goroutines of connections add.
	tasks  taskQueue
	inputs taskStack
	// isPolled is true while the input loop runs the timers and the posted tasks.
	isPolled atomic.Bool
	// isWoken is true while a goroutine is on its way to a turn.
	isWoken, isInTurn atomic.Bool
	// requestRound is nil unless a Loop runs the woken turns.
	requestRound atomic.Pointer[func()]
	// busyTime is the duration of the turns that Driver.updateSpread has yet to count.
	busyTime atomic.Int64

	// mutex is held during a turn, which does no I/O. It guards the fields below.
	mutex   sync.Mutex
	timer   *time.Timer
	timerAt clock.Instant
	// deferred is a stack of the tasks that follow the turn, and spawned of those that get another goroutine.
	deferred, spawned *Task
}

func newExecutor(driver *Driver, dispatcher *Dispatcher) *Executor {
	e := &Executor{Dispatcher: dispatcher, Index: dispatcher.index, driver: driver, timerAt: forever}
	e.timer = time.AfterFunc(math.MaxInt64, func() { e.Do(func(clock.Instant) { e.timerAt = forever }) })
	return e
}

func (e *Executor) wake() {
	if e.isWoken.Swap(true) {
		return
	}
	if requestRound := e.requestRound.Load(); requestRound != nil {
		(*requestRound)()
	} else {
		go e.runWokenTurn()
	}
}

// runWokenTurn is the only turn that clears isWoken, so at most one goroutine waits for the mutex on behalf of wake.
func (e *Executor) runWokenTurn() { e.Do(func(clock.Instant) { e.isWoken.Store(false) }) }

// Do runs the posted tasks and then callback in a turn, and returns after it. now is read after the call began. A panic in a turn ends the process.
func (e *Executor) Do(callback func(now clock.Instant)) { e.runTurn(math.MaxInt, callback) }

// runTurn runs up to maxTaskCount posted tasks and callback, and returns when the dispatcher needs the next turn.
func (e *Executor) runTurn(maxTaskCount int, callback func(now clock.Instant)) (wakeAt clock.Instant) {
	defer fatal.ExitOnPanic()
	e.mutex.Lock()
	e.isInTurn.Store(true)
	inputs := e.inputs.takeAll()
	tasks, hasMoreTasks := e.tasks.take(maxTaskCount)
	now := e.driver.options.Now()
	e.BeginTurn(now)
	runTasks(inputs, now)
	runTasks(tasks, now)
	callback(now)
	wakeAt = e.Advance(now)
	if wakeAt < e.timerAt && !e.isPolled.Load() {
		e.timerAt = wakeAt
		e.timer.Reset(wakeAt.Sub(now))
	}
	deferred, spawned := e.deferred, e.spawned
	e.deferred, e.spawned = nil, nil
	e.isInTurn.Store(false)
	e.mutex.Unlock()
	e.driver.recordTurn(e, now)
	flushes := e.driver.flushes.takeAll()
	if spawned != nil {
		go runTasks(spawned, now)
	}
	// The writes of a long round take milliseconds, for which this goroutine would serve no input.
	if (flushes != nil || deferred != nil) && e.isPolled.Load() {
		go runTaskLists(now, flushes, deferred)
	} else {
		runTaskLists(now, flushes, deferred)
	}
	if hasMoreTasks {
		return now
	}
	return wakeAt
}

// Post has task run in a turn, in the order of the calls, and may return before that.
//
// Only the goroutine that finds the stack empty waits for the mutex, and it runs
// all that others have added meanwhile. If each took the mutex, a queue would
// pass it on one goroutine wake-up at a time, more slowly than they arrive.
func (e *Executor) Post(task *Task) {
	if e.tasks.push(task) && !e.isPolled.Load() {
		e.Do(func(clock.Instant) {})
	}
}

// PostAsync is Post that never runs a turn in the caller's goroutine.
func (e *Executor) PostAsync(task *Task) {
	if e.tasks.push(task) && !e.isPolled.Load() {
		go e.Do(func(clock.Instant) {})
	}
}

func (e *Executor) postInput(task *Task) {
	if e.inputs.push(task) {
		e.Do(func(clock.Instant) {})
	}
}

// PostAndWait is Post that returns once callback has run.
func (e *Executor) PostAndWait(callback func(now clock.Instant)) {
	done := make(chan struct{})
	e.Post(&Task{Run: func(now clock.Instant) {
		callback(now)
		close(done)
	}})
	<-done
}

// Defer has task run after the current turn, without the mutex. It is called in a turn.
func (e *Executor) Defer(task *Task) { task.next, e.deferred = e.deferred, task }

// Spawn is Defer for a task that may take long. The tasks of one turn share a new goroutine.
func (e *Executor) Spawn(task *Task) { task.next, e.spawned = e.spawned, task }
