package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/frontend"
)

func TestHitCarriesEvidenceThatBracketsItsVersion(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	owner, head := f.nodes["r0-0"], f.backend.getHead()
	writtenAt := f.backend.rows[priceKey].Index
	f.stopRecords("r0-0")
	f.write(priceKey)
	f.run(time.Second)
	var results [1]frontend.Result
	owner.NewLocalReader().(frontend.EvidenceReader).ReadLocalWithEvidence(owner.process.Now(), [][]byte{[]byte(priceKey)}, results[:])
	evidence := results[0].Evidence
	if results[0].Version != 1 || evidence.LogID != head.LogID || evidence.AsOf != head.Index || evidence.WrittenAt < writtenAt || evidence.Age < time.Second {
		t.Fatalf("result = %+v, expected version 1, written from %d, as of %v and at least 1s old", results[0], writtenAt, head)
	}
}

func TestReadAboveTheAppliedOffsetWaitsForTheLog(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.stopRecords("r0-0")
	f.write(catalogKey)
	request := frontend.Request{Key: []byte(catalogKey), Floor: f.backend.getHead(), AllowsStale: true}
	f.nodes["r0-0"].start(request).expectStatus(frontend.StatusRefused)
	waiting := f.nodes["r0-0"].start(request)
	f.stopRecords()
	waiting.expectValue(2, false)
	f.expectOriginReads(0)
}

// Replay starts after the changes, so it does not bring their records again.
func TestEvidenceOfAnEntryFromAChangeFileCoversItsRecord(t *testing.T) {
	f, disk := startFleet(t, 1), vfs.NewMem()
	node := f.startNode("r0-0", disk)
	f.waitUntil(time.Second, "warm", node.isWarm)
	f.backend.commit(catalogKey, make([]byte, 4000))
	f.run(2 * node.snapshots.GetRoundInterval())
	record := f.backend.commit(priceKey, []byte("12.50"))
	f.run(2 * node.snapshots.GetRoundInterval())
	node = f.startNode("r0-0", disk)
	f.waitUntil(time.Second, "warm", node.isWarm)
	f.run(300 * time.Millisecond)
	var results [1]frontend.Result
	node.NewLocalReader().(frontend.EvidenceReader).ReadLocalWithEvidence(node.process.Now(), [][]byte{record.Key}, results[:])
	if result := results[0]; result.Version != record.Version || result.Evidence.WrittenAt < record.Index {
		t.Fatalf("version %d has the evidence %+v, expected version %d and WrittenAt of at least %d", result.Version, result.Evidence, record.Version, record.Index)
	}
}
