package postgres

import (
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

func TestGapOfAFamilyWithTheLongestNameKeepsTheOthers(t *testing.T) {
	family := strings.Repeat("f", keyspace.MaxKeyBytes-len(":1"))
	f := startFleet(t, productsSchema+"; CREATE TABLE items (id int PRIMARY KEY, value text); INSERT INTO items VALUES (1, 'first')",
		priceTable, config.PostgresTable{Keys: family + ":<id>", Table: "items", ValueColumn: "value"})
	f.expectValue("price:{1}", "1.00")
	f.expectValue(family+":1", "first")
	f.execute("TRUNCATE items")
	f.expectValue(family+":1", absent)
	f.expectCached("price:{1}")
}

// Only the applier's connection asks for the status of subtransactions, and it is allowed to again once it has failed.
func TestFailedQueryOfTheApplierIsNoGap(t *testing.T) {
	f := startFleet(t, productsSchema+`; CREATE TABLE ballast (body text); ALTER TABLE ballast ALTER body SET STORAGE PLAIN; CREATE SEQUENCE call_count; CREATE SEQUENCE failed_pid;
		ALTER FUNCTION pg_xact_status(xid8) RENAME TO get_xact_status;
		CREATE FUNCTION pg_catalog.pg_xact_status(id xid8) RETURNS text LANGUAGE plpgsql AS $$BEGIN
			IF current_query() LIKE '%''unknown''%' AND nextval('public.call_count') = 1 THEN
				PERFORM setval('public.failed_pid', pg_backend_pid());
				RAISE deadlock_detected;
			END IF;
			RETURN get_xact_status(id);
		END$$`, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("BEGIN; SAVEPOINT inner_part; UPDATE products SET price = 7 WHERE id = 2; INSERT INTO ballast SELECT repeat('x', 7000) FROM generate_series(1, 1000); COMMIT")
	f.expectValue("price:{2}", "7.00")
	f.expectGapCount(0)
	// The failure must have ended the session. The next one need not repeat the query: PostgreSQL does
	// not stream the transaction again if a marker between its changes and its commit was confirmed.
	f.expectQueryResult("SELECT is_called AND last_value NOT IN (SELECT pid FROM pg_stat_activity) FROM failed_pid", "t")
}
