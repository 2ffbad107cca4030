package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
)

// BenchmarkDiscardFamily times the discard of a family without entries, and of a third of all entries. Run it with -benchtime 1x.
func BenchmarkDiscardFamily(b *testing.B) {
	n := startBulkNode(b)
	for familyIndex, valueSize := range []int{32, 16, 256} {
		entry := keyspace.Entry{Kind: keyspace.KindValue, Version: dataset.BaseVersion, Value: make([]byte, valueSize)}
		for item := range *bulkItemCount {
			entry.Key = dataset.AppendKey(entry.Key[:0], familyIndex, item)
			n.partitions.InstallRecord(n.partitions.locateKey(entry.Key), keyspace.HashKey(entry.Key), &entry, 0)
		}
	}
	b.ReportMetric(float64(n.partitions.store.GetStats().EntryCount), "entries")
	for _, family := range []string{"empty", "price"} {
		startedAt := time.Now()
		for index := range n.partitions.byID {
			n.partitions.store.DiscardFamily([]byte(family), dataset.BaseVersion+1)
			n.partitions.discardFamily(&n.partitions.byID[index], &keyspace.Record{Entry: keyspace.Entry{Key: []byte(family), Version: dataset.BaseVersion + 1}, Index: 1})
		}
		b.ReportMetric(time.Since(startedAt).Seconds(), "s/"+family)
		stepCount := 1
		for cursor := new(store.SweepCursor); n.partitions.store.SweepDiscarded(cursor, func([]byte, keyspace.Version, store.Rank) bool { return true }); {
			stepCount++
		}
		b.ReportMetric(time.Since(startedAt).Seconds()*1000/float64(stepCount), "ms/"+family+"-sweep-step")
	}
}
