package transfer

import (
	"bytes"
	"sync"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// chunkBufferBytes is about the memory of a chunkBuffer.
const chunkBufferBytes = 3 * MaxChunkBytes

// chunkBuffer is a chunk with memory of its own, for the work on it outside the turns.
type chunkBuffer struct {
	wire.TransferChunk
	plain, compressed []byte
	batch             Batch
	// releaseFrame is nil unless the chunk aliases a buffer that its connection has handed over.
	releaseFrame func()
}

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

func acquireChunkBuffer(chunk *wire.TransferChunk) *chunkBuffer {
	b := chunkBuffers.Get().(*chunkBuffer)
	b.TransferChunk = *chunk
	return b
}

func (b *chunkBuffer) release() {
	if b.releaseFrame != nil {
		b.releaseFrame()
	}
	b.Entries, b.Filter, b.batch.data, b.releaseFrame = nil, nil, nil, nil
	chunkBuffers.Put(b)
}

// send passes b to conn, which releases it. The copy of a large chunk would be the longest serial step of a
// donor, so it is left to the connection. That holds at most about twice the bytes that it counts as unsent.
func (b *chunkBuffer) send(conn rpc.Conn) {
	if b.IsCompressed || 2*len(b.Entries) < max(cap(b.plain), MaxChunkBytes) {
		conn.Send(&b.TransferChunk)
		b.release()
		return
	}
	b.compressed = nil
	rpc.SendBulk(conn, &b.TransferChunk, len(b.Entries)+len(b.Filter), b.release)
}

// retainContent keeps the content of a chunk that link is delivering valid until release.
func (b *chunkBuffer) retainContent(link *rpc.Link) {
	if b.releaseFrame = link.RetainInput(); b.releaseFrame != nil {
		return
	}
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
