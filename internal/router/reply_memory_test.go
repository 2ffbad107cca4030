package router

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// oneReplyLimitBytes has room for one reply with largeValue, and not for two.
const oneReplyLimitBytes = keyspace.MaxValueBytes * 3 / 2

// missingReplyBytes lets a slow node send one byte in each tick of a request.
const missingReplyBytes = int(2 * DefaultTimeout / TickInterval)

var largeValue = bytes.Repeat([]byte("0123456"), keyspace.MaxValueBytes/7)

// These are the fields of a result between its ID and its value or reason.
const (
	answerFields       = "\x10\x07"
	writtenStateFields = "\x1c\x07" + string(rune(keyspace.KindValue))
	invalidFields      = string(rune(0x40|(frontend.StatusInvalid-frontend.StatusOK))) + "\x00\x00"
)

// encodeResults returns a frame with a result for each of values, whose IDs are consecutive.
func encodeResults(firstID int, fields string, values ...[]byte) []byte {
	var ids []uint64
	for index := range values {
		ids = append(ids, uint64(firstID+index))
	}
	return encodeResultsWithIDs(ids, fields, values)
}

func encodeResultsWithIDs(ids []uint64, fields string, values [][]byte) []byte {
	var body []byte
	var previousID uint64
	for index, value := range values {
		body = append(binary.AppendVarint(body, int64(ids[index]-previousID)), fields...)
		body, previousID = append(binary.AppendUvarint(body, uint64(len(value))), value...), ids[index]
	}
	return slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), []byte{byte(native.TypeResults)}, body)
}

// startSlowNodes returns a router whose node 0 owns all keys. The other nodes have sent all but missingReplyBytes of a large reply.
func startSlowNodes(t *testing.T, slowCount int) *fixture {
	f := new(fixture)
	f.startRouter(0, Config{Region: "r0", NeedsEvidence: true, MaxIncompleteReplyBytes: oneReplyLimitBytes})
	placementMap := &placement.Map{Epoch: 1, PartitionCount: 1, Regions: []placement.Region{{Name: "r0", Owners: []placement.NodeIndex{0}}}}
	for index := range 1 + slowCount {
		placementMap.Nodes = append(placementMap.Nodes, placement.Node{Member: wire.Member{Name: fmt.Sprint(index), Region: "r0"}})
	}
	f.SetPlacement(f.now, placementMap)
	for index, node := range placementMap.Nodes {
		f.deliver(index, native.AppendFrame([]byte("+OK\r\n"), native.TypeHello, &native.Hello{Member: node.Member, Status: native.Status{IsReady: true}}))
	}
	frame := encodeResults(0, answerFields, largeValue)
	for _, socket := range f.sockets[1:] {
		socket.connection.HandleInput(f.now, frame[:len(frame)-missingReplyBytes])
	}
	if count := f.GetStatistics().ReadyLinkCount; count != 1+slowCount {
		t.Fatalf("ReadyLinkCount = %d, expected %d", count, 1+slowCount)
	}
	return f
}

func (f *fixture) deliverChunks(data []byte, chunkBytes int) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		f.sockets[0].connection.HandleInput(f.now, chunk)
	}
	f.Advance(f.now.Add(TickInterval))
}

func TestIncompleteRepliesOfAllNodesShareOneLimit(t *testing.T) {
	const slowCount = 100
	heldBytes := 0
	for _, socket := range startSlowNodes(t, slowCount).sockets {
		heldBytes += cap(socket.connection.partial)
	}
	if maxBytes := oneReplyLimitBytes + slowCount*maxRetainedBytes; heldBytes > maxBytes {
		t.Errorf("heldBytes = %d, expected at most %d", heldBytes, maxBytes)
	}
}

func TestConsecutiveLargeRepliesShareOneBuffer(t *testing.T) {
	f, buffers := startSlowNodes(t, 0), map[*byte]bool{}
	for id := range 3 {
		value := largeValue[id*1000:]
		f.start(Operation{Key: []byte("large")})
		frame := encodeResults(id, answerFields, value)
		f.deliverChunks(frame[:len(frame)/2], turnInputBytes)
		buffers[&f.sockets[0].connection.partial[0]] = true
		if f.deliverChunks(frame[len(frame)/2:], turnInputBytes); len(f.outcomes) != id+1 || !bytes.Equal(f.outcomes[id].Value, value) {
			t.Fatalf("outcome count = %d, expected %d with the value of reply %d", len(f.outcomes), id+1, id)
		}
	}
	if len(buffers) != 1 {
		t.Errorf("buffer count = %d, expected 1", len(buffers))
	}
}

func TestDiscardedValueIsReadAgain(t *testing.T) {
	for name, releaseMemory := range map[string]func(*fixture){
		"the slow reply ends":        func(f *fixture) { f.deliver(1, make([]byte, missingReplyBytes)) },
		"the slow connection closes": func(f *fixture) { f.sockets[1].connection.HandleClose(f.now, io.EOF) },
	} {
		for _, chunkBytes := range []int{1021, native.ResultsPrefixBytes, turnInputBytes} {
			t.Run(fmt.Sprint(name, "/", chunkBytes), func(t *testing.T) {
				f := startSlowNodes(t, 1)
				f.Submit(f.now, &Operation{Key: []byte("small"), Handler: f}, &Operation{Key: []byte("large"), Handler: f}, &Operation{Key: []byte("large"), Handler: f})
				f.Advance(f.now)
				frame := encodeResults(0, answerFields, []byte("1"), largeValue)
				f.deliverChunks(frame[:len(frame)/2], chunkBytes)
				releaseMemory(f)
				f.deliverChunks(native.AppendFrame(frame[len(frame)/2:], native.TypePong, nil), chunkBytes)
				if len(f.outcomes) != 1 || string(f.outcomes[0].Value) != "1" {
					t.Fatalf("outcome count = %d, expected only the small value", len(f.outcomes))
				}
				f.deliverChunks(encodeResults(3, answerFields, largeValue), chunkBytes)
				f.deliverChunks(encodeResults(4, answerFields, largeValue), chunkBytes)
				if len(f.outcomes) != 3 || !bytes.Equal(f.outcomes[1].Value, largeValue) || !bytes.Equal(f.outcomes[2].Value, largeValue) || f.limits.incompleteReplyBytes.Load() != 0 {
					t.Errorf("outcome count = %d and incompleteReplyBytes = %d, expected both large values and 0", len(f.outcomes), f.limits.incompleteReplyBytes.Load())
				}
			})
		}
	}
}

func TestDiscardedReadIsNotResentWhileTheMemoryIsInUse(t *testing.T) {
	for expectedCause, endRead := range map[error]func(*fixture){
		ErrTimeout: func(f *fixture) {
			for range DefaultTimeout / TickInterval {
				f.deliver(1, []byte{0})
				f.runFor(TickInterval, 0)
			}
		},
		ErrClosed: func(f *fixture) {
			f.Close(f.now)
			f.Advance(f.now)
		},
	} {
		f := startSlowNodes(t, 1)
		f.start(Operation{Key: []byte("large")})
		f.deliverChunks(encodeResults(0, answerFields, largeValue), turnInputBytes)
		endRead(f)
		if sentCount := strings.Count(string(f.sockets[0].output), "large"); len(f.outcomes) != 1 || !errors.Is(f.outcomes[0].Cause, expectedCause) || sentCount != 1 {
			t.Errorf("outcome count = %d and sentCount = %d, expected one request that ends with %q", len(f.outcomes), sentCount, expectedCause)
		}
	}
}

func TestStalledNodeReleasesItsReplyMemory(t *testing.T) {
	f := startSlowNodes(t, 1)
	f.start(Operation{Key: []byte("large")})
	f.deliverChunks(encodeResults(0, answerFields, largeValue), turnInputBytes)
	for len(f.outcomes) == 0 && strings.Count(string(f.sockets[0].output), "large") < 2 {
		f.runFor(TickInterval, 0)
	}
	f.deliverChunks(encodeResults(1, answerFields, largeValue), turnInputBytes)
	if len(f.outcomes) != 1 || !bytes.Equal(f.outcomes[0].Value, largeValue) {
		t.Fatalf("outcome count = %d, expected one with the large value", len(f.outcomes))
	}
	f.deliver(1, native.AppendFrame(make([]byte, missingReplyBytes), native.TypePong, nil))
	if count := f.GetStatistics().ReadyLinkCount; count != 2 || len(f.sockets[1].connection.partial) > 0 || f.limits.incompleteReplyBytes.Load() != 0 {
		t.Errorf("ReadyLinkCount = %d and incompleteReplyBytes = %d, expected 2 links between frames", count, f.limits.incompleteReplyBytes.Load())
	}
}

func TestWriteKeepsItsStatusIfItsReplyIsDiscarded(t *testing.T) {
	for fields, expected := range map[string]frontend.Status{writtenStateFields: frontend.StatusOK, invalidFields: frontend.StatusInvalid} {
		f := startSlowNodes(t, 1)
		f.start(Operation{Kind: frontend.OperationSet, Key: []byte("written"), ReturnsState: true})
		f.deliverChunks(encodeResults(0, fields, largeValue), turnInputBytes)
		if sentCount := strings.Count(string(f.sockets[0].output), "written"); len(f.outcomes) != 1 || sentCount != 1 {
			t.Fatalf("outcome count = %d and sentCount = %d, expected 1 and 1", len(f.outcomes), sentCount)
		}
		if outcome := f.outcomes[0]; outcome.Status != expected || outcome.WrittenKind == keyspace.KindValue || outcome.Value != nil {
			t.Errorf("Status = %d and WrittenKind = %d, expected %d and no state", outcome.Status, outcome.WrittenKind, expected)
		}
	}
}
