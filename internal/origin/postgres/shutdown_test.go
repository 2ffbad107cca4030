package postgres

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
)

func TestShutdownDoesNotWaitForAMissingStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.requireMissingStandby()
	f.write("price:{2}", "7", frontend.StatusUnknown)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		f.stopOrigin()
	}()
	select {
	case <-stopped:
	case <-time.After(20 * time.Second):
		t.Error("the origin still runs after 20 s, expected it to abandon the write")
		f.alterSystem("synchronous_standby_names = ''")
		<-stopped
	}
}
