package postgres

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

const removeSlotRecord = "SELECT lo_unlink(oid) FROM pg_largeobject_metadata"

// runOtherFleet starts an origin with f's settings, another disk and another log. It returns nil once
// that serves, or else its fatal error. prepareStore runs before the store is bound to the log.
func (f *testFleet) runOtherFleet(prepareStore func(vfs.FS)) (failure error) {
	disk, logID, otherLog := vfs.NewMem(), keyspace.NewLogID(9, true), newAddress("other-log")
	f.requireNoError(Create(disk, "/origin", 0))
	prepareStore(disk)
	_, err := rowstore.BindLog(disk, "/origin", logID)
	f.requireNoError(errors.Join(err, changelog.Create(disk, "/log", changelog.CreateOptions{LogID: logID, PartitionCount: testPartitionCount, ReplicaCount: 1})))
	defer f.startRole(otherLog, func(loop *rpc.Loop, logger *slog.Logger) (handler rpc.Handler, _ func(), err error) {
		loop.Do(func() {
			handler, err = changelog.NewReplica(loop, changelog.Options{
				FS: disk, Directory: "/log", Replicas: []rpc.Address{otherLog}, GetWallTime: time.Now, OnFailure: f.reportFatal,
				InitialNodes: 1, Logger: logger, Registerer: prometheus.NewRegistry(),
			})
		})
		return handler, func() {}, err
	})()
	failures := make(chan error, 1)
	var started *Origin
	defer f.startRole(newAddress("other-origin"), func(loop *rpc.Loop, logger *slog.Logger) (_ rpc.Handler, _ func(), err error) {
		started, err = Start(loop, host.Options{
			Options: origin.Options{Logs: []rpc.Address{otherLog}, Budget: f.budget, OnFatal: func(err error) { failures <- err }, Logger: logger, Registerer: prometheus.NewRegistry()},
			FS:      disk, Directory: "/origin", GetWallTime: time.Now,
		}, new(*f.config))
		return started, func() { f.requireNoError(started.Close()) }, err
	})()
	f.waitUntil("the other origin serves or fails", func() bool {
		_, _ = started.GetBackend().AwaitProgress()
		return len(failures) > 0 || started.GetBackend().CheckAvailable() == nil
	})
	if len(failures) > 0 {
		failure = <-failures
	}
	return failure
}

func (f *testFleet) expectOtherFleetRefused(prepareStore func(vfs.FS)) {
	f.Helper()
	if err := f.runOtherFleet(prepareStore); !errors.Is(err, errForeignSlot) {
		f.Fatalf("the second fleet ended with %v, expected %v", err, errForeignSlot)
	}
}

func (f *testFleet) stopOriginAndAwaitSlot() {
	f.stopOrigin()
	f.waitUntil("the slot is inactive", func() bool { return f.execute("SELECT active FROM pg_replication_slots") == "f" })
}

func TestSecondFleetTouchesNothing(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{"record": "SELECT 1", "no record, as under 774188c": removeSlotRecord} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			version := f.expectValue("price:{1}", "1.00").Version
			f.execute(statement)
			expectUnchanged := func(query string) {
				before := f.execute(query)
				if f.expectOtherFleetRefused(func(vfs.FS) {}); f.execute(query) != before || before == "" {
					t.Fatalf("%s returns %q, expected %q as before the second fleet", query, f.execute(query), before)
				}
			}
			expectUnchanged("SELECT active_pid FROM pg_replication_slots")
			f.stopOriginAndAwaitSlot()
			f.execute("UPDATE products SET price = 7 WHERE id = 2")
			expectUnchanged("SELECT ROW(confirmed_flush_lsn, (SELECT string_agg(lo_get(oid), '') FROM pg_largeobject_metadata)) FROM pg_replication_slots")
			f.startOrigin()
			f.expectValue("price:{2}", "7.00")
			if current := f.expectValue("price:{1}", "1.00").Version; current != version {
				t.Errorf("price:{1} has version %d, expected %d", current, version)
			}
			f.expectGapCount(0)
		})
	}
}

func TestOwnerKeepsASlotThatAFailoverHasLost(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOriginAndAwaitSlot()
	f.execute("SELECT pg_drop_replication_slot('lodestar')")
	f.expectOtherFleetRefused(func(vfs.FS) {})
	f.startOrigin()
	f.expectValue("price:{2}", "2.00")
}

func TestReleasedSlotGoesToTheNextFleet(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOriginAndAwaitSlot()
	f.requireNoError(DropSlot(f.Context(), f.config))
	f.execute("SELECT pg_create_logical_replication_slot('lodestar', 'pgoutput')")
	f.requireNoError(f.runOtherFleet(func(vfs.FS) {}))
	stored, err := loadSlotRecord(f.Context(), f.connect(), "lodestar")
	if formerID := rowstore.FleetID(keyspace.NewLogID(7, true)); err != nil || !errors.Is(stored.checkOwner(formerID, true), errForeignSlot) {
		t.Fatalf("record = %+v (%v), expected it to exclude the former fleet", stored, err)
	}
}

func TestFleetOfAnotherSlotDoesNotTakeASlotWithoutARecord(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOriginAndAwaitSlot()
	f.execute("SELECT pg_create_logical_replication_slot('foreign', 'pgoutput')")
	conn := f.connect()
	f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error {
		for slot, expected := range map[string]error{"lodestar": nil, "foreign": errForeignSlot, "unused": nil} {
			stored, err := loadSlotRecord(f.Context(), conn, slot)
			f.requireNoError(err)
			stored.Text = nil
			claim, hasHistory, err := loadSlotClaim(store, slot)
			f.requireNoError(err)
			if err := stored.checkOwner(claim.FleetID, hasHistory); !errors.Is(err, expected) {
				t.Errorf("slot %s: checkOwner = %v, expected %v", slot, err, expected)
			}
		}
		return nil
	}))
}

func TestStoredSlotRecordIsRead(t *testing.T) {
	f := newFleet(t, productsSchema)
	conn := f.connect()
	const sample = "lodestar slot of fleet e57e000000000007, released  true, budget 00000000000000000100 of 00000000000000040000 at 00000001800000000000"
	_, err := queryText(f.Context(), conn, "SELECT lo_from_bytea("+buildLegacyRecordID("postgres")+", $1)", sample)
	f.requireNoError(err)
	expected := slotRecord{0xe57e000000000007, true, wire.BudgetState{Revision: 1_800_000_000_000, FleetBudget: 100, ConfiguredBudget: 40_000}}
	stored, err := loadSlotRecord(f.Context(), conn, "lodestar")
	if err != nil || stored.slotRecord != expected {
		t.Fatalf("record = %+v (%v), expected %+v", stored.slotRecord, err, expected)
	}
	outdated := stored
	f.requireNoError(stored.replaceRecord(f.Context(), conn, slotRecord{fleetID: 1}))
	if outdated.replaceRecord(f.Context(), conn, slotRecord{fleetID: 2}) == nil {
		t.Fatal("two fleets replaced one released record")
	}
}
