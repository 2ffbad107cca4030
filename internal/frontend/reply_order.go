package frontend

import (
	"bytes"
	"math/bits"

	"example.com/lodestar/internal/keyspace"
)

// IsOvertaken is the rule by which every protocol keeps the order on a connection (I5). It reports whether a read's
// result is below precedingVersion, the highest of its key in the connection's earlier replies. A server never
// sends such a result. It repeats the earlier reply, or submits the read again, which then returns no lower version.
func (r *Result) IsOvertaken(precedingVersion keyspace.Version) bool {
	return r.Status == StatusOK && r.Version < precedingVersion
}

// bucketsPerKey keeps the probe sequences of a DuplicateIndex short.
const bucketsPerKey = 8

// DuplicateIndex is the scratch memory of ReconcileHits. The zero value is ready.
type DuplicateIndex struct {
	// positions is a hash table of indexes in results, plus one.
	positions []uint16
}

// ReconcileHits replaces the overtaken results of one ReadLocal call, whose lookups are
// concurrent: a repeated key never gets a lower version than it had before.
func (x *DuplicateIndex) ReconcileHits(keys [][]byte, results []Result) {
	if len(results) < 2 {
		return
	}
	bucketCount := bucketsPerKey << bits.Len(uint(len(results)-1))
	if len(x.positions) < bucketCount {
		x.positions = make([]uint16, bucketCount)
	}
	positions, mask := x.positions[:bucketCount], bucketCount-1
	clear(positions)
	for index := range results {
		result := &results[index]
		if result.Status != StatusOK {
			continue
		}
		bucket := int(result.KeyHash) & mask
		for ; positions[bucket] != 0; bucket = (bucket + 1) & mask {
			earlierIndex := positions[bucket] - 1
			if earlier := &results[earlierIndex]; earlier.KeyHash == result.KeyHash && bytes.Equal(keys[earlierIndex], keys[index]) {
				if result.IsOvertaken(earlier.Version) {
					*result = *earlier
				}
				break
			}
		}
		positions[bucket] = uint16(index + 1)
	}
}
