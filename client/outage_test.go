package client

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/router"
)

// countingError counts how often the client inspects it.
type countingError struct {
	error
	inspectionCount *atomic.Int64
}

func (e countingError) Unwrap() error {
	e.inspectionCount.Add(1)
	return e.error
}

func TestOutageDoesNotScanLinksForEachOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 3, 10)
		keys := fleet.putKeys(1000)
		var inspectionCount atomic.Int64
		client, err := New(t.Context(), Options{Addrs: []string{"r0-0:7400"}, Dial: func(ctx context.Context, region, hostPort string) (net.Conn, error) {
			conn, err := fleet.dial(ctx, region, hostPort)
			if err != nil {
				return nil, countingError{err, &inspectionCount}
			}
			return conn, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		for _, node := range fleet.nodes {
			node.crash()
		}
		time.Sleep(settleTime)
		synctest.Wait()
		inspectionCount.Store(0)
		for _, key := range keys {
			_, err := client.Get(t.Context(), key)
			_ = requireErrorType[*RefusedError](t, err)
		}
		if count := inspectionCount.Load(); count > int64(len(fleet.nodes)) {
			t.Errorf("inspection count = %d for %d reads, expected at most one for each of %d links", count, len(keys), len(fleet.nodes))
		}
	})
}

func TestFirstNodeAfterOutageTakesBoundedShareOfLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 1, 2*router.MaxSubstituteRegionSize)
		keys, survivor := fleet.putKeys(2000), fleet.nodes[0]
		client := fleet.connectClient(Options{})
		for _, node := range fleet.nodes[1:] {
			node.crash()
		}
		time.Sleep(settleTime)
		results, _ := client.MGet(t.Context(), keys)
		substitutedCount := 0
		for index, result := range results {
			isOwned := fleet.getOwnerName("r0", keys[index]) == survivor.name
			if result.Err != nil && (isOwned || !errors.As(result.Err, new(*RefusedError))) {
				t.Fatalf("error of %q = %v, expected a refusal, and only for a key of another node", keys[index], result.Err)
			}
			if result.Err == nil && !isOwned {
				substitutedCount++
			}
		}
		if substitutedCount == 0 || substitutedCount > router.MaxSubstituteLag {
			t.Errorf("%s answered %d keys of other nodes, expected 1 to %d", survivor.name, substitutedCount, router.MaxSubstituteLag)
		}
		requireNothingPending(t, client)
	})
}
