package postgres

import (
	"fmt"
	"sync"
	"testing"

	"example.com/lodestar/internal/origin"
)

// With commit_delay, the write's backend sleeps for 100 ms after its commit record, before it flushes that and waits for the standby.
func TestWriterFenceSparesABackendThatFlushesItsCommit(t *testing.T) {
	f := newFleet(t, productsSchema+`; CREATE SEQUENCE committing_backend;
		CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN SET LOCAL commit_delay = 100000; PERFORM setval(''committing_backend'', pg_backend_pid()); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER delay_commit AFTER UPDATE ON products INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delay_commit()`,
		"fsync = on", "commit_siblings = 0").start(priceTable)
	f.expectValue("price:{1}", "1.00")
	f.requireMissingStandby()
	conn := f.connect()
	next := &writer{writeConnection: &writeConnection{conn: conn}}
	f.executeOn(conn, "SET application_name = 'lodestar-writer "+f.config.GetSlot()+"'")

	var writing sync.WaitGroup
	writing.Go(func() { f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{1}"), Value: []byte("7")}})() })
	f.executeOn(conn, `DO 'BEGIN
		WHILE (SELECT last_value = 1 FROM committing_backend) AND clock_timestamp() < now() + ''1 min'' LOOP PERFORM pg_sleep(0.001); END LOOP;
		PERFORM pg_sleep(0.01); END'`)
	f.requireNoError(next.terminateEarlierWriters(t.Context()))
	if closeConnection(conn); next.isExclusive {
		t.Fatal("isExclusive is true, expected false until the earlier backend has exited")
	}

	f.waitUntil("the write's backend waits for the standby or has exited", func() bool {
		return f.execute(`SELECT last_value > 1 AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = last_value AND wait_event IS DISTINCT FROM 'SyncRep')
			FROM committing_backend`) == "t"
	})
	f.expectValue("price:{1}", "1.00")
	if isFree := f.execute("SELECT pg_try_advisory_xact_lock(" + commitLockKeyPrefix + "last_value) FROM committing_backend"); isFree != "f" {
		t.Errorf("pg_try_advisory_xact_lock = %s, expected the backend to hold its commit lock", isFree)
	}
	f.alterSystem("synchronous_standby_names = ''")
	f.waitUntil("the write is visible", func() bool { return f.execute("SELECT price FROM products WHERE id = 1") == "7.00" })
	writing.Wait()
	f.expectValue("price:{1}", "7.00")
}

// A writer of an earlier release takes no commit lock, and can begin to commit at any time unless it waits for its client.
func TestWriterFenceSignalsOnlyABackendThatCannotBeCommitting(t *testing.T) {
	f := newFleet(t, "SELECT 1", "synchronous_standby_names = 'missing'")
	const setName = "SET application_name = 'lodestar-writer test'; "
	next, running, locking, idle := f.connect(), f.connect(), f.connect(), f.connect()
	f.executeOn(next, setName+"SELECT pg_advisory_lock(1)")
	f.executeOn(locking, setName+"BEGIN; SELECT pg_advisory_xact_lock("+commitLockKeyPrefix+"pg_backend_pid())")
	f.executeOn(idle, setName+"BEGIN")
	statement := running.Exec(t.Context(), setName+"SELECT pg_advisory_lock(1)")
	f.waitUntil("each backend waits", func() bool {
		return f.execute("SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'lodestar-writer%' AND wait_event IN ('ClientRead', 'advisory')") == "4"
	})
	f.requireNoError((&writer{writeConnection: &writeConnection{conn: next}}).terminateEarlierWriters(t.Context()))
	f.waitUntil("the idle backend has exited", func() bool {
		return f.execute(fmt.Sprint("SELECT count(*) FROM pg_stat_activity WHERE pid = ", idle.PID())) == "0"
	})
	f.executeOn(next, "SELECT pg_advisory_unlock(1)")
	f.requireNoError(statement.Close())
	f.executeOn(locking, "COMMIT")
}
