package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
)

// The modelled server reads its sockets in turn, for a round of 1 ms. Accepting a request is a tenth
// of its work. The rest is due after a round trip, and precedes the next round. Refusals are free.
// It reads nothing while work is due, so it can idle for one round trip in every 50 ms.
func TestInputLimiterKeepsGoodputAndDelayUnderOverload(t *testing.T) {
	const work, roundTrip, requestBytes = 100 * time.Microsecond, 10 * time.Millisecond, 600
	for _, loadFactor := range []time.Duration{2, 5, 10} {
		var (
			shedder       Shedder
			now           clock.Instant
			arrivals      [32]clock.Instant
			turn          int
			workDueTimes  []clock.Instant
			acceptedCount int
			maxDelay      time.Duration
		)
		for index := range arrivals {
			arrivals[index] = now.Add(time.Duration(index) * work * 5 / 4)
		}
		run := func(duration, arrivalGap time.Duration) (shedCount int) {
			acceptedCount, maxDelay = 0, 0
			arrivalGap *= time.Duration(len(arrivals))
			for end := now.Add(duration); now < end; {
				for roundEnd := now.Add(time.Millisecond); now < roundEnd; turn++ {
					now = max(now, slices.Min(arrivals[:]))
					oldest := &arrivals[turn%len(arrivals)]
					if *oldest > now {
						continue
					}
					delay := now.Sub(*oldest)
					count := int(delay/arrivalGap) + 1
					*oldest, maxDelay = oldest.Add(time.Duration(count)*arrivalGap), max(maxDelay, delay)
					if shedder.ShouldShedInput(now, delay, count*requestBytes) {
						shedCount += count
						continue
					}
					acceptedCount += count
					now = now.Add(time.Duration(count) * work / 10)
					workDueTimes = append(workDueTimes, slices.Repeat([]clock.Instant{now.Add(roundTrip)}, count)...)
				}
				for ; len(workDueTimes) > 0 && workDueTimes[0] <= now; workDueTimes = workDueTimes[1:] {
					now = now.Add(work * 9 / 10)
				}
			}
			return shedCount
		}
		run(time.Second, work*5/4)
		run(4*time.Second, work/loadFactor)
		t.Logf("%d times the capacity: longest delay at the onset %v", loadFactor, maxDelay)
		run(10*time.Second, work/loadFactor)
		if busy := time.Duration(acceptedCount) * work; busy < 8*time.Second || maxDelay > 100*time.Millisecond {
			t.Errorf("%d times the capacity: %v of work in 10s with delays up to %v, expected at least 8s and at most 100ms", loadFactor, busy, maxDelay)
		}
		run(time.Second, work*5/4)
		if shedCount := run(time.Second, work*5/4); shedCount > 0 || shedder.GetLoad(now) != LoadNormal {
			t.Errorf("after %d times the capacity: %d requests shed at load %v, expected none at normal", loadFactor, shedCount, shedder.GetLoad(now))
		}
	}
}

// The modelled server has one queue, and loses its core for stall after every 60 ms of running.
func TestStallsDoNotSustainAnOverload(t *testing.T) {
	const work, runDuration, requestBytes = 100 * time.Microsecond, 60 * time.Millisecond, 600
	for stall := 30 * time.Millisecond; stall <= LatencyTarget; stall += 5 * time.Millisecond {
		var shedder Shedder
		var now, arrivedAt, resumedAt clock.Instant
		run := func(duration, arrivalGap time.Duration) (shedCount int) {
			for end := now.Add(duration); arrivedAt < end; arrivedAt = arrivedAt.Add(arrivalGap) {
				if now = max(now, arrivedAt); now.Sub(resumedAt) >= runDuration {
					now = now.Add(stall)
					resumedAt = now
				}
				if shedder.ShouldShedInput(now, now.Sub(arrivedAt), requestBytes) {
					shedCount++
				} else {
					now = now.Add(work)
				}
			}
			return shedCount
		}
		servedGap := time.Duration(1.25 * float64(work) * (1 + stall.Seconds()/runDuration.Seconds()))
		earlierCount, spikeCount := run(2*time.Second, servedGap), run(5*time.Second, servedGap/10)
		run(2*time.Second, servedGap)
		if laterCount := run(5*time.Second, servedGap); earlierCount > 0 || spikeCount == 0 || laterCount > 0 {
			t.Errorf("stall %v: shed %d requests before a spike, %d in it and %d after it, expected some only in it", stall, earlierCount, spikeCount, laterCount)
		}
	}
}

func TestOneStallCostsOnlyOverdueRequests(t *testing.T) {
	t.Run("at 80% load", func(t *testing.T) { checkOneStall(t, 125*time.Microsecond, LatencyTarget) })
	t.Run("at 50% load", func(t *testing.T) { checkOneStall(t, 200*time.Microsecond, 400*time.Millisecond) })
}

func checkOneStall(t *testing.T, arrivalGap, stall time.Duration) {
	const work, requestBytes, stallIndex = 100 * time.Microsecond, 600, 10_000
	var shedder Shedder
	var now clock.Instant
	shedCount := 0
	for index := range 4 * stallIndex {
		arrivedAt := clock.Instant(time.Duration(index) * arrivalGap)
		if now = max(now, arrivedAt); index == stallIndex {
			now = now.Add(stall)
		}
		if delay := now.Sub(arrivedAt); !shedder.ShouldShedInput(now, delay, requestBytes) {
			now = now.Add(work)
		} else if shedCount++; delay < MaxQueueDelay {
			t.Fatalf("request %d was shed after %v, expected at least %v", index, delay, MaxQueueDelay)
		}
	}
	if shedCount == 0 {
		t.Error("shedCount = 0, expected that the overdue requests are shed")
	}
}

func TestThrottledClientsKeepTheirShareOfAnOverload(t *testing.T) {
	const work, requestBytes = 100 * time.Microsecond, 600
	var shedder Shedder
	var throttle Throttle
	var now clock.Instant
	var acceptedCounts [senderClassCount]int
	random := rand.New(rand.NewPCG(1, 1))
	for arrivedAt := clock.Instant(0); arrivedAt < clock.Instant(10*time.Second); arrivedAt = arrivedAt.Add(work / 8) {
		now = max(now, arrivedAt)
		throttle.Update(now)
		class := senderClass(random.IntN(2))
		isShed := class == sendersThrottled && throttle.IsRefused(random.Float64()) || shedder.shouldShedInput(now, input{queueDelay: now.Sub(arrivedAt), size: requestBytes, class: class})
		if !isShed {
			acceptedCounts[class]++
			now = now.Add(work)
		}
		if class == sendersThrottled && isShed {
			throttle.RecordRefused()
		} else if class == sendersThrottled {
			throttle.RecordAccepted()
		}
	}
	if least := slices.Min(acceptedCounts[:]); least < 40_000 {
		t.Errorf("acceptedCounts = %v, expected at least 40000 of the 100000 for each class", acceptedCounts)
	}
}
