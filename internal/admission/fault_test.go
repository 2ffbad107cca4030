package admission

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

func TestPermitIsReusableOneWindowAfterResponse(t *testing.T) {
	var pool permitPool
	checkReadyCount := func(elapsed time.Duration, expected int) {
		t.Helper()
		if pool.advanceTime(clock.Instant(elapsed)); pool.getReadyCount() != expected {
			t.Fatalf("ready count at %v = %d, expected %d", elapsed, pool.getReadyCount(), expected)
		}
	}
	held := []wire.Share{{PermitCount: 1, IsHeld: true}}
	pool.setShares(0, held)
	checkReadyCount(1010*time.Millisecond-1, 0)
	checkReadyCount(1010*time.Millisecond, 1)
	taken := pool.takePermit()
	checkReadyCount(time.Hour, 0)
	pool.releasePermit(clock.Instant(time.Hour), taken)
	checkReadyCount(time.Hour+1010*time.Millisecond-1, 0)
	checkReadyCount(time.Hour+1010*time.Millisecond, 1)

	// A response under an earlier grant adds no permit to the next grant.
	taken = pool.takePermit()
	pool.setShares(clock.Instant(2*time.Hour), []wire.Share{{PermitCount: 1}})
	pool.setShares(clock.Instant(2*time.Hour), held)
	pool.releasePermit(clock.Instant(2*time.Hour), taken)
	checkReadyCount(3*time.Hour, 1)
}

func TestBudgetIsBackInUseWithinThreeSeconds(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	pauseOrigin := func(duration time.Duration) func(*testFleet) {
		return func(f *testFleet) {
			f.origin.Pause()
			f.world.Run(duration)
			f.origin.Resume()
		}
	}
	for name, applyFault := range map[string]func(*testFleet){
		"server killed": func(f *testFleet) { f.processes[0].Kill() },
		"server paused": func(f *testFleet) { f.processes[0].Pause() },
		"server restarted": func(f *testFleet) {
			f.processes[0].Kill()
			f.world.Run(3 * time.Second)
			f.startServer(0)
		},
		"server resumed": func(f *testFleet) {
			f.processes[0].Pause()
			f.world.Run(3 * time.Second)
			f.processes[0].Resume()
		},
		"origin paused 300 ms": pauseOrigin(300 * time.Millisecond),
		"origin paused 2 s":    pauseOrigin(2 * time.Second),
		"origin paused 6 s":    pauseOrigin(6 * time.Second),
		"origin restarted":     func(f *testFleet) { f.startOrigin() },
	} {
		runWithEachOrigin(t, name, func(t *testing.T, kind originKind) {
			f := newTestFleet(t, kind, 1, 400)
			f.world.Run(1200 * time.Millisecond)
			f.startClient("r1").offerUniqueKeys(1000, 12*time.Second, "price", false)
			f.world.Run(1500 * time.Millisecond)
			applyFault(f)
			start := f.world.GetElapsed()
			f.world.Run(3 * time.Second)
			checkRange(t, "utilization in the third second", f.getUtilization(time.Second), 0.95, 1)
			t.Logf("longest interval without a read after the fault: %v", f.getLongestReadGap(start))
		})
	}
}

func (f *testFleet) getLongestReadGap(start time.Duration) (longest time.Duration) {
	for _, at := range f.readTimes {
		longest, start = max(longest, at-start), max(start, at)
	}
	return longest
}

// applyRandomFault starts a fault and schedules its end.
func (f *testFleet) applyRandomFault(blockedUntil map[[2]rpc.Address]time.Duration) {
	random := f.world.Random()
	index, duration := random.IntN(testServerCount), time.Duration(random.Int64N(int64(3*time.Second)))
	switch process := f.processes[index]; random.IntN(8) {
	case 0:
		process.Kill()
		f.world.Schedule(duration, func() { f.startServer(index) })
	case 1:
		process.Pause()
		f.world.Schedule(duration, process.Resume)
	case 2:
		process.ResetConnections()
	case 3:
		f.origin.Pause()
		f.world.Schedule(duration, f.origin.Resume)
	case 4:
		f.startOrigin()
	case 5:
		blockedUntil[[2]rpc.Address{getServerAddress(index), originAddress}] = f.world.GetElapsed() + duration
	case 6:
		blockedUntil[[2]rpc.Address{originAddress, getServerAddress(index)}] = f.world.GetElapsed() + duration
	default:
		f.getLatency = func() time.Duration { return time.Duration(random.Int64N(1 + int64(duration)/4)) }
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range testsize.ChooseCount(25, 2) {
		runWithEachOrigin(t, fmt.Sprint("seed=", seed), func(t *testing.T, kind originKind) {
			f := newTestFleet(t, kind, seed, 100)
			random, blockedUntil := f.world.Random(), map[[2]rpc.Address]time.Duration{}
			f.world.IsBlocked = func(from, to rpc.Address) bool { return f.world.GetElapsed() < blockedUntil[[2]rpc.Address{from, to}] }
			client := f.startClient("r1")
			client.offerLoad(500, 32*time.Second, func() {
				fetch := wire.Fetch{Key: fmt.Append(nil, random.IntN(1+random.IntN(3000))), IsLowPriority: random.IntN(5) == 0}
				if random.IntN(3) == 0 {
					f.head++
					fetch.Required.Index = f.head
				}
				client.sendFetch(fetch)
			})
			for f.world.GetElapsed() < 20*time.Second {
				f.world.Run(time.Duration(random.Int64N(int64(3 * time.Second))))
				f.applyRandomFault(blockedUntil)
			}
			f.setLatency(time.Millisecond)
			f.world.Run(32*time.Second - f.world.GetElapsed())
			checkRange(t, "utilization after the faults", f.getUtilization(3*time.Second), 0.95, 1)
			f.world.Run(3 * time.Second)
			f.checkIdle()
		})
	}
}

func TestPermitOutlivesTheLongestWait(t *testing.T) {
	const duration = wire.MaxOriginWait + 5*time.Second
	f := startTestFleet(t, 100)
	f.setLatency(2 * duration)
	client, keyCount := f.startClient("r1"), 0
	client.offerLoad(500, duration, func() {
		keyCount++
		client.sendFetch(wire.Fetch{Key: fmt.Append(nil, keyCount)})
	})
	f.world.Run(2 * time.Second)
	checkRange(t, "utilization until every permit is in flight", f.getUtilization(2*time.Second), 0.4, 0.55)
	f.world.Run(duration - 2*time.Second)
	checkRange(t, "utilization without a response", f.getUtilization(wire.MaxOriginWait), 0, 0)
}
