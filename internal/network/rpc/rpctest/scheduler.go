package rpctest

import (
	"iter"
	"slices"
	"time"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/task"
)

// schedulerEpoch is what Scheduler.Now returns when the process's clock reads 0.
var schedulerEpoch = time.Unix(1_000_000_000, 0)

// Scheduler implements task.Scheduler for one process. Each task is a coroutine, which
// runs as a turn from one Wait to the next. Tasks therefore pause and die with the process.
type Scheduler struct {
	// GetResumeDelay returns for how long a task stays descheduled once it could run. The default is a random time below 50 µs.
	GetResumeDelay func() time.Duration

	process *Process
	tasks   []*coroutine
	// current is nil outside the tasks.
	current *coroutine
	// skippedTime is the sum of the timeouts that Finish has not waited for.
	skippedTime time.Duration
}

type coroutine struct {
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	// isWaiting is set from a Wait until its result is.
	isWaiting bool
	waitCount int
	timeout   time.Duration
	signals   []<-chan struct{}
	// firstSignal is the one that wins if several are ready.
	firstSignal int
	result      int
}

// NewScheduler returns a scheduler without tasks.
func (p *Process) NewScheduler() *Scheduler {
	s := &Scheduler{process: p, GetResumeDelay: func() time.Duration { return time.Duration(p.world.random.Int64N(int64(50 * time.Microsecond))) }}
	p.world.schedulers = append(slices.DeleteFunc(p.world.schedulers, func(other *Scheduler) bool { return other.process.isKilled }), s)
	return s
}

// Now implements task.Scheduler.
func (s *Scheduler) Now() time.Time {
	return schedulerEpoch.Add(time.Duration(s.process.Now()) + s.skippedTime)
}

// Go implements task.Scheduler.
func (s *Scheduler) Go(run func()) {
	c := new(coroutine)
	c.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		c.yield = yield
		run()
	})
	s.tasks = append(s.tasks, c)
	s.wakeTask(c, 0)
}

// Wait implements task.Scheduler. It lets other tasks run even if a signal is ready.
func (s *Scheduler) Wait(timeout time.Duration, signals ...<-chan struct{}) int {
	c := s.current
	c.waitCount++
	c.isWaiting, c.timeout, c.signals, c.firstSignal = true, timeout, signals, s.process.world.random.IntN(max(len(signals), 1))
	if waitCount := c.waitCount; timeout != task.Forever {
		s.process.After(timeout, func() {
			if c.isWaiting && c.waitCount == waitCount {
				s.wakeTask(c, task.TimedOut)
			}
		})
	}
	c.yield(struct{}{})
	return c.result
}

// pollSignals is called between the events of the world.
func (s *Scheduler) pollSignals() {
	if s.process.isKilled {
		return
	}
	for _, c := range s.tasks {
		if index, isReady := c.receiveSignal(); isReady {
			s.wakeTask(c, index)
		}
	}
}

func (c *coroutine) receiveSignal() (index int, isReady bool) {
	for offset := 0; offset < len(c.signals) && c.isWaiting; offset++ {
		index = (c.firstSignal + offset) % len(c.signals)
		select {
		case <-c.signals[index]:
			return index, true
		default:
		}
	}
	return 0, false
}

func (s *Scheduler) wakeTask(c *coroutine, result int) {
	c.isWaiting, c.result = false, result
	s.process.Schedule(s.GetResumeDelay(), func() { s.resumeTask(c) })
}

func (s *Scheduler) resumeTask(c *coroutine) {
	s.current = c
	defer func() { s.current = nil }()
	if _, isRunning := c.resume(); !isRunning {
		s.tasks = slices.DeleteFunc(s.tasks, func(other *coroutine) bool { return other == c })
	}
}

// Finish kills the process, and runs shutdown and its other tasks to their ends, without
// waiting for any timeout. It is for freeing their resources once the world has stopped.
func (s *Scheduler) Finish(shutdown func()) {
	s.process.Kill()
	s.Go(shutdown)
	for hasResumed := true; hasResumed; {
		hasResumed = false
		for _, c := range slices.Clone(s.tasks) {
			if index, isReady := c.receiveSignal(); isReady {
				c.result = index
			} else if c.isWaiting && c.timeout == task.Forever {
				continue
			} else if c.isWaiting {
				c.result, s.skippedTime = task.TimedOut, s.skippedTime+max(c.timeout, 0)
			}
			c.isWaiting, hasResumed = false, true
			s.resumeTask(c)
		}
	}
}

// WrapEnv returns env, which is that of the process, with the work of Go as a task.
func (s *Scheduler) WrapEnv(env rpc.Env) rpc.Env { return taskEnv{env, s} }

type taskEnv struct {
	rpc.Env
	scheduler *Scheduler
}

// Go implements rpc.Env.
func (e taskEnv) Go(work, done func()) {
	e.scheduler.Go(func() {
		work()
		e.scheduler.process.Schedule(e.scheduler.GetResumeDelay(), done)
	})
}

// Do implements rpc.Env. A task first waits for the duration of some work, such as the commit that it is about to publish.
func (e taskEnv) Do(callback func()) {
	if e.scheduler.current != nil {
		e.scheduler.Wait(e.scheduler.process.GetWorkDuration())
	}
	e.Env.Do(callback)
}
