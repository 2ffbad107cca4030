package native

import (
	"net"
	"testing"
	"testing/synctest"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

func TestBoundedWriteReturnsItsStateOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeNode()
		node.SetReturnsState(true)
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		go newTestServer(node, defaultLimitBytes).serveConn(t.Context(), serverEnd, Version3)
		client := &testClient{t: t, conn: clientEnd, frames: &ReplyReader{FrameReader: NewFrameReader(clientEnd, clientBufferBytes, wire.MaxFrameBytes)}}
		requireNoError(t, client.frames.ReadMessage(TypeClock, new(ClockReading)))
		requireNoError(t, client.frames.ReadMessage(TypeHello, new(Hello)))
		for _, test := range []struct {
			request       Request
			expectedKind  keyspace.Kind
			expectedValue string
		}{
			{Request{Operation: frontend.OperationSet, Value: []byte("v"), ReturnsState: true}, keyspace.KindValue, "v"},
			{Request{Operation: frontend.OperationDelete, ReturnsState: true}, keyspace.KindAbsent, ""},
			{Request{Operation: frontend.OperationSet, Value: []byte("v")}, 0, ""},
		} {
			client.send(AppendFrame(nil, TypeBoundedWrite, &BoundedWrite{Write{test.request}}))
			if result := client.readResults()[0]; result.Status != frontend.StatusOK || result.WrittenKind != test.expectedKind || string(result.Value) != test.expectedValue {
				t.Errorf("result of %+v = %+v, expected kind %d and value %q", test.request, result, test.expectedKind, test.expectedValue)
			}
		}
	})
}

func TestWrittenKindIsSentOnlyOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeNode()
		node.SetInterceptor(func(*frontend.Request) (frontend.Result, bool) {
			return frontend.Result{Status: frontend.StatusOK, WrittenKind: keyspace.KindInvalidated}, true
		})
		client := connectPipe(t, newTestServer(node, defaultLimitBytes))
		client.send(AppendFrame(nil, TypeWrite, &Write{Request{Operation: frontend.OperationSet}}))
		if result := client.readResults()[0]; result.Status != frontend.StatusOK || result.WrittenKind != 0 {
			t.Errorf("result = %+v, expected an acknowledgement with WrittenKind 0", result)
		}
	})
}
