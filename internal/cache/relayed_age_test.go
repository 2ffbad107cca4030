package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// The owner's first fetches are answered busy, so the one that succeeds is sent
// long after the forwarded request arrived.
func TestRelayedAgeNeverShrinks(t *testing.T) {
	const peerAge = time.Second
	f := startFleet(t, 2)
	f.stopRecords("r0-0")
	f.write(priceKey)
	f.run(3 * time.Second)
	isBusy, relayedAge := true, time.Duration(-1)
	f.world.OnDeliver = func(from, to rpc.Address, _ []byte, message wire.Message) {
		reply, isReply := message.(*wire.FetchReply)
		switch {
		case !isReply:
		case to.HostPort == "r0-0" && isBusy:
			*reply = wire.FetchReply{ID: reply.ID, Status: wire.FetchBusy}
		case to.HostPort == "r0-0":
			reply.Evidence.Age = peerAge
		case from.HostPort == "r0-0":
			relayedAge = reply.Evidence.Age
		}
	}
	read := f.nodes["r0-1"].get(priceKey)
	f.run(500 * time.Millisecond)
	isBusy = false
	read.expectValue(1, false)
	if relayedAge < peerAge {
		t.Fatalf("relayed age = %v, expected at least the peer's %v", relayedAge, peerAge)
	}
}
