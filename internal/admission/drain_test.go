package admission

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
)

func TestDrainDeclinesTheWaitersOfASlowRead(t *testing.T) {
	f := startTestFleet(t, 100)
	f.getLatency = func() time.Duration { return 12 * time.Second }
	pending := f.startClient("r0").fetchKey("price:1")
	f.world.Run(50 * time.Millisecond)
	for index, server := range f.servers {
		f.processes[index].Do(server.BeginDrain)
	}
	if !f.world.RunUntil(900*time.Millisecond, func() bool { return f.servers[0].IsDrained() && f.servers[1].IsDrained() }) {
		t.Fatal("a server is not drained after 900 ms")
	}
	f.world.Run(50 * time.Millisecond)
	f.checkRefusal(pending, refusalDraining, time.Second)
}

func TestOriginCrashAtATenthOfTheBudgetGivesShortRetryAfters(t *testing.T) {
	f := startProductionFleet(t, 1, 40_000)
	client := f.startClient("r0")
	client.onReply = func(answered *request) {
		if reply := &answered.reply; reply.Status != wire.FetchHit && reply.RetryAfter > 2*time.Second {
			t.Fatalf("RetryAfter = %v for %q, expected at most 2s", reply.RetryAfter, reply.Reason)
		}
	}
	client.offerUniqueKeys(4000, 9*time.Second, "price", false)
	for range 4 {
		// The second start is a crash, after which the queued fetches wait for a new grant.
		f.stopOrigin()
		f.world.Run(300 * time.Millisecond)
		f.startOrigin()
		f.startOrigin()
		f.world.Run(2 * time.Second)
	}
}
