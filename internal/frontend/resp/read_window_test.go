package resp

import (
	"strings"
	"sync/atomic"
	"testing"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
)

func startProxyFixture(t *testing.T, maxPendingReads int) *fixture {
	f := startFixture(t, 256<<20, disableShedding, func(options *Options) { options.MaxPendingReads = maxPendingReads })
	f.node.SetHolding(true)
	return f
}

func TestPipelinesWaitForTheProxysPendingReads(t *testing.T) {
	const maxPendingReads, commandCount, keyCount = 400, 20, 20
	f := startProxyFixture(t, maxPendingReads)
	clients := []*testClient{f.connect(), f.connect()}
	for _, client := range clients {
		client.sendRaw(strings.Repeat("MGET "+strings.Join(makeKeys(keyCount), " ")+"\r\n", commandCount))
	}
	for range len(clients) * commandCount {
		requests := f.node.TakeHeld(t, keyCount)
		if count := keyCount + f.node.GetHeldCount(); count > maxPendingReads/2 {
			t.Errorf("pending read count = %d, expected at most %d", count, maxPendingReads/2)
		}
		f.node.Complete(requests...)
	}
	for index := range len(clients) * commandCount {
		clients[index%len(clients)].expect("[nil ... nil]")
	}
	waitUntil(t, "the server counts no pending read", func() bool { return f.server.pendingReadCount.Load() == 0 })
}

func TestReadWindowFollowsEachFamilysValueSize(t *testing.T) {
	var sizes valueSizes
	window := readWindow{maxKeyCount: 1 << 20, totalKeyCount: new(atomic.Int64)}
	source := frontend.SourceLocal
	// countAdmitted fills the window with reads of key, and then ends them with values of valueBytes.
	countAdmitted := func(key string, valueBytes int) int {
		var operations []*operation
		for window.hasRoom(1) {
			operations = append(operations, &operation{request: frontend.Request{Key: []byte(key)}})
			window.addRead(operations[len(operations)-1], &sizes)
		}
		for _, o := range operations {
			o.result.Status, o.result.Source, o.valueBytes = frontend.StatusOK, source, valueBytes
			window.removeRead(o, &sizes)
		}
		return len(operations)
	}
	for index, step := range []struct {
		key                            string
		valueBytes, minCount, maxCount int
	}{
		{"price:1", 100, 128, 128}, {"price:1", 100, 20_000, 50_000}, {"catalog:1", 1 << 20, 128, 128}, {"catalog:1", 1 << 20, 4, 4}, {"price:1", 100, 20_000, 50_000},
	} {
		if count := countAdmitted(step.key, step.valueBytes); count < step.minCount || count > step.maxCount {
			t.Errorf("step %d: %d reads of %s were admitted, expected %d to %d", index, count, step.key, step.minCount, step.maxCount)
		}
	}
	for index, expected := range []int{4, 32, 32, 4} {
		if source = frontend.SourceOrigin; index >= 2 {
			source = frontend.SourceLocal
		}
		if count := countAdmitted("catalog:1", 1<<20); count != expected {
			t.Errorf("round %d of two of misses and two of hits: %d reads were admitted, expected %d", index, count, expected)
		}
	}
}

func TestReadsWithoutResultsDelayLaterCommandsOnlyBriefly(t *testing.T) {
	f, keys := startProxyFixture(t, 1<<20), makeKeys(500)
	client := f.connect()
	client.sendRaw("GET " + strings.Join(keys, "\r\nGET ") + "\r\n")
	requests := f.node.TakeHeld(t, len(keys))
	const windowCount = maxWindowBytes / unknownValueBytes
	if delay := requests[windowCount].ReceivedAt.Sub(requests[windowCount-1].ReceivedAt); delay < flow.LatencyTarget {
		t.Errorf("the timeout of the first read past the window starts %v after the previous one's, expected at least %v", delay, flow.LatencyTarget)
	}
	f.node.Complete(requests...)
	for range keys {
		client.expect("nil")
	}
}
