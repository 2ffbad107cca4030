package storage

import (
	"errors"
	"fmt"
	"io"
)

const (
	blockBytes     = 1 << 20
	readAheadBytes = 4 * blockBytes
	// maxReadAheadLoads bounds the loads in progress at which read-ahead stops.
	// A reader's own next block is always loaded.
	maxReadAheadLoads = 4
	blockCacheBytes   = 64 << 20
)

// block is a run of entries that are adjacent in one segment.
type block struct {
	generation  uint64
	first, last uint64
	position    diskPosition
	size        int
}

// blockCache holds entries from before the tail. Consumers and followers that
// replay the same range share each block's read, checksum and parse.
type blockCache struct {
	// OnLoad runs after each load, successful or not.
	OnLoad func()
	// generation rises when the log is replaced, which invalidates loads in progress.
	generation  uint64
	Blocks      []block // oldest first
	cachedBytes int
	loadCount   int
}

// ReadAhead starts loading the entry at index, if necessary, and those after it.
func (s *Log) ReadAhead(index uint64) {
	for next, distance := index, 0; next < s.tailIndex && distance < readAheadBytes; next++ {
		if next > index && s.loadCount >= maxReadAheadLoads {
			return
		}
		info := s.GetInfo(next)
		if info.Cached == nil && !info.IsLoading {
			s.loadBlock(next)
		}
		distance += int(info.Size)
	}
}

func (s *Log) loadBlock(first uint64) {
	loaded := block{generation: s.generation, first: first, position: s.GetInfo(first).position}
	var frames []EntryInfo
	for index := first; index < s.tailIndex && loaded.size < blockBytes; index++ {
		info := s.GetInfo(index)
		end := int(info.position.offset + info.Size - loaded.position.offset)
		if info.Cached != nil || info.IsLoading || info.position.segment != loaded.position.segment || index > first && end > 2*blockBytes {
			break
		}
		info.IsLoading, loaded.last, loaded.size = true, index, end
		frames = append(frames, *info)
	}
	s.loadCount++
	var entries []*CachedEntry
	var err error
	s.env.Go(func() { entries, err = s.readBlock(loaded, frames) }, func() {
		s.loadCount--
		s.setBlockEntries(loaded, entries)
		if failedIndex := first + uint64(len(entries)); err != nil && loaded.generation == s.generation && failedIndex > s.Base.Index {
			// Consumers get a Gap and followers a snapshot, which is safe. Giving
			// up the whole replica could cost the quorum.
			s.options.Logger.Error("trimming the log past an unreadable entry", "entry", failedIndex, "error", err)
			s.trimThrough(failedIndex)
		}
		s.Blocks, s.cachedBytes = append(s.Blocks, loaded), s.cachedBytes+loaded.size
		for s.cachedBytes > blockCacheBytes {
			s.setBlockEntries(s.Blocks[0], nil)
			s.Blocks, s.cachedBytes = s.Blocks[1:], s.cachedBytes-s.Blocks[0].size
		}
		s.OnLoad()
	})
}

// setBlockEntries caches entries at the start of target and evicts the rest of it.
func (s *Log) setBlockEntries(target block, entries []*CachedEntry) {
	if target.generation != s.generation {
		return
	}
	for index := max(target.first, s.Base.Index+1); index <= target.last; index++ {
		info := s.GetInfo(index)
		info.IsLoading, info.Cached = false, nil
		if offset := int(index - target.first); offset < len(entries) {
			info.Cached = entries[offset]
		}
	}
}

// readBlock runs outside the turns. With an error it returns the entries before the failure.
func (s *Log) readBlock(target block, frames []EntryInfo) ([]*CachedEntry, error) {
	file, err := s.options.FS.Open(s.getSegmentPath(target.position.segment))
	if err != nil {
		return nil, err
	}
	data := make([]byte, target.size)
	_, err = io.ReadFull(io.NewSectionReader(file, int64(target.position.offset), int64(target.size)), data)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	entries := make([]*CachedEntry, 0, len(frames))
	for _, info := range frames {
		var frame segmentFrame
		if err := decodeFrame(data[info.position.offset-target.position.offset:][:info.Size], &frame); err != nil {
			return entries, err
		}
		if expected := target.first + uint64(len(entries)); frame.index != expected || frame.term != info.term {
			return entries, fmt.Errorf("%w: found entry %d of term %d, expected %d of term %d", errCorrupt, frame.index, frame.term, expected, info.term)
		}
		entry, err := DecodeEntry(frame.buildEntry(), s.options.ReplicaCount)
		if err != nil {
			return entries, err
		}
		if err := entry.BuildDirectory(); err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
