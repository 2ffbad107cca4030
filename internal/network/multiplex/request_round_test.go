package multiplex

import (
	"testing"
	"testing/synctest"
)

func TestRoundThatIsRequestedDuringARoundFollowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, roundCount := newLoop(newChannelPoller()), 0
		go l.Run(func() bool {
			if roundCount++; roundCount == 1 {
				l.RequestRound()
			}
			return false
		})
		defer l.Stop()
		l.RequestRound()
		if synctest.Wait(); roundCount != 2 {
			t.Errorf("roundCount = %d, expected 2", roundCount)
		}
	})
}
