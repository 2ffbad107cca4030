package postgres

import (
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

func (f *testFleet) expectQueryResult(query, expected string) {
	f.Helper()
	if result := f.execute(query); result != expected {
		f.Errorf("%s returned %q, expected %q", query, result, expected)
	}
}

// writeAfterMigration applies write before the origin has observed migration.
func (f *testFleet) writeAfterMigration(migration string, write origin.Write) origin.Outcome {
	resume := f.pauseBackend("backend_type = 'walsender'")
	f.execute(migration)
	awaitOutcomes := f.backend.ApplyWrites([]origin.Write{write})
	resume()
	return awaitOutcomes()[0]
}

func TestWriteChecksTheDefinitionInItsTransaction(t *testing.T) {
	t.Parallel()
	deletion, update := origin.Write{Key: []byte("price:{1}"), IsDelete: true}, origin.Write{Key: []byte("price:{1}"), Value: []byte("007")}
	for name, test := range map[string]struct {
		migration      string
		write          origin.Write
		expectedStatus wire.WriteStatus
		expectedRows   string
	}{
		"added column":    {"ALTER TABLE products ADD title text DEFAULT 'lamp'", deletion, wire.WriteRefused, "(1,5,lamp)"},
		"changed type":    {"ALTER TABLE products ALTER price TYPE text", update, wire.WriteRefused, "(1,5)"},
		"renamed column":  {"ALTER TABLE products RENAME price TO cost", update, wire.WriteRefused, "(1,5)"},
		"duplicated key":  {"ALTER TABLE products DROP CONSTRAINT products_pkey, REPLICA IDENTITY FULL; INSERT INTO products VALUES (1, 6)", deletion, wire.WriteRefused, "(1,5)(1,6)"},
		"harmless column": {"ALTER TABLE products ADD title text DEFAULT 'lamp'", update, wire.WriteSequenced, "(1,7,lamp)"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, "CREATE TABLE products (id int PRIMARY KEY, price int)", priceTable)
			f.write("price:{1}", "5", frontend.StatusOK)
			if outcome := f.writeAfterMigration(test.migration, test.write); outcome.Status != test.expectedStatus {
				t.Errorf("outcome is %+v, expected status %d", outcome, test.expectedStatus)
			}
			f.expectQueryResult("SELECT string_agg(products::text, '') FROM products", test.expectedRows)
		})
	}
}

// The write's snapshot is from before its wait for the migration's lock, and so lacks the new column.
func TestDefinitionCheckRejectsAnOutdatedSnapshot(t *testing.T) {
	f := startFleet(t, "CREATE TABLE products (id int PRIMARY KEY, price int)", priceTable)
	f.write("price:{1}", "5", frontend.StatusOK)
	family := f.getMapping("price")
	row, err := family.ParseWrite(&origin.Write{Key: []byte("price:{1}"), IsDelete: true})
	f.requireNoError(err)
	check, conn := family.BuildWriteStatements(row).Check, f.connect()
	runCheck := func() error {
		return conn.ExecParams(t.Context(), check.Text, row.Arguments, check.Types, nil, nil).Read().Err
	}
	f.execute("BEGIN; ALTER TABLE products ADD title text; ROLLBACK")
	f.executeOn(conn, "BEGIN ISOLATION LEVEL REPEATABLE READ")
	f.requireNoError(runCheck())
	f.executeOn(conn, "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	f.execute("ALTER TABLE products ADD title text")
	if runCheck() == nil {
		t.Fatal("the check passed, expected it to fail after the migration")
	}
}

func TestSkippedWriteIsNeitherRepeatedNorAcknowledged(t *testing.T) {
	updatable := config.PostgresTable{Keys: "cost:<id>", Table: "products", ValueColumn: "price", Writes: config.WritesUpdate}
	f := startFleet(t, productsSchema+`; UPDATE products SET price = NULL WHERE id = 2; CREATE TABLE calls (operation text);
		CREATE FUNCTION divert() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			INSERT INTO calls VALUES (TG_OP);
			IF TG_LEVEL = 'ROW' AND OLD.id = 3 THEN UPDATE products SET name = 'marked' WHERE id = 3; END IF;
			RETURN CASE WHEN OLD.id = 4 THEN OLD END;
		END$$;
		CREATE TRIGGER divert BEFORE INSERT OR UPDATE OR DELETE ON products FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION divert()`,
		priceTable, catalogTable, updatable)
	f.expectValue("price:{1}", "1.00")
	for _, test := range []struct{ key, value, expectedCalls string }{
		{"price:{1}", "7", "UPDATE"}, {"cost:2", "7", "UPDATE"}, {"price:{200}", "7", "INSERT"},
		{"price:{3}", "7", "UPDATE"}, {"catalog:{3}", "", "DELETE"}, {"price:{4}", "", "UPDATE"},
	} {
		write := origin.Write{Key: []byte(test.key), Value: []byte(test.value), IsDelete: test.value == ""}
		if outcome := f.backend.ApplyWrites([]origin.Write{write})()[0]; outcome.Status != wire.WriteUnknown {
			t.Errorf("outcome of %+v is %+v, expected an unknown one", test, outcome)
		}
		f.expectQueryResult("WITH deleted AS (DELETE FROM calls RETURNING operation) SELECT string_agg(operation, ' ') FROM deleted", test.expectedCalls)
	}
	f.execute("CREATE TRIGGER record BEFORE UPDATE ON products EXECUTE FUNCTION divert()")
	f.write("cost:200", "7", frontend.StatusInvalid)
	f.expectQueryResult("SELECT count(*) FROM calls", "0")
}

// The trigger waits until another transaction has inserted the key, after the write has found no row.
func TestInsertAfterAConcurrentOneIsRolledBack(t *testing.T) { checkConcurrentInsert(t, "") }

func TestSeparateInsertAfterAConcurrentOneIsRolledBack(t *testing.T) {
	checkConcurrentInsert(t, "; CREATE RULE updated AS ON UPDATE TO products DO ALSO NOTHING")
}

func checkConcurrentInsert(t *testing.T, actions string) {
	f := startFleet(t, `CREATE TABLE products (id int PRIMARY KEY, price int); CREATE TABLE fees (price int);
		CREATE FUNCTION charge_fee() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			INSERT INTO fees VALUES (NEW.price);
			WHILE NEW.price = 5 AND NOT EXISTS (SELECT FROM products) LOOP PERFORM pg_sleep(0.01); END LOOP;
			RETURN NEW;
		END$$;
		CREATE TRIGGER charge_fee BEFORE INSERT ON products FOR EACH ROW EXECUTE FUNCTION charge_fee()`+actions, priceTable)
	f.expectValue("price:{1}", absent)
	insertion := f.connect().Exec(t.Context(), `DO $$BEGIN
		WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'fees'::regclass) LOOP PERFORM pg_sleep(0.01); END LOOP;
		INSERT INTO products VALUES (1, 4);
	END$$`)
	if outcome := f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{1}"), Value: []byte("5")}})()[0]; outcome.Status != wire.WriteRefused {
		t.Errorf("outcome is %+v, expected a refusal", outcome)
	}
	f.requireNoError(insertion.Close())
	f.expectQueryResult("SELECT array_agg(price) FROM fees", "{4}")
}

func TestWriteRunsWithTheSettingsOfAnOrdinarySession(t *testing.T) {
	var schema strings.Builder
	for _, setting := range []string{
		"timezone = 'Asia/Tokyo'", "datestyle = 'SQL, DMY'", "intervalstyle = sql_standard", "bytea_output = escape", "extra_float_digits = -3",
		"default_transaction_isolation = serializable",
	} {
		schema.WriteString("ALTER DATABASE postgres SET " + setting + ";")
	}
	f := startFleet(t, schema.String()+`CREATE TABLE events (id int PRIMARY KEY, at timestamptz, day date, span interval,
		note text DEFAULT concat_ws(' ', timestamptz '2024-02-03 10:00+00', interval '1 day', bytea 'a', pi(), current_setting('transaction_isolation'), current_setting('row_security')))`,
		config.PostgresTable{Keys: "event:<id>", Table: "events", Columns: []string{"at", "day", "span"}, Writes: config.WritesAll})
	const value = `{"at":"2024-02-03 10:00:00+00","day":"2024-02-03","span":"-1 days +02:00:00"}`
	f.write("event:1", value, frontend.StatusOK)
	f.expectValue("event:1", value)
	f.expectQueryResult("SELECT note FROM events WHERE id = 1", f.execute("INSERT INTO events (id) VALUES (2) RETURNING note"))
}

func TestSetDoesNotOverrideAnIdentity(t *testing.T) {
	f := startFleet(t, "CREATE TABLE products (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, price int); INSERT INTO products (price) VALUES (1)", priceTable)
	f.write("price:{1}", "5", frontend.StatusOK)
	if result := f.write("price:{2}", "5", frontend.StatusInvalid); !strings.Contains(result.Reason, "GENERATED ALWAYS") {
		t.Errorf("reason is %q, expected it to name the identity", result.Reason)
	}
	f.expectQueryResult("INSERT INTO products (price) VALUES (2) RETURNING id", "2")
}

func TestWritingBackKeepsJSONAndXMLText(t *testing.T) {
	f := startFleet(t, `CREATE TABLE products (id int PRIMARY KEY, body json, page xml, pages xml[]);
		INSERT INTO products VALUES (1, E' {"a": 1}\n', E'<?xml version="1.0"?>\n\n\n<a/>', ARRAY[E'\n\n<a/>', '<b/>']::xml[])`,
		config.PostgresTable{Keys: "row:<id>", Table: "products", Columns: allColumns, ArrayFormat: config.FormatJSON, Writes: config.WritesAll},
		config.PostgresTable{Keys: "page:<id>", Table: "products", ValueColumn: "page", Writes: config.WritesUpdate})
	const query = "SELECT ROW(body, page::text, pages::text[]) FROM products"
	expected := f.execute(query)
	for _, key := range []string{"row:1", "page:1"} {
		f.write(key, formatValue(f.submitUntilAccepted(frontend.Request{Key: []byte(key), IsStrict: true})), frontend.StatusOK)
		f.expectQueryResult(query, expected)
	}
	f.write("row:1", `{"body":{"a":1},"page":null,"pages":[]}`, frontend.StatusOK)
	f.write("page:1", "", frontend.StatusOK)
	f.expectValue("row:1", `{"id":1,"body":{"a":1},"page":"","pages":[]}`)
}

func TestJSONFieldIsStoredExactlyOrRejected(t *testing.T) {
	f := startFleet(t, `ALTER DATABASE postgres SET timezone = 'Asia/Tokyo';
		CREATE TYPE visit AS (dropped timestamp, note text, at timestamp, period tstzrange); ALTER TYPE visit DROP ATTRIBUTE dropped;
		CREATE TABLE events (id int PRIMARY KEY, at timestamp, zoned timestamptz, times timestamp[], period tsrange, tags text[], title text,
			periods tstzmultirange, moments timestamptz[], visits visit[])`,
		config.PostgresTable{Keys: "event:<id>", Table: "events", Columns: allColumns, ArrayFormat: config.FormatJSON, TimeFormat: config.FormatRFC3339, Writes: config.WritesAll})
	f.expectValue("event:1", absent)
	const utcTime = "2024-02-29 08:00:00"
	for _, test := range []struct{ column, value, expectedText, expectedReason string }{
		{"at", `"2024-02-29 10:00:00+02:00"`, utcTime, ""},
		{"at", `"2024-02-29T10:00+02:00"`, utcTime, ""},
		{"at", `"2024-02-29T10:00:00+0200"`, utcTime, ""},
		{"at", `"2024-02-29t10:00:00.0+02"`, utcTime, ""},
		{"at", `"0044-03-15 12:00:00 BC"`, "0044-03-15 12:00:00 BC", ""},
		{"at", `"2024-02-29 10:00:00 EET"`, "", "RFC 3339"},
		{"zoned", `"2024-02-29 08:00:00"`, "2024-02-29 17:00:00+09", ""},
		{"zoned", `"-infinity"`, "-infinity", ""},
		{"times", `["2024-02-29 10:00:00+02:00"]`, `{"` + utcTime + `"}`, ""},
		{"times", `"[0:0]={\"` + utcTime + `\"}"`, `[0:0]={"` + utcTime + `"}`, ""},
		{"times", `"{2024-02-29 10:00:00+02:00}"`, `{"` + utcTime + `"}`, ""},
		{"times", `"{2024-02-29 10:00:00 EET}"`, "", "RFC 3339"},
		{"period", `"[2024-02-29 06:00:00-02,)"`, `["` + utcTime + `",)`, ""},
		{"period", `"empty"`, "empty", ""},
		{"period", `"[2024-02-29"`, "", "malformed"},
		{"zoned", `20240229`, "", "RFC 3339"},
		{"zoned", `"12024-02-29 08:00:00"`, "12024-02-29 17:00:00+09", ""},
		{"periods", `"{(,2024-02-29), empty, [2024-02-29T08:00,infinity]}"`, `{(,"2024-02-29 09:00:00+09"),["2024-02-29 17:00:00+09",infinity]}`, ""},
		{"moments", `"{ {2024-02-29T08:00:00 }, { null} }"`, `{{"2024-02-29 17:00:00+09"},{NULL}}`, ""},
		{"visits", `["(\"a,\"\"2024-02-29\",2024-02-29T10:00+02:00,\"[2024-02-29T08:00,)\")", "(,,)"]`,
			`{"(\"a,\"\"2024-02-29\",\"` + utcTime + `\",\"[\"\"2024-02-29 17:00:00+09\"\",)\")","(,,)"}`, ""},
		{"title", `"\ud83d\ude00 \ufffd \\ud83d"`, "😀 \ufffd \\ud83d", ""},
		{"title", `"a\ud83d"`, "", "surrogate"},
		{"tags", `["\ude00"]`, "", "surrogate"},
		{"tags", `[[[[[["a"]]]]]]`, "{{{{{{a}}}}}}", ""},
		{"tags", strings.Repeat("[", 500) + strings.Repeat("]", 500), "", "expected at most 6"},
	} {
		outcome := f.backend.ApplyWrites([]origin.Write{{Key: []byte("event:1"), Value: []byte(`{"` + test.column + `":` + test.value + "}")}})()[0]
		if (outcome.Status == wire.WriteInvalid) != (test.expectedReason != "") || !strings.Contains(outcome.Reason, test.expectedReason) {
			t.Errorf("outcome of %.80s is %+v, expected the reason %q", test.value, outcome, test.expectedReason)
		} else if test.expectedReason == "" {
			f.expectQueryResult("SELECT "+test.column+" FROM events", test.expectedText)
		}
	}
}

func TestDeleteThatADeferredTriggerUndoesIsNotAcknowledged(t *testing.T) {
	f := startFleet(t, `CREATE TABLE products (id int PRIMARY KEY, price text, name text); INSERT INTO products VALUES (1, 'small'), (2, repeat('x', 2000000));
		CREATE FUNCTION restore() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			INSERT INTO products VALUES (OLD.*) ON CONFLICT (id) DO UPDATE SET price = OLD.price WHERE products.price IS NULL;
			UPDATE products SET name = 'restored' WHERE id = OLD.id;
			RETURN NULL;
		END$$;
		CREATE CONSTRAINT TRIGGER restore AFTER UPDATE OR DELETE ON products INITIALLY DEFERRED FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION restore()`,
		priceTable, catalogTable)
	f.expectValue("price:{1}", "small")
	for _, key := range []string{"price:{1}", "price:{2}", "catalog:{1}", "catalog:{2}"} {
		if outcome := f.backend.ApplyWrites([]origin.Write{{Key: []byte(key), IsDelete: true}})()[0]; outcome.Reason != cdc.ReasonNoChange {
			t.Errorf("outcome of %s is %+v, expected an unknown one", key, outcome)
		}
	}
	f.expectQueryResult("SELECT count(price) FROM products WHERE name = 'restored'", "2")
}

// The NULL of such a column is decoded as an invalidation.
func TestDeleteOfAnAddedDefaultIsAcknowledged(t *testing.T) {
	f := startFleet(t, `CREATE TABLE products (id int PRIMARY KEY, name text) PARTITION BY LIST (id); CREATE TABLE others PARTITION OF products DEFAULT;
		INSERT INTO products VALUES (1); ALTER TABLE products ADD price int DEFAULT 100`, priceTable)
	f.write("price:{1}", absent, frontend.StatusOK)
	f.expectValue("price:{1}", absent)
}

func TestWritingBackKeepsXMLBesideATime(t *testing.T) {
	f := startFleet(t, `ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'; CREATE TYPE revision AS (page xml, at timestamptz);
		CREATE TABLE items (id int PRIMARY KEY, value revision, zone text); INSERT INTO items VALUES (1, ROW(E'\n\n<a/>', '2024-02-29'));
		CREATE FUNCTION record_zone() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.zone := current_setting('timezone'); RETURN NEW; END$$;
		CREATE TRIGGER record_zone BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION record_zone()`,
		config.PostgresTable{Keys: "item:<id>", Table: "items", ValueColumn: "value", Writes: config.WritesAll})
	f.write("item:1", formatValue(f.submitUntilAccepted(frontend.Request{Key: []byte("item:1"), IsStrict: true})), frontend.StatusOK)
	f.expectQueryResult("SELECT (value).page::text || zone FROM items", "\n\n<a/>Asia/Tokyo")
}
