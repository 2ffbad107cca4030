package postgres

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

const (
	attachUnorderedPartition = "ALTER TABLE stock_west ATTACH PARTITION stock_1 FOR VALUES IN (1)"
	detachUnorderedPartition = "ALTER TABLE stock_west DETACH PARTITION stock_1 CONCURRENTLY"
)

// subpartitionedSchema leaves stock_1 detached. It has no index in the order of the key.
const subpartitionedSchema = `CREATE TABLE stock (site int, sku int, size int, quantity int) PARTITION BY LIST (site);
		CREATE TABLE stock_west PARTITION OF stock FOR VALUES IN (1, 2) PARTITION BY LIST (site);
		CREATE UNIQUE INDEX ON stock (site, sku DESC, size); CREATE INDEX ON stock (site, size);
		CREATE TABLE stock_2 PARTITION OF stock_west FOR VALUES IN (2); ALTER TABLE stock_2 REPLICA IDENTITY FULL;
		CREATE TABLE stock_1 (LIKE stock, PRIMARY KEY (site, sku, size)) WITH (autovacuum_enabled = off);
		INSERT INTO stock_1 VALUES (1, 0, 0, 0); ANALYZE stock_1; INSERT INTO stock_1 SELECT 1, sku, 1, sku FROM generate_series(1, 100) sku`

var subpartitionedTable = config.PostgresTable{Keys: "stock:<site>:<sku>:<size>", Table: "stock", ValueColumn: "quantity"}

func startSubpartitionedFleet(t *testing.T) *testFleet {
	return startFleet(t, subpartitionedSchema, subpartitionedTable)
}

// lookUpDuringDetach fails if the query of one row that buildQuery returns reads more. If isDescribedEarly, its description precedes the attachment of stock_1.
// The detach does not wait for a lookup that has its snapshot but no lock on stock_west yet. The planner then includes stock_1, which the lookup's own guard no longer sees.
func lookUpDuringDetach(t *testing.T, isDescribedEarly bool, buildQuery func(*mapping.Family) mapping.Statement) {
	startSubpartitionedFleet(t).queryDuringDetach("stock", isDescribedEarly, buildQuery)
}

func (f *testFleet) queryDuringDetach(familyName string, isDescribedEarly bool, buildQuery func(*mapping.Family) mapping.Statement) {
	t := f.T
	family, catalog := f.awaitFamily(familyName), f.openRowReader()
	firstPhaseBlocker, lastPhaseBlocker, plannerBlocker, detacher := f.connect(), f.connect(), f.connect(), f.connect()
	lookup := buildQuery(family)
	runLookup := func() error { return catalog.queryRows(t.Context(), family, lookup, func([][]byte) {}) }
	if isDescribedEarly {
		f.executeOn(catalog.conn, family.BuildDescription())
		runLookup = func() error {
			return catalog.conn.ExecParams(t.Context(), lookup.Text, lookup.Arguments, lookup.Types, nil, nil).Read().Err
		}
	}
	f.execute(attachUnorderedPartition)
	f.executeOn(catalog.conn, "SET lock_timeout = 0; SET deadlock_timeout = '1min'")
	f.executeOn(firstPhaseBlocker, "BEGIN; LOCK stock_1 IN SHARE UPDATE EXCLUSIVE MODE")
	f.executeOn(lastPhaseBlocker, "BEGIN; LOCK stock_1 IN ACCESS SHARE MODE")
	startStatement := func(conn *pgconn.PgConn, statement string) <-chan error {
		done := make(chan error, 1)
		go func() { done <- conn.Exec(t.Context(), statement).Close() }()
		return done
	}
	lookupDone := make(chan error, 1)
	waitForLock := func(conn *pgconn.PgConn, condition string) {
		query := fmt.Sprintf("SELECT count(*) FROM pg_locks WHERE NOT granted AND pid = %d AND %s", conn.PID(), condition)
		f.waitUntil("a statement waits for "+condition, func() bool { return conn == catalog.conn && len(lookupDone) > 0 || f.execute(query) == "1" })
	}
	processID := int(catalog.conn.PID())
	resumeLookup := func() { _ = syscall.Kill(processID, syscall.SIGCONT) }
	defer resumeLookup()
	const onParent, onLeaf = "relation = 'stock_west'::regclass", "relation = 'stock_1'::regclass"
	readCount := f.countRowsRead(catalog, false, func() {
		detachDone := startStatement(detacher, detachUnorderedPartition)
		waitForLock(detacher, onLeaf)
		lockDone := startStatement(plannerBlocker, "BEGIN; LOCK ONLY stock_west")
		waitForLock(plannerBlocker, onParent)
		go func() { lookupDone <- runLookup() }()
		waitForLock(catalog.conn, onParent)
		if len(lookupDone) == 0 {
			f.requireNoError(syscall.Kill(processID, syscall.SIGSTOP))
		}
		f.executeOn(firstPhaseBlocker, "COMMIT")
		f.requireNoError(<-lockDone)
		waitForLock(detacher, "locktype = 'virtualxid'")
		f.executeOn(plannerBlocker, "COMMIT")
		waitForLock(detacher, onLeaf)
		resumeLookup()
		waitForLock(catalog.conn, onLeaf)
		f.executeOn(lastPhaseBlocker, "COMMIT")
		f.requireNoError(<-detachDone)
		t.Logf("the lookup returned %v", <-lookupDone)
	})
	maxReadCount := 0 // The description's guard refuses the query.
	if isDescribedEarly {
		maxReadCount = 1
	}
	if readCount > maxReadCount {
		t.Fatalf("the query of 1 row read %d rows, expected at most %d", readCount, maxReadCount)
	}
}

func buildLastKeyLookup(family *mapping.Family) mapping.Statement {
	return family.BuildLookup([][]string{{"1", "100", "1"}})
}

func TestLookupReadsNoRowOfASubpartitionThatIsDetachedWhileItIsPlanned(t *testing.T) {
	lookUpDuringDetach(t, false, buildLastKeyLookup)
}

func TestLookupStaysWithinItsPermitIfASubpartitionIsAttachedAndDetachedDuringIt(t *testing.T) {
	lookUpDuringDetach(t, true, buildLastKeyLookup)
}

func TestPageStaysWithinItsPermitIfASubpartitionIsAttachedAndDetachedDuringIt(t *testing.T) {
	lookUpDuringDetach(t, true, func(family *mapping.Family) mapping.Statement { return family.BuildPage(nil, 1) })
}

// With stock_1 as the only partition, the executor prunes nothing.
func TestListStaysWithinItsPermitIfASubpartitionIsAttachedAndDetachedDuringIt(t *testing.T) {
	list := config.PostgresTable{Keys: "sizes:<site>:<sku>", Table: "stock", List: subpartitionedTable.Keys}
	f := startFleet(t, subpartitionedSchema+"; DROP TABLE stock_2; ALTER TABLE stock_1 REPLICA IDENTITY FULL", subpartitionedTable, list)
	f.queryDuringDetach("sizes", true, func(family *mapping.Family) mapping.Statement {
		return family.BuildListLookup([][]string{{"1", "100"}}, 1)
	})
}

// Such a lookup lacks the guard against the detachment of a sub-partition.
func TestLookupOfATableWithoutSubpartitionsIsRefusedOnceItHasOne(t *testing.T) {
	f := startFleet(t, twoPartitionsSchema, writableItemTable)
	family, catalog := f.awaitFamily("item"), f.openRowReader()
	f.execute("CREATE TABLE other PARTITION OF items FOR VALUES FROM (-10) TO (0) PARTITION BY HASH (id); ALTER TABLE other REPLICA IDENTITY FULL")
	if err := catalog.queryRows(t.Context(), family, family.BuildLookup([][]string{{"0"}}), func([][]byte) {}); !errors.Is(err, cdc.ErrSchemaChanged) {
		t.Fatalf("the lookup returned %v, expected ErrSchemaChanged", err)
	}
	f.expectValue("item:0", "stored")
}

func TestSetupGrantsTheTableIDOfASubpartitionedTableToARoleWithColumnGrants(t *testing.T) {
	f := newFleet(t, `CREATE TABLE items (id int PRIMARY KEY, value text, secret text) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF items DEFAULT PARTITION BY RANGE (id); CREATE TABLE lowest PARTITION OF low DEFAULT;
		INSERT INTO items VALUES (1, 'stored'); CREATE ROLE shop LOGIN; GRANT SELECT (id, value) ON items TO shop`)
	f.config.URL = f.server.GetURLFor("shop")
	f.start(config.PostgresTable{Keys: "item:<id>", Table: "items", ValueColumn: "value"}).expectValue("item:1", "stored")
	f.expectQueryResult("SELECT has_column_privilege('shop', 'items', 'secret', 'SELECT')", "f")
}

// Each lookup uses the description from before the changes, or the origin's latest.
func TestLookupStaysWithinItsPermitsWhilePartitionsAndIndexesChange(t *testing.T) {
	f := startSubpartitionedFleet(t)
	first, catalog, conn, done := f.awaitFamily("stock"), f.openRowReader(), f.connect(), make(chan error, 1)
	var running atomic.Pointer[string]
	running.Store(new(string))
	go func() {
		defer close(done)
		for range 30 {
			for _, statement := range []string{
				attachUnorderedPartition,
				"CREATE UNIQUE INDEX CONCURRENTLY ordered ON stock_1 (site, sku DESC, size)",
				"SELECT pg_sleep(0.03)",
				"REINDEX TABLE CONCURRENTLY stock_1",
				"DROP INDEX CONCURRENTLY ordered",
				"CREATE UNIQUE INDEX ordered ON stock_1 (site DESC, sku, size DESC)",
				"REINDEX TABLE stock_1",
				"DROP INDEX ordered",
				detachUnorderedPartition,
				"SELECT pg_sleep(0.01)",
			} {
				running.Store(&statement)
				if _, err := conn.Exec(t.Context(), statement).ReadAll(); err != nil {
					done <- err
					return
				}
			}
		}
	}()
	answerCount, refusalCount := 0, 0
	for {
		select {
		case err := <-done:
			if f.requireNoError(err); answerCount == 0 || refusalCount == 0 {
				t.Fatalf("%d lookups were answered and %d refused, expected some of each", answerCount, refusalCount)
			}
			t.Logf("%d lookups were answered and %d refused", answerCount, refusalCount)
			return
		default:
		}
		families := []*mapping.Family{first}
		if f.backend.GetFamilies().CheckReadable() == nil {
			families = append(families, f.getMapping("stock"))
		}
		for _, family := range slices.DeleteFunc(families, func(family *mapping.Family) bool { return family == nil }) {
			for _, keys := range [][][]string{{{"1", "100", "1"}}, {{"1", "100", "1"}, {"1", "99", "1"}}} {
				var err error
				statement := *running.Load()
				readCount := f.countRowsRead(catalog, false, func() { err = catalog.queryRows(t.Context(), family, family.BuildLookup(keys), func([][]byte) {}) })
				if readCount > len(keys) {
					t.Fatalf("the lookup of %d keys read %d rows with the error %v, from %q to %q; first description: %t", len(keys), readCount, err, statement, *running.Load(), family == first)
				}
				if err == nil {
					answerCount++
				} else {
					refusalCount++
				}
			}
		}
	}
}
