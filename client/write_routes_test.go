package client

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/router"
)

func refuseForNoOrigin(*frontend.Request) (frontend.Result, bool) {
	return newRefusal(70*time.Millisecond, frontend.ReasonNoOrigin), true
}

func TestWritesAvoidRegionWithoutOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 2)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		client := fleet.connectClient(Options{})
		requireWrite := func(expectedNode string, expectedSubmissions int) {
			t.Helper()
			before := fleet.countSubmissions()
			result, err := client.Set(t.Context(), key, []byte("2"))
			if count := fleet.countSubmissions() - before; err != nil || result.Node != expectedNode || count != expectedSubmissions {
				t.Fatalf("Set = %+v, %v after %d submissions, expected %s after %d", result, err, count, expectedNode, expectedSubmissions)
			}
		}
		fleet.nodes[0].SetInterceptor(refuseForNoOrigin)
		requireWrite("r1-0", 2)
		requireWrite("r1-0", 1)
		requireAnswerFrom(t, client, key, "r0-0")

		fleet.nodes[0].SetInterceptor(nil)
		time.Sleep(router.OriginAvoidDuration)
		requireWrite("r0-0", 1)
		requireNothingPending(t, client)
	})
}

func TestWriteWithoutOriginIsResentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 3, 2)
		client := fleet.connectClient(Options{})
		for _, node := range fleet.nodes {
			node.SetInterceptor(refuseForNoOrigin)
		}
		_, err := client.Delete(t.Context(), "price:{1}")
		if refusal := requireErrorType[*RefusedError](t, err); refusal.Reason != frontend.ReasonNoOrigin || fleet.countSubmissions() != 2 {
			t.Errorf("refusal = %+v after %d submissions, expected the node's reason after 2", refusal, fleet.countSubmissions())
		}
		requireNothingPending(t, client)
	})
}
