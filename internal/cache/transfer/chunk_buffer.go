package transfer

import (
	"bytes"
	"sync"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// chunkBufferBytes is about the memory of a chunkBuffer.
const chunkBufferBytes = 3 * MaxChunkBytes

// chunkBuffer is a chunk with memory of its own, for the work on it outside the turns.
type chunkBuffer struct {
	wire.TransferChunk
	plain, compressed []byte
	batch             Batch
}

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

func acquireChunkBuffer(chunk *wire.TransferChunk) *chunkBuffer {
	b := chunkBuffers.Get().(*chunkBuffer)
	b.TransferChunk = *chunk
	return b
}

func (b *chunkBuffer) release() {
	b.Filter = nil
	chunkBuffers.Put(b)
}

// copyContent ends the chunk's references to the buffer of its connection.
func (b *chunkBuffer) copyContent() {
	destination := &b.plain
	if b.IsCompressed {
		destination = &b.compressed
	}
	*destination = append((*destination)[:0], b.Entries...)
	b.Entries, b.Filter = *destination, bytes.Clone(b.Filter)
}

// decodeEntries sets b.batch.
func (b *chunkBuffer) decodeEntries(partition keyspace.Partition, partitionCount keyspace.PartitionCount) error {
	if err := b.decompressEntries(); err != nil {
		return err
	}
	return b.batch.Parse(b.Entries, partition, partitionCount)
}
