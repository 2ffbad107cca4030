package postgres

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
)

// No marker runs while the names are swapped, and a delete that finds no row leaves no trace in the stream.
func TestDeleteUnderSwappedNamesIsNoTombstone(t *testing.T) {
	t.Parallel()
	for name, swap := range map[string]string{
		"tables":  "ALTER TABLE products RENAME TO kept; ALTER TABLE staged RENAME TO products; ALTER TABLE kept RENAME TO staged",
		"columns": "ALTER TABLE products RENAME price TO kept; ALTER TABLE products RENAME offer TO price; ALTER TABLE products RENAME kept TO offer",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema+"; ALTER TABLE products ADD offer numeric(10, 2); CREATE TABLE staged (LIKE products INCLUDING ALL)", priceTable)
			f.expectValue("price:{1}", "1.00")
			resume := f.pauseBackend("state = 'idle' AND query LIKE '%''marker%'")
			resumeStream := f.pauseBackend("backend_type = 'walsender'")
			f.execute(swap)
			awaitOutcomes := f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{1}"), IsDelete: true}})
			f.execute(swap)
			resume()
			resumeStream()
			if outcome := awaitOutcomes()[0]; outcome.Status == wire.WriteSequenced {
				t.Errorf("outcome is %+v, expected no acknowledgement", outcome)
			}
			f.expectValue("price:{1}", "1.00")
		})
	}
}

// A schema's rename takes no lock on its tables, so the names can be restored while the delete runs. A view's function does that here.
func TestDeleteUnderSwappedSchemasIsNoTombstone(t *testing.T) {
	const swap = "ALTER SCHEMA public RENAME TO kept; ALTER SCHEMA staged RENAME TO public; ALTER SCHEMA kept RENAME TO staged;"
	f := startFleet(t, productsSchema+`; CREATE SCHEMA staged;
		CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER skip_row BEFORE UPDATE OR DELETE ON products FOR EACH ROW EXECUTE FUNCTION skip_row();
		CREATE FUNCTION swap_schemas() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN `+swap+` RETURN true; END';
		CREATE TABLE staged.empty (LIKE products); CREATE VIEW staged.products AS SELECT * FROM staged.empty WHERE (SELECT swap_schemas());
		GRANT USAGE ON SCHEMA staged TO PUBLIC; GRANT ALL ON staged.products TO PUBLIC`, priceTable)
	f.expectValue("price:{1}", "1.00")
	resume := f.pauseBackend("state = 'idle' AND query LIKE '%''marker%'")
	resumeStream := f.pauseBackend("backend_type = 'walsender'")
	f.execute(swap)
	awaitOutcomes := f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{1}"), IsDelete: true}})
	resume()
	resumeStream()
	if outcome := awaitOutcomes()[0]; outcome.Status != wire.WriteRefused {
		t.Errorf("outcome is %+v, expected a refusal", outcome)
	}
	f.expectValue("price:{1}", "1.00")
}

func TestKeyThatAColumnWouldRoundWritesNoOtherRow(t *testing.T) {
	f := startFleet(t, "CREATE TABLE rates (at timestamp(1) PRIMARY KEY, value int)",
		config.PostgresTable{Keys: "rate:<at>", Table: "rates", ValueColumn: "value", Writes: config.WritesAll})
	f.write("rate:2024-02-29 10:00:00.5", "1", frontend.StatusOK)
	result := f.submitUntilAccepted(frontend.Request{Operation: frontend.OperationSet, Key: []byte("rate:2024-02-29 10:00:00.96"), Value: []byte("2")})
	f.expectValue("rate:2024-02-29 10:00:01", absent)
	if result.Status != frontend.StatusInvalid {
		t.Fatalf("status is %d (%s), expected an error", result.Status, result.Reason)
	}
}
