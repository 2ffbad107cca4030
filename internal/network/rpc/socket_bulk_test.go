package rpc_test

import (
	"bytes"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

func makeChunkEntries(id uint64) []byte {
	if id%4 == 0 {
		return bytes.Repeat([]byte{byte(id)}, 100)
	}
	return bytes.Repeat([]byte{byte(id)}, 200<<10)
}

// The sender overwrites each message at its release, and the receiver checks retained
// ones only after the later frames, which would have reused their buffers.
func TestBulkMessagesStayIntactUntilTheirRelease(t *testing.T) {
	const chunkCount = 40
	loop, listener := startLoop(t)
	released := make(chan struct{}, chunkCount)
	donor := handlerFuncs{closes: make(chan error, 1), onMessage: func(conn rpc.Conn, _ wire.Message) {
		for id := range uint64(chunkCount) {
			chunk := &wire.TransferChunk{ID: id, Entries: makeChunkEntries(id)}
			rpc.SendBulk(conn, chunk, len(chunk.Entries), func() {
				if bufferedBytes := conn.GetBufferedBytes(); bufferedBytes < len(chunk.Entries) {
					t.Errorf("buffered bytes = %d, expected at least the %d of the unwritten chunk", bufferedBytes, len(chunk.Entries))
				}
				clear(chunk.Entries)
				released <- struct{}{}
			})
		}
	}}
	go func() { _ = loop.Serve(listener, donor) }()
	type receivedChunk struct {
		*wire.TransferChunk
		release func()
	}
	arrivals := make(chan receivedChunk, chunkCount)
	var link *rpc.Link
	loop.Do(func() {
		link = rpc.NewLink(loop, rpc.Address{HostPort: listener.Addr().String()}, rpc.LinkCallbacks{
			OnConnect: func() { link.Send(&wire.TransferRequest{}) },
			OnMessage: func(message wire.Message) {
				chunk, _ := message.(*wire.TransferChunk)
				release := link.RetainInput()
				if release == nil {
					chunk.Entries = bytes.Clone(chunk.Entries)
				} else if link.RetainInput() != nil {
					t.Errorf("chunk %d was retained twice, expected one owner", chunk.ID)
				}
				arrivals <- receivedChunk{chunk, release}
			},
		})
	})
	var chunks []receivedChunk
	for range chunkCount {
		chunks = append(chunks, receive(t, arrivals))
		receive(t, released)
	}
	for index, chunk := range chunks {
		if expected := makeChunkEntries(uint64(index)); chunk.ID != uint64(index) || !bytes.Equal(chunk.Entries, expected) {
			t.Fatalf("chunk %d has ID %d and %d bytes, expected its own %d bytes", index, chunk.ID, len(chunk.Entries), len(expected))
		}
		if isLarge := len(chunk.Entries) > 100; isLarge != (chunk.release != nil) {
			t.Fatalf("chunk %d of %d bytes: retained = %t, expected %t", index, len(chunk.Entries), !isLarge, isLarge)
		} else if isLarge {
			chunk.release()
		}
	}
}
