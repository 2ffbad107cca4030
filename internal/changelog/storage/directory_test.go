package storage

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

func TestDirectorySelectsExactlyTheSubscribedRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		// Few distinct slots make chains long, and groups partly subscribed.
		slotRange := 1 << (2 + random.IntN(13))
		var slots SlotSet
		isSubscribed := map[keyspace.Slot]bool{}
		for range 1 + random.IntN(2*maxIndexedGroups) {
			slot := keyspace.Slot(random.IntN(slotRange))
			slots.Add(slot)
			isSubscribed[slot] = true
		}
		entry := &CachedEntry{Command: Command{Kind: CommandRecords, Count: 1 + random.Uint32N(4*minIndexedRecords)}}
		skippedCount := random.IntN(2) * random.IntN(int(entry.Count))
		var expected []byte
		for index := range int(entry.Count) {
			record := keyspace.Record{Index: keyspace.Index(index + 1), Slot: keyspace.Slot(random.IntN(slotRange))}
			record.Kind, record.Value = keyspace.KindValue, make([]byte, random.IntN(20))
			if entry.Payload = wire.AppendRecord(entry.Payload, &record); index >= skippedCount && isSubscribed[record.Slot] {
				expected = wire.AppendRecord(expected, &record)
			}
		}
		requireNoError(t, entry.BuildDirectory())
		if selected := entry.AppendRecords(nil, &slots, skippedCount); !bytes.Equal(selected, expected) {
			t.Fatalf("%d groups select %d bytes of %d records, which differ from the expected %d bytes", len(slots.groups), len(selected), entry.Count, len(expected))
		}
	}
}
