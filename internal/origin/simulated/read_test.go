package simulated

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/host"
)

func TestReadReturnsRowWithEvidence(t *testing.T) {
	c := startHarness(t, nil).startClient().joinShares(0, 1)
	written, deleted := c.writeKey("price:{1}", []byte("new")), c.writeKey("price:{2}", nil)
	c.writeKey("other", nil)
	baseValue, _ := testDataset.AppendValue(nil, []byte("price:{3}"))
	for key, expected := range map[string]wire.OriginReadReply{
		"price:{1}":  {Kind: keyspace.KindValue, Version: written.Version, Value: []byte("new"), Evidence: wire.Evidence{WrittenAt: 1}},
		"price:{2}":  {Kind: keyspace.KindAbsent, Version: deleted.Version, Value: []byte{}, Evidence: wire.Evidence{WrittenAt: 2}},
		"price:{3}":  {Kind: keyspace.KindValue, Version: 1, Value: baseValue},
		"price:{03}": {Kind: keyspace.KindAbsent, Value: []byte{}},
	} {
		reply := c.readKey(key)
		expected.ID, expected.Evidence.LogID, expected.Evidence.AsOf = reply.ID, testLogID, 3
		expected.Evidence.Age = min(reply.Evidence.Age, 101*time.Millisecond) // The epoch is confirmed every 100 ms.
		if !reflect.DeepEqual(reply, expected) {
			t.Errorf("read of %q is %+v, expected %+v", key, reply, expected)
		}
	}
}

func TestSlowReadReturnsRowOfItsArrival(t *testing.T) {
	h := startHarness(t, func(options *host.Options) { options.SlowShare, options.SlowLatency = 1, 500*time.Millisecond })
	c := h.startClient().joinShares(0, 1)
	id, sentAt := c.sendRead("price:{1}", 0), h.world.GetElapsed()
	h.world.Run(10 * time.Millisecond)
	c.writeKey("price:{1}", []byte("new"))
	reply := c.waitForRead(id)
	if elapsed := h.world.GetElapsed() - sentAt; reply.Version != 1 || reply.Evidence.AsOf != 0 || elapsed < 500*time.Millisecond {
		t.Fatalf("reply is %+v after %v, expected version 1 as of index 0 after 500ms", reply, elapsed)
	}
}

func TestReadWaitsUntilItsVersionIsSequenced(t *testing.T) {
	h := startHarness(t, nil)
	c := h.startClient().joinShares(0, 1)
	h.log.setLeader(nil)
	c.sendWrite("price:{1}", []byte("new"))
	h.world.Run(10 * time.Millisecond)
	if reply := c.readKey("price:{2}"); reply.Version != 1 {
		t.Fatalf("read of an unwritten key is %+v, expected version 1 without a leader", reply)
	}
	if reply := c.readKey("price:{1}"); reply.Kind != 0 || reply.Reason == "" {
		t.Fatalf("read of an unsequenced version is %+v, expected a refusal", reply)
	}
	id := c.sendRead("price:{1}", 0)
	h.world.Run(100 * time.Millisecond)
	h.log.setLeader(h.replicas[1])
	if reply := c.waitForRead(id); !bytes.Equal(reply.Value, []byte("new")) || len(h.records) != 1 {
		t.Fatalf("read is %+v with %d records, expected the sequenced value", reply, len(h.records))
	}
}

func TestReadOverBudgetOrWithoutShareIsRefusedAndAudited(t *testing.T) {
	h := startHarness(t, func(options *host.Options) { options.Budget = 2 })
	holder, other := h.startClient().joinShares(0, 2), h.startClient().joinShares(1, 2)
	for index, test := range []struct {
		sender          *client
		share           int
		expectedRefused bool
	}{{other, 0, true}, {h.startClient(), 0, true}, {holder, 2, true}, {holder, 0, false}, {other, 1, false}, {holder, 0, true}} {
		if reply := test.sender.waitForRead(test.sender.sendRead("price:{1}", test.share)); (reply.Kind == 0) != test.expectedRefused {
			t.Errorf("read %d got %+v, expected refused = %v", index, reply, test.expectedRefused)
		}
	}
	if report := h.origin.Audit.GetReport(0); report.ReadsTotal != 6 || report.RejectedTotal != 4 {
		t.Fatalf("audit is %+v, expected 6 reads and 4 rejections", report)
	}
}
