package postgres

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
)

// buildSalesSchema has a partition with three indexes for each day from 0, and the rows of products 1 and 2 in each.
func buildSalesSchema(dayCount int) string {
	return fmt.Sprintf(`CREATE TABLE sales (day int, product int, quantity int, PRIMARY KEY (product, day)) PARTITION BY LIST (day);
		CREATE INDEX ON sales (day); CREATE INDEX ON sales ((quantity + 1));
		DO $$BEGIN FOR day IN 0..%[1]d LOOP EXECUTE format('CREATE TABLE sales_%%s PARTITION OF sales FOR VALUES IN (%%1$s)', day); END LOOP; END$$;
		INSERT INTO sales SELECT day, product, day FROM generate_series(0, %[1]d) day, generate_series(1, 2) product`, dayCount-1)
}

var (
	saleTable = config.PostgresTable{Keys: "sale:<day>:<product>", Table: "sales", ValueColumn: "quantity"}
	dayList   = config.PostgresTable{Keys: "day:<day>", Table: "sales", List: "product:<product>"}
	// smallLockTable gives each of four read connections 62 locks, and any read 500.
	smallLockTable = []string{"max_locks_per_transaction = 10", "max_connections = 100"}
)

// countLocks returns how many of the test's relations query locks.
func (f *testFleet) countLocks(family *mapping.Family, query mapping.Statement) int {
	catalog := f.openRowReader()
	defer closeConnection(catalog.conn)
	f.executeOn(catalog.conn, "BEGIN")
	f.requireNoError(catalog.queryRows(f.Context(), family, query, func([][]byte) {}))
	lockCount, err := strconv.Atoi(f.executeOn(catalog.conn, "SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384"))
	f.requireNoError(err)
	return lockCount
}

func TestLockCountsBoundTheLocksOfEveryPartitionedShape(t *testing.T) {
	schema := buildSalesSchema(20) + `; CREATE TABLE pairs (id int, site text, quantity int, PRIMARY KEY (id, site)) PARTITION BY HASH (site, id);
		DO $$BEGIN FOR n IN 0..7 LOOP EXECUTE format('CREATE TABLE pairs_%s PARTITION OF pairs FOR VALUES WITH (modulus 8, remainder %1$s)', n); END LOOP; END$$;`
	tables := []config.PostgresTable{
		dayList, {Keys: "product:<product>", Table: "sales", List: "day:<day>"}, {Keys: "pair:<id>:<site>", Table: "pairs", ValueColumn: "quantity"},
		{Keys: "sites:<id>", Table: "nested", List: "site:<site>"},
	}
	for _, shape := range postgrestest.AllTableShapes {
		if !strings.Contains(shape.BuildSchema(10), "PARTITION BY") {
			continue
		}
		schema += shape.BuildSchema(10)
		tables = append(tables, config.PostgresTable{Keys: shape.GetKeyTemplate(), Table: shape.Name, ValueColumn: "quantity", Where: shape.Where})
	}
	f := newFleet(t, schema, "plan_cache_mode = force_generic_plan").start(tables...)
	for _, table := range tables {
		family := f.awaitFamily(table.GetFamily())
		var keys [][]string
		for _, text := range []string{"2", "3"} {
			keys = append(keys, strings.Fields(strings.Repeat(text+" ", len(family.GetKeyFields()))))
			if count := f.countLocks(family, family.BuildPrunedLookup(keys, 100)); count > family.CountLookupLocks(len(keys)) {
				t.Errorf("a lookup of %d keys of %s has %d locks, expected at most %d", len(keys), table.Keys, count, family.CountLookupLocks(len(keys)))
			}
		}
		if count := f.countLocks(family, family.BuildPage(nil, 1)); count > family.LockCounts.Table || count < family.LockCounts.Table/2 {
			t.Errorf("a page of %s has %d locks, expected at most %d, and at least half of that", table.Keys, count, family.LockCounts.Table)
		}
	}
}

func TestLookupsOfManyPartitionsKeepToTheirShareOfTheLockTable(t *testing.T) {
	const dayCount, maxDaysPerQuery = 100, 14
	f := newFleet(t, buildSalesSchema(dayCount), smallLockTable...).start(saleTable, dayList)
	f.awaitFamily("sale")
	// A lookup that plans this partition fails, and its keys are then queried again.
	f.executeOn(f.connect(), "BEGIN; LOCK sales_99")
	var keys [][]byte
	var texts [][]string
	for day := range dayCount - 1 {
		keys = append(keys, fmt.Appendf(nil, "sale:%d:1", day), fmt.Appendf(nil, "sale:%d:2", day))
		texts = append(texts, []string{fmt.Sprint(day), "1"}, []string{fmt.Sprint(day), "2"})
	}
	for index, result := range f.backend.ReadRows(keys, skipReservation) {
		if expected := texts[index][0]; string(result.Row.Value) != expected {
			t.Fatalf("%s is %q with the error %v, expected %s", keys[index], result.Row.Value, result.Err, expected)
		}
	}
	if count := testutil.ToFloat64(f.backend.Metrics.QueriedKeys); int(count) != len(keys) {
		t.Errorf("%v keys were queried, expected each of the %d once", count, len(keys))
	}
	f.expectValue("day:5", `["product:1","product:2"]`)
	if count := f.connector.session.Load().readers[0].(*reader).CountQueryKeys(f.backend.GetFamilies()["sale"], texts); count != 2*maxDaysPerQuery {
		t.Errorf("a query takes %d keys, expected the %d of %d days", count, 2*maxDaysPerQuery, maxDaysPerQuery)
	}
}

func TestReadThatNeedsOverHalfOfTheLockTableIsRefused(t *testing.T) {
	const expected = "would lock 524 partitions and indexes of public.sales, expected at most half of the 1000 entries of PostgreSQL's lock table: multiply max_locks_per_transaction by 2"
	f := newFleet(t, buildSalesSchema(130), smallLockTable...)
	f.config.Tables = []config.PostgresTable{{Keys: "product:<product>", Table: "sales", List: "day:<day>"}}
	if err := CheckReady(t.Context(), f.config); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("the set-up of a list across all partitions has the error %v, expected %q", err, expected)
	}
	f.config.Tables = []config.PostgresTable{saleTable}
	if problems, err := FindProblems(t.Context(), f.config); !strings.Contains(fmt.Sprint(problems), expected) {
		t.Errorf("the set-up has the problems %v and the error %v, expected %q", problems, err, expected)
	}
	f.start(saleTable).expectValue("sale:7:1", "7")
	if err := f.export("/export", host.ExportOptions{}); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("the export's error is %v, expected %q", err, expected)
	}
}

func TestReadsAboveTheirShareOfTheLockTableRunAlone(t *testing.T) {
	f := newFleet(t, buildSalesSchema(70), smallLockTable...).start(saleTable)
	family := f.awaitFamily("sale")
	release, err := f.connector.reserveLocks(t.Context(), family, family.LockCounts.Table)
	f.requireNoError(err)
	f.expectValue("sale:7:1", "7")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	waiting, published := &reader{session: &session{connector: f.connector, ctx: ctx}, catalog: f.openRowReader()}, f.backend.GetFamilies()["sale"]
	_, overheadErr := waiting.CountPageOverhead(published, nil)
	_, pageErr := waiting.ReadPage(cdc.PageQuery{Family: published, RowCount: 1}, nil)
	_, sampleErr := waiting.SampleKeys(published, 1)
	waiting.hasShortTimeout = true
	_, unlockedErr := waiting.ListUnlockedKeys(published, nil)
	for index, err := range []error{overheadErr, pageErr, sampleErr, unlockedErr} {
		if !errors.Is(err, errWideReadTimeout) {
			t.Errorf("read %d of all partitions has the error %v, expected it to wait for the first", index, err)
		}
	}
	release()
	f.requireNoError(f.export("/export", host.ExportOptions{}))
}

// The test's connection stands for another shard.
func TestShardsShareHalfOfTheLockTable(t *testing.T) {
	const (
		isShardLock = "application_name = '" + shardLockApplicationName + "'"
		modesQuery  = "SELECT coalesce(string_agg(mode || ' ' || granted, ','), 'none') FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory' AND " + isShardLock
	)
	f := newFleet(t, buildSalesSchema(70), smallLockTable...)
	f.config = (&config.Fleet{Shards: make([]config.Shard, 2), Origin: config.Origin{Postgres: f.config}}).ListShards()[0].Origin.Postgres
	family := f.start(saleTable).awaitFamily("sale")
	otherShard, partSize := f.connect(), family.Table.LockTableSize/2/2
	attemptRead := func(lockCount int) bool {
		release, err := f.connector.reserveLocks(t.Context(), family, lockCount)
		if err == nil {
			release()
		}
		return err == nil
	}
	f.executeOn(otherShard, "SELECT pg_advisory_lock_shared("+shardLockKey+")")
	f.waitUntil("a read within the shard's part runs", func() bool { return attemptRead(partSize) })
	f.waitUntil("its lock is released", func() bool { return f.execute(modesQuery) == "none" })

	var hasRun atomic.Bool
	var reads sync.WaitGroup
	t.Cleanup(reads.Wait)
	reads.Go(func() {
		for t.Context().Err() == nil && !hasRun.Load() {
			hasRun.Store(attemptRead(partSize + 1))
		}
	})
	f.waitUntil("the read waits or runs", func() bool { return f.execute(modesQuery) == "ExclusiveLock false" || hasRun.Load() })
	if hasRun.Load() {
		t.Fatalf("a read of %d relations ran beside another shard's, expected it to wait", partSize+1)
	}
	f.executeOn(otherShard, "SELECT pg_advisory_unlock_all()")
	f.waitUntil("the read runs", hasRun.Load)

	f.execute("SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_activity WHERE " + isShardLock)
	f.waitUntil("a read runs after the server has closed the connection", func() bool { return attemptRead(partSize + 1) })
}
