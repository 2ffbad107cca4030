package changelog

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

func TestDirectorySelectsExactlyTheSubscribedRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		// Few distinct slots make chains long, and groups partly subscribed.
		slotRange := 1 << (2 + random.IntN(13))
		var slots slotSet
		isSubscribed := map[keyspace.Slot]bool{}
		for range 1 + random.IntN(2*maxIndexedGroups) {
			slot := keyspace.Slot(random.IntN(slotRange))
			slots.add(slot)
			isSubscribed[slot] = true
		}
		entry := &cachedEntry{command: command{kind: commandRecords, count: 1 + random.Uint32N(4*minIndexedRecords)}}
		skippedCount := random.IntN(2) * random.IntN(int(entry.count))
		var expected []byte
		for index := range int(entry.count) {
			record := keyspace.Record{Index: keyspace.Index(index + 1), Slot: keyspace.Slot(random.IntN(slotRange))}
			record.Kind, record.Value = keyspace.KindValue, make([]byte, random.IntN(20))
			if entry.payload = wire.AppendRecord(entry.payload, &record); index >= skippedCount && isSubscribed[record.Slot] {
				expected = wire.AppendRecord(expected, &record)
			}
		}
		requireNoError(t, entry.buildDirectory())
		if selected := entry.appendRecords(nil, &slots, skippedCount); !bytes.Equal(selected, expected) {
			t.Fatalf("%d groups select %d bytes of %d records, which differ from the expected %d bytes", len(slots.groups), len(selected), entry.count, len(expected))
		}
	}
}

func TestLiveFrameRateIsBoundedWithManySubscriptions(t *testing.T) {
	const consumerCount, duration = 135, time.Second
	c := startCluster(t, nil)
	var consumers []*testConsumer
	for range consumerCount {
		consumers = append(consumers, c.startConsumer(0))
		consumers[len(consumers)-1].subscribe(0, listPartitions(1))
	}
	rpc.Repeat(c.origin.process, time.Millisecond, func() { c.origin.writeRecords(1) })
	c.Run(duration)
	limit := int(duration/(consumerCount*deliveryIntervalPerSubscription)) + 2
	if first := consumers[0]; first.frameCount > limit || first.through < 900 {
		t.Fatalf("frameCount = %d through %d, expected at most %d frames and 900 records or more", first.frameCount, first.through, limit)
	}
}
