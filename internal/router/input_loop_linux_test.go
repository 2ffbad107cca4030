package router

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/verify/testsize"
)

const wideNodeCount = 256

// wideFixture is a driver with TCP links to wideNodeCount nodes, all of which are one mock.
type wideFixture struct {
	*Driver
	// first runs all pages.
	first             *Executor
	t                 *testing.T
	now, pendingCount atomic.Int64
	// Without hasRealClock, the router's clock is now, so the demand that it sees does not depend on the machine's speed.
	hasRealClock bool
	// addsDemand makes each outcome exceed the router's message limit.
	addsDemand atomic.Bool
}

// undelayedStream keeps the mock from shedding on a loaded machine.
type undelayedStream struct{ multiplex.Stream }

func (undelayedStream) GetQueueDelay() time.Duration { return 0 }

func startWideFixture(t *testing.T, hasRealClock bool) *wideFixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node, bufferLimit, logger := frontendtest.NewNode(wire.Member{Region: "r0"}), frontend.NewBufferLimit(64<<20), slog.New(slog.DiscardHandler)
	nativeServer := native.NewServer(node, bufferLimit, logger)
	adoptStream := func(ctx context.Context, stream multiplex.Stream, grant *auth.Grant, version int) multiplex.Handler {
		return nativeServer.Adopt(ctx, undelayedStream{stream}, grant, version)
	}
	server := resp.NewServer(resp.Options{Node: node, BufferLimit: bufferLimit, Logger: logger, Registerer: prometheus.NewRegistry(), AdoptNative: adoptStream})
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go func() { _ = server.Serve(ctx, listener) }()
	placementMap := &placement.Map{Epoch: 1, PartitionCount: wideNodeCount, Regions: []placement.Region{{Name: "r0"}}}
	for index := range wideNodeCount {
		placementMap.Nodes = append(placementMap.Nodes, placement.Node{Member: wire.Member{RPCAddr: fmt.Sprint(index), Region: "r0", RESPAddr: listener.Addr().String()}})
		placementMap.Regions[0].Owners = append(placementMap.Regions[0].Owners, placement.NodeIndex(index))
		node.Put(fmt.Sprint(index), fmt.Sprint(index))
	}
	f := &wideFixture{t: t, hasRealClock: hasRealClock}
	f.now.Store(int64(clock.Now()))
	var options DriverOptions
	if !hasRealClock {
		options.Now = func() clock.Instant { return clock.Instant(f.now.Load()) }
	}
	f.Driver = NewDriver(Config{Region: "r0", Timeout: time.Minute}, options)
	f.first = f.Executors[0]
	t.Cleanup(f.Close)
	f.Do(func(now clock.Instant) { f.Router.SetPlacement(now, placementMap) })
	for readyCount := 0; readyCount < wideNodeCount; f.advanceTime(time.Millisecond) {
		f.Do(func(clock.Instant) { readyCount = f.Router.GetStatistics().ReadyLinkCount })
	}
	return f
}

// checkedRead expects the key as its value.
type checkedRead struct {
	Operation
	fixture *wideFixture
}

func (r *checkedRead) HandleOutcome(outcome *Outcome) {
	if isClosed := r.fixture.first.topology.isClosed && errors.Is(outcome.Cause, ErrClosed); !isClosed && string(outcome.Value) != string(r.Key) {
		r.fixture.t.Errorf("outcome for %s = %+v, expected the key as its value", r.Key, outcome)
	}
	if r.fixture.addsDemand.Load() {
		for m := r.fixture.Router.lockMonitor(outcome.ReceivedAt); !m.schedule.IsLimitExceeded(m.now); {
			m.schedule.ChargeMessages(m.now, 1)
		}
		r.fixture.Router.unlockMonitor()
	}
	r.fixture.pendingCount.Add(-1)
}

func (f *wideFixture) postPage() {
	f.pendingCount.Add(wideNodeCount)
	f.first.Post(&Task{Run: func(now clock.Instant) {
		for index := range wideNodeCount {
			read := &checkedRead{Operation: Operation{Key: fmt.Append(nil, index)}, fixture: f}
			read.Handler = read
			f.first.Submit(now, &read.Operation)
		}
	}})
}

// advanceTime returns after a posted task has run at the new time.
func (f *wideFixture) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	f.now.Add(int64(duration))
	f.first.PostAndWait(func(clock.Instant) {})
}

// repeatUntil runs step until isMet.
func (f *wideFixture) repeatUntil(description string, isMet func() bool, step func()) {
	for deadline := time.Now().Add(time.Minute); !isMet(); step() {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout while waiting until %s, with %d pending reads", description, f.pendingCount.Load())
		}
	}
}

func (f *wideFixture) loadUntilPolled() {
	const maxPendingCount = 16 * wideNodeCount
	defer f.addsDemand.Store(false)
	startedAt := time.Now()
	f.repeatUntil("the input loop polls", f.first.isPolled.Load, func() {
		f.postPage()
		if f.hasRealClock {
			// A slow machine cannot post pages at the rate from which the router polls.
			f.addsDemand.Store(time.Since(startedAt) > 5*roundDetectionPeriod)
			time.Sleep(5 * time.Millisecond)
			return
		}
		f.advanceTime(5 * time.Millisecond)
		f.repeatUntil("the nodes catch up", func() bool { return f.pendingCount.Load() < maxPendingCount }, func() { time.Sleep(time.Millisecond) })
	})
}

// waitForOutcomes posts nothing, which would run a lost task.
func (f *wideFixture) waitForOutcomes() {
	f.repeatUntil("all reads have ended", func() bool { return f.pendingCount.Load() == 0 }, func() {
		time.Sleep(time.Millisecond)
		f.now.Add(int64(time.Millisecond))
	})
}

func TestNoTaskIsLostWhenPollingStartsOrEnds(t *testing.T) {
	testsize.SkipIfShort(t)
	for name, hasRealClock := range map[string]bool{"real clock and unbounded queue": true, "manual clock": false} {
		t.Run(name, func(t *testing.T) { startWideFixture(t, hasRealClock).checkPollingTransitions() })
	}
}

func (f *wideFixture) checkPollingTransitions() {
	for range 3 {
		f.loadUntilPolled()
		f.postPage()
		// Tasks are posted without a pause, so that one coincides with the end of polling.
		for advancedAt := time.Now(); f.first.isPolled.Load(); f.first.PostAndWait(func(clock.Instant) {}) {
			if time.Since(advancedAt) >= time.Millisecond {
				f.now.Add(int64(time.Millisecond))
				advancedAt = time.Now()
			}
		}
		f.postPage()
		f.waitForOutcomes()
	}
	f.loadUntilPolled()
	f.postPage()
	f.Close()
	f.postPage()
	f.waitForOutcomes()
}
