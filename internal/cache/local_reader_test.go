package cache

import (
	"testing"

	"example.com/lodestar/internal/cache/hotkey"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/service"
)

// A proof arrives between the checks of two lookups of one key, and a newer hot
// copy is made after both have read the store.
func TestHotCopyDoesNotPrecedeOlderEntryInOneBatch(t *testing.T) {
	owner := startFleetWithProduct(t, 1).nodes["r0-0"]
	p, key := &owner.partitions[pricePartition], []byte(priceKey)
	reader, receivedAt := owner.NewLocalReader().(*localReader), p.getProof()

	p.proof.Store(int64(clock.Never))
	lookups := reader.checkProofs(receivedAt, [][]byte{key, key})
	p.proof.Store(int64(receivedAt))
	reader.isProved[1] = true
	lookups = reader.readEntries(lookups)
	owner.hotCopies.Put(lookups[0].Hash, hotkey.Copy{
		Entry: keyspace.Entry{Key: key, Kind: keyspace.KindValue, Version: lookups[0].Version + 1}, ValidAt: receivedAt, RefreshAt: receivedAt + 1,
	})
	var results [2]service.Result
	reader.buildResults(receivedAt, lookups, results[:])

	if results[1].Status != service.StatusOK {
		t.Fatalf("second result = %+v, expected the resident entry", results[1])
	}
	if results[0].Status == service.StatusOK && results[0].Version > results[1].Version {
		t.Errorf("versions = %d and then %d, expected no decrease", results[0].Version, results[1].Version)
	}
}
