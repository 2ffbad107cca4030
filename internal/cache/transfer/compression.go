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

// compressor compresses a donor's chunks while that saves enough bytes.
type compressor struct {
	buffer []byte
	// skipBytes is the size of the entries still to send before the next attempt.
	skipBytes int
	// ratio is by how much the last chunk shrank, or 0 if it was not compressed.
	ratio float64
}

// compressChunk may replace chunk.Entries with a buffer that is valid until the next call.
func (c *compressor) compressChunk(chunk *wire.TransferChunk) {
	if c.skipBytes > 0 {
		c.skipBytes -= len(chunk.Entries)
		return
	}
	c.buffer = s2.Encode(c.buffer[:cap(c.buffer)], chunk.Entries)
	if len(c.buffer)*100 > len(chunk.Entries)*maxCompressedPercent {
		c.ratio, c.skipBytes = 0, skippedChunkCount*len(chunk.Entries)
		return
	}
	c.ratio = float64(len(chunk.Entries)) / float64(len(c.buffer))
	chunk.Entries, chunk.IsCompressed = c.buffer, true
}

// decompressChunk replaces compressed entries with a buffer that is valid until the next call.
func (c *compressor) decompressChunk(chunk *wire.TransferChunk) error {
	if !chunk.IsCompressed {
		return nil
	}
	if size, err := s2.DecodedLen(chunk.Entries); err != nil || size > wire.MaxFrameBytes {
		return fmt.Errorf("compressed entries declare %d bytes, expected 1 to %d", size, wire.MaxFrameBytes)
	}
	entries, err := s2.Decode(c.buffer, chunk.Entries)
	if err != nil {
		return fmt.Errorf("decompress entries: %w", err)
	}
	c.buffer, chunk.Entries, chunk.IsCompressed = entries, entries, false
	return nil
}
