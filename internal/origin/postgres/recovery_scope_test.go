package postgres

import (
	"slices"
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

func TestMarkerDefersKeysThatWouldDelayIt(t *testing.T) {
	f := startFleetWithPausedBacklog(t)
	body := f.rewritePages("x", "")
	f.expectValue("price:{1}", "1.00")
	s, lastKey := f.backend.session.Load(), []byte("body:3")
	keys := append(slices.Repeat([][]byte{[]byte("body:2")}, 300_000), lastKey)
	m := s.markers.requestMarker(keys...)
	select {
	case <-m.applied:
	case <-s.ctx.Done():
	}
	if !m.deferredKeys[string(lastKey)] {
		t.Fatalf("the marker covered all %d keys, expected it to defer the last", len(keys))
	}
	_, progressErr := s.awaitProgress(keys...)
	row, err := f.backend.ReadRow(lastKey)
	if f.requireNoError(err); progressErr == nil && string(row.Value) != body {
		t.Fatalf("awaitProgress = nil with the row %.20q, expected the new body or an error", row.Value)
	}
}
