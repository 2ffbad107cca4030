package postgres

import (
	"errors"
	"testing"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/postgres/postgrestest"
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

	f.waitUntilStreaming(standby)
	f.confirmStandby()
	f.requireNoError(f.export("/export", host.ExportOptions{Server: host.ServerStandby}))
}

func (f *testFleet) waitUntilStreaming(standby *postgrestest.Server) {
	f.waitUntil("the standby streams", func() bool {
		return f.executeAt(standby, "SELECT count(*) FROM pg_stat_wal_receiver WHERE status = 'streaming'") == "1"
	})
}

// expectUnconfirmedStandby returns the statement that a refused export asks for.
func (f *testFleet) expectUnconfirmedStandby(err error) string {
	statement := findConfirmationStatement(err)
	if f.Helper(); !errors.Is(err, host.ErrUnavailable) || statement == "" {
		f.Fatalf("export returned %v, expected a refusal with the confirming statement", err)
	}
	return statement
}

func (f *testFleet) confirmStandby() {
	f.Helper()
	f.execute(f.expectUnconfirmedStandby(f.export("/export", host.ExportOptions{Server: host.ServerStandby})))
}

func TestStandbyConfirmationEndsWithTheRunOfEitherServer(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	standby := f.startStandby()
	f.backend.config.StandbyURL = standby.GetURL()
	f.waitUntilStreaming(standby)
	f.confirmStandby()
	f.requireNoError(errors.Join(standby.Stop("fast"), standby.Resume()))
	f.waitUntilStreaming(standby)
	f.confirmStandby()

	// The connection is that of a scan during which the primary restarts.
	conn, err := f.backend.connectToStandby(t.Context(), 0)
	f.requireNoError(err)
	defer closeConnection(conn)
	f.requireNoError(errors.Join(f.server.Stop("immediate"), f.server.Resume()))
	f.write("price:{1}", "9", frontend.StatusOK)
	f.waitUntilStreaming(standby)
	f.expectUnconfirmedStandby(f.backend.awaitEvidenceAfterScan(t.Context(), conn, host.ServerStandby))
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
	err := f.export("/export", host.ExportOptions{Server: host.ServerStandby})
	if price := f.executeAt(standby, "SELECT price FROM products WHERE id = 1"); err == nil && price != "1.00" {
		t.Fatalf("the export succeeded with the price %s, expected 1.00", price)
	}
}
