package postgres

import (
	"testing"

	"example.com/lodestar/internal/origin/host"
)

// The origin's position precedes the restored copy, so it sees no discontinuity. A base backup ends both histories at one LSN.
func TestStandbyExportAfterAnUnobservedRestore(t *testing.T) {
	f := newFleet(t, productsSchema, "wal_keep_size = 256MB", "autovacuum = off").start(priceTable)
	f.expectValue("price:{2}", "2.00")
	standby := f.startStandby()
	endSegment := func() {
		backup, err := f.server.TakeBackup()
		f.requireNoError(err)
		f.requireNoError(backup.Close())
	}
	f.stopOrigin()
	f.execute("VACUUM FREEZE products") // A later hint bit would send the standby an image of the page.
	f.createBackup()
	f.execute("UPDATE products SET price = 999 WHERE id = 10; DELETE FROM products WHERE id = 50; INSERT INTO products VALUES (110, 1)")
	endSegment()
	end := f.execute("SELECT pg_current_wal_flush_lsn()")
	f.waitUntil("the standby has the update", func() bool { return f.executeAt(standby, "SELECT pg_last_wal_replay_lsn() >= '"+end+"'") == "t" })
	f.requireNoError(standby.Stop("fast"))
	f.restoreBackup()
	endSegment()
	f.requireNoError(standby.Resume())
	f.config.StandbyURL, f.config.UnpromotableStandbys = standby.GetURL(), []string{defaultStandbyName}
	f.startOrigin()
	f.waitUntil("the origin is available", func() bool { return f.backend.CheckAvailable() == nil })
	f.requireNoError(f.export("/export", host.ExportOptions{Server: host.ServerStandby}))
	if price := f.executeAt(standby, "SELECT price FROM products WHERE id = 10"); price != "999.00" {
		t.Fatalf("the standby has the price %s, expected the lost 999.00", price)
	}
	f.restartNodeFrom("/export")
	f.expectTableIsLocal()
}
