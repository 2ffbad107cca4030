package postgres

import (
	"fmt"
	"os"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
)

func (f *testFleet) createBackup() {
	f.requireNoError(f.server.Stop("fast"))
	f.requireNoError(f.server.Run("cp", "-a", "data", "backup"))
	f.requireNoError(f.server.Resume())
}

func (f *testFleet) restoreBackup() {
	f.requireNoError(f.server.Stop("immediate"))
	f.requireNoError(os.RemoveAll(f.server.GetDataDirectory()))
	f.requireNoError(f.server.Run("mv", "backup", "data"))
	f.requireNoError(f.server.Resume())
}

func TestRestoredBackupIsAGap(t *testing.T) {
	t.Parallel()
	for name, laterStatement := range map[string]string{
		"behind the origin": "SELECT 1",
		"past the origin":   "CREATE TABLE unmapped AS SELECT generate_series(1, 500000)",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			f.createBackup()
			f.execute("CREATE TABLE padding AS SELECT generate_series(1, 50000); UPDATE products SET price = 5; INSERT INTO products VALUES (200, 5)")
			f.expectValue("price:{1}", "5.00")
			f.expectValue("price:{200}", "5.00")
			f.stopOrigin()
			f.restoreBackup()
			f.execute(laterStatement)
			f.startOrigin()
			f.confirmHistory(f.server)
			f.expectValue("price:{1}", "1.00")
			f.expectValue("price:{200}", absent)
			f.expectGapCount(1)
		})
	}
}

func TestRestoreToAnEarlierTimelineUnderARunningOrigin(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.createBackup()
	f.restartOnNextTimeline()
	f.execute("UPDATE products SET price = 5")
	f.expectValue("price:{1}", "5.00")
	f.restoreBackup()
	f.confirmHistory(f.server)
	f.expectValue("price:{1}", "1.00")
	f.restartOnNextTimeline() // This reuses the lost timeline's number.
	f.execute("UPDATE products SET price = 7")
	f.expectValue("price:{1}", "7.00")
	f.expectGapCount(1)
}

// The backup has the slot and the last transaction that was applied in full.
func TestPartlyAppliedTransaction(t *testing.T) {
	t.Parallel()
	for name, isRestored := range map[string]bool{"is completed": false, "is lost in a restore": true} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, "CREATE TABLE pages (id int PRIMARY KEY, body text); INSERT INTO pages SELECT generate_series(1, 1000), 'old'")
			f.delayOriginSyncs(100 * time.Millisecond)
			f.start(config.PostgresTable{Keys: "body:*", Table: "pages", KeyColumn: "id", ValueColumn: "body"})
			f.expectValue("body:1", "old")
			f.stopOrigin()
			f.createBackup()
			expected := f.execute("UPDATE pages SET body = repeat('x', 100000); SELECT body FROM pages WHERE id = 1")
			f.startOrigin()
			f.waitUntil("the origin has a session", func() bool { return f.connector.session.Load() != nil })
			f.waitWhileOriginAdvances(func() bool { return f.getCommittedIndex() > 0 })
			f.stopOrigin()
			expectedGapCount := 0.0
			if isRestored {
				f.restoreBackup()
				expected, expectedGapCount = "old", 1
			}
			if f.startOrigin(); isRestored {
				f.confirmHistory(f.server)
			} else {
				f.waitWhileOriginAdvances(func() bool {
					progress, err := f.backend.AwaitProgress()
					return err == nil && len(progress.LaggingFamilies) == 0
				})
			}
			f.expectValue("body:1", expected)
			f.expectGapCount(expectedGapCount)
			for id := 2; id <= 1000; id += 10 {
				f.expectValue(fmt.Sprint("body:", id), expected)
			}
		})
	}
}

func TestFailoverToAStandbyIsAGap(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.config.UnpromotableStandbys = []string{defaultStandbyName} // Otherwise the origin could serve no commit that the standby lacks.
	standby, err := f.start(priceTable).server.StartStandby()
	f.requireNoError(err)
	t.Cleanup(func() { f.requireNoError(standby.Close()) })
	primary := f.server
	f.server = standby
	f.execute("SELECT pg_promote()")
	f.server = primary
	f.execute("UPDATE products SET price = 5")
	f.expectValue("price:{1}", "5.00")
	f.stopOrigin()
	f.server, f.config.URL = standby, standby.GetURL()
	f.execute("SELECT pg_create_logical_replication_slot('lodestar', 'pgoutput'); CREATE TABLE unmapped AS SELECT generate_series(1, 100000)")
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	f.expectGapCount(1)
}
