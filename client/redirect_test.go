package client

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/service"
	"example.com/lodestar/internal/service/servicetest"
)

func TestRefusalForLackOfAHeadGoesToAnotherRegionAlsoFromAReadyNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 1)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		client := fleet.connectClient(Options{})
		time.Sleep(regionRoundTrip + tickInterval)
		fleet.nodes[0].Evict(key)
		fleet.nodes[0].SetInterceptor(func(*service.Request) (service.Result, bool) {
			return servicetest.Refuse(time.Second, service.ReasonNoHead), true
		})
		if result, err := client.Get(t.Context(), key); err != nil || result.Node != "r1-0" {
			t.Errorf("Get = %+v, %v, expected the value from r1-0", result, err)
		}
	})
}
