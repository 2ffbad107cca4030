package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// evictAll empties the store, as eviction may at any time.
func (n *testNode) evictAll() {
	for partition := range keyspace.Partition(testPartitionCount) {
		n.partitions.store.Drop(partition)
	}
}

func TestLateFillIsRejected(t *testing.T) {
	for name, test := range map[string]struct {
		exists bool
		value  []byte
	}{"overwrite": {true, []byte("v2")}, "delete": {true, nil}, "create": {false, []byte("v1")}} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 1)
			f.backend.isPlain, f.backend.originLatency = true, 400*time.Millisecond
			if test.exists {
				f.write(priceKey)
			}
			f.run(time.Second)
			owner := f.nodes["r0-0"]
			var calls []*call
			for range 1000 {
				calls = append(calls, owner.get(priceKey))
			}
			f.run(50 * time.Millisecond)
			version := f.backend.commit(priceKey, test.value).Version
			for _, c := range calls {
				if test.value == nil {
					c.expectAbsent(version)
				} else {
					c.expectValue(version, false)
				}
			}
			f.expectCounter(owner.metrics.fillsRejectedByFence, 1)
			f.expectOriginReads(2)
		})
	}
}

func TestWriteAcknowledgementRaisesFence(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	f.run(time.Second)
	f.backend.originLatency, f.backend.withoutRecords = 400*time.Millisecond, []string{"r0-0"}
	node := f.nodes["r0-1"]
	node.start(frontend.Request{Key: []byte(priceKey)})
	f.run(50 * time.Millisecond)
	node.setPrice().expectStatus(frontend.StatusOK)
	node.get(priceKey).expectNotReplaced()
	f.run(time.Second)
	f.expectCounter(node.metrics.fillsRejectedByFence, 1)
}

func TestConstantlyInvalidatedKeyDoesNotStarve(t *testing.T) {
	f := startFleet(t, 3)
	f.backend.isPlain = true
	var calls []*call
	for index := range 3000 {
		f.write(priceKey)
		if index%10 == 0 {
			calls = append(calls, f.nodes["r1-0"].get(priceKey))
		}
		f.run(time.Millisecond)
	}
	for _, c := range calls {
		if c.expectStatus(frontend.StatusOK); c.latency > 250*time.Millisecond {
			t.Fatalf("latency = %v, expected at most 250ms", c.latency)
		}
	}
}

func TestHeldInvalidationIsNotHiddenFromStrictRead(t *testing.T) {
	f := startFleet(t, 1)
	f.backend.isPlain, f.backend.originLatency = true, 200*time.Millisecond
	f.write(priceKey)
	f.run(time.Second)
	owner := f.nodes["r0-0"]
	plain := owner.get(priceKey)
	f.run(50 * time.Millisecond)
	f.write(priceKey)
	strict := owner.start(frontend.Request{Key: []byte(priceKey), IsStrict: true})
	plain.expectValue(1, false)
	strict.expectValue(2, false)
}

func TestRecordBelowFloorCreatesNoEntry(t *testing.T) {
	f := startFleet(t, 1)
	owner := f.nodes["r0-0"]
	f.backend.withoutRecords = []string{"r0-0"}
	f.write(priceKey)
	delivered := f.backend.records
	owner.setPrice().expectStatus(frontend.StatusOK)
	owner.evictAll()
	all := f.backend.records
	f.backend.records, f.backend.withoutRecords, f.backend.withoutHeads = delivered, nil, []string{"r0-0"}
	f.run(10 * time.Millisecond) // delivers version 1 alone
	f.backend.records, f.backend.withoutRecords = all, []string{"r0-0"}
	owner.get(priceKey).expectNotReplaced()
}

func TestLaggingPeerCannotTakeNodeBackwards(t *testing.T) {
	for name, forget := range map[string]func(f *testFleet){
		"eviction":  func(f *testFleet) { f.nodes["r0-0"].evictAll() },
		"restart":   func(f *testFleet) { f.startNode("r0-0", vfs.NewMem()) },
		"new owner": func(f *testFleet) { f.assign(1, placement.NoNode) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 2)
			f.write(priceKey)
			f.run(time.Second)
			f.backend.withoutRecords = []string{"r1-0"}
			f.write(priceKey)
			f.run(10 * time.Millisecond)
			f.nodes["r0-0"].get(priceKey).expectFresh(2, frontend.SourceLocal)
			forget(f)
			f.run(10 * time.Millisecond)
			f.nodes["r0-0"].get(priceKey).expectNotReplaced()
		})
	}
}

func TestFillFromBeforeGapIsNotCovered(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	f.run(time.Second)
	f.backend.originLatency = 500 * time.Millisecond
	owner := f.nodes["r0-0"]
	early := owner.get(priceKey)
	f.run(10 * time.Millisecond)
	f.write(priceKey)
	f.backend.trimPoint = f.backend.getHead().Index
	early.wait()
	f.run(2 * time.Second)
	owner.get(priceKey).expectValue(2, false)
}

// After a pause, the end of a connection or a refusal can precede the fill's timer.
func TestFillThatEndsWithoutAValueAfterAPauseIsCounted(t *testing.T) {
	for name, endFetch := range map[string]func(*testFleet, *testNode){
		"closed connection": func(_ *testFleet, owner *testNode) {
			for _, admission := range owner.admissions {
				owner.fills.AbandonFetches(admission)
			}
		},
		"refusal": func(f *testFleet, owner *testNode) {
			owner.fills.HandleReply(&wire.FetchReply{ID: f.backend.lastFetch.ID, Status: wire.FetchRefused, Reason: frontend.ReasonOverBudget})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 1)
			f.writeUnseen(priceKey)
			f.backend.originLatency = 500 * time.Millisecond
			owner := f.nodes["r0-0"]
			f.run(time.Second)
			owner.get(priceKey)
			f.run(10 * time.Millisecond)
			owner.process.Pause()
			f.run(90 * time.Second)
			endFetch(f, owner)
			owner.process.Resume()
			f.run(time.Second)
			f.expectCounter(owner.metrics.fillsExpired, 1)
		})
	}
}

func TestFillThatOutlastsPauseIsCounted(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	f.backend.originLatency = 500 * time.Millisecond
	owner := f.nodes["r0-0"]
	f.run(time.Second)
	owner.get(priceKey)
	f.run(10 * time.Millisecond)
	owner.process.Pause()
	f.backend.withoutRecords = []string{"r0-0"}
	f.writeUnseen(priceKey)
	f.run(90 * time.Second)
	owner.process.Resume()
	owner.get(priceKey).expectNotReplaced()
	f.expectCounter(owner.metrics.fillsExpired, 1)
}
