package admission

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

func TestWaiterBehindSlowReadIsNotRefusedForTheBudget(t *testing.T) {
	f := startTestFleet(t, 1000)
	f.getLatency = func() time.Duration { return 1500 * time.Millisecond }
	client := f.startClient("r0")
	client.fetchKey("price:1")
	f.world.Run(50 * time.Millisecond)
	f.head++
	later := client.sendFetch(wire.Fetch{Key: []byte("price:1"), Required: keyspace.Offset{Index: f.head}})
	f.world.Run(4 * time.Second)
	if reason, expected := later.reply.Reason, refusals[refusalTimeout].reason; reason != expected {
		t.Fatalf("reason = %q, expected %q", reason, expected)
	}
}
