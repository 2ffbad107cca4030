package transfer

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"example.com/lodestar/internal/format/wire"
)

const (
	// A chunk is sent compressed if that leaves at most this percentage of it.
	maxCompressedPercent = 80
	// skippedChunkCount chunks follow one that did not compress without an attempt.
	skippedChunkCount = 63
)

// compressionPolicy compresses a donor's chunks while that saves enough bytes.
type compressionPolicy struct {
	// skipBytes is the size of the entries still to send before the next attempt.
	skipBytes int
	// ratio is by how much the last attempt shrank its chunk, or 0 before the first.
	ratio float64
}

// shouldCompress reports whether to attempt a chunk of entryBytes.
func (c *compressionPolicy) shouldCompress(entryBytes int) bool {
	if c.skipBytes > 0 {
		c.skipBytes -= entryBytes
		return false
	}
	return entryBytes > 0
}

func (c *compressionPolicy) recordAttempt(b *chunkBuffer) {
	c.ratio = float64(len(b.plain)) / float64(len(b.Entries))
	if !b.IsCompressed {
		c.skipBytes = skippedChunkCount * len(b.plain)
	}
}

func (c *compressionPolicy) getExpectedRatio() float64 { return max(c.ratio, 1) }

// compressEntries replaces the entries with their compressed form, if that is small enough.
func (b *chunkBuffer) compressEntries() {
	b.compressed = s2.Encode(b.compressed[:cap(b.compressed)], b.Entries)
	if len(b.compressed)*100 <= len(b.Entries)*maxCompressedPercent {
		b.Entries, b.IsCompressed = b.compressed, true
	}
}

func (b *chunkBuffer) decompressEntries() error {
	if !b.IsCompressed {
		return nil
	}
	if size, err := s2.DecodedLen(b.Entries); err != nil || size > wire.MaxFrameBytes {
		return fmt.Errorf("compressed entries declare %d bytes, expected 1 to %d", size, wire.MaxFrameBytes)
	}
	entries, err := s2.Decode(b.plain, b.Entries)
	if err != nil {
		return fmt.Errorf("decompress entries: %w", err)
	}
	b.plain, b.Entries, b.IsCompressed = entries, entries, false
	return nil
}
