package cache

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
)

// A proof arrives between the checks of two lookups of one key, and a newer hot
// copy is made after both have read the store.
func TestHotCopyDoesNotPrecedeOlderEntryInOneBatch(t *testing.T) {
	owner := startFleetWithProduct(t, 1).nodes["r0-0"]
	p, key := &owner.partitions.byID[pricePartition], []byte(priceKey)
	reader, receivedAt := owner.NewLocalReader().(*localReader), p.GetProof()

	p.EndProof()
	lookups := reader.checkProofs(receivedAt, [][]byte{key, key})
	p.RaiseProof(receivedAt)
	reader.isProved[1] = true
	lookups = reader.readEntries(lookups)
	owner.partitions.hotCopies.Put(receivedAt, lookups[0].Hash, &nearcache.Copy{
		Entry: keyspace.Entry{Key: key, Kind: keyspace.KindValue, Version: lookups[0].Version + 1}, ValidAt: receivedAt,
	})
	var results [2]frontend.Result
	reader.buildResults(receivedAt, lookups, results[:])

	if results[1].Status != frontend.StatusOK {
		t.Fatalf("second result = %+v, expected the resident entry", results[1])
	}
	if results[0].Status == frontend.StatusOK && results[0].Version > results[1].Version {
		t.Errorf("versions = %d and then %d, expected no decrease", results[0].Version, results[1].Version)
	}
}

func startReaderOfValue(t *testing.T, value []byte) (reader *localReader, receivedAt clock.Instant) {
	f := startFleet(t, 1)
	f.backend.commit(priceKey, value)
	f.run(time.Second)
	owner := f.nodes["r0-0"]
	return owner.NewLocalReader().(*localReader), owner.process.Now()
}

func TestReaderPreparesOnlyTheLookupsThatFitItsBuffer(t *testing.T) {
	for valueBytes, expectedCount := range map[int]int{0: localBatchSize, 32: localBatchSize, 4 << 10: 12, keyspace.MaxValueBytes: 1} {
		reader, receivedAt := startReaderOfValue(t, make([]byte, valueBytes))
		keys := slices.Repeat([][]byte{[]byte(priceKey)}, 2*localBatchSize)
		readCount := reader.ReadLocal(receivedAt, keys, make([]frontend.Result, len(keys)))
		if preparedCount := len(reader.checkProofs(receivedAt, keys)); readCount != expectedCount || preparedCount != expectedCount {
			t.Errorf("values of %d bytes: %d were read and then %d prepared, expected %d", valueBytes, readCount, preparedCount, expectedCount)
		}
	}
}

func TestReadLocalIntoUsesDestinationOnlyDuringTheCall(t *testing.T) {
	value, key := bytes.Repeat([]byte("0123456"), 10_000), []byte(priceKey)
	reader, receivedAt := startReaderOfValue(t, value)
	if result := reader.ReadLocalInto(receivedAt, key, make([]byte, 0, len(value)-1)); !bytes.Equal(result.Value, value) {
		t.Errorf("value = %.20q with a short destination, expected %.20q", result.Value, value)
	}
	destination := make([]byte, len(value))
	allocationCount := testing.AllocsPerRun(10, func() { reader.ReadLocalInto(receivedAt, key, destination[:0]) })
	if allocationCount != 0 || !bytes.Equal(destination, value) {
		t.Errorf("allocationCount = %v and destination = %.20q, expected 0 and %.20q", allocationCount, destination, value)
	}
	clear(destination)
	if reader.ReadLocal(receivedAt, [][]byte{key}, make([]frontend.Result, 1)); destination[0] != 0 {
		t.Errorf("destination = %.20q after a later ReadLocal, expected zeros", destination)
	}
}
