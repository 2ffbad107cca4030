// Package load generates reads and writes of the base data set for Lodestar,
// Valkey and memcached, and checks every byte of every reply.
package load

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/loadgen"
)

const (
	// stampBytes is the prefix of a value that a write changes.
	stampBytes     = 8
	maxTraceLength = 1 << 24
)

// keyIndex is an index for dataset.AppendKeyAt.
type keyIndex uint32

func (k keyIndex) appendKey(destination []byte) []byte {
	return dataset.AppendKeyAt(destination, uint64(k))
}

// Trace is a long sequence of keys, drawn before the timed runs.
type Trace struct {
	dataset dataset.Dataset
	keys    []keyIndex
}

// NewTrace draws keys of data by Zipf's law, or uniformly if exponent is 0. data has
// fewer than 2^32 keys, and values of at least 8 bytes.
func NewTrace(data dataset.Dataset, exponent float64) *Trace {
	keyCount := data.CountKeys()
	trace := &Trace{dataset: data, keys: make([]keyIndex, min(max(8*keyCount, 1<<16), maxTraceLength))}
	draw := func(random *rand.Rand) uint64 { return random.Uint64N(keyCount) }
	if exponent > 0 {
		draw = loadgen.NewZipfSampler(keyCount, exponent, rand.Uint64())
	}
	var group sync.WaitGroup
	for part := range slices.Chunk(trace.keys, len(trace.keys)/runtime.GOMAXPROCS(0)) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			for index := range part {
				part[index] = keyIndex(draw(random))
			}
		})
	}
	group.Wait()
	return trace
}

// ExpandToItems returns a trace in which each drawn key brings all keys of its item, as on a product page.
func (t *Trace) ExpandToItems() *Trace {
	const familyCount = keyIndex(len(dataset.Families))
	expanded := &Trace{dataset: t.dataset}
	for _, drawn := range t.keys[:len(t.keys)/len(dataset.Families)] {
		for family := range familyCount {
			expanded.keys = append(expanded.keys, drawn-drawn%familyCount+family)
		}
	}
	return expanded
}

// valueCodec builds and checks values. A written value is the base value with its
// first 8 bytes XORed with a write number and the key's index.
type valueCodec struct {
	dataset    dataset.Dataset
	key, value []byte
}

// buildEntry returns the key and its value as of writeNumber, where 0 is the base
// value. Both are valid until the next call.
func (c *valueCodec) buildEntry(index keyIndex, writeNumber uint32) (key, value []byte) {
	c.key = index.appendKey(c.key[:0])
	c.value, _ = c.dataset.AppendValue(c.value[:0], c.key)
	if writeNumber != 0 {
		binary.LittleEndian.PutUint64(c.value, binary.LittleEndian.Uint64(c.value)^uint64(writeNumber)<<32^uint64(index))
	}
	return c.key, c.value
}

// isValid reports whether value is the key's base value or one that a write builds.
func (c *valueCodec) isValid(index keyIndex, value []byte) bool {
	_, base := c.buildEntry(index, 0)
	if len(value) != len(base) {
		return false
	}
	stamp := binary.LittleEndian.Uint64(value) ^ binary.LittleEndian.Uint64(base)
	return (stamp == 0 || stamp>>32 != 0 && keyIndex(stamp) == index) && bytes.Equal(value[stampBytes:], base[stampBytes:])
}
