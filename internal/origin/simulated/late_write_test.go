package simulated

import (
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/network/rpc"
)

func TestWriteThatArrivesAfterItsDeadlineIsNotApplied(t *testing.T) {
	const key = "price:{1}"
	for delay, expected := range map[time.Duration]string{200 * time.Millisecond: "delayed", 1100 * time.Millisecond: "other"} {
		h := startHarness(t, nil)
		other, senderAddress := h.startClient().joinShares(0, 1), rpc.Address{Region: "r1", HostPort: "sender:1"}
		sender := h.world.Start(senderAddress)
		link := writelink.New(sender, []rpc.Address{other.link.GetAddress()}, time.Second, writelink.Callbacks{
			OnSequenced: func(writelink.Write, *wire.WriteReply) {}, OnFailure: func(*frontend.Request, frontend.Result) {},
		})
		rpc.Repeat(sender, flow.WheelResolution, func() { link.HandleTick(sender.Now()) })
		h.world.Run(time.Minute)
		h.world.IsBlocked = func(from, _ rpc.Address) bool { return from == senderAddress }
		sender.Do(func() {
			link.StartWrite(&frontend.Request{Operation: frontend.OperationSet, Key: []byte(key), Value: []byte("delayed")}, sender.Now().Add(time.Second))
		})
		h.world.Run(delay)
		other.writeKey(key, []byte("other"))
		h.world.IsBlocked = nil
		h.world.Run(time.Second)
		if actual := string(other.readKey(key).Value); actual != expected {
			t.Errorf("value = %q after a delay of %v, expected %q", actual, delay, expected)
		}
	}
}
