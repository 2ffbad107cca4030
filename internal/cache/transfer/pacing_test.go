package transfer

import (
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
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
