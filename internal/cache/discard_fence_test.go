package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

// discardVersion is above every version that a test writes before its discard.
const discardVersion keyspace.Version = 1000

// truncateFamily removes the rows of family, or all rows if it is empty. The only records are discards.
func (f *testFleet) truncateFamily(family string) {
	f.discardFamily(family, discardVersion, func(row *keyspace.Record) { row.Kind, row.Value = keyspace.KindAbsent, nil })
}

// discardFamily gives those rows version, and the content that change sets.
func (f *testFleet) discardFamily(family string, version keyspace.Version, change func(*keyspace.Record)) {
	b := f.backend
	for slot := range keyspace.Slot(keyspace.SlotCount) {
		entry := keyspace.Entry{Kind: keyspace.KindDiscarded, Key: []byte(family), Version: version}
		b.records = append(b.records, keyspace.Record{Entry: entry, Index: b.getHead().Index + 1, Slot: slot})
	}
	for key, row := range b.rows {
		if family == "" || family == string(keyspace.GetFamily(row.Key)) {
			row.Version, row.Index = version, b.getHead().Index
			change(&row)
			b.rows[key] = row
		}
	}
}

func TestDiscardRejectsFillInFlight(t *testing.T) {
	for _, family := range []string{"price", ""} {
		t.Run("family="+family, func(t *testing.T) {
			f := startFleet(t, 1)
			owner := f.nodes["r0-0"]
			f.writeUnseen(priceKey)
			f.run(50 * time.Millisecond)
			f.backend.originLatency = 300 * time.Millisecond
			owner.get(priceKey)
			f.run(50 * time.Millisecond)
			f.truncateFamily(family)
			f.run(50 * time.Millisecond)
			owner.get(priceKey).expectAbsent(discardVersion)
		})
	}
}

func TestDiscardRejectsLateAcknowledgement(t *testing.T) {
	f := startFleet(t, 1)
	owner := f.nodes["r0-0"]
	f.backend.isPlain, f.backend.originLatency, f.backend.writeDelay = true, 400*time.Millisecond, 200*time.Millisecond
	owner.get(priceKey)
	owner.setPrice()
	f.run(50 * time.Millisecond)
	f.truncateFamily("price")
	f.run(50 * time.Millisecond)
	owner.get(priceKey).expectAbsent(discardVersion)
}

func TestDiscardedValueDoesNotReachChangeFile(t *testing.T) {
	f := startFleet(t, 1)
	owner := f.nodes["r0-0"]
	p := &owner.partitions.byID[pricePartition]
	f.writeUnseen(priceKey)
	row, guard := f.backend.rows[priceKey], p.RegisterFence()
	f.truncateFamily("price")
	f.run(6 * time.Second) // The snapshot is rewritten at an offset past the discard.
	owner.process.Do(func() {
		late := fill.Observation{Entry: row.Entry, Hash: keyspace.HashKey(row.Key), WrittenAt: row.Index, AsOf: row.Index}
		unswept := keyspace.Entry{Key: row.Key, Version: row.Version, Kind: keyspace.KindInvalidated}
		owner.partitions.store.Put(p.ID, late.Hash, &unswept, store.PutDemanded)
		owner.partitions.Install(p, &late, guard, store.PutDemanded)
	})
	f.run(6 * time.Second)
	restarted := f.startNode("r0-0", owner.disk)
	f.waitUntil(5*time.Second, "the restored node", restarted.isWarm)
	restarted.getPriceStrictly().expectAbsent(discardVersion)
}

func TestSnapshotLoadsNoDiscardedEntry(t *testing.T) {
	f := startFleet(t, 1)
	f.write(priceKey)
	node := f.restartOnSlowDisk(f.exportPrice(f.backend.getHead()))
	node.process.Do(func() { node.partitions.store.DiscardFamily([]byte("price"), discardVersion) })
	node.waitUntilLoaded()
	if entryCount := node.partitions.store.GetStats().EntryCount; entryCount != 0 {
		t.Fatalf("entry count = %d, expected 0", entryCount)
	}
}

// An earlier release could save a discarded entry at an offset past its discard.
func TestHeadHidesEntryThatWasSavedAfterItsDiscard(t *testing.T) {
	for _, family := range []string{"price", ""} {
		f := startFleet(t, 1)
		f.write(priceKey)
		row, disk := f.backend.rows[priceKey], vfs.NewMem()
		f.truncateFamily(family)
		f.backend.versionFloors = wire.VersionFloors{{Family: family, Version: discardVersion}}
		f.saveSnapshot(disk, pricePartition, f.backend.getHead(), nil, wire.AppendEntry(nil, &row.Entry))
		restarted := f.startNode("r0-0", disk)
		f.waitUntil(5*time.Second, "the restored node", restarted.isWarm)
		restarted.getPriceStrictly().expectAbsent(discardVersion)
	}
}

func TestTransferContinuesAcrossFamilyDiscards(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFleet(t, 2)
	f.transferRate = 256 << 10
	donor := f.startNode("r1-0", vfs.NewMem())
	f.waitUntil(2*time.Second, "the donor", donor.isWarm)
	const keyCount = 400
	for index := range keyCount {
		f.backend.commit(fmt.Sprint(priceKey, index), fmt.Append(nil, donor.process.Random().Perm(250)))
	}
	f.run(time.Second)
	node := f.startNode("r0-0", vfs.NewMem())
	for range 15 {
		f.run(700 * time.Millisecond)
		f.truncateFamily("banner")
	}
	if entryCount := node.partitions.store.GetStats().EntryCount; !node.isWarm() || entryCount != keyCount {
		t.Fatalf("isWarm = %v with %d entries, expected true with %d", node.isWarm(), entryCount, keyCount)
	}
}

func TestFamilyDiscardDropsFilterInFlight(t *testing.T) {
	f := startFleet(t, 2)
	f.waitUntil(time.Second, "the donor", f.startNode("r1-0", f.exportEmptyOrigin()).isWarm)
	node := f.startNode("r0-0", vfs.NewMem())
	node.waitForChunkRequest(true)
	f.stopRecords("r1-0")
	f.truncateFamily("price")
	f.run(500 * time.Millisecond)
	if node.partitions.filters.GetFilter(pricePartition) != nil {
		t.Fatal("the node installed a filter that precedes the discard")
	}
}

func TestDiscardDoesNotApplyToNextLog(t *testing.T) {
	f := startFleet(t, 1)
	f.truncateFamily("price")
	f.run(time.Second)
	f.backend.replaceLog()
	f.assignToFirstNode()
	f.run(time.Second)
	for range 2 {
		f.nodes["r0-0"].get(priceKey).expectAbsent(0)
	}
	f.expectOriginReads(1)
}

func TestOverlappingStrictReadsStopReadingOriginAfterDiscard(t *testing.T) {
	for _, family := range []string{"banner", ""} {
		f := startFleet(t, 1)
		f.writeUnseen(priceKey)
		f.backend.originLatency = 200 * time.Millisecond
		for index := range 100 {
			if index == 3 {
				f.truncateFamily(family)
			}
			f.write(catalogKey)
			f.nodes["r0-0"].getPriceStrictly()
			f.run(30 * time.Millisecond)
		}
		if f.backend.originReadCount > 2 {
			t.Errorf("family %q: origin reads = %d, expected at most 2", family, f.backend.originReadCount)
		}
	}
}

func TestStrictReadWithFloorOfReplacedLogIsRefused(t *testing.T) {
	f := startFleet(t, 1)
	f.write(priceKey)
	f.run(time.Second)
	floor := f.backend.getHead()
	f.backend.replaceLog()
	read := f.nodes["r0-0"].start(frontend.Request{Key: []byte(priceKey), IsStrict: true, Floor: floor})
	if reason := read.expectStatus(frontend.StatusRefused).Reason; reason != fill.ReasonLogReplaced {
		t.Fatalf("reason = %q, expected %q", reason, fill.ReasonLogReplaced)
	}
}

func TestReadWithFloorOfReplacedLogIsRefused(t *testing.T) {
	f := startFleet(t, 1)
	f.write(priceKey)
	floor := f.backend.getHead()
	f.backend.replaceLog()
	f.run(time.Second)
	f.write(priceKey)
	f.run(time.Second)
	read := f.nodes["r0-0"].start(frontend.Request{Key: []byte(priceKey), Floor: floor})
	if reason := read.expectStatus(frontend.StatusRefused).Reason; reason != fill.ReasonLogReplaced {
		t.Fatalf("reason = %q, expected %q", reason, fill.ReasonLogReplaced)
	}
}
