package client

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/router"
)

func TestRefusalThatOtherRegionsDoNotShareIsRedirectedAlsoFromAReadyNode(t *testing.T) {
	for _, reason := range []string{frontend.ReasonNoHead, frontend.ReasonNameInUse} {
		synctest.Test(t, func(t *testing.T) {
			fleet := startFleet(t, 2, 1)
			key := fleet.putKey("price", fleet.nodes[0], "1")
			client := fleet.connectClient(Options{})
			time.Sleep(regionRoundTrip + router.TickInterval)
			fleet.nodes[0].Evict(key)
			fleet.nodes[0].SetInterceptor(func(*frontend.Request) (frontend.Result, bool) {
				return newRefusal(time.Second, reason), true
			})
			if result, err := client.Get(t.Context(), key); err != nil || result.Node != "r1-0" {
				t.Errorf("Get after the refusal %q = %+v, %v, expected the value from r1-0", reason, result, err)
			}
		})
	}
}

func TestResentReadWaitsForOnlyOneRequestTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		// answerAt is 0 if the second node never replies.
		refusalAt, answerAt, expectedAt time.Duration
	}{
		"early refusal":   {refusalAt: 500 * time.Millisecond, expectedAt: router.RefusalHoldTime},
		"late refusal":    {refusalAt: 1200 * time.Millisecond, expectedAt: 1200 * time.Millisecond},
		"answer after it": {refusalAt: 500 * time.Millisecond, answerAt: 900 * time.Millisecond, expectedAt: 900*time.Millisecond + regionRoundTrip/2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleet(t, 2, 1)
				first, second := fleet.nodes[0], fleet.nodes[1]
				key := fleet.putKey("price", first, "1")
				client := fleet.connectClient(Options{})
				time.Sleep(settleTime)
				for _, node := range fleet.nodes {
					node.Evict(key)
					node.SetHolding(true)
				}
				first.isPaused.Store(true)
				startedAt := time.Now()
				wait := startAsync(func() (Result, error) { return client.Get(t.Context(), key) })
				resent := second.TakeHeld(t, 1)
				first.isPaused.Store(false)
				time.Sleep(time.Until(startedAt.Add(test.refusalAt)))
				first.TakeHeld(t, 1)[0].Done(newRefusal(time.Second, frontend.ReasonOverBudget))
				if test.answerAt > 0 {
					time.Sleep(test.answerAt - test.refusalAt)
					second.Complete(resent...)
				}
				result, err := wait()
				if test.answerAt == 0 {
					_ = requireErrorType[*RefusedError](t, err)
				} else if err != nil || string(result.Value) != "1" {
					t.Errorf("Get = %+v, %v, expected value 1", result, err)
				}
				if elapsed := time.Since(startedAt); elapsed < test.expectedAt || elapsed > test.expectedAt+router.TickInterval {
					t.Errorf("Get took %v, expected %v", elapsed, test.expectedAt)
				}
			})
		})
	}
}

func TestReadThatOneRemoteRegionShedsUsesAnother(t *testing.T) {
	for _, busyIndex := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			fleet := startFleet(t, 3, 1)
			key := fleet.putKey("price", fleet.nodes[0], "1")
			client := fleet.connectClient(Options{})
			time.Sleep(settleTime)
			fleet.nodes[0].isPaused.Store(true)
			refuseAll(fleet.nodes[busyIndex], []string{key}, RefusalOverloaded)
			if result, err := client.Get(t.Context(), key); err != nil {
				t.Errorf("Get = %+v, %v while node %d sheds, expected the value from the third region", result, err, busyIndex)
			}
		})
	}
}
