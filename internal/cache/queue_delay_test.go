package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
)

func TestOnlyTheWaitSinceARequestWasReadyIsQueueDelay(t *testing.T) {
	for readyDelay, expectsBusy := range map[time.Duration]bool{0: false, 400 * time.Millisecond: true} {
		f := startFleet(t, 1)
		n := f.nodes["r0-0"]
		for range 1000 {
			now := n.process.Now()
			n.Submit(&frontend.Request{
				Key: []byte("price:{1}"), ReceivedAt: now.Add(-400 * time.Millisecond), ReadyAt: now.Add(-readyDelay),
				Done: func(frontend.Result) {},
			})
			f.run(time.Millisecond)
		}
		if isBusy := n.GetShedder().GetLoad(n.process.Now()) != flow.LoadNormal; isBusy != expectsBusy {
			t.Errorf("with a wait of %v since ReadyAt, isBusy = %v, expected %v", readyDelay, isBusy, expectsBusy)
		}
	}
}
