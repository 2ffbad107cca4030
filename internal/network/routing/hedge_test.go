package routing

import (
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
)

func TestReplyTimeoutFollowsRepliesButNoStall(t *testing.T) {
	const roundTrip, delay = time.Millisecond, 70 * time.Millisecond
	var timer ReplyTimer
	if timeout := timer.GetTimeout(delay); timeout <= delay {
		t.Errorf("timeout = %v before any reply, expected more than the round trip of %v", timeout, delay)
	}
	for range 50 {
		timer.RecordReply(delay, roundTrip)
	}
	steadyTimeout := timer.GetTimeout(roundTrip)
	timer.RecordReply(time.Second, roundTrip)
	if timeout := timer.GetTimeout(roundTrip); steadyTimeout <= delay || timeout > delay+StallMargin {
		t.Errorf("timeout = %v, and %v after a stall, expected between %v and %v", steadyTimeout, timeout, delay, delay+StallMargin)
	}
}

func TestSmallSenderHedgesWholePagesWithinItsShare(t *testing.T) {
	const pageCount, keyCount = 1000, 24
	var quota HedgeQuota
	hedgeCount := 0
	for page := range pageCount {
		now := clock.Instant(page) * clock.Instant(time.Second)
		quota.RecordRequests(now, keyCount)
		for index := 0; index < keyCount && (quota.TakeHedge(now) || quota.BorrowHedge(index > 0)); index++ {
			hedgeCount++
		}
	}
	if limit := pageCount * keyCount / requestsPerHedge; hedgeCount < limit-keyCount || hedgeCount > limit+keyCount {
		t.Errorf("hedgeCount = %d, expected %d to within a page", hedgeCount, limit)
	}
}

func TestOnlyRepeatedStallsAreRemembered(t *testing.T) {
	for _, test := range []struct {
		stallSeconds []int
		// expectedEnd is the first second after the last stall at which KeepsStalling is false.
		expectedEnd int
	}{{[]int{0}, 0}, {[]int{0, 5, 10}, 10}, {[]int{0, 3}, 7}, {[]int{0, 1, 2, 3, 4, 5}, 13}, {[]int{0, 1, 2, 8}, 13}} {
		var history stallHistory
		second := 0
		for _, second = range test.stallSeconds {
			history.recordStall(clock.Instant(second) * clock.Instant(time.Second))
		}
		for history.KeepsStalling(clock.Instant(second) * clock.Instant(time.Second)) {
			second++
		}
		if second != test.expectedEnd {
			t.Errorf("stalls at %v s are remembered until %d s, expected %d s", test.stallSeconds, second, test.expectedEnd)
		}
	}
}
