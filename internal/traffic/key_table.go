package traffic

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
)

const (
	setCount = 16
	wayCount = 8
	// minSampleCount keeps a key out of the result if it may only have been sampled by chance.
	minSampleCount = 4
	maxHotKeyCount = 16
)

// keyTable runs the Space-Saving algorithm in each set. It keeps any key that has over an eighth of its set's reads,
// which is about 1% of all. Its key buffers are reused, and take at most 128 KiB.
type keyTable [setCount][wayCount]candidate

type candidate struct {
	hash keyspace.Hash
	key  []byte
	// priority is at least the key's reads in the window. counts has those since it entered the table.
	priority    uint64
	counts      outcomeCounts
	sampleCount int
}

func (t *keyTable) addSample(hash keyspace.Hash, key []byte, o outcome, weight uint64) {
	set := &t[hash%setCount]
	chosen := &set[0]
	for way := range set {
		if set[way].hash == hash {
			chosen = &set[way]
			break
		}
		if set[way].priority < chosen.priority {
			chosen = &set[way]
		}
	}
	if chosen.hash != hash {
		*chosen = candidate{hash: hash, key: append(chosen.key[:0], key...), priority: chosen.priority}
	}
	chosen.priority += weight
	chosen.counts[o] += weight
	chosen.sampleCount++
}

// takeHottest empties the table.
func (t *keyTable) takeHottest(duration time.Duration) (hotKeys []status.HotKey) {
	for setIndex := range t {
		for way := range t[setIndex] {
			c := &t[setIndex][way]
			if reads, seconds := c.counts.getReads(), duration.Seconds(); c.sampleCount >= minSampleCount {
				hotKeys = append(hotKeys, status.HotKey{
					Key: bytes.Clone(c.key), ReadsPerSecond: float64(reads.CountAll()) / seconds,
					MissesPerSecond: float64(reads.Origin) / seconds, RefusalsPerSecond: float64(reads.Refused) / seconds,
				})
			}
			*c = candidate{key: c.key[:0]}
		}
	}
	slices.SortFunc(hotKeys, func(first, second status.HotKey) int { return cmp.Compare(second.ReadsPerSecond, first.ReadsPerSecond) })
	return slices.Clone(hotKeys[:min(len(hotKeys), maxHotKeyCount)])
}
