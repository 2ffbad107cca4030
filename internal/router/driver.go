package router

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
)

// DriverOptions configures a Driver. A zero field selects its default.
type DriverOptions struct {
	// Dial is plain TCP by default. A turn writes to a TCP connection without a goroutine switch.
	Dial func(ctx context.Context, region, hostPort string) (net.Conn, error)
	// GetTLSConfig returns what secures the next connection, or nil. An empty ServerName stands for the address's host.
	GetTLSConfig func() *tls.Config
	// Now is clock.Now by default.
	Now func() clock.Instant
}

// Driver runs a Router over sockets. Its methods are safe for concurrent use, outside turns.
type Driver struct {
	// Router is used only in turns.
	Router *Router

	options    DriverOptions
	goroutines sync.WaitGroup
	// tasks holds what Post adds, and inputs what the goroutines of connections add.
	tasks  taskQueue
	inputs taskStack
	// inputLoop starts with the first TCP connection to a node.
	inputLoop     *inputLoop
	inputLoopOnce sync.Once
	// isPolled is true while the input loop runs the timers and the posted tasks.
	isPolled atomic.Bool

	// mutex is held during a turn, which does no I/O. It guards the fields below.
	mutex   sync.Mutex
	timer   *time.Timer
	timerAt clock.Instant
	// deferred is a stack of the tasks that follow the turn, and spawned of those that get another goroutine.
	deferred, spawned *Task
}

// NewDriver returns a driver that has started to connect.
func NewDriver(config Config, options DriverOptions) *Driver {
	if options.Now == nil {
		options.Now = clock.Now
	}
	if options.GetTLSConfig == nil {
		options.GetTLSConfig = func() *tls.Config { return nil }
	}
	if options.Dial == nil {
		options.Dial = func(ctx context.Context, _, hostPort string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", hostPort)
		}
	}
	d := &Driver{options: options, timerAt: forever}
	d.Router = New(options.Now(), config, socketTransport{d})
	d.timer = time.AfterFunc(math.MaxInt64, func() { d.Do(func(clock.Instant) { d.timerAt = forever }) })
	d.Do(func(clock.Instant) {})
	return d
}

// Do runs the posted tasks and then callback in a turn, and returns after it. now is read after the call began.
func (d *Driver) Do(callback func(now clock.Instant)) { d.runTurn(math.MaxInt, callback) }

// runTurn runs up to maxTaskCount posted tasks and callback, and returns when the router needs the next turn.
func (d *Driver) runTurn(maxTaskCount int, callback func(now clock.Instant)) (wakeAt clock.Instant) {
	d.mutex.Lock()
	inputs := d.inputs.takeAll()
	tasks, hasMoreTasks := d.tasks.take(maxTaskCount)
	now := d.options.Now()
	runTasks(inputs, now)
	runTasks(tasks, now)
	callback(now)
	wakeAt = d.Router.Advance(now)
	if wakeAt < d.timerAt && !d.isPolled.Load() {
		d.timerAt = wakeAt
		d.timer.Reset(wakeAt.Sub(now))
	}
	deferred, spawned := d.deferred, d.spawned
	d.deferred, d.spawned = nil, nil
	d.mutex.Unlock()
	if spawned != nil {
		go runTasks(spawned, now)
	}
	// The writes of a long round take milliseconds, for which this goroutine would serve no input.
	if deferred != nil && d.isPolled.Load() {
		go runTasks(deferred, now)
	} else {
		runTasks(deferred, now)
	}
	if hasMoreTasks {
		return now
	}
	return wakeAt
}

// Post has task run in a turn, in the order of the calls, and may return before that.
//
// Only the goroutine that finds the stack empty waits for the mutex, and it runs
// all that others have added meanwhile. If each took the mutex, a backlog would
// pass it on one goroutine wake-up at a time, more slowly than they arrive.
func (d *Driver) Post(task *Task) {
	if d.tasks.push(task) && !d.isPolled.Load() {
		d.Do(func(clock.Instant) {})
	}
}

// PostAsync is Post that never runs a turn in the caller's goroutine.
func (d *Driver) PostAsync(task *Task) {
	if d.tasks.push(task) && !d.isPolled.Load() {
		go d.Do(func(clock.Instant) {})
	}
}

func (d *Driver) postInput(task *Task) {
	if d.inputs.push(task) {
		d.Do(func(clock.Instant) {})
	}
}

// getInputLoop returns nil where the system has no poller.
func (d *Driver) getInputLoop() *inputLoop {
	d.inputLoopOnce.Do(func() { d.inputLoop = startInputLoop(d) })
	return d.inputLoop
}

// PostAndWait is Post that returns once callback has run.
func (d *Driver) PostAndWait(callback func(now clock.Instant)) {
	done := make(chan struct{})
	d.Post(&Task{Run: func(now clock.Instant) {
		callback(now)
		close(done)
	}})
	<-done
}

// Defer has task run after the current turn, without the mutex. It is called in a turn.
func (d *Driver) Defer(task *Task) { task.next, d.deferred = d.deferred, task }

// Spawn is Defer for a task that may take long. The tasks of one turn share a new goroutine.
func (d *Driver) Spawn(task *Task) { task.next, d.spawned = d.spawned, task }

// Close fails the pending operations, and waits until the connections have closed.
func (d *Driver) Close() {
	d.Do(d.Router.Close)
	d.timer.Stop()
	d.goroutines.Wait()
	if d.inputLoop != nil {
		d.inputLoop.stop()
	}
}
