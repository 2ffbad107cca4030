package postgres

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
)

func TestWritesReachTheTable(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable, catalogTable)
	expectRow := func(id int, expected string) {
		if t.Helper(); f.execute(fmt.Sprintf("SELECT products FROM products WHERE id = %d", id)) != expected {
			t.Fatalf("row %d is %s, expected %s", id, f.execute(fmt.Sprintf("SELECT products FROM products WHERE id = %d", id)), expected)
		}
	}
	first := f.write("price:{1}", "19.9", frontend.StatusOK)
	if read := f.expectValue("price:{1}", "19.90"); read.Version != first.Version {
		t.Fatalf("version is %d, expected the write's %d", read.Version, first.Version)
	}
	if second := f.write("price:{1}", "19.90", frontend.StatusOK); second.Version <= first.Version {
		t.Fatalf("version is %d after writing the same value, expected above %d", second.Version, first.Version)
	}
	f.write("price:{200}", "2", frontend.StatusOK)
	expectRow(200, `(200,2.00,"")`)

	// A delete keeps the columns that its family does not map.
	if !f.write("price:{1}", absent, frontend.StatusOK).Exists || f.write("price:{1}", absent, frontend.StatusOK).Exists {
		t.Fatal("two deletes do not report that the key existed, and then that it did not")
	}
	expectRow(1, `(1,,"item 1")`)
	f.write("catalog:{1}", `{"price": 5}`, frontend.StatusOK)
	f.expectValue("catalog:{1}", `{"id":1,"price":5.00,"name":"item 1"}`)
	f.expectValue("price:{1}", "5.00")
	f.write("catalog:{1}", absent, frontend.StatusOK)
	expectRow(1, "")
	f.expectValue("price:{1}", absent)

	deleted := f.write("price:{300}", absent, frontend.StatusOK)
	if read := f.expectValue("price:{300}", absent); deleted.Exists || deleted.Version == 0 || read.Version != deleted.Version {
		t.Fatalf("delete of an absent key returned %+v, and a read version %d", deleted, read.Version)
	}
}

// Without values in records, only the acknowledgement could put the client's bytes in the cache.
func TestRewrittenValueIsNeverServed(t *testing.T) {
	f := startFleet(t, "CREATE TABLE pages (id int PRIMARY KEY, body jsonb)", config.PostgresTable{Keys: "body:*", Table: "pages", KeyColumn: "id", ValueColumn: "body", Writes: config.WritesAll})
	large := strings.Repeat("x", 5000)
	f.write("body:1", `[1,"`+large+`"]`, frontend.StatusOK)
	f.expectValue("body:1", `[1, "`+large+`"]`)
}

func TestRejectedWriteFailsAlone(t *testing.T) {
	f := startFleet(t, productsSchema+`;
		CREATE TABLE prices (price numeric PRIMARY KEY); INSERT INTO prices SELECT generate_series(1, 100);
		ALTER TABLE products ADD FOREIGN KEY (price) REFERENCES prices DEFERRABLE INITIALLY DEFERRED`, priceTable, catalogTable)
	f.write("price:{1}", "1", frontend.StatusOK)
	writes := []struct{ key, value, expectedReason string }{
		{"price:{1}", "2", ""},
		{"price:{2}", "abc", "invalid input syntax"},
		{"price:{2}", strings.Repeat("é", 100_000), "éé..."},
		{"price:{2}", "a\x00\xff", "invalid byte sequence"},
		{"price:{3}", "500", "foreign key"},
		{"catalog:{4}", "[1]", "not a JSON object"},
		{"catalog:{4}", `{"colour": 1}`, `"colour" is not a writable column`},
		{"catalog:{4}", `{"id": 5, "price": 1}`, "expected the key's 4"},
		{"catalog:{4}", `{"name": null}`, "not-null"},
		{"price:{1}", "3", ""},
	}
	results := make([]frontend.Result, len(writes))
	f.waitUntil("no write is refused", func() bool {
		var requests []*frontend.Request
		var answered sync.WaitGroup
		answered.Add(len(writes))
		for index, write := range writes {
			requests = append(requests, &frontend.Request{
				Operation: frontend.OperationSet, Key: []byte(write.key), Value: []byte(write.value), ReceivedAt: clock.Now(),
				Done: func(result frontend.Result) { results[index] = result; answered.Done() },
			})
		}
		f.node.Submit(requests...)
		answered.Wait()
		return !slices.ContainsFunc(results, func(result frontend.Result) bool { return result.Status == frontend.StatusRefused })
	})
	for index, write := range writes {
		expected := frontend.StatusInvalid
		if write.expectedReason == "" {
			expected = frontend.StatusOK
		}
		if result := results[index]; result.Status != expected || !strings.Contains(result.Reason, write.expectedReason) {
			t.Errorf("write of %.100q to %s has status %d (%s), expected %d (%s)", write.value, write.key, result.Status, result.Reason, expected, write.expectedReason)
		}
	}
	f.expectValue("price:{1}", "3.00")
	f.expectValue("price:{3}", "3.00")
}

func TestWriteToALockedRowIsRefused(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.write("price:{2}", "1", frontend.StatusOK)
	holder := f.connect()
	f.executeOn(holder, "BEGIN; UPDATE products SET price = 5 WHERE id = 1")
	if result := f.submit(frontend.Request{Operation: frontend.OperationSet, Key: []byte("price:{1}"), Value: []byte("6")}); result.Status != frontend.StatusRefused {
		t.Fatalf("status is %d (%s), expected a refusal", result.Status, result.Reason)
	}
	f.write("price:{2}", "2", frontend.StatusOK)
	f.executeOn(holder, "COMMIT")
	f.expectValue("price:{1}", "5.00")
	f.write("price:{1}", "6", frontend.StatusOK)
}

func TestDeleteThatATriggerSkipsPublishesNoTombstone(t *testing.T) {
	f := startFleet(t, productsSchema+`;
		CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER skip BEFORE DELETE ON products FOR EACH ROW EXECUTE FUNCTION skip()`, catalogTable)
	f.write("catalog:{1}", absent, frontend.StatusUnknown)
	f.expectValue("catalog:{1}", `{"id":1,"price":1.00,"name":"item 1"}`)
}

func TestWriteNeverChangesARowWithAnotherKey(t *testing.T) {
	// Some builds of earlier versions lack ICU.
	f := newFleetAtLeast(t, 17, `
		CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE users (name text NOT NULL, email text); CREATE UNIQUE INDEX ON users (name COLLATE folded);
		INSERT INTO users VALUES ('alice', 'kept')`).start(
		config.PostgresTable{Keys: "email:*", Table: "users", KeyColumn: "name", ValueColumn: "email", Writes: config.WritesAll})
	f.write("email:ALICE", "replaced", frontend.StatusInvalid)
	f.expectValue("email:alice", "kept")
}

func TestWritingARowBackKeepsItsNulls(t *testing.T) {
	f := startFleet(t, "CREATE TABLE products (id int PRIMARY KEY, a jsonb, b json, c jsonb NOT NULL); INSERT INTO products VALUES (1, 'null', NULL, 'null')", catalogTable)
	const row = `{"id":1,"a":null,"b":null,"c":null}`
	f.expectValue("catalog:{1}", row)
	f.write("catalog:{1}", row, frontend.StatusOK)
	if stored := f.execute("SELECT products FROM products"); stored != "(1,null,,null)" {
		t.Fatalf("row is %s, expected it unchanged", stored)
	}
}

func TestWritesSettingLimitsWrites(t *testing.T) {
	readOnly, updatable := catalogTable, priceTable
	readOnly.Writes, updatable.Writes = "", config.WritesUpdate
	f := startFleet(t, productsSchema, readOnly, updatable)
	for _, write := range []struct{ key, value, expectedReason string }{
		{"catalog:{1}", `{"price": 5}`, `writes = "update"`}, {"catalog:{1}", absent, `writes = "all"`},
		{"price:{1}", absent, `writes = "all"`}, {"price:{200}", "5", `writes = "all"`},
	} {
		if result := f.write(write.key, write.value, frontend.StatusInvalid); !strings.Contains(result.Reason, write.expectedReason) {
			t.Errorf("reason for %s is %q, expected %s", write.key, result.Reason, write.expectedReason)
		}
	}
	f.expectValue("price:{1}", "1.00")
	f.expectValue("price:{200}", absent)
	f.write("price:{1}", "5", frontend.StatusOK)
}
