package postgres

import (
	"testing"
)

func TestRecoveryIgnoresWritersOfOtherTables(t *testing.T) {
	f := startFleet(t, partitionedSchema+"; CREATE TABLE high PARTITION OF items DEFAULT; CREATE TABLE unmapped (id int)", itemTable)
	f.execute("INSERT INTO items VALUES (11, 'removed')")
	f.expectValue("item:11", "removed")
	f.executeOn(f.connect(), "BEGIN; INSERT INTO unmapped VALUES (1)")
	f.execute("DROP TABLE high")
	f.expectValue("item:11", absent)

	// The origin restarts while the recovery waits for a writer of the family's own table.
	f.stopOrigin()
	f.execute("TRUNCATE items")
	writer := f.connect()
	f.executeOn(writer, "BEGIN; INSERT INTO items VALUES (1, 'second')")
	f.startOrigin()
	f.waitForStatus(": transaction ")
	f.stopOrigin()
	f.startOrigin()
	f.waitForStatus(": transaction ")
	f.executeOn(writer, "COMMIT")
	f.expectValue("item:1", "second")
}

func TestRecoveryIgnoresTheBacklogOfOtherFamilies(t *testing.T) {
	f := startFleetWithPausedBacklog(t)
	body := f.rewritePages("x", "")
	f.execute("TRUNCATE products")
	f.expectValue("price:{1}", absent)
	f.completeBacklog()
	f.expectValue("body:1", body)
}
