package writelink

import (
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

var originAddress = rpc.Address{Region: "r0", HostPort: "origin:1"}

// fixture is a writer and a mock origin. Each write has a key of one letter.
type fixture struct {
	*testing.T
	world          *rpctest.World
	client, origin *rpctest.Process
	writer         *Link
	statuses       map[byte]frontend.Status
	// answer returns the origin's reply to a key, or nil if it applies the write and stays silent.
	answer      func(key byte) *wire.WriteReply
	appliedKeys string
}

func acceptWrite(byte) *wire.WriteReply { return &wire.WriteReply{Status: wire.WriteSequenced} }

func announceExit(byte) *wire.WriteReply {
	return &wire.WriteReply{Status: wire.WriteRefused, IsClosing: true}
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{T: t, world: rpctest.NewWorld(1), statuses: map[byte]frontend.Status{}}
	f.startOrigin(acceptWrite)
	f.client = f.world.Start(rpc.Address{Region: "r1", HostPort: "node:1"})
	f.writer = New(f.client, []rpc.Address{originAddress}, time.Second, Callbacks{
		OnSequenced: func(write Write, _ *wire.WriteReply) { f.statuses[write.Request.Key[0]] = frontend.StatusOK },
		OnFailure:   func(request *frontend.Request, result frontend.Result) { f.statuses[request.Key[0]] = result.Status },
	})
	rpc.Repeat(f.client, flow.WheelResolution, func() { f.writer.HandleTick(f.client.Now()) })
	f.world.Run(time.Second)
	return f
}

func (f *fixture) startOrigin(answer func(byte) *wire.WriteReply) {
	f.answer, f.origin = answer, f.world.Start(originAddress)
	f.origin.Listen(f)
}

func (*fixture) HandleClose(rpc.Conn, error) {}

func (f *fixture) HandleMessage(conn rpc.Conn, message wire.Message) {
	request, isWrite := message.(*wire.Write)
	if !isWrite {
		return
	}
	reply := f.answer(request.Key[0])
	if reply == nil || reply.Status == wire.WriteSequenced {
		f.appliedKeys += string(request.Key)
	}
	if reply != nil {
		reply.ID = request.ID
		conn.Send(reply)
	}
}

func (f *fixture) writeKeys(keys string, duration time.Duration) {
	f.client.Do(func() {
		for _, key := range []byte(keys) {
			f.writer.StartWrite(&frontend.Request{Operation: frontend.OperationSet, Key: []byte{key}}, f.client.Now().Add(time.Second))
		}
	})
	f.world.Run(duration)
}

func (f *fixture) expectStatus(keys string, expected frontend.Status) {
	f.Helper()
	for _, key := range []byte(keys) {
		if f.statuses[key] != expected {
			f.Errorf("status of %c = %v, expected %v", key, f.statuses[key], expected)
		}
	}
}

func (f *fixture) expectApplied(expected string) {
	f.Helper()
	if f.appliedKeys != expected {
		f.Errorf("applied keys = %q, expected %q", f.appliedKeys, expected)
	}
}

func TestWritesCrossARestartOnceAndInOrder(t *testing.T) {
	f := startFixture(t)
	f.answer = announceExit
	f.writeKeys("ab", 100*time.Millisecond)
	f.origin.Kill()
	f.writeKeys("cd", 100*time.Millisecond)
	refusalCount := 0
	f.startOrigin(func(key byte) *wire.WriteReply {
		if refusalCount == 2 {
			return acceptWrite(key)
		}
		refusalCount++
		return &wire.WriteReply{Status: wire.WriteRefused}
	})
	f.writeKeys("efgh", 700*time.Millisecond)
	f.expectStatus("abcdefgh", frontend.StatusOK)
	f.expectApplied("abcdefgh")
}

func TestRefusedWriteNeverFollowsALaterOne(t *testing.T) {
	for expected, reply := range map[frontend.Status]*wire.WriteReply{frontend.StatusOK: acceptWrite(0), frontend.StatusUnknown: nil} {
		f := startFixture(t)
		f.answer = func(key byte) *wire.WriteReply {
			if key == 'b' {
				return reply
			}
			return announceExit(key)
		}
		f.writeKeys("abc", 100*time.Millisecond)
		f.origin.Kill()
		f.startOrigin(acceptWrite)
		f.world.Run(time.Second)
		f.expectStatus("a", frontend.StatusRefused)
		f.expectStatus("b", expected)
		f.expectApplied("bc")
	}
}

func TestHoldEndsIfTheOriginStaysDown(t *testing.T) {
	for holdDuration, answer := range map[time.Duration]func(byte) *wire.WriteReply{maxRestartDuration: announceExit, maxReconnectDuration: acceptWrite} {
		f := startFixture(t)
		f.answer = answer
		f.writeKeys("a", 100*time.Millisecond)
		f.origin.Kill()
		f.world.Run(holdDuration - 200*time.Millisecond)
		f.writeKeys("b", 100*time.Millisecond)
		f.expectStatus("b", frontend.StatusPending)
		f.world.Run(200 * time.Millisecond)
		f.writeKeys("c", 0)
		f.expectStatus("bc", frontend.StatusRefused)
	}
}

func TestSilentOriginCausesNoHold(t *testing.T) {
	f := startFixture(t)
	f.origin.Pause()
	f.writeKeys("a", time.Second)
	for range 50 {
		delete(f.statuses, 'b')
		f.writeKeys("b", 100*time.Millisecond)
		f.expectStatus("b", frontend.StatusRefused)
	}
}
