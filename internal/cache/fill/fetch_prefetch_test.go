package fill

import (
	"testing"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/frontend"
)

// loadSink sums what the prefetch reads, so it shows a read that would race with the request's server.
func TestPrefetchReadsNoCompletedRequest(t *testing.T) {
	entries, err := store.New(store.Options{MemoryLimit: store.MinMemoryLimit, PartitionCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer entries.Close()
	const marker = 1_000_000
	completed := &frontend.Request{MinVersion: marker, Done: func(frontend.Result) {}}
	m, f := &Manager{options: Options{Store: entries}}, &Fill{key: []byte("price:{1}"), partition: &partition{Partition: new(coverage.Partition)}}
	f.waiters = append(f.storage.waiters[:0], Waiter{Request: completed})
	f.waiters = append(f.waiters, Waiter{Request: new(frontend.Request)})
	m.removeWaiters(f, func(w *Waiter) bool { return w.Request == completed })
	sent := &fetch{fill: f}
	m.fills.add(f)
	m.fetches.add(sent)
	if m.prefetchFills(sent.ID); m.loadSink == 0 || m.loadSink >= marker {
		t.Fatalf("loadSink = %d, expected the fill's fields without the completed request's MinVersion of %d", m.loadSink, marker)
	}
}
