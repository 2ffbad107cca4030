package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

func TestLockTimeoutsOfAGroupAreBounded(t *testing.T) {
	f := startFleet(t, productsSchema+"; ALTER TABLE products ADD timeout interval DEFAULT current_setting('lock_timeout')::interval", priceTable)
	f.expectValue("price:{1}", "1.00")
	for _, group := range []struct {
		writeCount  int
		expectedSum string
	}{{200, "00:00:02"}, {3, "00:00:00.3"}} {
		f.execute("DELETE FROM products")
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
	session, writes := f.backend.session.Load(), make([]origin.Write, 201)
	for index := range writes {
		writes[index] = origin.Write{Key: fmt.Appendf(nil, "price:{%d}", index+1), Value: []byte("6")}
	}
	for index, outcome := range f.backend.ApplyWrites(writes)()[:200] {
		if outcome.Status != wire.WriteRefused {
			t.Fatalf("write %d has status %d (%s), expected a refusal", index, outcome.Status, outcome.Reason)
		}
	}
	if f.expectValue("price:{201}", "6.00"); f.backend.session.Load() != session {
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
		return f.backend.ApplyWrites(writes)()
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
