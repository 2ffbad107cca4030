package existence

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// An encoding is a header of 32-bit numbers and then blocks, all little-endian. It has no checksum.
const (
	// wholeFormat is a whole filter of one layer. Its header is the format and the block count.
	wholeFormat      = 1
	wholeHeaderBytes = 8
	// partFormat adds the layer count and two cursors. The blocks are those of each layer between the cursors.
	partFormat      = 2
	partHeaderBytes = 20

	maxLayerCount = 48
)

// Cursor is the high 16 bits of a key hash, or EndCursor.
type Cursor uint32

// EndCursor follows every hash.
const EndCursor Cursor = 1 << 16

// Part holds all that a filter knows about a range of hashes. Parts of different
// copies of a filter can therefore be merged, whichever layer has a key in each.
type Part struct {
	First, End Cursor

	scope                       *Scope
	firstBlockCount, layerCount int
	filterBytes                 int
	blocks                      []byte
}

// getBlockRange returns the blocks that hold the part's hashes in a layer of blockCount.
func (p *Part) getBlockRange(blockCount int) (first, end int) {
	const cursorCount = int(EndCursor)
	return int(p.First) * blockCount / cursorCount, (int(p.End)*blockCount + cursorCount - 1) / cursorCount
}

func (p *Part) getFormat() int {
	if p.layerCount == 1 && p.End-p.First == EndCursor {
		return wholeFormat
	}
	return partFormat
}

// GetFilterBytes returns the memory of the filter that the part is from.
func (p *Part) GetFilterBytes() int { return p.filterBytes }

// NewFilter returns an incomplete filter that can merge the part if its First is 0.
func (p *Part) NewFilter() *Filter {
	filter := newIncomplete(p.firstBlockCount)
	filter.Scope = p.scope
	return filter
}

// AppendPart appends the part of about maxBytes that starts at first, and returns its end.
// The part contains every hash of its range whose Add returned before the call.
func (f *Filter) AppendPart(destination []byte, first Cursor, maxBytes int) (_ []byte, end Cursor) {
	layers, size := *f.layers.Load(), f.GetBytes()
	span := Cursor(max(min(maxBytes, size)*int(EndCursor)/size, 1))
	part := Part{First: first, End: min(first+span, EndCursor), layerCount: len(layers)}
	header := []uint32{wholeFormat, uint32(len(layers[0]))}
	if part.getFormat() == partFormat {
		header = []uint32{partFormat, uint32(len(layers[0])), uint32(len(layers)), uint32(part.First), uint32(part.End)}
	}
	destination = slices.Grow(appendScope(destination, f.Scope), partHeaderBytes+min(maxBytes, size))
	for _, number := range header {
		destination = binary.LittleEndian.AppendUint32(destination, number)
	}
	for _, l := range layers {
		firstBlock, endBlock := part.getBlockRange(len(l))
		for index := firstBlock * wordsPerBlock; index < endBlock*wordsPerBlock; index++ {
			destination = binary.LittleEndian.AppendUint64(destination, l[index/wordsPerBlock][index%wordsPerBlock].Load())
		}
	}
	return destination, part.End
}

// AppendBinary implements encoding.BinaryAppender: it appends the whole filter as one part.
func (f *Filter) AppendBinary(destination []byte) ([]byte, error) {
	destination, _ = f.AppendPart(destination, 0, f.GetBytes())
	return destination, nil
}

// ParsePart decodes the output of AppendPart. The part aliases data.
func ParsePart(data []byte) (*Part, error) {
	scope, data, err := cutScope(data)
	if err != nil {
		return nil, err
	}
	getNumber := func(index int) int { return int(binary.LittleEndian.Uint32(data[4*index:])) }
	var p Part
	switch {
	case len(data) < partHeaderBytes:
		return nil, fmt.Errorf("existence filter has %d bytes, expected at least %d", len(data), partHeaderBytes)
	case getNumber(0) == wholeFormat:
		p = Part{firstBlockCount: getNumber(1), layerCount: 1, End: EndCursor, blocks: data[wholeHeaderBytes:]}
	case getNumber(0) == partFormat:
		p = Part{firstBlockCount: getNumber(1), layerCount: getNumber(2), First: Cursor(getNumber(3)), End: Cursor(getNumber(4)), blocks: data[partHeaderBytes:]}
	default:
		return nil, fmt.Errorf("existence filter has format version %d, expected %d or %d", getNumber(0), wholeFormat, partFormat)
	}
	if p.firstBlockCount < 1 || p.firstBlockCount > maxBlockCount || p.layerCount < 1 || p.layerCount > maxLayerCount {
		return nil, fmt.Errorf("existence filter declares %d blocks and %d layers, expected 1 to %d and 1 to %d", p.firstBlockCount, p.layerCount, maxBlockCount, maxLayerCount)
	}
	if p.First >= p.End || p.End > EndCursor {
		return nil, fmt.Errorf("existence filter has a part from %d to %d, expected a range within 0 to %d", p.First, p.End, EndCursor)
	}
	if getNumber(0) != p.getFormat() {
		return nil, fmt.Errorf("a whole existence filter of one layer has format version %d, expected %d", partFormat, wholeFormat)
	}
	expectedBytes, blockCount := 0, p.firstBlockCount
	for range p.layerCount {
		firstBlock, endBlock := p.getBlockRange(blockCount)
		expectedBytes += (endBlock - firstBlock) * blockBytes
		p.filterBytes += blockCount * blockBytes
		blockCount = getGrowthBlockCount(p.filterBytes / blockBytes)
	}
	if len(p.blocks) != expectedBytes {
		return nil, fmt.Errorf("existence filter has %d bytes of blocks, expected %d", len(p.blocks), expectedBytes)
	}
	p.scope = scope
	return &p, nil
}

// GetMergedEnd returns the start of the first part that the filter lacks, or EndCursor.
func (f *Filter) GetMergedEnd() Cursor { return Cursor(f.mergedEnd.Load()) }

// IsComplete reports whether the filter has all of its parts. Until then it excludes no key.
func (f *Filter) IsComplete() bool { return f.GetMergedEnd() == EndCursor }

// CanMerge reports whether p is the next part, and of a filter with the same scope and layer sizes.
func (f *Filter) CanMerge(p *Part) bool {
	return p.First == f.GetMergedEnd() && p.firstBlockCount == len((*f.layers.Load())[0]) && f.Scope.isEqual(p.scope)
}

// Merge adds the hashes of p, and grows the filter to at least p.GetFilterBytes. It requires CanMerge.
func (f *Filter) Merge(p *Part) {
	for len(*f.layers.Load()) < p.layerCount {
		f.Grow()
	}
	layers, data := *f.layers.Load(), p.blocks
	for layerIndex, l := range layers[:p.layerCount] {
		firstBlock, endBlock := p.getBlockRange(len(l))
		var setCount int64
		for index := firstBlock * wordsPerBlock; index < endBlock*wordsPerBlock; index++ {
			setCount += setBits(&l[index/wordsPerBlock][index%wordsPerBlock], binary.LittleEndian.Uint64(data))
			data = data[8:]
		}
		if layerIndex == len(layers)-1 {
			f.setBitCount.Add(setCount)
		}
	}
	f.mergedEnd.Store(uint32(p.End))
}

// Parse decodes the output of AppendBinary. The filter does not alias data.
func Parse(data []byte) (*Filter, error) {
	part, err := ParsePart(data)
	if err != nil {
		return nil, err
	}
	if part.End-part.First != EndCursor {
		return nil, fmt.Errorf("existence filter is a part from %d to %d, expected 0 to %d", part.First, part.End, EndCursor)
	}
	filter := part.NewFilter()
	filter.Merge(part)
	return filter, nil
}
