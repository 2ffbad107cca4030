package store

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
)

// Lookup is one key's request and result.
type Lookup struct {
	Key       []byte
	Hash      keyspace.Hash
	Partition keyspace.Partition

	// Kind is 0 if the key is not resident.
	Kind    keyspace.Kind
	Version keyspace.Version
	// Value aliases the buffer that GetBatch returned.
	Value []byte
}

const (
	// groupSize is the number of lookups whose cache misses overlap.
	groupSize = 32
	// largeGroupSize is that number in a larger batch, which waits for each
	// link of prefetchGroup's chain once.
	largeGroupSize = 128
	// stepSize is the number of lookups that each stage of a read takes at once. A longer
	// burst of prefetches exceeds the processor's miss buffers; see journal/decisions/read-roofline.md.
	stepSize = 8
	// prefetchDistance is how far the first stage of prefetchAhead is ahead of the read, in lookups.
	prefetchDistance = 3 * stepSize
	// maxConflictCount is the number of writes that may defeat one lookup
	// before the writer has to wait for it.
	maxConflictCount = 16
)

// probe is what a lookup has learned from the index. It is current while the
// partition's epoch and the tag's sequence are.
type probe struct {
	segment  *segment
	leaf     *leaf // nil if the partition is empty
	epoch    uint64
	sequence int64
	// candidate is the first slot with the key's tag, if one was found.
	candidate slot
	// draw decides whether the read raises a logarithmic frequency.
	draw uint32
	// hasOverflowed is true if the home bucket lacks the tag, and the lookup's range is the next bucket.
	hasOverflowed bool
}

// probeGroup holds the probes of up to largeGroupSize lookups.
type probeGroup struct {
	probes []probe
	// ranges holds what each lookup loads next, and finally each candidate's cell.
	ranges []prefetch.Range
}

type readOutcome uint8

const (
	readComplete readOutcome = iota
	readConflict
	readBufferTooSmall
)

// GetBatch answers lookups[:count], in order, and marks their entries as read.
// It copies values into buffer[:0], which it returns as grown, and stops at the
// first value that does not fit. It allocates only if the value of lookups[0]
// exceeds the capacity of buffer, so count is 0 only if lookups is empty.
//
// Each lookup is linearizable with Put and Drop.
func (s *Store) GetBatch(lookups []Lookup, buffer []byte) (count int, grown []byte) {
	activeCount := s.readers.enter()
	defer activeCount.Add(-1)
	buffer = buffer[:0]
	if s.readers.isClosed.Load() {
		for index := range lookups {
			lookups[index].setMiss()
		}
		return len(lookups), buffer
	}
	floors := s.getFamilyFloors() // before the entries, because ClearVersionFloors follows their Drop
	if len(lookups) > groupSize {
		count, grown = s.readLargeBatch(lookups, buffer)
	} else {
		count, grown = s.readGroups(lookups, buffer, probeGroup{make([]probe, groupSize), make([]prefetch.Range, groupSize)})
	}
	floors.invalidateDiscarded(lookups[:count])
	return count, grown
}

// readLargeBatch has a frame of its own, which a small batch neither clears nor grows its stack for.
//
//go:noinline
func (s *Store) readLargeBatch(lookups []Lookup, buffer []byte) (count int, grown []byte) {
	return s.readGroups(lookups, buffer, probeGroup{make([]probe, largeGroupSize), make([]prefetch.Range, largeGroupSize)})
}

func (s *Store) readGroups(lookups []Lookup, buffer []byte, state probeGroup) (count int, grown []byte) {
	firstReadIndex := s.readCount.Add(uint64(len(lookups))) - uint64(len(lookups)) + 1
	for count < len(lookups) {
		group := lookups[count:min(count+len(state.probes), len(lookups))]
		s.locateBuckets(group, &state)
		for start := -prefetchDistance; start < len(group); start += stepSize {
			state.prefetchAhead(group, start)
			end, hasLongValue := min(start+stepSize, len(group)), false
			for index := max(start, 0); index < end; index++ {
				p := &state.probes[index]
				p.draw = getDraw(firstReadIndex + uint64(count))
				outcome := p.segment.readEntry(&group[index], p, state.ranges[index], &buffer, count == 0)
				if outcome == readConflict {
					outcome = s.retryRead(&group[index], p.draw, &buffer, count == 0)
				}
				if outcome == readBufferTooSmall {
					// Readers are pooled, so a simulation is repeatable only if no draw depends on the buffer's size.
					s.readCount.Add(-uint64(len(lookups) - count))
					return count, buffer
				}
				count++
				if !hasLongValue && len(group[index].Value) > prefetch.PrefixBytes {
					hasLongValue = true
					prefetchLongValues(state.probes[index+1:end], state.ranges[index+1:], cap(buffer)-len(buffer))
				}
			}
		}
	}
	return count, buffer
}

// Prefetch starts loading the memory that Put needs for lookups, of which it
// reads only Hash and Partition. Calling it before each few dozen Puts of
// unrelated keys overlaps their cache misses. It marks nothing as read.
func (s *Store) Prefetch(lookups []Lookup) {
	activeCount := s.readers.enter()
	defer activeCount.Add(-1)
	if s.readers.isClosed.Load() {
		return
	}
	state := probeGroup{make([]probe, groupSize), make([]prefetch.Range, groupSize)}
	for start := 0; start < len(lookups); start += groupSize {
		group := lookups[start:min(start+groupSize, len(lookups))]
		s.prefetchGroup(group, &state)
		for index := range group {
			if p := &state.probes[index]; p.candidate.bucket == nil && p.leaf != nil {
				prefetch.Line(unsafe.Pointer(p.leaf)) // an insertion updates the header
			}
		}
	}
}

func (l *Lookup) setMiss() { l.Kind, l.Version, l.Value = 0, 0, nil }

func (s *Store) locateLeaf(lookup *Lookup, p *probe) {
	root := &s.partitions[lookup.Partition]
	p.epoch = root.epoch.Load() // before the directory
	p.segment, p.leaf = s.segments[0], nil
	if d := root.directory.Load(); d != nil {
		p.segment, p.leaf = d.segment, d.segment.getLeaf(d.getLeafID(getPosition(lookup.Hash)))
	}
}

// prefetchGroup requests every lookup's bucket, and then every likely cell.
//
// A lookup is a chain of six dependent loads, and between two batches the kernel
// and the values displace even the small tables from the cache. Each link has a
// short loop of its own, so that the processor overlaps its misses for all lookups.
func (s *Store) prefetchGroup(group []Lookup, state *probeGroup) {
	s.locateBuckets(group, state)
	prefetch.FirstLines(state.ranges[:len(group)])
	state.matchBuckets(group, 0, len(group))
	state.prefetchCells(group, 0, len(group))
}

// prefetchAhead runs the stages of prefetchGroup that follow locateBuckets, each for one
// of the steps after that at start. Their loads complete while that step is being read.
func (g *probeGroup) prefetchAhead(group []Lookup, start int) {
	if first := start + prefetchDistance; first < len(group) {
		prefetch.FirstLines(g.ranges[first:min(first+stepSize, len(group))])
	}
	if first := start + 2*stepSize; first >= 0 && first < len(group) {
		g.matchBuckets(group, first, min(first+stepSize, len(group)))
	}
	if first := start + stepSize; first >= 0 && first < len(group) {
		g.prefetchCells(group, first, min(first+stepSize, len(group)))
	}
}

// matchBuckets searches the home buckets of group[first:end], and requests each
// candidate's cell size, or else the next bucket.
func (g *probeGroup) matchBuckets(group []Lookup, first, end int) {
	group, probes, ranges := group[first:end], g.probes[first:end], g.ranges[first:end]
	for index := range group {
		p, tag := &probes[index], getTag(group[index].Hash)
		p.sequence, p.candidate, p.hasOverflowed = p.segment.locks[tag].sequence.Load(), slot{}, false // before the bucket
		if p.leaf == nil {
			continue
		}
		b := (*bucket)(ranges[index].Address)
		if matches := b.matchTag(tag); matches != 0 {
			p.selectCandidate(b, matches)
			ranges[index].Address = unsafe.Pointer(p.segment.getCellSizeElement(p.candidate.getCell()))
		} else if p.hasOverflowed = b.overflowCount != 0; p.hasOverflowed {
			ranges[index].Address = unsafe.Pointer(p.leaf.getBucket(p.segment.getNextBucket(p.segment.getHomeBucket(group[index].Hash))))
		}
	}
	prefetch.FirstLines(ranges)
}

// prefetchCells sets the ranges of group[first:end] to their candidates' cells, and requests those.
func (g *probeGroup) prefetchCells(group []Lookup, first, end int) {
	group, probes, ranges := group[first:end], g.probes[first:end], g.ranges[first:end]
	for index := range group {
		p := &probes[index]
		if p.hasOverflowed {
			b := (*bucket)(ranges[index].Address)
			if matches := b.matchTag(getTag(group[index].Hash)); matches != 0 {
				p.selectCandidate(b, matches)
			}
		}
		if p.candidate.bucket != nil {
			ranges[index].Address, ranges[index].Size = p.segment.getCell(p.candidate.getCell())
		}
	}
	prefetch.Prefixes(ranges)
}

// prefetchLongValues requests what prefetchGroup leaves out, for the candidates
// whose values fit in maxBytes: the rest of each cell, and each first chunk.
func prefetchLongValues(probes []probe, cells []prefetch.Range, maxBytes int) {
	var view entryView
	for index := range probes {
		if probes[index].candidate.bucket == nil {
			continue
		}
		s, cell := probes[index].segment, cells[index]
		s.decodeCell(cell.Address, cell.Size, &view)
		if maxBytes -= view.valueSize; maxBytes < 0 {
			return
		}
		if view.chunkCount > 0 {
			prefetch.LongPrefix(unsafe.Pointer(s.getChunk(view.firstChunk)), s.chunkBytes)
		}
		if cell.Size > prefetch.PrefixBytes {
			prefetch.LongPrefix(unsafe.Add(cell.Address, prefetch.PrefixBytes), cell.Size-prefetch.PrefixBytes)
		}
	}
}

// locateBuckets does what locateLeaf does for each lookup, and sets its range to its home bucket.
func (s *Store) locateBuckets(group []Lookup, state *probeGroup) {
	probes, ranges := state.probes[:len(group)], state.ranges[:len(group)]
	for index := range group {
		root := &s.partitions[group[index].Partition]
		probes[index].epoch = root.epoch.Load() // before the directory
		ranges[index] = prefetch.Range{Address: unsafe.Pointer(root.directory.Load()), Size: 1}
	}
	prefetch.FirstLines(ranges)
	for index := range group {
		if d := (*directory)(ranges[index].Address); d != nil {
			probes[index].segment, ranges[index].Address = d.segment, unsafe.Pointer(d.getElement(getPosition(group[index].Hash)))
		} else {
			probes[index].segment = s.segments[0]
		}
	}
	prefetch.FirstLines(ranges)
	for index := range group {
		// A lookup with nothing to load prefetches the Store, which is in the cache.
		var l *leaf
		address := unsafe.Pointer(s)
		if element := (*atomic.Uint32)(ranges[index].Address); element != nil {
			g := &probes[index].segment.geometry
			l = g.getLeaf(cellID(element.Load()))
			address = unsafe.Pointer(l.getBucket(g.getHomeBucket(group[index].Hash)))
		}
		probes[index].leaf, ranges[index].Address = l, address
	}
}

// selectCandidate takes the first of matches, and requests the cell of the second.
func (p *probe) selectCandidate(b *bucket, matches slotSet) {
	p.candidate = slot{b, matches.getFirst()}
	if matches = matches.removeFirst(); matches != 0 {
		prefetch.Prefix(p.segment.getCell(b.cells[matches.getFirst()]))
	}
}

// readEntry makes one optimistic attempt; cell is that of p.candidate. It sets
// lookup's results and extends buffer only if it returns readComplete.
func (s *segment) readEntry(lookup *Lookup, p *probe, cell prefetch.Range, buffer *[]byte, canGrow bool) readOutcome {
	var view entryView
	found := p.candidate
	if found.bucket != nil {
		s.decodeCell(cell.Address, cell.Size, &view)
	}
	if p.leaf != nil && (found.bucket == nil || string(view.getKey()) != string(lookup.Key)) {
		found = s.findKey(p.leaf, lookup.Hash, lookup.Key, &view)
	}
	start := len(*buffer)
	end := start + view.valueSize
	if found.bucket != nil && end <= cap(*buffer) {
		s.copyValue((*buffer)[start:end], &view)
	}
	orderMemory()
	if s.locks[getTag(lookup.Hash)].sequence.Load() != p.sequence&^1 || s.partitions[lookup.Partition].epoch.Load() != p.epoch {
		return readConflict
	}
	switch {
	case found.bucket == nil:
		lookup.setMiss()
	case end <= cap(*buffer):
		*buffer = (*buffer)[:end]
		lookup.Kind, lookup.Version, lookup.Value = view.kind, view.version, (*buffer)[start:end:end]
		found.recordRead(p.draw)
	case canGrow:
		*buffer = make([]byte, 0, max(end, min(2*cap(*buffer), keyspace.MaxValueBytes)))
		return readConflict
	default:
		return readBufferTooSmall
	}
	return readComplete
}

// retryRead repeats readEntry until it has no conflict.
func (s *Store) retryRead(lookup *Lookup, draw uint32, buffer *[]byte, canGrow bool) readOutcome {
	var lastWrite int64
	for conflictCount := 0; ; {
		p := probe{draw: draw}
		s.locateLeaf(lookup, &p)
		if p.sequence = p.segment.locks[getTag(lookup.Hash)].sequence.Load(); p.sequence&1 == 0 {
			if outcome := p.segment.readEntry(lookup, &p, prefetch.Range{}, buffer, canGrow); outcome != readConflict {
				if conflictCount >= maxConflictCount {
					s.readers.endStarvedRead()
				}
				return outcome
			}
		} else if p.sequence == lastWrite {
			runtime.Gosched() // the writer may need this processor
			continue
		} else {
			lastWrite = p.sequence
		}
		if conflictCount++; conflictCount == maxConflictCount {
			s.readers.beginStarvedRead()
		}
	}
}
