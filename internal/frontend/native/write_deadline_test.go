package native

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
)

func TestDelayedWriteKeepsItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeNode()
		node.SetHolding(true)
		server, startedAt := newTestServer(node, defaultLimitBytes), time.Now()
		server.ReadClock = func() clock.Instant { return clock.Instant(time.Hour + time.Since(startedAt)) }
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		go server.serveConn(t.Context(), serverEnd, Version3)
		client := &testClient{t: t, conn: clientEnd, frames: &ReplyReader{FrameReader: NewFrameReader(clientEnd, clientBufferBytes, wire.MaxFrameBytes)}}
		for _, valueBytes := range []int{1, 2 * inputBufferBytes} {
			var reading ClockReading
			requireNoError(t, client.frames.ReadMessage(TypeClock, &reading))
			if now := server.ReadClock(); reading.Now > now || now.Sub(reading.Now) > time.Second {
				t.Fatalf("clock reading = %v, expected one shortly before %v", reading.Now, now)
			}
			_, err := client.frames.ReadFrame() // The Hello or the pong.
			requireNoError(t, err)
			request := Request{Operation: frontend.OperationSet, Value: make([]byte, valueBytes), Timeout: time.Second, Deadline: reading.Now.Add(time.Second)}
			time.Sleep(3 * time.Second)
			client.send(AppendFrame(nil, TypeBoundedWrite, &BoundedWrite{Write{request}}))
			held := node.TakeHeld(t, 1)[0]
			if held.Deadline != request.Deadline {
				t.Errorf("deadline = %v, expected %v", held.Deadline, request.Deadline)
			}
			held.Done(frontend.Result{Status: frontend.StatusRefused})
			client.readResults()
			client.send(AppendFrame(nil, TypePing, nil))
		}
	})
}

// The session lets the node refuse a write that an unknown one of its connection could overtake.
func TestRelayedWriteHasASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeNode()
		node.SetHolding(true)
		client := connectPipe(t, newTestServer(node, defaultLimitBytes))
		client.send(AppendFrame(AppendFrame(nil, TypeEvidenceRequest, nil), TypeWrite, &Write{Request{Operation: frontend.OperationSet}}))
		held := node.TakeHeld(t, 1)[0]
		if held.Session == nil {
			t.Error("Session = nil, expected the connection's")
		}
		held.Done(frontend.Result{Status: frontend.StatusRefused})
		client.readResults()
	})
}
