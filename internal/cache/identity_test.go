package cache

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/knownissue"
)

// Neither the log nor the successor reaches the former holder of the name.
func TestVersionsNeverFallUnderOneIdentity(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	// A region's only live node needs no witness.
	f.publishNodes(func(nodes []placement.Node) []placement.Node {
		nodes[1].IsAlive = false
		return nodes
	})
	former, successor := f.moveName(false)
	identities := [2]string{former.GetIdentity(), successor.GetIdentity()}
	f.waitUntil(15*time.Second, "the successor is ready", successor.IsReady)
	f.write(catalogKey)
	f.run(time.Second)
	successor.get(catalogKey).expectValue(2, false)
	former.get(catalogKey).expectValue(1, true)
	former.get(priceKey).expectStatus(frontend.StatusRefused)
	if identities[0] == identities[1] || identities != [2]string{former.GetIdentity(), successor.GetIdentity()} {
		t.Fatalf("identities were %q at the start, and are %q and %q, expected two that never change", identities, former.GetIdentity(), successor.GetIdentity())
	}
}

// journal/decisions/impossible-guarantees.md shows why no design passes this test.
func TestVersionsNeverFallUnderOneConfiguredName(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.publishNodes(func(nodes []placement.Node) []placement.Node {
		nodes[1].IsAlive = false
		return nodes
	})
	former, successor := f.moveName(false)
	f.waitUntil(15*time.Second, "the successor is ready", successor.IsReady)
	f.write(catalogKey)
	f.run(time.Second)
	successor.get(catalogKey).expectValue(2, false)
	var symptom error
	if result := former.get(catalogKey).wait(); result.Status == frontend.StatusOK && result.Version < 2 {
		symptom = fmt.Errorf("%s returned version %d after version 2", former.GetMember().Name, result.Version)
	}
	knownissue.ExpectFailure(t, symptom)
}
