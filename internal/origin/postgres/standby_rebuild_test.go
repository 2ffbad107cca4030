package postgres

import (
	"errors"
	"testing"

	"example.com/lodestar/internal/origin/host"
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
