package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// changeWithoutRecord writes key as a gap at the origin does: the only records are discards.
func (f *testFleet) changeWithoutRecord(key string) {
	b := f.backend
	f.write(key)
	b.records = b.records[:len(b.records)-1]
	for slot := range keyspace.Slot(keyspace.SlotCount) {
		b.records = append(b.records, keyspace.Record{Entry: keyspace.Entry{Kind: keyspace.KindDiscarded}, Index: b.getHead().Index + 1, Slot: slot})
	}
	row := b.rows[key]
	row.Index = b.getHead().Index
	b.rows[key] = row
	f.run(300 * time.Millisecond)
}

func TestDiscardRemovesEntriesAndFilters(t *testing.T) {
	f, owner := startFleetWithFilters(t)
	for version := keyspace.Version(1); version <= 2; version++ {
		f.changeWithoutRecord(priceKey)
		owner.get(priceKey).expectFresh(version, frontend.SourceOrigin)
		f.run(time.Second)
		owner.get(priceKey).expectFresh(version, frontend.SourceLocal)
		f.expectCounter(owner.metrics.logGaps, float64(version))
	}
	if !owner.isWarm() {
		t.Fatal("the node is not warm again")
	}
}

func TestReplayedDiscardRemovesASnapshot(t *testing.T) {
	f := startFleet(t, 1)
	f.write(priceKey)
	disk := f.exportPrice(f.backend.getHead())
	f.changeWithoutRecord(priceKey)
	node := f.startNode("r0-0", disk)
	f.waitUntil(5*time.Second, "the restored node", node.isWarm)
	node.get(priceKey).expectFresh(2, frontend.SourceOrigin)
}
