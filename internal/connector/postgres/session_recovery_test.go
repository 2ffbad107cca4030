package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

func TestInvisibleCommitsAboveTheQueueSizeRefuseNoRead(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.setSpillBytes(1)
	f.requireMissingStandby()
	var commits []*pgconn.MultiResultReader
	const commitCount = cdc.MaxQueuedBytes/cdc.MaxTransactionBytes + 2
	for index := range commitCount {
		commits = append(commits, f.connect().Exec(t.Context(), fmt.Sprint("UPDATE products SET price = 7 WHERE id = ", index+1)))
	}
	f.waitUntil("the commits wait", func() bool {
		return f.execute("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") == fmt.Sprint(commitCount)
	})
	_, err := f.backend.AwaitProgress()
	f.requireNoError(err)
	f.expectValue("price:{1}", "1.00")
	f.alterSystem("synchronous_standby_names = ''")
	for _, commit := range commits {
		f.requireNoError(commit.Close())
	}
	f.expectValue("price:{1}", "7.00")
}

func TestWritesWaitForTheWriterOfAnEarlierSession(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.write("price:{1}", "2", frontend.StatusOK)
	resume := f.pauseBackend("application_name LIKE 'lodestar-writer%' AND wait_event = 'ClientRead'")
	f.stopOrigin()
	f.startOrigin()
	f.expectValue("price:{2}", "2.00")
	if outcome := f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{1}"), Value: []byte("3")}})()[0]; outcome.Status != wire.WriteRefused {
		t.Fatalf("outcome is %+v, expected a refusal while the earlier writer exists", outcome)
	}
	resume()
	f.write("price:{1}", "3", frontend.StatusOK)
}

// The creation of the slot is one transaction, which waits for the open one.
func TestTransactionTimeoutOfTheDatabaseEndsNoSession(t *testing.T) {
	f := newFleetAtLeast(t, 17, productsSchema)
	f.start(priceTable).stopOrigin()
	f.waitUntil("the slot is dropped", func() bool { return DropSlot(t.Context(), f.config) == nil })
	blocker := f.connect()
	f.executeOn(blocker, "BEGIN; SELECT pg_current_xact_id()")
	admin := f.connect()
	changedAt := f.executeOn(admin, "ALTER DATABASE postgres SET transaction_timeout = '1s'; SELECT now()")
	f.startOrigin()
	query := "SELECT pid FROM pg_stat_activity WHERE query LIKE 'SELECT pg_create_logical%' AND backend_start > '" + changedAt + "'"
	var initial string
	f.waitUntil("the origin creates its slot", func() bool {
		initial = f.executeOn(admin, query)
		return initial != ""
	})
	time.Sleep(1500 * time.Millisecond)
	if current := f.executeOn(admin, query); current != initial {
		t.Fatalf("backend %q creates the slot, expected %s to outlast transaction_timeout", current, initial)
	}
	f.executeOn(blocker, "COMMIT")
	f.expectValue("price:{1}", "1.00")
}
