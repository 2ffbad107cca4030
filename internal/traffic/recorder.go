// Package traffic counts the reads of a node, gateway or sidecar by family, and finds its hottest keys.
//
// It samples each outcome at its own interval, so that the hit path pays one random number for a batch of keys.
// A rare outcome is counted exactly, and a frequent one is an unbiased estimate. See journal/decisions/traffic-by-family.md.
package traffic

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
)

const (
	// Window is the period of Rotate.
	Window = 2 * time.Second
	// windowSampleCount is the number of samples of each outcome that a window aims not to exceed.
	windowSampleCount = 4096
	// maxFamilyCount bounds the labels of the metrics.
	maxFamilyCount = 64
)

// familyPattern matches the families that may be learned from keys.
var familyPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9._-]{0,63}$`)

// outcome is a frontend.Source of a fresh answer, or one of the constants.
type outcome uint8

const (
	outcomeLocal = outcome(frontend.SourceLocal)
	outcomeStale = outcome(frontend.SourceOrigin) + iota
	outcomeRefused
	outcomeCount
)

// outcomeCounts is indexed by outcome.
type outcomeCounts [outcomeCount]uint64

func (c *outcomeCounts) getReads() status.Reads {
	return status.Reads{Local: c[outcomeLocal], Peer: c[frontend.SourcePeer], Origin: c[frontend.SourceOrigin], Stale: c[outcomeStale], Refused: c[outcomeRefused]}
}

// Recorder is safe for concurrent use. A nil Recorder records nothing.
type Recorder struct {
	// masks holds the sampling interval of each outcome, which is a power of two, minus 1.
	masks [outcomeCount]atomic.Uint32
	_     cpu.CacheLinePad

	mutex sync.Mutex // guards the fields below
	// families counts from the start. It has status.OtherFamilies.
	families map[string]*outcomeCounts
	// windowReads and windowSamples count from the last Rotate.
	windowReads, windowSamples outcomeCounts
	candidates                 keyTable
	// hotKeys is the result of the last window. Its elements are immutable.
	hotKeys []status.HotKey
}

// NewRecorder returns a recorder that counts families apart. It adds any other once a read has found a value in it.
func NewRecorder(families []string) *Recorder {
	r := &Recorder{families: map[string]*outcomeCounts{status.OtherFamilies: {}}}
	for _, name := range families {
		r.families[name] = new(outcomeCounts)
	}
	return r
}

// RecordHits takes the keys and results of one call of a frontend.LocalReader.
func (r *Recorder) RecordHits(keys [][]byte, results []frontend.Result) {
	if r == nil {
		return
	}
	mask := r.masks[outcomeLocal].Load()
	for index := int(rand.Uint32() & mask); index < len(results); index += int(mask) + 1 {
		if result := &results[index]; result.Status == frontend.StatusOK {
			r.addSample(outcomeLocal, keys[index], result.Exists, mask)
		}
	}
}

// RecordRead takes the result of a submitted read.
func (r *Recorder) RecordRead(key []byte, result *frontend.Result) {
	o := outcome(result.Source)
	switch {
	case r == nil:
		return
	case result.Status == frontend.StatusRefused:
		o = outcomeRefused
	case result.Status != frontend.StatusOK:
		return
	case result.IsStale:
		o = outcomeStale
	}
	if mask := r.masks[o].Load(); rand.Uint32()&mask == 0 {
		r.addSample(o, key, result.Exists, mask)
	}
}

// RecordUnparsedRefusals counts reads that were refused before their keys were parsed.
func (r *Recorder) RecordUnparsedRefusals(count int) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.families[status.OtherFamilies][outcomeRefused] += uint64(count)
}

// addSample counts a read that was chosen with the probability 1/(mask+1).
func (r *Recorder) addSample(o outcome, key []byte, exists bool, mask uint32) {
	weight, hash := uint64(mask)+1, keyspace.HashKey(key)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.selectFamilyLocked(keyspace.GetFamily(key), exists)[o] += weight
	r.candidates.addSample(hash, key, o, weight)
	r.windowReads[o] += weight
	// A burst cannot wait for the end of the window.
	if r.windowSamples[o]++; r.windowSamples[o] > windowSampleCount && r.windowSamples[o]%(windowSampleCount/4) == 0 {
		r.masks[o].Store(r.masks[o].Load()<<1 | 1)
	}
}

// selectFamilyLocked learns a family only from a value, so that a client's mistaken keys never become labels.
func (r *Recorder) selectFamilyLocked(name []byte, hasValue bool) *outcomeCounts {
	counts := r.families[string(name)]
	if counts == nil && hasValue && len(r.families) <= maxFamilyCount && familyPattern.Match(name) {
		counts = new(outcomeCounts)
		r.families[string(name)] = counts
	}
	if counts == nil {
		return r.families[status.OtherFamilies]
	}
	return counts
}

// Rotate ends a window that has lasted for duration.
func (r *Recorder) Rotate(duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for o, readCount := range r.windowReads {
		r.masks[o].Store(1<<bits.Len64(readCount/windowSampleCount) - 1)
	}
	r.windowReads, r.windowSamples = outcomeCounts{}, outcomeCounts{}
	r.hotKeys = r.candidates.takeHottest(duration)
}

// Run calls Rotate until ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	for startedAt := clock.Now(); clock.Sleep(ctx, Window) == nil; {
		now := clock.Now()
		r.Rotate(now.Sub(startedAt))
		startedAt = now
	}
}

// GetHotKeys returns the most read keys of the last window, hottest first. The caller must not change them.
func (r *Recorder) GetHotKeys() []status.HotKey {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hotKeys
}

// CountByFamily returns the reads since the start.
func (r *Recorder) CountByFamily() map[string]status.Reads {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reads := make(map[string]status.Reads, len(r.families))
	for name, counts := range r.families {
		reads[name] = counts.getReads()
	}
	return reads
}
