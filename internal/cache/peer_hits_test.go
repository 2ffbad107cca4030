package cache

import (
	"bytes"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// mockOutput implements rpc.Output.
type mockOutput struct {
	replies       []wire.FetchReply
	bufferedBytes int
}

func (r *mockOutput) Send(message wire.Message) {
	r.replies = append(r.replies, *message.(*wire.FetchReply))
}

func (r *mockOutput) GetBufferedBytes() int { return r.bufferedBytes }

func TestOnlyAnAcceptableHitIsAnsweredOutsideTheTurns(t *testing.T) {
	for _, test := range []struct {
		name          string
		edit          func(*wire.Fetch)
		bufferedBytes int
		delay         time.Duration
		expectedCount int
	}{
		{name: "hit", expectedCount: 1},
		{name: "miss", edit: func(fetch *wire.Fetch) { fetch.Key = []byte(catalogKey) }},
		{name: "later index", edit: func(fetch *wire.Fetch) { fetch.Required.Index++ }},
		{name: "other log", edit: func(fetch *wire.Fetch) { fetch.Required.LogID++ }},
		{name: "expired proof", delay: 2 * time.Second},
		{name: "unsent output", bufferedBytes: idlePeerBytes - 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := startFleet(t, 1)
			record := f.backend.commit(priceKey, []byte("12.50"))
			f.run(time.Second)
			node, output := f.nodes["r0-0"], &mockOutput{bufferedBytes: test.bufferedBytes}
			fetch := &wire.Fetch{ID: 7, Mode: wire.FetchLookup, Key: []byte(priceKey), Required: f.backend.getHead()}
			if test.edit != nil {
				test.edit(fetch)
			}
			node.process.Do(node.scheduleTick)
			remaining := node.AnswerFetches(node.process.Now().Add(test.delay), []wire.Message{fetch, &wire.Ping{}}, output)
			if len(output.replies) != test.expectedCount || len(remaining) != 2-test.expectedCount {
				t.Fatalf("%d replies and %d remaining messages, expected %d and %d", len(output.replies), len(remaining), test.expectedCount, 2-test.expectedCount)
			}
			for _, reply := range output.replies {
				if reply.ID != fetch.ID || reply.Version != record.Version || !bytes.Equal(reply.Value, record.Value) || reply.Evidence.WrittenAt < record.Index {
					t.Fatalf("the reply is %+v, expected ID %d and %+v", reply, fetch.ID, record)
				}
			}
		})
	}
}

// runOnBothFetchPaths runs test on a fleet that answers other nodes' hits outside its turns, and on one that answers them in turns.
func runOnBothFetchPaths(t *testing.T, regionCount int, test func(*testFleet)) {
	for name, isOutsideTurns := range map[string]bool{"outside turns": true, "in turns": false} {
		t.Run(name, func(t *testing.T) {
			f := startFleetWithProduct(t, regionCount)
			f.world.OnDeliver = func(_, to rpc.Address, _ []byte, message wire.Message) {
				if _, isFetch := message.(*wire.Fetch); isFetch && to != backendAddress {
					f.nodes[to.HostPort].scheduleTick()
					f.nodes[to.HostPort].isTickScheduled.Store(isOutsideTurns)
				}
			}
			test(f)
		})
	}
}
