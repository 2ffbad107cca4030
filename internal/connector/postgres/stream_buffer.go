package postgres

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pglogrepl"
)

const (
	// maxBufferedBytes is over 4 s of 150,000 changes a second, of 400 bytes each.
	maxBufferedBytes = 256 << 20
	// blockOverheadBytes estimates the memory of a block besides its messages.
	blockOverheadBytes = 128
)

// streamBuffer holds the undecoded messages of an inactive replica's stream that follow the log's cursor. It does no I/O.
// Decoding needs the families as they are at the takeover, so it waits until then.
type streamBuffer struct {
	maxBytes int
	// relations holds the last description of each table in the blocks that have been removed. pgoutput does not repeat it.
	relations map[uint32]*pglogrepl.RelationMessage
	blocks    []*messageBlock
	byteCount int
	// current is the last of blocks until its last message has arrived, and otherwise nil.
	current *messageBlock
	// streams holds the transactions that are sent before their commits, until those.
	streams map[uint32]*bufferedTransaction
	// lastCommitLSN is that of the last transaction received, and lastDroppedLSN that of the last one that lacks messages.
	lastCommitLSN, lastDroppedLSN pglogrepl.LSN
}

type bufferedTransaction struct {
	// commitLSN is 0 until it is known.
	commitLSN            pglogrepl.LSN
	isStreamed           bool
	isAborted, isDropped bool
}

// messageBlock is a whole transaction, or consecutive messages of a streamed one.
type messageBlock struct {
	transaction *bufferedTransaction
	// messages has each one after its length. It is nil once they are not needed or were dropped, and only relations remain.
	messages  []byte
	relations []*pglogrepl.RelationMessage
}

func newStreamBuffer(maxBytes int) *streamBuffer {
	return &streamBuffer{maxBytes: maxBytes, relations: map[uint32]*pglogrepl.RelationMessage{}, streams: map[uint32]*bufferedTransaction{}}
}

// addMessage copies one message of pgoutput.
func (b *streamBuffer) addMessage(data []byte) error {
	var parsed pglogrepl.Message
	switch pglogrepl.MessageType(data[0]) {
	case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
	default:
		var err error
		if parsed, err = pglogrepl.ParseV2(data, b.current != nil && b.current.transaction.isStreamed); err != nil {
			return err
		}
	}
	isLast, err := b.trackMessage(parsed)
	block := b.current
	if err != nil || block == nil { // The decoder ignores a message outside any transaction.
		return err
	}
	if t := block.transaction; t.isDropped {
		b.lastDroppedLSN = max(b.lastDroppedLSN, t.commitLSN)
	} else {
		block.messages = append(binary.BigEndian.AppendUint32(block.messages, uint32(len(data))), data...)
		b.byteCount += 4 + len(data)
	}
	if isLast {
		b.current, b.lastCommitLSN = nil, max(b.lastCommitLSN, block.transaction.commitLSN)
	}
	if b.byteCount > b.maxBytes {
		b.dropTransactions()
	}
	return nil
}

// trackMessage starts the block of message if that is its first, and reports whether it is its last.
func (b *streamBuffer) trackMessage(message pglogrepl.Message) (isLast bool, _ error) {
	switch message := message.(type) {
	case *pglogrepl.BeginMessage:
		b.startBlock(&bufferedTransaction{commitLSN: message.FinalLSN})
	case *pglogrepl.RelationMessageV2:
		if b.current == nil {
			return false, fmt.Errorf("the stream describes table %d outside a transaction", message.RelationID)
		}
		b.current.relations = append(b.current.relations, &message.RelationMessage)
	case *pglogrepl.StreamStartMessageV2:
		b.startStreamedBlock(message.Xid)
	case *pglogrepl.StreamCommitMessageV2:
		b.startStreamedBlock(message.Xid).commitLSN = message.CommitLSN
		delete(b.streams, message.Xid)
		return true, nil
	case *pglogrepl.StreamAbortMessageV2:
		if t := b.streams[message.Xid]; t != nil && message.SubXid == message.Xid {
			t.isAborted = true
			delete(b.streams, message.Xid)
			b.startBlock(t)
			return true, nil
		}
	case *pglogrepl.CommitMessage, *pglogrepl.StreamStopMessageV2:
		return true, nil
	}
	return false, nil
}

func (b *streamBuffer) startBlock(t *bufferedTransaction) {
	b.current = &messageBlock{transaction: t}
	b.blocks, b.byteCount = append(b.blocks, b.current), b.byteCount+blockOverheadBytes
}

func (b *streamBuffer) startStreamedBlock(id uint32) *bufferedTransaction {
	if b.streams[id] == nil {
		b.streams[id] = &bufferedTransaction{isStreamed: true}
	}
	b.startBlock(b.streams[id])
	return b.streams[id]
}

// dropTransactions frees a quarter of the buffer, from its start. To stop reading instead would let one open transaction hold back all others.
func (b *streamBuffer) dropTransactions() {
	excessBytes := b.byteCount - b.maxBytes*3/4
	for index := 0; index < len(b.blocks) && excessBytes > 0; index++ {
		t := b.blocks[index].transaction
		t.isDropped, b.lastDroppedLSN = true, max(b.lastDroppedLSN, t.commitLSN)
		excessBytes -= blockOverheadBytes + len(b.blocks[index].messages)
	}
	b.trimBefore(0)
}

// trimBefore frees the transactions that committed before start, and those that were aborted or dropped.
func (b *streamBuffer) trimBefore(start pglogrepl.LSN) {
	kept := b.blocks[:0]
	for _, block := range b.blocks {
		t := block.transaction
		if !t.isDropped && !t.isAborted && (block == b.current || t.commitLSN == 0 || t.commitLSN >= start) {
			kept = append(kept, block)
			continue
		}
		b.byteCount, block.messages = b.byteCount-len(block.messages), nil
		if block == b.current || len(kept) > 0 && len(block.relations) > 0 {
			kept = append(kept, block)
			continue
		}
		b.byteCount -= blockOverheadBytes
		for _, relation := range block.relations {
			b.relations[relation.RelationID] = relation
		}
	}
	clear(b.blocks[len(kept):])
	b.blocks = kept
}

// isCompleteFrom reports whether the buffer and the rest of the stream have every transaction that commits from start on.
func (b *streamBuffer) isCompleteFrom(start pglogrepl.LSN) bool {
	isDropped := func(t *bufferedTransaction) bool { return t.isDropped }
	return b.lastDroppedLSN < start && (b.current == nil || !b.current.transaction.isDropped) && !slices.ContainsFunc(slices.Collect(maps.Values(b.streams)), isDropped)
}

// messageHandler is a decoder.
type messageHandler interface {
	handleMessage(ctx context.Context, data []byte) error
	restoreRelation(*pglogrepl.RelationMessage)
}

// replayMessages empties the buffer into handler, which can then take the rest of the stream.
func (b *streamBuffer) replayMessages(ctx context.Context, handler messageHandler) error {
	for _, relation := range b.relations {
		handler.restoreRelation(relation)
	}
	for index, block := range b.blocks {
		if b.blocks[index] = nil; block.messages == nil {
			for _, relation := range block.relations {
				handler.restoreRelation(relation)
			}
		}
		for remainder := block.messages; len(remainder) > 0; {
			end := 4 + int(binary.BigEndian.Uint32(remainder))
			if err := handler.handleMessage(ctx, remainder[4:end]); err != nil {
				return err
			}
			remainder = remainder[end:]
		}
	}
	return nil
}
