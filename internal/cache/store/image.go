package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// layoutVersion changes with the meaning of any byte in a shared file or any field of an Image. TestLayoutMatchesItsVersion notices most such changes.
const layoutVersion = 1

// Image is the state of a closed Store that is not in its file.
type Image struct {
	Layout   layout
	Segments []segmentImage
	// VersionFloors are those of DiscardFamily. Adopt does not apply them, because they hold for one log.
	VersionFloors wire.VersionFloors
}

// layout is what two processes must agree on to read one file alike.
type layout struct {
	Version                                          int
	MemoryLimit                                      int64
	PartitionCount                                   keyspace.PartitionCount
	SegmentCount, FileBytes, PageCount, PageBytes    int
	LeafBytes, BucketCount, ChunkBytes, HistoryBytes int
}

type segmentImage struct {
	GrantedPageCount, TouchedPageCount, FreePageCount int
	FirstFreePage                                     int32
	Classes                                           []classImage
	Fragmented                                        []classID
	Tables, Dropped                                   []tableImage
	HasHistory                                        bool
}

type classImage struct {
	FreeCount int
	FirstPage int32
}

type tableImage struct {
	Partition                   keyspace.Partition
	Depth                       uint8
	Leaves                      []uint32
	LeafCount, FreedBucketCount int
	EntryCount, LiveBytes       int64
	FreedPosition               uint64
}

func (s *Store) describeLayout(g *geometry, segmentCount int) layout {
	return layout{
		Version: layoutVersion, MemoryLimit: s.memoryLimit, PartitionCount: s.partitionCount,
		SegmentCount: segmentCount, FileBytes: g.getFileBytes(), PageCount: g.pageCount, PageBytes: 1 << g.pageShift,
		LeafBytes: g.leafBytes, BucketCount: g.bucketCount, ChunkBytes: g.chunkBytes, HistoryBytes: g.historyBytes,
	}
}

func (l layout) checkEqual(expected layout) error {
	if l != expected {
		return fmt.Errorf("the store's layout is %+v, expected %+v", l, expected)
	}
	return nil
}

// Detach is Close, and returns the Image with which another process can adopt the file. It requires an open Store.
func (s *Store) Detach() *Image {
	if !s.stopReads() {
		panic("store: Detach after Close")
	}
	defer s.releaseMemory()
	image := &Image{Layout: s.describeLayout(&s.segments[0].geometry, len(s.segments))}
	for _, detached := range s.segments {
		image.Segments = append(image.Segments, detached.makeImage())
	}
	for _, floor := range s.getFamilyFloors() {
		image.VersionFloors = append(image.VersionFloors, wire.VersionFloor{Family: strings.TrimSuffix(floor.keyPrefix, ":"), Version: floor.version})
	}
	return image
}

// makeImage requires that no read is in progress.
func (s *segment) makeImage() segmentImage {
	a := &s.arena
	a.retiredShards = 0
	a.collectRetiredPages()
	image := segmentImage{
		GrantedPageCount: a.grantedPageCount, TouchedPageCount: a.touchedPageCount, FreePageCount: a.freePageCount, FirstFreePage: a.firstFreePage,
		Fragmented: a.fragmented, Tables: makeTableImages(s.tables), Dropped: makeTableImages(s.dropped), HasHistory: s.hasHistory.Load(),
	}
	for _, class := range a.classes {
		image.Classes = append(image.Classes, classImage{FreeCount: class.freeCount, FirstPage: class.firstPage})
	}
	return image
}

func makeTableImages(tables []*table) (images []tableImage) {
	for _, t := range tables {
		leaves := make([]uint32, len(t.leaves))
		for index := range leaves {
			leaves[index] = t.leaves[index].Load()
		}
		images = append(images, tableImage{
			Partition: t.partition, Depth: t.depth, Leaves: leaves, LeafCount: t.leafCount, EntryCount: t.entryCount, LiveBytes: t.liveBytes,
			FreedPosition: t.freedPosition, FreedBucketCount: t.freedBucketCount,
		})
	}
	return images
}

// Adopt is New for an Options.File that has not changed since the Detach that returned image. Its time does not depend
// on the entries, apart from the directories and the page descriptors. After an error, neither file nor image may be used again.
func Adopt(options Options, image *Image) (*Store, error) { return newStore(options, image) }

func (s *Store) restoreImage(image *Image) error {
	for index, restored := range s.segments {
		if err := restored.restoreImage(&image.Segments[index]); err != nil {
			return err
		}
	}
	// The pool is smaller than the grants if this build has more fixed memory.
	for ; s.pool.getFreeCount() < 0; s.pool.freeCount.Add(1) {
		if !s.revokePage() {
			return errors.New("the adopted pages exceed the limit")
		}
	}
	return nil
}

func (s *segment) restoreImage(image *segmentImage) error {
	a := &s.arena
	if len(image.Classes) != len(a.classes) {
		return fmt.Errorf("size class count is %d, expected %d", len(image.Classes), len(a.classes))
	}
	s.pool.freeCount.Add(-int64(image.GrantedPageCount))
	if err := s.addPages(image.GrantedPageCount); err != nil {
		return err
	}
	a.touchedPageCount = image.TouchedPageCount
	a.collapsedBytes = a.getCollapsibleBytes()
	a.setTouchedPageCount(image.TouchedPageCount)
	a.freePageCount, a.firstFreePage, a.fragmented = image.FreePageCount, image.FirstFreePage, image.Fragmented
	s.hasHistory.CompareAndSwap(false, image.HasHistory)
	for index, class := range image.Classes {
		a.classes[index].freeCount, a.classes[index].firstPage = class.FreeCount, class.FirstPage
		a.classes[index].isQueued = slices.Contains(a.fragmented, classID(index))
	}
	for pageIndex := range a.touchedPageCount {
		if a.pages[pageIndex].class == leafClass {
			a.leafPages = append(a.leafPages, int32(pageIndex))
		}
	}
	for _, saved := range image.Tables {
		t, root := s.restoreTable(&saved), &s.partitions[saved.Partition]
		t.sweepIndex, s.tables = len(s.tables), append(s.tables, t)
		s.directoryBytes.Add(int64(tableBytes + len(t.leaves)*directoryElementBytes))
		s.addUsage(t, saved.EntryCount, saved.LiveBytes)
		root.segment, root.live = s, t
		root.directory.Store(t.directory)
	}
	for _, saved := range image.Dropped {
		s.pushDroppedTable(s.restoreTable(&saved))
	}
	s.updateResidentBytes()
	return nil
}

func (s *segment) restoreTable(image *tableImage) *table {
	d := &directory{segment: s, depth: image.Depth, leaves: make([]atomic.Uint32, len(image.Leaves))}
	for index, leafID := range image.Leaves {
		d.leaves[index].Store(leafID)
	}
	return &table{directory: d, partition: image.Partition, leafCount: image.LeafCount, freedPosition: image.FreedPosition, freedBucketCount: image.FreedBucketCount}
}

// FindSegment returns the index of the segment that holds the entries of partition, and false if it has none.
func (s *Store) FindSegment(partition keyspace.Partition) (segmentIndex int, hasEntries bool) {
	root := &s.partitions[partition]
	return slices.Index(s.segments, root.segment), root.live != nil
}
