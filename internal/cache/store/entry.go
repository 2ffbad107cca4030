package store

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
)

// An entry's cell holds, little-endian:
//
//	header (2 bytes): kind (2 bits), version size - 1 (3), padding size (4), key size (7)
//	long form only (4 bytes): key size (11 bits), value size (21)
//	with chunks only (4 bytes): the first chunk
//	version (1 to 8 bytes), key, the value after its chunks, padding
//
// The short form derives the value size from the cell size.
const (
	versionSizeShift = 2
	paddingShift     = 5
	keySizeShift     = 9
	maxPaddingBytes  = 15
	longFormKeySize  = 127 // the header's key size in the long form
	longKeySizeBits  = 11

	shortHeaderBytes = 2
	longHeaderBytes  = shortHeaderBytes + 4
	chunkLinkBytes   = 4
	maxHeaderBytes   = longHeaderBytes + chunkLinkBytes + 8
)

// chunkHeader starts a cell that is filled with a part of a large value.
type chunkHeader struct {
	next     cellID // noCell in the last chunk
	previous cellID // the entry's cell in the first chunk
	tag      uint8
}

const chunkHeaderBytes = int(unsafe.Sizeof(chunkHeader{}))

func (g *geometry) getChunkPayloadBytes() int { return g.chunkBytes - chunkHeaderBytes }

func (g *geometry) getChunk(id cellID) *chunkHeader {
	return (*chunkHeader)(g.getAddress(id, g.chunkBytes))
}

func (g *geometry) getChunkPayload(chunk *chunkHeader) []byte {
	return getBytes(unsafe.Add(unsafe.Pointer(chunk), chunkHeaderBytes), g.getChunkPayloadBytes())
}

// entryView is a decoded cell. A reader's view may be torn, but it always lies
// within the mapping.
type entryView struct {
	key        unsafe.Pointer // the inline part of the value follows the key
	keySize    int
	valueSize  int
	chunkCount int
	firstChunk cellID
	kind       keyspace.Kind
	version    keyspace.Version
}

func (v *entryView) getKey() []byte      { return getBytes(v.key, v.keySize) }
func (v *entryView) getLiveBytes() int64 { return int64(v.keySize + v.valueSize) }

func (g *geometry) decodeEntry(id cellID, view *entryView) {
	address, cellBytes := g.getCell(id)
	g.decodeCell(address, cellBytes, view)
}

func (g *geometry) decodeCell(address unsafe.Pointer, cellBytes int, view *entryView) {
	header := int(*(*uint16)(address))
	versionSize := header>>versionSizeShift&7 + 1
	view.kind, view.keySize, view.chunkCount = keyspace.Kind(header&3), header>>keySizeShift, 0
	offset := shortHeaderBytes
	if view.keySize != longFormKeySize {
		view.valueSize = max(0, cellBytes-offset-versionSize-view.keySize-header>>paddingShift&maxPaddingBytes)
	} else {
		sizes := int(binary.LittleEndian.Uint32(getBytes(unsafe.Add(address, offset), 4)))
		view.keySize, view.valueSize = sizes&(1<<longKeySizeBits-1), sizes>>longKeySizeBits
		offset = longHeaderBytes
		if view.valueSize >= g.getChunkPayloadBytes() {
			view.chunkCount, view.firstChunk = view.valueSize/g.getChunkPayloadBytes(), *getChunkLink(address)
			offset += chunkLinkBytes
		}
	}
	word := binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(address, offset))[:])
	view.version = keyspace.Version(word & (^uint64(0) >> ((64 - 8*versionSize) & 63)))
	view.key = unsafe.Add(address, offset+versionSize)
}

// getChunkLink returns the first-chunk field of the entry cell at address.
func getChunkLink(address unsafe.Pointer) *cellID {
	return (*cellID)(unsafe.Add(address, longHeaderBytes))
}

// copyValue fills destination, which has view.valueSize bytes.
func (g *geometry) copyValue(destination []byte, view *entryView) {
	if view.chunkCount > 0 {
		destination = g.copyChunks(destination, view)
	}
	copy(destination, getBytes(unsafe.Add(view.key, view.keySize), len(destination)))
}

// copyChunks returns the part of destination that the chunks do not fill.
func (g *geometry) copyChunks(destination []byte, view *entryView) []byte {
	chunk := g.getChunk(view.firstChunk)
	for index := range view.chunkCount {
		next := g.getChunk(chunk.next)
		if index+1 < view.chunkCount {
			prefetch.LongPrefix(unsafe.Pointer(next), g.chunkBytes)
		}
		destination = destination[copy(destination, g.getChunkPayload(chunk)):]
		chunk = next
	}
	return destination
}

// entryPlan is the cells and the encoding that an entry needs.
type entryPlan struct {
	class       classID
	isLongForm  bool
	versionSize int
	chunkCount  int
}

func (s *segment) planEntry(entry *keyspace.Entry) entryPlan {
	plan := entryPlan{versionSize: (bits.Len64(uint64(entry.Version)|1) + 7) / 8}
	size := plan.versionSize + len(entry.Key) + len(entry.Value)
	if payloadBytes := s.getChunkPayloadBytes(); len(entry.Value) >= payloadBytes {
		plan.chunkCount = len(entry.Value) / payloadBytes
		size += chunkLinkBytes - plan.chunkCount*payloadBytes
	} else if len(entry.Key) < longFormKeySize {
		plan.class = s.arena.getEntryClass(shortHeaderBytes + size)
		if s.arena.classes[plan.class].cellBytes-shortHeaderBytes-size <= maxPaddingBytes {
			return plan
		}
	}
	plan.class, plan.isLongForm = s.arena.getEntryClass(longHeaderBytes+size), true
	return plan
}

// allocateEntry returns a cell for plan, linked to its chunks.
func (s *segment) allocateEntry(plan entryPlan, tag uint8) cellID {
	id := s.arena.allocateCell(plan.class)
	if plan.chunkCount > 0 {
		address, _ := s.getCell(id)
		previous, link := id, getChunkLink(address)
		for range plan.chunkCount {
			*link = s.arena.allocateCell(chunkClass)
			chunk := s.getChunk(*link)
			*chunk = chunkHeader{next: noCell, previous: previous, tag: tag}
			previous, link = *link, &chunk.next
		}
	}
	return id
}

// encodeEntry writes entry to a cell whose class and chunks match plan.
func (g *geometry) encodeEntry(id cellID, plan entryPlan, entry *keyspace.Entry) {
	address, cellBytes := g.getCell(id)
	cell, value := getBytes(address, cellBytes), entry.Value
	header := int(entry.Kind) | (plan.versionSize-1)<<versionSizeShift
	offset := shortHeaderBytes
	if plan.isLongForm {
		header |= longFormKeySize << keySizeShift
		binary.LittleEndian.PutUint32(cell[offset:], uint32(len(entry.Key)|len(value)<<longKeySizeBits))
		offset = longHeaderBytes
	} else {
		header |= (cellBytes-offset-plan.versionSize-len(entry.Key)-len(value))<<paddingShift | len(entry.Key)<<keySizeShift
	}
	binary.LittleEndian.PutUint16(cell, uint16(header))
	if plan.chunkCount > 0 {
		for next := *getChunkLink(address); next != noCell; {
			chunk := g.getChunk(next)
			value, next = value[copy(g.getChunkPayload(chunk), value):], chunk.next
		}
		offset += chunkLinkBytes
	}
	for index := range plan.versionSize {
		cell[offset+index] = byte(entry.Version >> (8 * index))
	}
	offset += plan.versionSize
	offset += copy(cell[offset:], entry.Key)
	copy(cell[offset:], value)
}

// freeEntry frees the cell that view describes, and its chunks.
func (s *segment) freeEntry(id cellID, view *entryView) {
	next := view.firstChunk
	for range view.chunkCount {
		chunk := next
		next = s.getChunk(chunk).next
		s.arena.freeCell(chunk)
	}
	s.arena.freeCell(id)
}
