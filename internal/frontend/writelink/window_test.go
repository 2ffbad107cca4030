package writelink

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
)

const (
	largeValueBytes = 20_000
	// The link of startSlowFixture carries linkWritesPerSecond such values.
	linkWritesPerSecond = 100
)

// slowFixture counts the writes that are acknowledged in time.
type slowFixture struct {
	*fixture
	acknowledgedCount int
}

func startSlowFixture(t *testing.T) *slowFixture {
	f := &slowFixture{fixture: startFixture(t)}
	f.writer.callbacks.OnSequenced = func(Write, *wire.WriteReply) { f.acknowledgedCount++ }
	var idleAt time.Duration
	dialCount := f.world.DialCount
	f.world.GetSendDelay = func(from rpc.Address, byteCount int) time.Duration {
		if from == originAddress {
			return 0
		}
		// A close discards the queue.
		if now := f.world.GetElapsed(); idleAt < now || dialCount != f.world.DialCount {
			idleAt, dialCount = now, f.world.DialCount
		}
		idleAt += time.Duration(byteCount) * time.Second / (largeValueBytes * linkWritesPerSecond)
		return idleAt - f.world.GetElapsed()
	}
	return f
}

// offerWrites spreads count writes over duration, and returns the number of acknowledgements in that time.
func (f *slowFixture) offerWrites(count int, duration time.Duration) int {
	f.acknowledgedCount = 0
	value := make([]byte, largeValueBytes)
	for range count {
		f.client.Do(func() {
			if request := (&frontend.Request{Operation: frontend.OperationSet, Key: []byte("k"), Value: value}); !f.writer.IsCongested(request) {
				f.writer.StartWrite(request, f.client.Now().Add(time.Second))
			}
		})
		f.world.Run(duration / time.Duration(count))
	}
	return f.acknowledgedCount
}

func TestWritesAboveTheLinksCapacityAreAcknowledgedAtIt(t *testing.T) {
	for _, factor := range []int{2, 5, 10} {
		f := startSlowFixture(t)
		f.offerWrites(3*factor*linkWritesPerSecond, 3*time.Second)
		if count := f.offerWrites(2*factor*linkWritesPerSecond, 2*time.Second); count < 2*linkWritesPerSecond*9/10 {
			t.Errorf("%d times the capacity: %d writes were acknowledged in 2s, expected 90%% of %d", factor, count, 2*linkWritesPerSecond)
		}
	}
}

func TestExpiredWritesDoNotOutlastTheirBurst(t *testing.T) {
	f := startSlowFixture(t)
	f.offerWrites(10*linkWritesPerSecond, time.Millisecond)
	f.offerWrites(20, 2*time.Second)
	if count := f.offerWrites(10, time.Second); count != 10 {
		t.Errorf("%d of 10 writes were acknowledged from 2s after the burst, expected all", count)
	}
}

func TestBurstThatTheLinkCarriesInTimeIsAcknowledged(t *testing.T) {
	f := startSlowFixture(t)
	f.offerWrites(linkWritesPerSecond*8/10, 100*time.Millisecond)
	if f.world.Run(time.Second); f.acknowledgedCount != linkWritesPerSecond*8/10 {
		t.Errorf("%d writes were acknowledged, expected %d", f.acknowledgedCount, linkWritesPerSecond*8/10)
	}
}

func TestRefusalsDoNotSustainACongestion(t *testing.T) {
	f := startFixture(t)
	large := &frontend.Request{Value: make([]byte, minWindowBytes)}
	countRefusals := func(duration time.Duration) (count int) {
		for range duration / (10 * time.Millisecond) {
			f.writeKeys("a", 10*time.Millisecond)
			f.client.Do(func() {
				if f.writer.IsCongested(large) {
					count++
				}
			})
		}
		return count
	}
	countRefusals(time.Second)
	f.origin.Pause()
	if countRefusals(800*time.Millisecond) == 0 {
		t.Fatal("no large write was refused during the pause, expected a congestion")
	}
	f.origin.Resume()
	countRefusals(2 * time.Second)
	if count := countRefusals(time.Second); count > 0 {
		t.Errorf("%d large writes were refused from 2s after the pause, expected 0", count)
	}
}
