package store

import (
	"slices"
	"testing"
	"time"
)

// measureAccesses reports the time per key of a first and a second pass of uniform reads, and of overwrites.
func measureAccesses(b *testing.B, s *testStore, requests []Lookup) {
	buffer, lookups := make([]byte, 0, 64<<10), make([]Lookup, batchSize)
	read := func(batch []Lookup) { readBatch(b, s, lookups[:copy(lookups, batch)], buffer) }
	overwrite := func(batch []Lookup) {
		s.Prefetch(batch)
		for index := range batch {
			putLookup(s, &batch[index], benchmarkVersion+1, PutUpdate)
		}
	}
	for _, pass := range []struct {
		unit string
		run  func([]Lookup)
	}{{"first-read-ns/key", read}, {"read-ns/key", read}, {"overwrite-ns/key", overwrite}} {
		startedAt := time.Now()
		for batch := range slices.Chunk(requests, batchSize) {
			pass.run(batch)
		}
		b.ReportMetric(float64(time.Since(startedAt))/float64(len(requests)), pass.unit)
	}
}

// reportTime reports the time of step, in milliseconds.
func reportTime(b *testing.B, name string, step func()) {
	startedAt := time.Now()
	step()
	b.ReportMetric(time.Since(startedAt).Seconds()*1000, name+"-ms")
}

// BenchmarkBacking compares the kinds of memory that can hold a Store. Run it with -benchtime 1x.
func BenchmarkBacking(b *testing.B) {
	limit, requests := int64(*benchmarkEntryCount)*200, makeRequests(drawUniform)
	b.Run("anonymous", func(b *testing.B) {
		s := newTestStore(b, limit, benchmarkPartitionCount)
		reportTime(b, "fill", func() { fillWithDataSet(s) })
		measureAccesses(b, s, requests)
	})
	b.Run("adopted", func(b *testing.B) {
		options := makeSharedOptions(b, limit, benchmarkPartitionCount, 1)
		s := newSegmentedStore(b, options)
		var image *Image
		reportTime(b, "fill", func() { fillWithDataSet(s) })
		reportTime(b, "stop", func() { image = s.Detach() })
		reportTime(b, "start", func() { s = adoptStore(b, options, image) })
		measureAccesses(b, s, requests)
	})
}
