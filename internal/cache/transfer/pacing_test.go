package transfer

import (
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/rpc"
)

func TestOnlyASlowRecipientWithoutLookupsAcceptsALongerQueue(t *testing.T) {
	for _, test := range []struct {
		name                    string
		rate                    float64
		queueDelay, lookupDelay time.Duration
		hasLookups              bool
		isExpectedToSlow        bool
	}{
		{name: "fast", rate: 64 << 20, queueDelay: 8 * time.Millisecond, isExpectedToSlow: true},
		{name: "slow", rate: 16 << 20, queueDelay: 8 * time.Millisecond},
		{name: "slow with lookups", rate: 16 << 20, queueDelay: 8 * time.Millisecond, hasLookups: true, isExpectedToSlow: true},
		{name: "slow and busy", rate: MinRate, queueDelay: 30 * time.Millisecond, isExpectedToSlow: true},
		{name: "queued links", rate: 64 << 20, lookupDelay: 8 * time.Millisecond},
		{name: "queued lookups", rate: 64 << 20, lookupDelay: 8 * time.Millisecond, hasLookups: true, isExpectedToSlow: true},
	} {
		pacing := NewPacing(nil, PacingOptions{GetLookupDelay: func() (time.Duration, bool) { return test.lookupDelay, test.hasLookups }})
		pacing.Receive = flow.NewSpareRate(0, flow.Limits{MaxRate: flow.Unlimited}, test.rate)
		if delay := pacing.weighReceiveDelay(test.queueDelay); (delay > TargetQueueDelay) != test.isExpectedToSlow {
			t.Errorf("%s: the delay counts as %v against a target of %v, expected %+v", test.name, delay, TargetQueueDelay, test)
		}
	}
}

// turnEnv is in a turn that started at now and has run for duration.
type turnEnv struct {
	rpc.Env
	now      clock.Instant
	duration time.Duration
}

func (e *turnEnv) Now() clock.Instant             { return e.now }
func (e *turnEnv) GetTurnDuration() time.Duration { return e.duration }

func TestOnlyABusyDonorIdlesAfterItsChunks(t *testing.T) {
	for _, test := range []struct {
		isBusy                     bool
		workDuration, expectedIdle time.Duration
	}{{false, time.Millisecond, 0}, {true, 0, 0}, {true, time.Millisecond, 50 * time.Millisecond}, {true, 10 * time.Millisecond, flow.MaxQueueDelay}} {
		env, shedder := &turnEnv{duration: test.workDuration}, new(flow.Shedder)
		for range 20 {
			if env.now = env.now.Add(10 * time.Millisecond); test.isBusy {
				shedder.ShouldShed(env.now, time.Second)
			}
		}
		pacing := NewPacing(env, PacingOptions{Shedder: shedder})
		pacing.recordSendWork(0)
		var idle time.Duration
		for wait := time.Duration(1); wait > 0; idle += wait {
			wait = pacing.GetSendWait(env.now.Add(test.workDuration + idle))
		}
		if idle != test.expectedIdle {
			t.Errorf("the donor idles for %v, expected %+v", idle, test)
		}
	}
}
