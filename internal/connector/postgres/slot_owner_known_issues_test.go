package postgres

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/verify/knownissue"
)

// The second fleet's directory has a position and no saved ID, as one of 774188c does.
func TestCreateLogOfASecondFleetLeavesARunningOwnersSlot(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	serverProbe, err := ProbeServers(f.Context(), f.config)
	f.requireNoError(err)
	f.stopOriginAndAwaitSlot()
	f.requireNoError(serverProbe.LoadAnchor(f.disk, "/origin", 0))
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	symptom := f.runOtherFleet(func(disk vfs.FS) {
		_, err := rowstore.BindLog(disk, "/origin", keyspace.NewLogID(11, true))
		f.requireNoError(errors.Join(err, SaveServerProbe(disk, "/origin", 0, serverProbe)))
	})
	switch {
	case symptom == nil:
		symptom = errors.New("the second fleet serves from the slot of a running owner")
	case errors.Is(symptom, errForeignSlot):
		symptom = nil
	default:
		t.Fatal(symptom)
	}
	knownissue.ExpectFailure(t, symptom)
}

// The fleet gets a new ID while it has neither its directory nor the record. f.disk is then an earlier backup.
func TestBackupKeepsTheSlotAfterTheRecordAndTheDirectoryWereLost(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOriginAndAwaitSlot()
	f.execute(removeSlotRecord)
	f.execute("SELECT pg_drop_replication_slot('lodestar')")
	saveServerProbe := func(disk vfs.FS) {
		serverProbe, err := ProbeServers(f.Context(), f.config)
		f.requireNoError(err)
		f.requireNoError(errors.Join(serverProbe.LoadAnchor(disk, "/origin", 0), SaveServerProbe(disk, "/origin", 0, serverProbe)))
	}
	f.requireNoError(f.runOtherFleet(saveServerProbe))
	saveServerProbe(f.disk)
	stored, err := loadSlotRecord(f.Context(), f.connect(), "lodestar")
	f.requireNoError(err)
	f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error {
		claim, hasHistory, err := loadSlotClaim(store, "lodestar")
		knownissue.ExpectFailure(t, stored.checkOwner(claim.FleetID, hasHistory))
		return err
	}))
}
