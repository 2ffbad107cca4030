package postgres

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/rowstore"
)

// provisionNewLog does to the origin's directory on disk what create-log does.
func (f *testFleet) provisionNewLog(disk vfs.FS, isAdopting bool) error {
	start, finish, err := Provisioner{f.config}.ReserveVersions(f.Context(), disk, "/origin", 0, isAdopting)
	if err != nil {
		return err
	}
	if err = rowstore.Renumber(disk, "/origin", 0, start); errors.Is(err, rowstore.ErrNoDatabase) {
		err = Create(disk, "/origin", start)
	}
	if err = errors.Join(err, finish()); err != nil {
		return err
	}
	_, err = rowstore.BindLog(disk, "/origin", keyspace.NewLogID(uint64(start)<<8, true).AsReplacement())
	return err
}

// createOtherDirectory returns the disk of an origin that has saved no claim. With a position, it is like one of 774188c.
func (f *testFleet) createOtherDirectory(hasPosition bool) vfs.FS {
	disk := vfs.NewMem()
	f.requireNoError(Create(disk, "/origin", 0))
	_, err := rowstore.BindLog(disk, "/origin", keyspace.NewLogID(11, true))
	f.requireNoError(err)
	if hasPosition {
		f.requireNoError(rowstore.AccessStore(disk, "/origin", 0, func(store *rowstore.Store) error {
			_, err := store.Commit(nil, rowstore.CommitOptions{State: []byte("position")})
			return err
		}))
	}
	return disk
}

func (f *testFleet) expectCreateLogRefused(disk vfs.FS, isAdopting bool) {
	f.Helper()
	const query = "SELECT string_agg(lo_get(oid), '' ORDER BY oid) FROM pg_largeobject_metadata"
	before := f.execute(query)
	if err := f.provisionNewLog(disk, isAdopting); !errors.Is(err, errForeignSlot) || f.execute(query) != before {
		f.Fatalf("create-log returned %v and left the large objects %q, expected %v and %q", err, f.execute(query), errForeignSlot, before)
	}
}

// expectSlotOwner checks whether the origin on disk could start.
func (f *testFleet) expectSlotOwner(disk vfs.FS) {
	f.Helper()
	stored, err := loadSlotRecord(f.Context(), f.connect(), "lodestar")
	f.requireNoError(err)
	f.requireNoError(rowstore.AccessStore(disk, "/origin", 0, func(store *rowstore.Store) error {
		claim, hasHistory, err := loadSlotClaim(store, "lodestar")
		return errors.Join(err, stored.checkOwner(claim.FleetID, hasHistory))
	}))
}

func TestCreateLogOfASecondFleetLeavesARunningOwnersSlot(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{"record": "SELECT 1", "no record, as under 774188c": removeSlotRecord} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			f.execute(statement)
			f.expectCreateLogRefused(f.createOtherDirectory(true), false)
			f.expectCreateLogRefused(vfs.NewMem(), true)
			f.expectCached("price:{1}")
			f.expectGapCount(0)
		})
	}
}

func TestCreateLogTakesAStoppedOwnersSlotOnlyByAdoption(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOriginAndAwaitSlot()
	for _, disk := range []vfs.FS{vfs.NewMem(), f.createOtherDirectory(false), f.createOtherDirectory(true)} {
		f.expectCreateLogRefused(disk, false)
		f.requireNoError(f.provisionNewLog(disk, true))
		f.expectSlotOwner(disk)
	}
	f.requireNoError(f.provisionNewLog(f.disk, false))
	f.expectSlotOwner(f.disk)

	f.execute(removeSlotRecord)
	f.expectCreateLogRefused(vfs.NewMem(), false)
	f.expectCreateLogRefused(f.createOtherDirectory(false), false)
	for _, disk := range []vfs.FS{vfs.NewMem(), f.createOtherDirectory(false)} {
		f.requireNoError(f.provisionNewLog(disk, true))
		f.expectSlotOwner(disk)
	}
}

func TestRefusedFleetIsStillRefusedAfterCreateLog(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{"record": "SELECT 1", "no record, as under 774188c": removeSlotRecord} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			f.stopOriginAndAwaitSlot()
			f.execute(statement)
			var refusedDisk vfs.FS
			f.expectOtherFleetRefused(func(disk vfs.FS) { refusedDisk = disk })
			f.expectCreateLogRefused(refusedDisk, false)
		})
	}
}

// The fleet gets a new ID while it has neither its directory nor the record. f.disk is then an earlier backup.
func TestBackupKeepsTheSlotAfterTheRecordAndTheDirectoryWereLost(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOriginAndAwaitSlot()
	f.execute(removeSlotRecord)
	f.execute("SELECT pg_drop_replication_slot('lodestar')")
	f.requireNoError(f.runOtherFleet(func(vfs.FS) {}))
	f.expectCreateLogRefused(f.disk, false)
	f.requireNoError(f.provisionNewLog(f.disk, true))
	f.expectSlotOwner(f.disk)
}
