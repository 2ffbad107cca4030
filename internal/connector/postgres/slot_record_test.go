package postgres

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

// buildLegacyRecordID returns the OID at which release 5d96ac2b keeps role's record of the slot lodestar.
func buildLegacyRecordID(role string) string {
	sum := sha256.Sum256([]byte("lodestar " + role))
	return fmt.Sprint(binary.BigEndian.Uint32(sum[:]) | 1<<31)
}

// newFleetOfRole has an origin that logs in as the role origin. The roles second and backup exist too.
func newFleetOfRole(t *testing.T) *testFleet {
	f := newFleet(t, productsSchema+`; CREATE ROLE origin LOGIN REPLICATION IN ROLE pg_read_all_data, pg_read_all_stats; CREATE ROLE second LOGIN REPLICATION IN ROLE pg_read_all_data, pg_read_all_stats;
		CREATE ROLE backup LOGIN IN ROLE pg_read_all_data`)
	f.config.URL = f.server.GetURLFor("origin")
	return f
}

func (f *testFleet) expectDump() {
	f.Helper()
	command := exec.CommandContext(f.Context(), f.server.GetProgramPath("pg_dump"), "--file", os.DevNull, f.server.GetURLFor("backup"))
	if output, err := command.CombinedOutput(); err != nil {
		f.Fatalf("pg_dump failed with %v: %s", err, output)
	}
}

func TestBackupRoleCanDumpTheDatabase(t *testing.T) {
	f := newFleetOfRole(t).start(priceTable)
	f.expectValue("price:{1}", "1.00")
	f.expectDump()
	_, err := reserveVersions(t.Context(), f.config, time.Now())
	f.requireNoError(err)
	f.expectDump()
	f.stopOriginAndAwaitSlot()
	f.requireNoError(DropSlot(t.Context(), f.config))
	f.expectDump()
}

func TestSetUpSharesTheRecordsOfARestoreWithoutPrivileges(t *testing.T) {
	f := newFleetOfRole(t).start(priceTable)
	f.expectValue("price:{1}", "1.00")
	_, err := reserveVersions(t.Context(), f.config, time.Now())
	f.requireNoError(err)
	f.stopOriginAndAwaitSlot()
	f.execute(`REASSIGN OWNED BY origin TO postgres; SELECT lo_from_bytea(1234, 'an invoice'); GRANT SELECT ON LARGE OBJECT 1234 TO backup;
		DO $$BEGIN EXECUTE (SELECT format('REVOKE ALL ON LARGE OBJECT %s FROM PUBLIC', string_agg(oid::text, ', ')) FROM pg_largeobject_metadata); END$$`)
	f.applyAllStatements()
	f.expectDump()
	f.expectQueryResult("SELECT string_agg(oid::text, ', ') FROM pg_largeobject_metadata WHERE NOT "+isSharedObject, "1234")
}

func TestRecordsOfRelease5d96ac2bAreMigrated(t *testing.T) {
	f := newFleetOfRole(t)
	record := fmt.Sprintf("lodestar slot of fleet %016x, released false, budget 00000000000000000100 of 00000000000000010000 at 00000001800000000000", uint64(keyspace.NewLogID(7, true)))
	f.execute(fmt.Sprintf("SET ROLE origin; SELECT lo_from_bytea(%s, '%s'), lo_from_bytea(0, 'lodestar versions start after 5')", buildLegacyRecordID("origin"), record))
	f.execute("SELECT pg_create_logical_replication_slot('lodestar', 'pgoutput')")
	f.start(priceTable).expectValue("price:{1}", "1.00")
	if budget := f.getTargetBudget(); budget != 100 {
		t.Errorf("the budget is %d, expected the record's 100", budget)
	}
	f.expectDump()
	f.expectQueryResult("SELECT count(*) FROM pg_largeobject_metadata", "2")
}

func TestOwnerKeepsItsSlotAfterItsRecordIsReassigned(t *testing.T) {
	t.Parallel()
	for _, statements := range []string{
		"REASSIGN OWNED BY origin TO postgres", "REASSIGN OWNED BY origin TO backup",
		// pg_restore --no-owner --no-privileges has this effect.
		"REASSIGN OWNED BY origin TO postgres; DO $$BEGIN EXECUTE (SELECT format('REVOKE ALL ON LARGE OBJECT %s FROM PUBLIC', oid) FROM pg_largeobject_metadata); END$$",
	} {
		t.Run(statements, func(t *testing.T) {
			f := newFleetOfRole(t).start(priceTable)
			f.expectValue("price:{1}", "1.00")
			f.stopOriginAndAwaitSlot()
			f.execute(statements)
			f.startOrigin()
			f.expectValue("price:{2}", "2.00")
			f.expectGapCount(0)
			f.stopOriginAndAwaitSlot()
			f.expectOtherFleetRefused(func(vfs.FS) {})
			f.requireNoError(DropSlot(t.Context(), f.config))
			f.requireNoError(f.runOtherFleet(func(vfs.FS) {}))
		})
	}
}

func TestFleetOfAnotherRoleDoesNotTakeALostSlot(t *testing.T) {
	f := newFleetOfRole(t).start(priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOriginAndAwaitSlot()
	f.execute("SELECT pg_drop_replication_slot('lodestar')")
	f.config.URL = f.server.GetURLFor("second")
	f.expectOtherFleetRefused(func(vfs.FS) {})
	f.startOrigin() // The owner may change its role.
	f.expectValue("price:{2}", "2.00")
}

func TestObjectOfARoleThatCannotReplicateIsNoRecord(t *testing.T) {
	f := newFleetOfRole(t)
	conn := f.connect()
	f.executeOn(conn, "SET ROLE backup")
	stored, err := loadSlotRecord(t.Context(), conn, "lodestar")
	f.requireNoError(err)
	f.requireNoError(stored.replaceRecord(t.Context(), conn, slotRecord{fleetID: 1}))
	f.start(priceTable).expectValue("price:{1}", "1.00")
}

func TestOriginStartsIfAnEventTriggerRejectsItsGrant(t *testing.T) {
	f := newFleetOfRole(t)
	f.onEachDDL("ASSERT current_user = 'postgres'")
	f.start(priceTable).expectValue("price:{1}", "1.00")
}
