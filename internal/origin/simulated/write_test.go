package simulated

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/verify/testsize"
)

func TestWriteIsAcknowledgedOnlyWhenSequenced(t *testing.T) {
	h := startHarness(t, nil)
	h.log.commitDelay = 300 * time.Millisecond
	c := h.startClient()
	reply := c.writeKey("price:{1}", []byte("a"))
	if len(h.records) != 1 || reply.WrittenAt != h.log.head || reply.Version != h.records[0].Version || reply.Version <= 1 {
		t.Fatalf("reply is %+v with records %+v, expected the one record's offset and a version above 1", reply, h.records)
	}
}

func TestDeleteReportsExisted(t *testing.T) {
	c := startHarness(t, nil).startClient()
	c.writeKey("written", []byte{})
	c.writeKey("stock:{2}", nil)
	// These are sent in one turn, so they are one commit.
	writes := []struct {
		key             string
		value           []byte
		expectedExisted bool
	}{
		{"price:{1}", nil, true}, {"price:{1}", nil, false}, {"price:{100}", nil, false}, {"written", nil, true},
		{"stock:{2}", nil, false}, {"new", []byte("a"), false}, {"new", nil, true}, {"new", nil, false},
		{"new", []byte("b"), false}, {"new", nil, true},
	}
	firstID := c.lastID + 1
	for _, write := range writes {
		c.sendWrite(write.key, write.value)
	}
	var previous keyspace.Version
	for index, write := range writes {
		reply := c.waitForWrite(firstID+uint64(index), wire.WriteSequenced)
		if reply.Existed != write.expectedExisted || reply.Version <= previous {
			t.Errorf("write %d got %+v, expected Existed %v and a version above %d", index, reply, write.expectedExisted, previous)
		}
		previous = reply.Version
	}
}

func TestRecordKindsFollowInlineLimit(t *testing.T) {
	values := [][]byte{{}, []byte("four"), []byte("five!"), nil}
	for inlineLimit, expectedKinds := range map[int][]keyspace.Kind{
		4: {keyspace.KindValue, keyspace.KindValue, keyspace.KindInvalidated, keyspace.KindAbsent},
		0: {keyspace.KindInvalidated, keyspace.KindInvalidated, keyspace.KindInvalidated, keyspace.KindInvalidated},
	} {
		h := startHarness(t, func(options *host.Options) { options.InlineLimit = inlineLimit })
		c := h.startClient()
		for index, value := range values {
			c.writeKey("key", value)
			if expectedKinds[index] != keyspace.KindValue {
				value = nil
			}
			if record := h.records[index]; record.Kind != expectedKinds[index] || !bytes.Equal(record.Value, value) {
				t.Errorf("inline limit %d: record %d is %+v, expected kind %d", inlineLimit, index, record, expectedKinds[index])
			}
		}
	}
}

func TestPublishSizeIsBounded(t *testing.T) {
	h := startHarness(t, func(options *host.Options) { options.InlineLimit = keyspace.MaxValueBytes })
	c := h.startClient()
	value := make([]byte, 400<<10)
	for range 20 {
		c.sendWrite("large", value)
	}
	c.waitForWrite(c.lastID, wire.WriteSequenced)
	if limit := 1<<20 + len(value); len(h.records) != 20 || h.log.maxPublishBytes > limit {
		t.Fatalf("%d records in publishes of up to %d bytes, expected 20 and at most %d", len(h.records), h.log.maxPublishBytes, limit)
	}
}

func TestOversizedWriteIsRefused(t *testing.T) {
	c := startHarness(t, nil).startClient()
	for _, id := range []uint64{
		c.sendWrite(strings.Repeat("k", keyspace.MaxKeyBytes+1), nil), c.sendWrite("key", make([]byte, keyspace.MaxValueBytes+1)),
	} {
		if reply := c.waitForWrite(id, wire.WriteRefused); !strings.Contains(reply.Reason, "exceeds the limit") {
			t.Errorf("reason is %q, expected the limit", reply.Reason)
		}
	}
}

func TestFullBacklogRefusesWithoutApplying(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct{ writeCount, valueBytes int }{{40_000, 1}, {70, keyspace.MaxValueBytes}} {
		h := startHarness(t, nil)
		c := h.startClient()
		value := make([]byte, test.valueBytes)
		for range test.writeCount {
			c.sendWrite("key", value)
		}
		h.waitUntil(time.Second, "every reply", func() bool { return len(c.writeReplies) == test.writeCount })
		refusedCount := 0
		for _, reply := range c.writeReplies {
			if reply.Status == wire.WriteRefused && reply.RetryAfter > 0 {
				refusedCount++
			}
		}
		c.writeKey("after", nil)
		if refusedCount == 0 || len(h.records) != test.writeCount-refusedCount+1 {
			t.Errorf("%+v: %d refusals and %d records, expected some refusals, none with a record", test, refusedCount, len(h.records))
		}
	}
}

func TestShortElectionDelaysWrites(t *testing.T) {
	for name, stopLeader := range map[string]func(*harness){
		"killed": func(h *harness) { h.replicaProcesses[0].Kill() },
		"paused": func(h *harness) { h.replicaProcesses[0].Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, nil)
			c := h.startClient()
			for step := range 200 {
				switch step {
				case 20:
					stopLeader(h)
					h.log.setLeader(nil)
				case 90:
					h.log.setLeader(h.replicas[1])
				case 150:
					h.replicaProcesses[0].Resume()
				}
				c.sendWrite(fmt.Sprint("key", step), []byte("a"))
				h.world.Run(10 * time.Millisecond)
			}
			for id := range c.lastID {
				c.waitForWrite(id+1, wire.WriteSequenced)
			}
			if len(h.records) != 200 {
				t.Fatalf("log has %d records, expected 200", len(h.records))
			}
		})
	}
}

func TestLongElectionRefusesWrites(t *testing.T) {
	h := startHarness(t, nil)
	c := h.startClient()
	h.replicaProcesses[0].Pause()
	h.log.setLeader(nil)
	h.world.Run(1300 * time.Millisecond)
	if reply := c.waitForWrite(c.sendWrite("key", nil), wire.WriteRefused); !strings.Contains(reply.Reason, "no leader") {
		t.Fatalf("reason is %q, expected no leader", reply.Reason)
	}
	h.log.setLeader(h.replicas[2])
	h.world.Run(50 * time.Millisecond)
	if reply := c.writeKey("key", nil); reply.WrittenAt.Index != 1 {
		t.Fatalf("write is at %v, expected index 1", reply.WrittenAt)
	}
}

func TestDroppedPublishIsSentAgain(t *testing.T) {
	h := startHarness(t, nil)
	c := h.startClient()
	h.log.setLeader(h.replicas[1])
	h.world.Run(200 * time.Millisecond)
	h.log.dropCount = 1
	c.writeKey("last in the pipeline", nil)

	h.log.dropCount, h.log.publishCount = 1, 0
	const writeCount = 100
	for range writeCount {
		c.sendWrite("followed by others", nil)
		h.world.Run(2 * time.Millisecond)
	}
	c.waitForWrite(c.lastID, wire.WriteSequenced)
	if h.log.publishCount > 2*writeCount {
		t.Fatalf("%d writes took %d publishes, expected each to be sent at most twice", writeCount, h.log.publishCount)
	}
}
