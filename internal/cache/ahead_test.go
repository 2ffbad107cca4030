package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
)

func TestInlineRecordBehindLaterVersionOfOtherKeyIsCached(t *testing.T) {
	for name, learnPrice := range map[string]func(*testNode){
		"acknowledgement": func(node *testNode) { node.setPrice().expectStatus(frontend.StatusOK) },
		"fill": func(node *testNode) {
			node.fleet.writeUnseen(priceKey)
			node.get(priceKey).expectFresh(1, frontend.SourceOrigin)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 1)
			f.stopRecords("r0-0")
			f.write(catalogKey)
			learnPrice(f.nodes["r0-0"])
			f.deliverThrough(f.backend.getHead().Index)
			f.nodes["r0-0"].get(catalogKey).expectFresh(1, frontend.SourceLocal)
		})
	}
}

func TestRecordBelowEvictedVersionCreatesNoEntry(t *testing.T) {
	for _, maxCount := range []int{0, 100} {
		f := startFleet(t, 1)
		owner := f.nodes["r0-0"]
		owner.partitions.getWorker(&owner.partitions.byID[pricePartition]).ahead.MaxCount = maxCount
		f.stopRecords("r0-0")
		for range 3 {
			f.write(catalogKey)
		}
		f.write(priceKey)
		owner.setPrice().expectStatus(frontend.StatusOK)
		owner.evictAll()
		for index := range f.backend.getHead().Index - 1 {
			f.deliverThrough(index + 1)
		}
		owner.get(priceKey).expectNotReplaced()
		f.deliverThrough(0)
		f.run(time.Second)
		owner.get(priceKey).expectFresh(2, frontend.SourceLocal)
	}
}
