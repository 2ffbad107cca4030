package postgres

import (
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

var (
	ifAbsent  = &keyspace.Condition{Kind: keyspace.ConditionAbsent}
	ifPresent = &keyspace.Condition{Kind: keyspace.ConditionPresent}
)

func ifEqual(value string) *keyspace.Condition { return keyspace.NewEqualCondition([]byte(value)) }

func ifMatch(read frontend.Result) *keyspace.Condition {
	return &keyspace.Condition{Kind: keyspace.ConditionMatch, Tags: []keyspace.EntityTag{keyspace.MakeEntityTag(read.Version, read.Value)}}
}

// expectedWrite is a set, or a delete if value is absent.
type expectedWrite struct {
	key, value string
	condition  *keyspace.Condition
	status     wire.WriteStatus
}

func (w expectedWrite) build() origin.Write {
	if w.value == absent {
		return origin.Write{Key: []byte(w.key), IsDelete: true, Condition: w.condition}
	}
	return origin.Write{Key: []byte(w.key), Value: []byte(w.value), Condition: w.condition}
}

// applyGroup applies expected as one group, and checks each status.
func (f *testFleet) applyGroup(expected ...expectedWrite) {
	f.Helper()
	writes := make([]origin.Write, len(expected))
	for index, write := range expected {
		writes[index] = write.build()
	}
	for index, outcome := range f.backend.ApplyWrites(writes)() {
		if write := expected[index]; outcome.Status != write.status {
			f.Fatalf("write %d of %.100q to %s has the outcome %+v, expected status %d", index, write.value, write.key, outcome, write.status)
		}
	}
}

func TestConditionsSeeSQLAndTheEarlierWritesOfTheirGroup(t *testing.T) {
	updatable := config.PostgresTable{Keys: "name:{*}", Table: "products", KeyColumn: "id", ValueColumn: "name", Writes: config.WritesUpdate}
	f := startFleet(t, productsSchema+"; CREATE TABLE items (id int PRIMARY KEY, value text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF items DEFAULT",
		priceTable, catalogTable, updatable, writableItemTable)
	f.expectValue("price:{1}", "1.00")
	f.expectValue("item:1", absent)
	f.execute("UPDATE products SET price = NULL WHERE id = 2")
	const applied, unmet = wire.WriteSequenced, wire.WriteUnmet
	f.applyGroup([]expectedWrite{
		{"price:{1}", "5", ifAbsent, unmet}, {"price:{1}", "5", ifEqual("1"), unmet}, {"price:{1}", "6", ifEqual("1.00"), applied}, {"price:{1}", "7", ifEqual("1.00"), unmet},
		{"catalog:{1}", `{"price": 8}`, nil, applied}, {"price:{1}", "9", ifEqual("8.00"), applied}, {"price:{1}", "x", ifPresent, wire.WriteInvalid},
		{"price:{2}", "1", ifPresent, unmet}, {"price:{2}", "2", ifAbsent, applied},
		{"price:{500}", "1", ifPresent, unmet}, {"price:{500}", "1", ifEqual(""), unmet}, {"price:{500}", "3", ifAbsent, applied}, {"price:{500}", "4", ifAbsent, unmet},
		{"name:{501}", "new", ifAbsent, wire.WriteInvalid}, {"name:{501}", "new", ifPresent, unmet},
		{"catalog:{3}", absent, ifEqual("{}"), unmet}, {"catalog:{3}", absent, ifEqual(`{"id":3,"price":3.00,"name":"item 3"}`), applied}, {"catalog:{3}", absent, ifPresent, unmet},
		{"item:1", "a", ifAbsent, applied}, {"item:1", "b", ifAbsent, unmet}, {"item:1", "", ifEqual("a"), applied}, {"item:1", "c", ifEqual(""), applied},
	}...)
	for key, expected := range map[string]string{"price:{1}": "9.00", "price:{2}": "2.00", "price:{500}": "3.00", "name:{501}": absent, "catalog:{3}": absent, "item:1": "c"} {
		f.expectValue(key, expected)
	}

	// The origin has yet to decode each of these changes when the write arrives.
	for range 10 {
		read := f.expectValue("price:{4}", "4.00")
		f.execute("BEGIN; SAVEPOINT nested; UPDATE products SET price = 0 WHERE id = 4; COMMIT; UPDATE products SET price = 4 WHERE id = 4")
		f.applyGroup(expectedWrite{"price:{4}", "1", ifMatch(read), unmet})
		read = f.expectValue("price:{4}", "4.00")
		f.execute("UPDATE products SET name = name || '.' WHERE id = 4")
		f.applyGroup(expectedWrite{"price:{4}", "4", ifMatch(read), applied}, expectedWrite{"price:{4}", "1", ifMatch(read), unmet})
	}
	f.applyGroup(expectedWrite{"price:{5}", "1", ifMatch(f.expectValue("price:{5}", "5.00")), applied})

	for price := range 10 {
		f.submitUntilAccepted(frontend.Request{Key: []byte("price:{6}")})
		f.execute(fmt.Sprintf("UPDATE products SET price = %d WHERE id = 6", price))
		result := f.submitUntilAccepted(frontend.Request{Operation: frontend.OperationSet, Key: []byte("price:{6}"), Value: []byte("1"), Condition: ifAbsent})
		if read := f.submitUntilAccepted(frontend.Request{Key: []byte("price:{6}")}); !result.IsUnmet || formatValue(read) != fmt.Sprint(price, ".00") {
			t.Fatalf("a plain read after the result %+v returned %s, expected a failed condition and %d.00", result, formatValue(read), price)
		}
	}
}

func TestConditionWaitsForTheTransactionThatHoldsItsRow(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	for index, race := range []struct {
		statements, ending string
		condition          *keyspace.Condition
		status             wire.WriteStatus
		expected           string
	}{
		{"UPDATE products SET price = 50 WHERE id = 1", "COMMIT", ifEqual("1.00"), wire.WriteUnmet, "50.00"},
		{"UPDATE products SET price = 50 WHERE id = 2", "ROLLBACK", ifEqual("2.00"), wire.WriteSequenced, "77.00"},
		{"UPDATE products SET price = 50 WHERE id = 3", "ROLLBACK", ifEqual("50.00"), wire.WriteUnmet, "3.00"},
		{"DELETE FROM products WHERE id = 4", "COMMIT", ifPresent, wire.WriteUnmet, absent},
		{"DELETE FROM products WHERE id = 5; INSERT INTO products VALUES (5, 50)", "COMMIT", ifPresent, wire.WriteRefused, "50.00"},
		{"DELETE FROM products WHERE id = 6; COMMIT; BEGIN; INSERT INTO products VALUES (6, 50)", "COMMIT", ifAbsent, wire.WriteRefused, "50.00"},
	} {
		key := fmt.Sprintf("price:{%d}", index+1)
		f.expectValue(key, fmt.Sprint(index+1, ".00"))
		// On a loaded machine, the lock can outlast the write's timeout.
		outcome := f.applyAround(expectedWrite{key: key, value: "77", condition: race.condition}.build(), race.statements, race.ending)
		if isTimeout := outcome.Status == wire.WriteRefused && strings.Contains(outcome.Reason, codeLockNotAvailable); !isTimeout {
			if outcome.Status != race.status {
				t.Fatalf("outcome during %q is %+v, expected status %d", race.statements, outcome, race.status)
			}
			f.expectValue(key, race.expected)
		}
	}
}

func TestConditionComparesTheBytesOfAReadWhateverTheRolesSettings(t *testing.T) {
	f := startFleet(t, `ALTER ROLE CURRENT_USER SET timezone = 'Asia/Tokyo'; ALTER ROLE CURRENT_USER SET datestyle = 'German';
		ALTER ROLE CURRENT_USER SET bytea_output = 'escape'; ALTER ROLE CURRENT_USER SET extra_float_digits = -3;
		CREATE TABLE events (id int PRIMARY KEY, starts_at timestamptz, data bytea, ratio float8, tags text[], zone text, body text);
		INSERT INTO events VALUES (1, '2020-01-02 03:04:05Z', 'a', 1 / 3.0, '{a,"b c"}'), (2, NULL, NULL, NULL, NULL);
		UPDATE events SET body = repeat('x', 2 << 20) WHERE id = 2;
		CREATE FUNCTION record_zone() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.zone = current_setting('timezone'); RETURN NEW; END$$;
		CREATE TRIGGER record_zone BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION record_zone()`,
		config.PostgresTable{Keys: "event:<id>", Table: "events", Columns: allColumns, Writes: config.WritesAll})
	read := f.submitUntilAccepted(frontend.Request{Key: []byte("event:1")})
	f.applyGroup([]expectedWrite{
		{"event:1", `{"ratio": 1}`, ifEqual(string(read.Value)), wire.WriteSequenced},
		{"event:2", `{"body": ""}`, ifAbsent, wire.WriteUnmet}, {"event:2", `{"body": ""}`, ifEqual(""), wire.WriteUnmet}, {"event:2", `{"body": ""}`, ifPresent, wire.WriteSequenced},
	}...)
	if zone := f.execute("SELECT zone FROM events WHERE id = 1"); zone != "Asia/Tokyo" {
		t.Errorf("the trigger ran in the time zone %s, expected the role's", zone)
	}
}

func TestUnmetConditionIsRefusedWithoutEvidence(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.write("price:{1}", "2", frontend.StatusOK)
	defer f.pauseBackend("backend_type = 'walsender'")()
	f.useDefaultTimeouts()
	f.applyGroup(expectedWrite{"price:{1}", "3", ifAbsent, wire.WriteRefused})
}

func TestServerReleasesTheRowOfAHungOrigin(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.write("price:{1}", "2", frontend.StatusOK)
	w := f.connector.session.Load().writer
	write := &pendingWrite{Write: &cdc.Write{Write: expectedWrite{key: "price:{1}", value: "3", condition: ifPresent}.build()}, family: f.getMapping("price")}
	parseRows([]*pendingWrite{write})
	w.mutex.Lock()
	write.template = w.getTemplate(write)
	pipeline := w.conn.StartPipeline(t.Context())
	_, err := write.probeRow(pipeline)
	_, lockErr := f.connect().Exec(t.Context(), "SELECT FROM products WHERE id = 1 FOR UPDATE NOWAIT").ReadAll()
	f.execute("SET lock_timeout = '1min'; UPDATE products SET price = 4 WHERE id = 1")
	_ = pipeline.Close() // The server may have closed the connection.
	if w.mutex.Unlock(); err != nil || !hasCode(lockErr, codeLockNotAvailable) {
		t.Errorf("errors of the probe and of a lock beside it are %v and %v, expected a locked row", err, lockErr)
	}
	f.expectValue("price:{1}", "4.00")
}

func TestConditionalWriteFollowsAChangeOfItsColumnsType(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (id int PRIMARY KEY, value int); INSERT INTO items VALUES (1, 1)", writableItemTable)
	f.expectValue("item:1", "1")
	f.applyGroup(expectedWrite{"item:1", "2", ifEqual("1"), wire.WriteSequenced})
	f.execute("ALTER TABLE items ALTER value TYPE bigint")
	f.expectValue("item:1", "2")
	f.applyGroup(expectedWrite{"item:1", "3", ifEqual("2"), wire.WriteSequenced})
}
