package cache

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/status"
)

// expectSteps checks the actions and targets that node name explains for key.
func (f *testFleet) expectSteps(name, key string, expected ...string) status.KeyView {
	f.Helper()
	request := &status.ExplainRequest{Key: []byte(key), Lookups: map[string]status.Lookup{}}
	explain := func(node *testNode) (view status.KeyView) {
		node.process.Do(func() { view = node.ExplainKey(request) })
		return view
	}
	for ownerName, owner := range f.nodes {
		request.Lookups[ownerName] = explain(owner).Lookup
	}
	view := explain(f.nodes[name])
	var steps []string
	for _, step := range view.Steps {
		steps = append(steps, string(step.Action)+" "+step.Target)
	}
	if !slices.Equal(steps, expected) {
		f.Fatalf("steps at %s = %q, expected %q", name, steps, expected)
	}
	return view
}

func TestExplanationPredictsTheReadAndChangesNothing(t *testing.T) {
	f := startFleet(t, 2)
	f.writeUnseen(priceKey)
	f.write(catalogKey)
	f.run(3 * time.Second)
	for range 2 {
		f.expectSteps("r0-1", priceKey, "forward r0-0")
		f.expectSteps("r0-0", priceKey, "look_up r1-0", "ask_admission backend")
		f.run(time.Second)
	}
	f.expectOriginReads(0)
	f.nodes["r0-0"].get(priceKey).expectFresh(1, frontend.SourceOrigin)

	if view := f.expectSteps("r0-0", priceKey, "serve "); *view.Entry != (status.Entry{Version: 1, Exists: true, ValueBytes: 2}) || view.Owners["r1"] != "r1-0" {
		t.Fatalf("view = %+v with entry %+v, expected version 1 and the owner r1-0", view, view.Entry)
	}
	f.expectSteps("r1-0", priceKey, "look_up r0-0", "serve ")
	f.nodes["r1-0"].get(priceKey).expectFresh(1, frontend.SourcePeer)

	f.backend.withoutRecords = []string{"r0-0", "r1-0"}
	f.write("price:{2}")
	f.run(3 * time.Second)
	if price, catalog := f.expectSteps("r0-0", priceKey, "look_up r1-0", "wait "), f.expectSteps("r0-0", catalogKey, "look_up r1-0", "wait "); price.AllowsStale || !catalog.AllowsStale {
		t.Fatalf("AllowsStale is %v for a price and %v for the catalog", price.AllowsStale, catalog.AllowsStale)
	}
	f.nodes["r0-0"].get(priceKey).expectStatus(frontend.StatusRefused)
	f.nodes["r0-0"].get(catalogKey).expectValue(1, true)
}
