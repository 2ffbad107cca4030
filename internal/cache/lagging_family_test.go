package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
)

func TestLaggingFamilyLosesOnlyItsOwnProof(t *testing.T) {
	f := startFleetWithProduct(t, 2)
	for _, node := range f.nodes {
		node.startHotReads().wait()
	}
	f.backend.laggingFamilies = []string{"price"}
	f.run(time.Second)
	f.nodes["r0-0"].get(priceKey).expectFresh(1, frontend.SourceLocal)
	f.run(time.Second)
	for name, node := range f.nodes {
		node.get(catalogKey).expectValue(1, false)
		node.start(frontend.Request{Key: []byte(catalogKey), IsStrict: true}).expectValue(1, false)
		if refused := node.get(priceKey).expectStatus(frontend.StatusRefused); refused.Code != frontend.RefusalFamilyLagging || refused.latency > 20*time.Millisecond {
			t.Fatalf("%s refused with %v after %v, expected family_lagging at once", name, refused.Code, refused.latency)
		}
	}
	f.write(priceKey)
	f.backend.laggingFamilies = nil
	f.run(200 * time.Millisecond)
	f.nodes["r0-0"].get(priceKey).expectFresh(2, frontend.SourceLocal)
	f.expectOriginReads(0)
}

func TestEvidenceHasTheAgeOfTheKeysOwnFamily(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.backend.laggingFamilies = []string{"catalog"}
	f.run(5 * time.Second)
	f.backend.laggingFamilies = []string{"catalog", "price"}
	f.run(time.Second)
	owner := f.nodes["r0-0"]
	var results [2]frontend.Result
	owner.NewLocalReader().(frontend.EvidenceReader).ReadLocalWithEvidence(owner.process.Now(), [][]byte{[]byte(priceKey), []byte(catalogKey)}, results[:])
	if age := results[0].Evidence.Age; results[0].Version != 1 || age < time.Second || age > 1200*time.Millisecond || results[1].Status == frontend.StatusOK {
		t.Fatalf("results are %+v, expected a price that is 1 to 1.2 s old, and no catalog entry", results)
	}
}

func TestStrictReadWaitsForAHeadThatCoversItsFamily(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.backend.laggingFamilies = []string{"price"}
	waiting := f.nodes["r0-0"].getPriceStrictly()
	f.run(150 * time.Millisecond)
	f.write(priceKey)
	f.backend.laggingFamilies = nil
	waiting.expectValue(2, false)
}
