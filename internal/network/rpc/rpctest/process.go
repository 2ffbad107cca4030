package rpctest

import (
	"math/rand/v2"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// roundingMargin keeps a timer of a drifting clock from firing early.
const roundingMargin = 3 * time.Nanosecond

// Process is one run of a program. It implements rpc.Env.
type Process struct {
	// GetWorkDuration returns how long a call of Go takes. The default is a
	// random time below 1 ms.
	GetWorkDuration func() time.Duration
	// GetCompletionDelay, if set, returns the time from the end of a call's work
	// to its done callback.
	GetCompletionDelay func() time.Duration
	// ClockDrift is the fraction by which the clock and the timers run fast, or
	// slow if it is negative. Set it before the first turn.
	ClockDrift float64
	// CPU, if set, runs the turns that timers and messages start. Otherwise they take no time.
	CPU *CPU
	// BatchDelay is how long DeferBatch waits for other turns. At 0 it is Defer.
	BatchDelay time.Duration
	// UsesGoroutines makes RunParallel concurrent, for the race detector. Otherwise it draws an order.
	UsesGoroutines bool
	// VersionLimit is the rpc.Endpoint.VersionLimit of the process's later connections.
	VersionLimit wire.Version

	world        *World
	address      rpc.Address
	clockBase    clock.Instant
	wallOffset   time.Duration
	steps        *clock.StepDetector
	handler      rpc.Handler
	acceptStream func(Stream) StreamHandler
	conns        []*conn
	deferred     rpc.DeferQueue
	suspended    []func() // the turns that became due during a pause
	isPaused     bool
	isKilled     bool
	// timerDelay is the sum of the arguments of DelayTimers.
	timerDelay time.Duration
}

// Start starts a process at address, and kills any earlier one there. Its clock
// has a random base, as that of a separate machine does.
func (w *World) Start(address rpc.Address) *Process {
	if previous := w.processes[address]; previous != nil {
		previous.Kill()
	}
	p := &Process{world: w, address: address, clockBase: clock.Instant(w.random.Int64N(int64(1000 * time.Hour)))}
	p.GetWorkDuration = func() time.Duration { return time.Duration(w.random.Int64N(int64(time.Millisecond))) }
	p.steps = clock.NewStepDetector(p.Now, func() time.Duration { return p.wallOffset })
	w.processes[address] = p
	return p
}

// MoveAddress makes new connections to address reach holder, as a change of DNS does. The former holder
// keeps running with its connections. holder is nil for a process that Start is about to add.
func (w *World) MoveAddress(address rpc.Address, holder *Process) { w.processes[address] = holder }

// Listen passes incoming connections to handler.
func (p *Process) Listen(handler rpc.Handler) { p.handler = handler }

// Kill ends the process and resets its connections. Work that Go has not yet
// run never runs.
func (p *Process) Kill() {
	p.isKilled = true
	p.ResetConnections()
}

// IsKilled reports whether the process has ended.
func (p *Process) IsKilled() bool { return p.isKilled }

// ResetConnections fails every connection of the process, at both ends.
func (p *Process) ResetConnections() {
	for _, c := range p.conns {
		c.fail()
	}
	p.conns = nil
}

// ResetConnectionsTo fails the connections between the process and remote.
func (p *Process) ResetConnectionsTo(remote rpc.Address) {
	for _, c := range p.conns {
		if c.peer != nil && c.peer.process.address == remote {
			c.fail()
		}
	}
}

// StepClock advances the clock by step, and no timer with it.
func (p *Process) StepClock(step time.Duration) { p.clockBase = p.clockBase.Add(step) }

// StepWallClock moves only the wall clock by step.
func (p *Process) StepWallClock(step time.Duration) { p.wallOffset += step }

// GetStepDetector implements rpc.Env.
func (p *Process) GetStepDetector() *clock.StepDetector { return p.steps }

// DelayTimers postpones the pending timers. Together with a pause of the same
// duration it is a suspended machine: Go's timers omit the time spent suspended.
func (p *Process) DelayTimers(delay time.Duration) { p.timerDelay += delay }

// Pause suspends the turns of the process. Its clock continues.
func (p *Process) Pause() { p.isPaused = true }

// Resume runs the turns that became due during the pause, in a random order.
func (p *Process) Resume() {
	p.isPaused = false
	for _, callback := range p.suspended {
		p.Schedule(time.Duration(p.world.random.Int64N(int64(time.Millisecond))), callback)
	}
	p.suspended = nil
}

// Now implements rpc.Env.
func (p *Process) Now() clock.Instant {
	return p.clockBase.Add(p.world.elapsed + time.Duration(float64(p.world.elapsed)*p.ClockDrift))
}

// GetTurnDuration implements rpc.Env. It is 0 without a CPU.
func (p *Process) GetTurnDuration() time.Duration { return p.CPU.GetTaskTime() }

// Random implements rpc.Env.
func (p *Process) Random() *rand.Rand { return p.world.random }

// Defer implements rpc.Env.
func (p *Process) Defer(callback func()) { p.deferred = append(p.deferred, callback) }

// DeferBatch implements rpc.Env.
func (p *Process) DeferBatch(callback func()) {
	if p.BatchDelay == 0 {
		p.Defer(callback)
	} else {
		p.Schedule(p.BatchDelay, callback)
	}
}

// RunParallel implements rpc.Env.
func (p *Process) RunParallel(count int, task func(index int)) {
	if p.UsesGoroutines {
		rpc.RunOnGoroutines(count, task)
		return
	}
	for _, index := range p.world.random.Perm(count) {
		task(index)
	}
}

// After implements rpc.Env.
func (p *Process) After(delay time.Duration, callback func()) {
	if p.ClockDrift != 0 && delay > 0 {
		delay = time.Duration(float64(delay)/(1+p.ClockDrift)) + roundingMargin
	}
	p.world.addEvent(p.CPU.GetTaskTime()+delay, event{process: p, run: callback, timerDelay: p.timerDelay})
}

// Schedule runs callback as a turn after delay on the world's clock. Unlike
// After, it stands for an event from outside the process.
func (p *Process) Schedule(delay time.Duration, callback func()) {
	p.world.addEvent(delay, event{process: p, run: callback, timerDelay: notTimer})
}

func (p *Process) runEvent(due event) {
	if remaining := p.timerDelay - due.timerDelay; remaining > 0 {
		due.timerDelay = p.timerDelay
		p.world.addEvent(remaining, due)
		return
	}
	if p.CPU == nil {
		p.Do(due.run)
		return
	}
	p.CPU.Enqueue(func() { p.Do(due.run) })
}

// Go implements rpc.Env.
func (p *Process) Go(work, done func()) {
	p.Schedule(p.GetWorkDuration(), func() {
		work()
		var delay time.Duration
		if p.GetCompletionDelay != nil {
			delay = p.GetCompletionDelay()
		}
		p.Schedule(delay, done)
	})
}

// Do implements rpc.Env, except that a paused process runs callback after Resume.
func (p *Process) Do(callback func()) {
	switch {
	case p.isKilled:
	case p.isPaused:
		p.suspended = append(p.suspended, callback)
	default:
		p.steps.DetectStep()
		callback()
		p.deferred.Run()
	}
}

// DoRequest implements rpc.Env.
func (p *Process) DoRequest(callback func()) { p.Do(callback) }

// Dial implements rpc.Env.
func (p *Process) Dial(address rpc.Address, handler rpc.Handler) rpc.Conn {
	return p.connect(address, handler, func(target *Process) *conn {
		if target.handler == nil {
			return nil
		}
		return target.addConn(target.handler)
	})
}

// connect returns the local end of a connection. accept returns the remote end, or nil to refuse.
func (p *Process) connect(address rpc.Address, handler rpc.Handler, accept func(*Process) *conn) *conn {
	p.world.DialCount++
	local := p.addConn(handler)
	if target := p.world.processes[address]; target != nil && !target.isKilled {
		local.peer = accept(target)
	}
	if local.peer == nil {
		p.Schedule(2*p.world.GetDelay(p.address, address), local.fail)
		return local
	}
	local.peer.peer = local
	local.peer.IsAccepted = true
	return local
}

func (p *Process) addConn(handler rpc.Handler) *conn {
	c := &conn{process: p, handler: handler}
	c.VersionLimit = p.VersionLimit
	p.conns = append(p.conns, c)
	return c
}
