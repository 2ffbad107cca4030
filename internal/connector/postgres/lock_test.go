package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

func TestLockTimeoutsOfAGroupAreBounded(t *testing.T) {
	f := startFleet(t, productsSchema+"; ALTER TABLE products ADD timeout interval DEFAULT current_setting('lock_timeout')::interval", priceTable)
	f.expectValue("price:{1}", "1.00")
	for _, group := range []struct {
		migration   string
		writeCount  int
		expectedSum string
	}{
		{"", 200, "00:00:01"}, {"", 3, "00:00:00.3"},
		// With a trigger, each write has its own transaction.
		{"CREATE TRIGGER unbatched BEFORE UPDATE ON products FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();", 200, "00:00:02"},
	} {
		f.execute(group.migration + "DELETE FROM products")
		writes := make([]origin.Write, group.writeCount)
		for index := range writes {
			writes[index] = origin.Write{Key: fmt.Appendf(nil, "price:{%d}", index), Value: []byte("6")}
		}
		for index, outcome := range f.backend.ApplyWrites(writes)() {
			if outcome.Status != wire.WriteSequenced {
				t.Fatalf("write %d has status %d (%s), expected it to be sequenced", index, outcome.Status, outcome.Reason)
			}
		}
		if sum := f.execute("SELECT sum(timeout) FROM products"); sum != group.expectedSum {
			t.Fatalf("the lock timeouts of %d writes sum to %s, expected %s", group.writeCount, sum, group.expectedSum)
		}
	}
}

func TestGroupOfLockedRowsKeepsTheSession(t *testing.T) {
	f := startFleet(t, productsSchema+"; INSERT INTO products SELECT generate_series(101, 201), 1", priceTable)
	f.expectValue("price:{1}", "1.00")
	f.executeOn(f.connect(), "BEGIN; SELECT id FROM products WHERE id <= 200 FOR UPDATE")
	session, writes := f.connector.session.Load(), make([]origin.Write, 201)
	for index := range writes {
		writes[index] = origin.Write{Key: fmt.Appendf(nil, "price:{%d}", index+1), Value: []byte("6")}
	}
	for index, outcome := range f.backend.ApplyWrites(writes)()[:200] {
		if outcome.Status != wire.WriteRefused {
			t.Fatalf("write %d has status %d (%s), expected a refusal", index, outcome.Status, outcome.Reason)
		}
	}
	if f.expectValue("price:{201}", "6.00"); f.connector.session.Load() != session {
		t.Fatal("the session ended, expected it to outlast the lock waits")
	}
}

func TestLockedPartitionDelaysOtherTablesForABoundedTime(t *testing.T) {
	const timeoutColumn = " ADD timeout interval DEFAULT current_setting('lock_timeout')::interval;"
	writable := itemTable
	writable.Writes = config.WritesAll
	f := startFleet(t, productsSchema+`; CREATE TABLE items (id int PRIMARY KEY, value text) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (1000); CREATE TABLE high PARTITION OF items DEFAULT;
		ALTER TABLE products`+timeoutColumn+"ALTER TABLE items"+timeoutColumn, priceTable, writable)
	f.expectValue("item:1", absent)
	f.expectValue("price:{1}", "1.00")
	f.executeOn(f.connect(), "BEGIN; LOCK TABLE low IN SHARE MODE")
	// applyGroup writes lockedCount keys of the locked partition, and then keys.
	applyGroup := func(lockedCount int, keys ...string) []origin.Outcome {
		var writes []origin.Write
		for id := range lockedCount {
			writes = append(writes, origin.Write{Key: fmt.Appendf(nil, "item:%d", id), Value: []byte("6")})
		}
		for _, key := range keys {
			writes = append(writes, origin.Write{Key: []byte(key), Value: []byte("6")})
		}
		return f.applyInGroups(writes, len(writes))
	}
	expectTimeout := func(table string, id int, expected string) {
		t.Helper()
		if timeout := f.execute(fmt.Sprintf("SELECT timeout FROM %s WHERE id = %d", table, id)); timeout != expected {
			t.Fatalf("row %d of %s was written with lock_timeout %q, expected %s", id, table, timeout, expected)
		}
	}
	applyGroup(9, "item:1000", "price:{1000}")
	expectTimeout("items", 1000, "00:00:00.001")
	expectTimeout("products", 1000, "00:00:00.1")

	sentCount := 0
	for _, outcome := range applyGroup(900, "price:{1001}") {
		sentCount += strings.Count(outcome.Reason, codeLockNotAvailable)
	}
	if f.expectValue("price:{1001}", "6.00"); sentCount > 500 {
		t.Fatalf("%d of 900 writes waited for the lock, expected at most 500", sentCount)
	}

	time.Sleep(lockedKeyDelay)
	applyGroup(1, "item:1001", "item:1002", "item:1003")
	expectTimeout("items", 1003, "00:00:00.1") // One locked key does not shorten the others' waits.
}

// startFleetWithTimeouts maps the families item0, item1 and so on to tables in turn. Each row records the lock_timeout of its insert.
func startFleetWithTimeouts(t *testing.T, tableCount, familyCount int) *testFleet {
	var statements []string
	for index := range tableCount {
		statements = append(statements, fmt.Sprintf("CREATE TABLE items%d (id int PRIMARY KEY, value text, timeout text DEFAULT current_setting('lock_timeout'))", index))
	}
	var families []config.PostgresTable
	for index := range familyCount {
		families = append(families, config.PostgresTable{
			Keys: fmt.Sprintf("item%d:<id>", index), Table: fmt.Sprint("items", index%tableCount), ValueColumn: "value", Writes: config.WritesAll,
		})
	}
	f := startFleet(t, strings.Join(statements, ";"), families...)
	f.expectValue("item0:0", absent)
	return f
}

// applySets sets the keys that keyFormat gives for 0 to keyCount-1, in one group.
func (f *testFleet) applySets(keyFormat string, keyCount int) []origin.Outcome {
	writes := make([]origin.Write, keyCount)
	for index := range writes {
		writes[index] = origin.Write{Key: fmt.Appendf(nil, keyFormat, index), Value: []byte("6")}
	}
	return f.backend.ApplyWrites(writes)()
}

func TestLockWaitsThatSucceedAreBounded(t *testing.T) {
	f := startFleetWithTimeouts(t, 1, 1)
	f.execute(`CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
			IF NEW.timeout <> ''1ms'' THEN SET LOCAL lock_timeout = 0; PERFORM pg_advisory_xact_lock(NEW.id); END IF; RETURN NEW; END';
		CREATE TRIGGER wait_for_lock BEFORE INSERT ON items0 FOR EACH ROW EXECUTE FUNCTION wait_for_lock()`)
	holder := f.connect()
	f.executeOn(holder, "SELECT pg_advisory_lock(generate_series(0, 19))")
	// The holder releases each lock 80 ms after a write has begun to wait for it.
	holder.Exec(t.Context(), `DO 'BEGIN FOR id IN 0..19 LOOP
		WHILE NOT EXISTS (SELECT FROM pg_locks WHERE objid = id AND NOT granted) LOOP PERFORM pg_sleep(0.005); END LOOP;
		PERFORM pg_sleep(0.08), pg_advisory_unlock(id); END LOOP; END'`)
	f.applySets("item0:%d", 20)
	if timeouts := f.execute("SELECT string_agg(timeout, ' ' ORDER BY id) FROM items0 WHERE id IN (0, 19)"); timeouts != "100ms 1ms" {
		t.Fatalf("the first and last writes had lock_timeout %q, expected 100ms and 1ms", timeouts)
	}
}

func TestLockWaitsOfAllTablesAreBounded(t *testing.T) {
	t.Parallel()
	for name, lockFormat := range map[string]string{"rows": "INSERT INTO items%d VALUES (1)", "tables": "LOCK items%d IN SHARE MODE"} {
		t.Run(name, func(t *testing.T) {
			f := startFleetWithTimeouts(t, 9, 9)
			holder := f.connect()
			f.executeOn(holder, "BEGIN")
			for index := range 8 {
				f.executeOn(holder, fmt.Sprintf(lockFormat, index))
			}
			f.applySets("item%d:1", 9)
			if timeout := f.execute("SELECT timeout FROM items8"); timeout != "1ms" {
				t.Fatalf("the write after those of 8 locked tables had lock_timeout %q, expected 1ms", timeout)
			}
		})
	}
}

// A full lockTimeout for each family would outlast the session.
func TestFamiliesOfALockedTableShareItsLockWaits(t *testing.T) {
	const familyCount = int((statementTimeout+2*groupLockTimeout)/lockTimeout) + 10
	f := startFleetWithTimeouts(t, 1, familyCount)
	f.executeOn(f.connect(), "BEGIN; LOCK items0 IN SHARE MODE")
	for index, outcome := range f.applySets("item%d:1", familyCount) {
		if outcome.Status != wire.WriteRefused || !strings.Contains(outcome.Reason, "locks the table") {
			t.Fatalf("write %d has status %d (%s), expected a refusal that names the lock", index, outcome.Status, outcome.Reason)
		}
	}
}

func TestShortLockTimeoutsOfAllTablesAreBounded(t *testing.T) {
	const tableCount = 8
	locks, sentCount := newLockWaits(), 0
	for index := range tableCount * maxShortTimeoutCount {
		write := &pendingWrite{
			Write:  &cdc.Write{Write: origin.Write{Key: fmt.Append(nil, index)}},
			family: &mapping.Family{Table: &mapping.Table{ID: uint32(index % tableCount)}},
		}
		if write.isLocked = locks.admitWrite(write, lockTimeout); write.isLocked {
			sentCount++
			locks.recordResult(write, time.Now())
		}
	}
	if sentCount > maxShortTimeoutCount+tableCount {
		t.Fatalf("%d writes waited for a lock, expected at most %d", sentCount, maxShortTimeoutCount+tableCount)
	}
}

// Otherwise a slow server would spend every window on the timeouts of the locked table.
func TestTableIsRefusedForAFullDelayAfterItsShortLockTimeouts(t *testing.T) {
	locks, now, keyCount := newLockWaits(), time.Now(), 0
	sendWrite := func() bool {
		keyCount++
		write := &pendingWrite{Write: &cdc.Write{Write: origin.Write{Key: fmt.Append(nil, keyCount)}}, family: &mapping.Family{Table: &mapping.Table{ID: 1}}}
		if write.isLocked = locks.admitWrite(write, lockTimeout); write.isLocked {
			now = now.Add(10 * time.Millisecond)
			locks.recordResult(write, now)
		}
		return write.isLocked
	}
	for sendWrite() {
	}
	if locks.dropExpired(now.Add(lockedKeyDelay)); sendWrite() {
		t.Fatalf("a write was sent %v after the last of the table's timeouts, expected a refusal", lockedKeyDelay)
	}
	if locks.dropExpired(now.Add(lockedKeyDelay + time.Millisecond)); !sendWrite() {
		t.Fatalf("a write was refused over %v after the last of the table's timeouts, expected it to be sent", lockedKeyDelay)
	}
}

const twoPartitionsSchema = `CREATE TABLE items (id int PRIMARY KEY, value text) PARTITION BY RANGE (id);
	CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (1000); CREATE TABLE high PARTITION OF items DEFAULT;
	INSERT INTO items SELECT generate_series(0, 1999), 'stored'; ANALYZE items`

func TestLockedPartitionRefusesNoWriteOfAnother(t *testing.T) {
	f := startFleet(t, twoPartitionsSchema, writableItemTable)
	// The server considers a generic plan after five executions.
	for range 6 {
		f.write("item:1", absent, frontend.StatusOK)
		f.write("item:1", "first", frontend.StatusOK)
	}
	f.executeOn(f.connect(), "BEGIN; LOCK high")
	for index, outcome := range f.backend.ApplyWrites([]origin.Write{{Key: []byte("item:1"), IsDelete: true}, {Key: []byte("item:1"), Value: []byte("second")}})() {
		if outcome.Status != wire.WriteSequenced {
			t.Fatalf("write %d has status %d (%s), expected it to be sequenced", index, outcome.Status, outcome.Reason)
		}
	}
}

func TestLockedPartitionRefusesNoMissOfAnother(t *testing.T) {
	f := startFleet(t, twoPartitionsSchema, writableItemTable)
	f.expectValue("item:0", "stored")
	f.executeOn(f.connect(), "BEGIN; LOCK high")
	for range 2 {
		results := f.backend.ReadRows([][]byte{[]byte("item:1000"), []byte("item:1")}, skipReservation)
		if !hasCode(results[0].Err, codeLockNotAvailable) || string(results[1].Row.Value) != "stored" {
			t.Fatalf("results are %+v, expected a lock timeout and a value", results)
		}
	}
}

func TestLockedPartitionRefusesNoMissOfAnotherWithAMultiColumnKey(t *testing.T) {
	f := startFleet(t, `CREATE TABLE stock (site int, sku int, quantity int, PRIMARY KEY (site, sku)) PARTITION BY LIST (site);
		CREATE TABLE stock_1 PARTITION OF stock FOR VALUES IN (1); CREATE TABLE stock_2 PARTITION OF stock FOR VALUES IN (2);
		INSERT INTO stock VALUES (1, 1, 5), (1, 2, 6)`, config.PostgresTable{Keys: "stock:<site>:<sku>", Table: "stock", ValueColumn: "quantity"})
	f.expectValue("stock:1:1", "5")
	f.executeOn(f.connect(), "BEGIN; LOCK stock_2")
	results := f.backend.ReadRows([][]byte{[]byte("stock:2:1"), []byte("stock:1:2")}, skipReservation)
	if !hasCode(results[0].Err, codeLockNotAvailable) || string(results[1].Row.Value) != "6" {
		t.Fatalf("results are %+v, expected a lock timeout and a value", results)
	}
}
