package postgres

import (
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

// The first write's commit outlasts the deadline of the second, as a wait for a standby can.
func TestWriteThatWaitsInTheServerPastItsDeadlineIsNotApplied(t *testing.T) {
	f := startFleet(t, productsSchema+`; CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_sleep(1); RETURN NULL; END$$;
		CREATE CONSTRAINT TRIGGER delay_commit AFTER UPDATE ON products INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION delay_commit()`, priceTable)
	f.expectValue("price:{1}", "1.00")
	outcomes := f.backend.ApplyWrites([]origin.Write{
		{Key: []byte("price:{1}"), Value: []byte("7")},
		{Key: []byte("price:{2}"), Value: []byte("7"), Deadline: clock.Now().Add(900 * time.Millisecond)},
		{Key: []byte("price:{3}"), Value: []byte("7"), Deadline: clock.Now().Add(testTimeout)},
	})()
	if outcomes[1].Status != wire.WriteRefused {
		t.Errorf("outcome is %+v, expected a refusal", outcomes[1])
	}
	f.expectQueryResult("SELECT array_agg(id ORDER BY id) FROM products WHERE price = 7", "{1,3,7}")
}

// A group's writes are answered together, and these take longer than their timeout.
// The timeout is long, so that the trigger's sleep outweighs any delay of a busy machine.
func TestSlowGroupPostponesWritesBeforeItsFirstDeadline(t *testing.T) {
	f := startFleet(t, productsSchema+`; CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_sleep(0.04); RETURN NULL; END$$;
		CREATE TRIGGER delay_write AFTER UPDATE ON products FOR EACH ROW EXECUTE FUNCTION delay_write()`, priceTable)
	f.expectValue("price:{1}", "1.00")
	writes := buildSets("price:{%d}", 1, origin.MinTakenWrites)
	for index := range writes {
		writes[index].Deadline = clock.Now().Add(8 * time.Second)
	}
	outcomes := f.backend.ApplyWrites(writes)()
	if len(outcomes) == 0 || len(outcomes) > len(writes)/2 || !writes[len(outcomes)].IsPostponed {
		t.Fatalf("%d of %d writes were taken, expected 1 to half of them, and that the next is postponed", len(outcomes), len(writes))
	}
	f.expectStatuses(outcomes, nil)
}
