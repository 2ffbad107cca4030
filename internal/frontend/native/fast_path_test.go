package native

import (
	"bytes"
	"reflect"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
)

// FuzzFastPaths checks the specialized encoders and decoders against the generic codec.
func FuzzFastPaths(f *testing.F) {
	for _, message := range []wire.Coder{
		&Request{ID: 300, Key: []byte("a"), ReadOptions: ReadOptions{AllowsStale: true}},
		&Request{ID: 1, Key: make([]byte, 128)},
		&Request{ID: 1, Key: []byte("a"), ReadOptions: ReadOptions{MinVersion: 1}},
		&Request{ID: 1, Key: []byte("a"), ReadOptions: ReadOptions{IsStrict: true}},
		&Request{ID: 1, Operation: frontend.OperationSet, Key: []byte("a"), Value: []byte{0, 0}},
		&Reply{ID: 300, Result: frontend.Result{Status: frontend.StatusOK, Source: frontend.SourcePeer, Exists: true, Version: 1 << 40, Value: make([]byte, 200)}},
		&Reply{ID: 1, Result: frontend.Result{Status: frontend.StatusOK, IsStale: true}},
		&Reply{ID: 1, Result: quota.Refusal},
	} {
		body := wire.Append(nil, message)
		f.Add(body)
		f.Add(body[:len(body)-1])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var request, expectedRequest Request
		err, expectedError := decodeRequest(body, &request), wire.Decode(body, &expectedRequest)
		if (err == nil) != (expectedError == nil) || !reflect.DeepEqual(request, expectedRequest) {
			t.Fatalf("request = %+v, %v, expected %+v, %v", request, err, expectedRequest, expectedError)
		}
		if err == nil && request.Operation == frontend.OperationRead {
			requireEqualFrames(t, AppendRead([]byte{9}, request.ID, request.Key, &request.ReadOptions), AppendFrame([]byte{9}, TypeRequest, &request))
		}
		var reply, expectedReply Reply
		err, expectedError = DecodeReply(body, &reply), wire.Decode(body, &expectedReply)
		if (err == nil) != (expectedError == nil) || !reflect.DeepEqual(reply, expectedReply) {
			t.Fatalf("reply = %+v, %v, expected %+v, %v", reply, err, expectedReply, expectedError)
		}
		if err == nil {
			requireEqualFrames(t, appendReply([]byte{9}, reply.ID, &reply.Result), AppendFrame([]byte{9}, TypeReply, &reply))
		}
	})
}

func requireEqualFrames(t *testing.T, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Fatalf("frame = %x, expected %x", actual, expected)
	}
}
