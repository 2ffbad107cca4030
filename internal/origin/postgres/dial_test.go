package postgres

import (
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
)

func TestSlowServerGetsNoBacklogOfDials(t *testing.T) {
	var history dialHistory
	release := make(chan struct{})
	requestedAt := map[*dial]clock.Instant{}
	for range maxRunningDials + 3 {
		now := clock.Now()
		shared := history.shareDial(func() error {
			<-release
			return nil
		})
		requestedAt[shared] = now
		time.Sleep(maxDialAge)
	}
	close(release)
	if len(requestedAt) != maxRunningDials+1 {
		t.Errorf("the requests made %d dials, expected %d running and 1 queued", len(requestedAt), maxRunningDials)
	}
	for shared, requested := range requestedAt {
		<-shared.done
		if age := requested.Sub(shared.startedAt); age >= maxDialAge {
			t.Errorf("a dial started %v before its request, expected under %v", age, maxDialAge)
		}
	}
}
