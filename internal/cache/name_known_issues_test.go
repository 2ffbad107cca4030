package cache

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestVersionsNeverFallUnderOneConfiguredName(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	// A region's only live node needs no witness.
	f.publishNodes(func(nodes []placement.Node) []placement.Node {
		nodes[1].IsAlive = false
		return nodes
	})
	former, successor := f.moveName(false)
	f.waitUntil(15*time.Second, "the successor is ready", successor.IsReady)
	f.write(catalogKey)
	f.run(time.Second)
	first := successor.get(catalogKey).wait()
	second := former.get(catalogKey).wait()
	var symptom error
	if first.Status == frontend.StatusOK && second.Status == frontend.StatusOK && second.Version < first.Version {
		symptom = fmt.Errorf("%s returned version %d, and %s then returned version %d", successor.GetIdentity(), first.Version, former.GetIdentity(), second.Version)
		if !second.IsStale || successor.GetIdentity() == former.GetIdentity() {
			t.Errorf("%v with IsStale = %v, expected a marked-stale reply under another identity", symptom, second.IsStale)
		}
	}
	knownissue.ExpectFailure(t, symptom)
}
