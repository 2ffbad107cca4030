package cache

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/knownissue"
)

func (c *call) checkCached() error {
	if c.expectStatus(frontend.StatusOK).Source == frontend.SourceOrigin {
		return fmt.Errorf("%s was read from the origin, expected a cached entry", c.key)
	}
	return nil
}

func TestNodeLoadsExportOfPartitionGainedAfterStart(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	node := f.startNode("r0-1", f.exportPrice(f.backend.getHead()))
	f.run(time.Second)
	f.assign(1, placement.NoNode)
	f.run(time.Second)
	knownissue.ExpectFailure(t, node.get(priceKey).checkCached())
}

// Admission can apply a family's weight only to the misses that it receives.
func TestMissLimitPassesMissesOfSmallFamilyToAdmission(t *testing.T) {
	f := startFleet(t, 1)
	f.backend.budget = 500
	const priceReadCount = 200
	receivedCount := 0
	for index := range priceReadCount {
		for offset := range 100 {
			f.nodes["r0-0"].get(fmt.Sprint(catalogKey, 100*index+offset))
		}
		key := fmt.Sprint(priceKey, index)
		f.nodes["r0-0"].get(key)
		f.run(10 * time.Millisecond)
		if string(f.backend.lastFetch.Key) == key {
			receivedCount++
		}
	}
	var symptom error
	if receivedCount < priceReadCount*9/10 {
		symptom = fmt.Errorf("admission received %d of %d price misses, expected at least 90%%", receivedCount, priceReadCount)
	}
	knownissue.ExpectFailure(t, symptom)
}
