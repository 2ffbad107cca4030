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
