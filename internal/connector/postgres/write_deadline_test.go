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
