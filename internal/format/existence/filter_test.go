package existence

import (
	"bytes"
	"strconv"
	"sync"
	"testing"

	"example.com/lodestar/internal/keyspace"
)

func getHash(index int) keyspace.Hash { return keyspace.HashKey([]byte(strconv.Itoa(index))) }

func encodeFilter(t testing.TB, filter *Filter) []byte {
	t.Helper()
	data, err := filter.AppendBinary(nil)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestConcurrentlyBuiltFilterRoundTripsWithItsPlannedRate(t *testing.T) {
	const keyCount, writerCount = 100000, 4
	original := New(keyCount)
	var writers sync.WaitGroup
	for first := range writerCount {
		writers.Go(func() {
			for index := first; index < keyCount; index += writerCount {
				original.Add(getHash(index))
			}
		})
	}
	writers.Wait()
	data := encodeFilter(t, original)
	filter, err := Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	clear(data)
	falsePositiveCount := 0
	for index := range keyCount {
		if !filter.MayContain(getHash(index)) {
			t.Fatalf("key %d is a false negative", index)
		}
		if filter.MayContain(getHash(keyCount + index)) {
			falsePositiveCount++
		}
	}
	t.Logf("%d false positives in %d", falsePositiveCount, keyCount)
	if falsePositiveCount > keyCount*4/1000 || filter.GetBytes() > 2*keyCount || filter.GetBytes() != GetSizeBytes(keyCount) {
		t.Fatalf("%d false positives and %d bytes for %d keys, expected at most 0.4%% and 2 bytes per key", falsePositiveCount, filter.GetBytes(), keyCount)
	}
}

func TestExtremeKeyCountsGiveValidFilters(t *testing.T) {
	for _, keyCount := range []int{-1, 0, 1 << 40} {
		filter := New(keyCount)
		filter.Add(^keyspace.Hash(0))
		data := encodeFilter(t, filter)
		if parsed, err := Parse(data); err != nil || len(data) > MaxBytes || !parsed.MayContain(^keyspace.Hash(0)) {
			t.Errorf("New(%d) has %d bytes and parse error %v, expected a valid filter within MaxBytes", keyCount, len(data), err)
		}
	}
}

// Filters outlive processes, so a change of bit positions needs a new format version.
func TestBitPositionsAreStable(t *testing.T) {
	filter := New(1)
	filter.Add(1)
	for index, expected := range [wordsPerBlock]int{39, 35, 29, 57, 46, 23, 61, 10} {
		if word := (*filter.layers.Load())[0][0][index].Load(); word != 1<<expected {
			t.Errorf("word %d is %x, expected bit %d", index, word, expected)
		}
	}
}

func FuzzParseAcceptsOnlyCanonicalEncodings(f *testing.F) {
	valid, grown := encodeFilter(f, New(100)), New(100)
	grown.Grow()
	for _, data := range [][]byte{nil, valid, encodeFilter(f, grown), valid[:len(valid)-1], append([]byte{2}, valid[1:]...), {1, 0, 0, 0, 0, 0, 0, 0}} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if filter, err := Parse(data); err == nil && (filter.GetBytes() == 0 || !bytes.Equal(encodeFilter(t, filter), data)) {
			t.Fatalf("Parse accepted %x", data)
		}
	})
}
