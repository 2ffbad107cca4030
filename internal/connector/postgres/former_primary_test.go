package postgres

import (
	"errors"
	"testing"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/origin/rowstore"
)

// expectRefusedHistory returns the statement that the origin asks for. The origin must not serve price:{1} meanwhile.
func (f *testFleet) expectRefusedHistory() (statement string) {
	f.Helper()
	f.waitUntil("the origin asks for a confirmation", func() bool {
		if row, err := f.attemptReadAtOrigin("price:{1}"); err == nil {
			f.Fatalf("price:{1} = %q, expected a refusal before the confirmation", row.Value)
		}
		statement = findConfirmationStatement(f.backend.CheckAvailable())
		return statement != ""
	})
	return statement
}

func (f *testFleet) confirmHistory(server *postgrestest.Server) {
	f.Helper()
	f.executeAt(server, f.expectRefusedHistory())
}

// startBaseBackup returns a primary on the same timeline, without the slot.
func (f *testFleet) startBaseBackup() *postgrestest.Server {
	backup, err := f.server.TakeBackup()
	f.requireNoError(err)
	restored, err := backup.StartCopy()
	f.requireNoError(errors.Join(err, backup.Close()))
	f.Cleanup(func() { _ = restored.Close() })
	return restored
}

// startOtherSystem returns a primary with productsSchema and a later system ID.
func (f *testFleet) startOtherSystem() *postgrestest.Server {
	other := &testFleet{T: f.T, server: postgrestest.StartForTest(f.T), config: new(*f.config)}
	other.config.URL = other.server.GetURL()
	other.execute(productsSchema)
	other.setUpDatabase()
	return other.server
}

func (f *testFleet) startPromotedStandby() *postgrestest.Server {
	standby := f.startStandby()
	f.execute("UPDATE products SET price = 3 WHERE id = 2")
	end := f.execute("SELECT pg_current_wal_flush_lsn()")
	f.waitUntil("the standby has the update", func() bool { return f.executeAt(standby, "SELECT pg_last_wal_replay_lsn() >= '"+end+"'") == "t" })
	f.executeAt(standby, "SELECT pg_promote()")
	return standby
}

func (f *testFleet) restartOriginAt(server *postgrestest.Server) {
	f.stopOrigin()
	f.config.URL = server.GetURL()
	f.startOrigin()
}

// replaceOriginDisk leaves the lineage and the state of a create-log on an empty directory, with url at server.
func (f *testFleet) replaceOriginDisk(server *postgrestest.Server) {
	f.stopOriginWithoutLineage()
	f.config.URL = server.GetURL()
	serverProbe, err := ProbeServers(f.Context(), f.config)
	f.requireNoError(err)
	f.requireNoError(errors.Join(rowstore.Renumber(f.disk, "/origin", 0, 0), SaveServerProbe(f.disk, "/origin", 0, serverProbe)))
}

// The other server stands for a former primary whose slot was dropped, and of which the lineage has no record.
func TestServerWithoutASlotNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	replaceDisk := func(f *testFleet) { f.replaceOriginDisk(f.server) }
	for name, test := range map[string]struct {
		startOther func(*testFleet) *postgrestest.Server
		stopOrigin func(*testFleet)
	}{
		"same timeline":                    {(*testFleet).startBaseBackup, func(f *testFleet) { f.stopOrigin() }},
		"other system at an upgrade":       {(*testFleet).startOtherSystem, (*testFleet).stopOriginWithoutLineage},
		"later system after a lost disk":   {(*testFleet).startOtherSystem, replaceDisk},
		"later timeline after a lost disk": {(*testFleet).startPromotedStandby, replaceDisk},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			other := test.startOther(f)
			f.withdrawUnlisted(defaultStandbyName) // Only the promoted one was a standby.
			f.execute("UPDATE products SET price = 7 WHERE id = 1")
			f.expectValue("price:{1}", "7.00")
			test.stopOrigin(f)
			f.restartOriginAt(other)
			f.expectRefusedHistory()
			f.restartOriginAt(other)
			f.confirmHistory(other)
			f.expectValue("price:{1}", "1.00")
			f.restartOriginAt(f.server)
			f.expectRefusedHistory()
		})
	}
}

func TestRefusedSystemAtAnUpgradeLeavesTheCurrentOneUsable(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.execute("UPDATE products SET price = 7 WHERE id = 1")
	f.expectValue("price:{1}", "7.00")
	f.stopOriginWithoutLineage()
	f.restartOriginAt(f.startOtherSystem())
	f.expectRefusedHistory()
	f.restartOriginAt(f.server)
	f.expectValue("price:{1}", "7.00")
}

func TestFailoversAfterALostDiskNeedNoConfirmation(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.expectValue("price:{1}", f.execute("UPDATE products SET price = 2 WHERE id = 1 RETURNING price"))
	f.replaceOriginDisk(f.server)
	f.startOrigin()
	f.expectValue("price:{1}", "2.00")
	for range 2 {
		f.server = f.startPromotedStandby()
		f.withdrawUnlisted(defaultStandbyName)
		f.restartOriginAt(f.server)
		f.expectValue("price:{1}", f.execute("UPDATE products SET price = price + 1 WHERE id = 1 RETURNING price"))
	}
}

// Without a record, an origin would start on a copy of its directory that knows only the former primary.
func TestPromotionWithoutAGapCommitsARecord(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	earlierIndex := f.getCommittedIndex()
	f.restartOnNextTimeline()
	f.expectValue("price:{1}", "1.00")
	f.expectGapCount(0)
	if index := f.getCommittedIndex(); index <= earlierIndex {
		t.Fatalf("the last record has index %d, expected one above %d", index, earlierIndex)
	}
}
