package postgres

import (
	"errors"
	"fmt"
	"testing"

	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestStandbyExportAfterARestoreNeedsAConfirmation(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.createBackup()
	f.execute("UPDATE products SET price = 5")
	f.expectValue("price:{1}", "5.00")
	f.restoreBackup()
	f.expectValue("price:{1}", "1.00")
	// To the origin, a new standby looks like one that replays the new WAL over the lost rows.
	standby := f.startStandby()
	f.stopOrigin()
	f.config.StandbyURL = standby.GetURL()
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")

	options := host.ExportOptions{Server: host.ServerStandby}
	err := f.export("/export", options)
	statement := findConfirmationStatement(err)
	if !errors.Is(err, host.ErrUnavailable) || statement == "" {
		t.Fatalf("export returned %v, expected a refusal with the confirming statement", err)
	}
	f.execute(statement)
	f.waitUntil("the standby has the confirmation", func() bool {
		return f.executeAt(standby, "SELECT obj_description(oid, 'pg_publication') FROM pg_publication") != ""
	})
	f.requireNoError(f.export("/export", options))
}

// The origin's position precedes the restored copy, so it sees no discontinuity. A base backup ends both histories at one LSN.
func TestStandbyExportAfterAnUnobservedRestore(t *testing.T) {
	f := newFleet(t, productsSchema, "wal_keep_size = 256MB", "autovacuum = off").start(priceTable)
	standby := f.startStandby()
	endSegment := func() {
		backup, err := f.server.TakeBackup()
		f.requireNoError(err)
		f.requireNoError(backup.Close())
	}
	f.stopOrigin()
	f.execute("VACUUM FREEZE products") // A later hint bit would send the standby an image of the page.
	f.createBackup()
	f.execute("UPDATE products SET price = 999 WHERE id = 1")
	endSegment()
	end := f.execute("SELECT pg_current_wal_flush_lsn()")
	f.waitUntil("the standby has the update", func() bool { return f.executeAt(standby, "SELECT pg_last_wal_replay_lsn() >= '"+end+"'") == "t" })
	f.requireNoError(standby.Stop("fast"))
	f.restoreBackup()
	endSegment()
	f.requireNoError(standby.Resume())
	f.config.StandbyURL = standby.GetURL()
	f.startOrigin()
	f.expectValue("price:{2}", "2.00")
	var symptom error
	err := f.export("/export", host.ExportOptions{Server: host.ServerStandby})
	if price := f.executeAt(standby, "SELECT price FROM products WHERE id = 1"); err == nil && price != "1.00" {
		symptom = fmt.Errorf("the export succeeded with the price %s, expected 1.00", price)
	}
	knownissue.ExpectIntermittentFailure(t, symptom)
}
