package rpc

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/fatal"
)

const (
	// dialTimeout includes the handshake. One that is abandoned on a busy peer must be computed again.
	dialTimeout = 3 * time.Second
	// DefaultMaxBufferedBytes is the default of Loop.MaxBufferedBytes.
	DefaultMaxBufferedBytes = 64 << 20
)

// DialFunc opens a byte stream to hostPort in region. It is the one place where
// a role's outgoing connections are made.
type DialFunc func(ctx context.Context, region, hostPort string) (net.Conn, error)

// Loop is the production Env. A turn is a critical section that runs on the
// goroutine that has the event, so no goroutine switch precedes a handler.
type Loop struct {
	// MaxBufferedBytes bounds each connection's unsent output. Set it before the first turn.
	MaxBufferedBytes int

	dial       DialFunc
	logger     *slog.Logger
	steps      *clock.StepDetector
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// requestMutex precedes mutex, so that any other turn waits for one turn of requests at most.
	requestMutex sync.Mutex
	// waitingCount turns wait for mutex.
	waitingCount atomic.Int64

	mutex     sync.Mutex // held during a turn; guards the fields below
	isClosed  bool
	now       clock.Instant
	random    *rand.Rand
	deferred  DeferQueue
	unflushed []*socket
	// batched holds the callbacks of DeferBatch until turnsBeforeBatch further turns have run.
	batched          DeferQueue
	turnsBeforeBatch int64
}

// NewLoop returns a running loop.
func NewLoop(dial DialFunc, logger *slog.Logger) *Loop {
	ctx, cancel := context.WithCancel(context.Background())
	return &Loop{
		MaxBufferedBytes: DefaultMaxBufferedBytes,
		dial:             dial, logger: logger, ctx: ctx, cancel: cancel,
		steps:  clock.NewStepDetector(clock.Now, clock.ReadWallOffset),
		random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
}

// Do implements Env. After Close it returns without running callback. A panic
// in a turn ends the process.
func (l *Loop) Do(callback func()) {
	defer fatal.ExitOnPanic()
	if !l.mutex.TryLock() {
		l.waitingCount.Add(1)
		l.mutex.Lock()
		l.waitingCount.Add(-1)
	}
	if !l.isClosed {
		l.steps.DetectStep()
		l.now = clock.Now()
		callback()
		l.finishTurn()
	}
	// Not deferred: after a panic, no other turn may see the broken state.
	l.mutex.Unlock()
}

// DoRequest implements Env.
func (l *Loop) DoRequest(callback func()) {
	l.requestMutex.Lock()
	defer l.requestMutex.Unlock()
	l.Do(callback)
}

func (l *Loop) finishTurn() {
	l.deferred.Run()
	for len(l.batched) > 0 && l.turnsBeforeBatch == 0 {
		l.deferred, l.batched = l.batched, l.deferred
		l.deferred.Run()
	}
	l.turnsBeforeBatch--
	for _, s := range l.unflushed {
		s.flush()
	}
	clear(l.unflushed)
	l.unflushed = l.unflushed[:0]
}

// Now implements Env.
func (l *Loop) Now() clock.Instant { return l.now }

// GetTurnDuration implements Env.
func (l *Loop) GetTurnDuration() time.Duration { return clock.Now().Sub(l.now) }

// GetStepDetector implements Env.
func (l *Loop) GetStepDetector() *clock.StepDetector { return l.steps }

// Random implements Env.
func (l *Loop) Random() *rand.Rand { return l.random }

// Defer implements Env.
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// DeferBatch implements Env.
func (l *Loop) DeferBatch(callback func()) {
	if len(l.batched) == 0 {
		l.turnsBeforeBatch = l.waitingCount.Load()
	}
	l.batched = append(l.batched, callback)
}

// RunParallel implements Env.
func (l *Loop) RunParallel(count int, task func(index int)) { RunOnGoroutines(count, task) }

// After implements Env.
func (l *Loop) After(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { l.Do(callback) })
}

// Go implements Env.
func (l *Loop) Go(work, done func()) {
	l.goroutines.Go(func() {
		work()
		l.Do(done)
	})
}

// Dial implements Env.
func (l *Loop) Dial(address Address, handler Handler) Conn {
	s := newSocket(l, handler)
	l.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, dialTimeout)
		stream, err := l.dial(ctx, address.Region, address.HostPort)
		cancel()
		if err == nil {
			err = s.run(stream)
		}
		s.reportFailure(err)
	})
	return s
}

// Serve passes the connections of listener to handler until listener is closed.
func (l *Loop) Serve(listener net.Listener, handler Handler) error {
	for {
		stream, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			l.logger.Warn("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		isStarted := false
		l.Do(func() {
			isStarted = true
			s := newSocket(l, handler)
			s.IsAccepted = true
			l.goroutines.Go(func() { s.reportFailure(s.run(stream)) })
		})
		if !isStarted {
			return stream.Close()
		}
	}
}

// GetContext returns a context that Close ends before it waits for work in progress.
func (l *Loop) GetContext() context.Context { return l.ctx }

// Close stops the turns, closes every connection and waits for work in progress.
func (l *Loop) Close() {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	l.cancel()
	l.goroutines.Wait()
}
