package native

import (
	"bytes"
	"errors"
	"io"
	"net"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/placement"
)

// scriptedConn delivers fixed input in segments, and records the output.
type scriptedConn struct {
	net.Conn
	input        *bytes.Reader
	segmentBytes int
	output       bytes.Buffer
}

func (c *scriptedConn) Read(buffer []byte) (int, error) {
	return c.input.Read(buffer[:min(len(buffer), c.segmentBytes)])
}
func (c *scriptedConn) Write(data []byte) (int, error) { return c.output.Write(data) }
func (*scriptedConn) Close() error                     { return nil }
func (*scriptedConn) RemoteAddr() net.Addr             { return nil }
func (*scriptedConn) SetReadDeadline(time.Time) error  { return nil }
func (*scriptedConn) SetWriteDeadline(time.Time) error { return nil }

// listRequestIDs returns the sorted IDs of the requests before the first malformed frame.
func listRequestIDs(data []byte) (ids []uint64) {
	defer func() { slices.Sort(ids) }()
	for frames := NewFrameReader(bytes.NewReader(data), 64, maxRequestBytes); ; {
		var write Write
		switch frame, err := frames.ReadFrame(); {
		case err != nil:
			return ids
		case frame.Type == TypeWrite && wire.Decode(frame.Body, &write) == nil:
			ids = append(ids, write.ID)
		case frame.Type == TypeReads:
			reads, err := DecodeReads(frame.Body)
			for _, read := range reads {
				ids = append(ids, read.ID)
			}
			if err != nil {
				return ids
			}
		case frame.Type == TypeShardMapQuery && wire.Decode(frame.Body, new(ShardMapQuery)) == nil:
		case frame.Type == TypeAnnouncement && wire.Decode(frame.Body, new(Gateway)) == nil:
		case !slices.Contains([]Type{TypePing, TypeMapQuery, TypeEvidenceRequest, TypeDirectoryQuery}, frame.Type) || len(frame.Body) > 0:
			return ids
		}
	}
}

// FuzzServer checks that each well-formed request gets exactly one well-formed
// reply, however the input is split, and that no memory stays reserved.
func FuzzServer(f *testing.F) {
	valid := encodeRequests(
		newRead(1, "a"), Request{ID: 2, Operation: frontend.OperationSet, Key: []byte("a"), Value: []byte("1")},
		Request{ID: 3, Key: []byte("a"), ReadOptions: ReadOptions{MinVersion: 9, IsStrict: true}},
		Request{ID: 4, Operation: frontend.OperationDelete},
	)
	f.Add(AppendFrame(AppendFrame(valid, TypePing, nil), TypeMapQuery, nil), uint16(0))
	f.Add(slices.Concat(AppendFrame(nil, TypeEvidenceRequest, nil), AppendFrame(nil, TypeShardMapQuery, new(ShardMapQuery)), valid), uint16(999))
	f.Add(bytes.Repeat(valid, 100), uint16(9000))
	f.Add(slices.Concat(valid, encodeRequests(Request{Operation: frontend.OperationSet, Value: make([]byte, 9000)}), valid), uint16(999))
	f.Add(slices.Concat(valid, []byte("GET / HTTP/1.1\r\n")), uint16(999))
	f.Fuzz(func(t *testing.T, data []byte, segmentBytes uint16) {
		node := newFakeNode()
		node.SetPlacement(&placement.Map{Epoch: 1, PartitionCount: 1})
		server := newTestServer(node, defaultLimitBytes)
		conn := &scriptedConn{input: bytes.NewReader(data), segmentBytes: 1 + int(segmentBytes)}
		server.serveConn(t.Context(), conn, Version2)
		requireEmptyLimit(t, server)

		var repliedIDs []uint64
		for frames := (&ReplyReader{FrameReader: NewFrameReader(&conn.output, 64, wire.MaxFrameBytes)}); ; {
			var reply Reply
			err := frames.ReadReply(&reply)
			if errors.Is(err, io.EOF) || errors.As(err, new(*FailureError)) {
				break
			}
			requireNoError(t, err)
			repliedIDs = append(repliedIDs, reply.ID)
		}
		slices.Sort(repliedIDs)
		if expected := listRequestIDs(data); !slices.Equal(repliedIDs, expected) {
			t.Fatalf("replied IDs = %v, expected %v", repliedIDs, expected)
		}
	})
}

// FuzzReply checks that each reply that a client accepts survives a round trip.
func FuzzReply(f *testing.F) {
	f.Add(AppendReply(nil, &Reply{ID: 1, Result: frontend.Result{Status: frontend.StatusOK, Exists: true, Version: 2, Value: []byte("v")}}))
	f.Add(AppendReply(nil, &Reply{ID: 2, Result: quota.Refusal}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Reply
		if readFirstReply(data, &first) != nil {
			return
		}
		first.Evidence = frontend.Evidence{} // AppendReply omits it.
		if err := readFirstReply(AppendReply(nil, &first), &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("second decoding = %+v, %v, expected %+v", second, err, first)
		}
	})
}

func readFirstReply(data []byte, reply *Reply) error {
	return (&ReplyReader{FrameReader: NewFrameReader(bytes.NewReader(data), 64, wire.MaxFrameBytes)}).ReadReply(reply)
}
