package router

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/placement"
)

const wideNodeCount = 256

// wideFixture is a driver with TCP links to wideNodeCount nodes, all of which are one mock.
type wideFixture struct {
	*Driver
	t       *testing.T
	pending sync.WaitGroup
}

func startWideFixture(t *testing.T) *wideFixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node, budget, logger := frontendtest.NewNode(wire.Member{Region: "r0"}), frontend.NewBufferBudget(64<<20), slog.New(slog.DiscardHandler)
	server := resp.NewServer(resp.Options{Node: node, Budget: budget, Logger: logger, Registerer: prometheus.NewRegistry(), AdoptNative: native.NewServer(node, budget, logger).Adopt})
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go func() { _ = server.Serve(ctx, listener) }()
	placementMap := &placement.Map{Epoch: 1, PartitionCount: wideNodeCount, Regions: []placement.Region{{Name: "r0"}}}
	for index := range wideNodeCount {
		placementMap.Nodes = append(placementMap.Nodes, placement.Node{Member: wire.Member{RPCAddr: fmt.Sprint(index), Region: "r0", RESPAddr: listener.Addr().String()}})
		placementMap.Regions[0].Owners = append(placementMap.Regions[0].Owners, placement.NodeIndex(index))
		node.Put(fmt.Sprint(index), fmt.Sprint(index))
	}
	f := &wideFixture{Driver: NewDriver(Config{Region: "r0", Timeout: time.Minute}, DriverOptions{}), t: t}
	t.Cleanup(f.Close)
	f.Do(func(now clock.Instant) { f.Router.SetPlacement(now, placementMap) })
	for readyCount := 0; readyCount < wideNodeCount; time.Sleep(time.Millisecond) {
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
	if isClosed := r.fixture.Router.isClosed && errors.Is(outcome.Cause, ErrClosed); !isClosed && string(outcome.Value) != string(r.Key) {
		r.fixture.t.Errorf("outcome for %s = %+v, expected the key as its value", r.Key, outcome)
	}
	r.fixture.pending.Done()
}

func (f *wideFixture) postPage() {
	f.pending.Add(wideNodeCount)
	f.Post(&Task{Run: func(now clock.Instant) {
		for index := range wideNodeCount {
			read := &checkedRead{Operation: Operation{Key: fmt.Append(nil, index)}, fixture: f}
			read.Handler = read
			f.Router.Submit(now, &read.Operation)
		}
	}})
}

func (f *wideFixture) loadUntilPolled() {
	for deadline := time.Now().Add(time.Minute); !f.isPolled.Load(); time.Sleep(5 * time.Millisecond) {
		if f.postPage(); time.Now().After(deadline) {
			f.t.Fatal("the input loop does not poll after a minute of rounds")
		}
	}
}

func TestNoTaskIsLostWhenPollingStartsOrEnds(t *testing.T) {
	f := startWideFixture(t)
	for range 3 {
		f.loadUntilPolled()
		f.postPage()
		for f.isPolled.Load() {
			f.PostAndWait(func(clock.Instant) {})
		}
		f.postPage()
		f.pending.Wait()
	}
	f.loadUntilPolled()
	f.postPage()
	f.Close()
	f.postPage()
	f.pending.Wait()
}
