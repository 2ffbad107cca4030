package postgres

import (
	"fmt"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

const plainItemsSchema = "CREATE TABLE items (id int PRIMARY KEY, value text); INSERT INTO items VALUES (0, 'initial')"

// The inserts take different times, so that their commits fall between each two statements of a delete.
func TestDeleteThatRacesAnInsertReportsItsEffect(t *testing.T) {
	f := startFleet(t, plainItemsSchema, writableItemTable)
	f.expectValue("item:0", "initial")
	inserter := f.connect()
	for id := 1; id <= 200; id++ {
		result := inserter.Exec(t.Context(), fmt.Sprintf("INSERT INTO items SELECT %d, count(*) FROM generate_series(1, %d)", id, id%100*50))
		outcome := f.backend.ApplyWrites([]origin.Write{{Key: fmt.Append(nil, "item:", id), IsDelete: true}})()[0]
		f.requireNoError(result.Close())
		isDeleted := f.execute(fmt.Sprint("SELECT count(*) FROM items WHERE id = ", id)) == "0"
		if outcome.Existed != isDeleted || outcome.Status != wire.WriteSequenced && outcome.Status != wire.WriteRefused {
			t.Errorf("outcome %d is %+v, expected a known one with Existed %t", id, outcome, isDeleted)
		}
	}
}

func TestDeleteThatWaitsForItsRowReportsItsEffect(t *testing.T) {
	f := startFleet(t, plainItemsSchema, writableItemTable)
	for id, test := range []struct{ statements, expectedValue string }{
		{"UPDATE items SET value = NULL WHERE id = %d", absent},
		{"DELETE FROM items WHERE id = %d", absent},
		{"DELETE FROM items WHERE id = %d; INSERT INTO items VALUES (%[1]d, 'replaced')", "replaced"},
	} {
		key := fmt.Sprint("item:", id)
		f.execute(fmt.Sprintf("INSERT INTO items VALUES (%d, 'initial') ON CONFLICT DO NOTHING", id))
		f.expectValue(key, "initial")
		outcome := f.applyAround(origin.Write{Key: []byte(key), IsDelete: true}, fmt.Sprintf(test.statements, id), "COMMIT")
		// A lock timeout may refuse any of them.
		if outcome.Status != wire.WriteRefused && (outcome.Status != wire.WriteSequenced || outcome.Existed || test.expectedValue != absent) {
			t.Errorf("outcome after %q is %+v, expected a known one that removed no value", test.statements, outcome)
		}
		f.expectValue(key, test.expectedValue)
	}
}

func TestDeleteThatRanAStatementTriggerIsNotRefused(t *testing.T) {
	f := startFleet(t, plainItemsSchema+`;
		CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET LOCAL lock_timeout = 0; PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
		CREATE TRIGGER wait_for_lock AFTER DELETE ON items EXECUTE FUNCTION wait_for_lock()`, writableItemTable)
	f.expectValue("item:0", "initial")
	outcome := f.applyAround(origin.Write{Key: []byte("item:1"), IsDelete: true}, "SELECT pg_advisory_xact_lock(1)", "INSERT INTO items VALUES (1, 'inserted'); COMMIT")
	if outcome.Status != wire.WriteUnknown {
		t.Errorf("outcome is %+v, expected an unknown one", outcome)
	}
	f.expectValue("item:1", "inserted")
}
