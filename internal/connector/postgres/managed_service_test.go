package postgres

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
)

// setUpAsOwner runs the set-up as the role admin, which owns the database and the table and is no superuser.
func (f *testFleet) setUpAsOwner() {
	f.execute("ALTER DATABASE postgres OWNER TO admin; ALTER TABLE products OWNER TO admin; GRANT pg_read_all_stats TO admin WITH ADMIN OPTION")
	f.config.URL, f.config.Tables = f.server.GetURLFor("reader"), []config.PostgresTable{priceTable}
	problems, err := FindProblems(f.Context(), f.config)
	f.requireNoError(err)
	f.requireNoError(ApplyStatements(f.Context(), f.config, f.server.GetURLFor("admin"), problems))
}

// expectServiceWithoutFurtherSetUp uses each privilege of the origin: its slot, markers, writes, a restart and a gap.
func (f *testFleet) expectServiceWithoutFurtherSetUp() {
	if problems, err := FindProblems(f.Context(), f.config); err != nil || len(problems) > 0 {
		f.Fatalf("problems are %v (%v), expected none", problems, err)
	}
	f.start(priceTable).expectValue("price:{1}", "1.00")
	f.write("price:{1}", "2", frontend.StatusOK)
	f.stopOrigin()
	f.execute("UPDATE products SET price = 3")
	f.startOrigin()
	f.expectValue("price:{1}", "3.00")
	f.expectGapCount(0)
	f.execute("TRUNCATE products")
	f.expectValue("price:{1}", absent)
}

// On Cloud SQL and Azure, the administrator may give a role the attribute. PostgreSQL allows that from 16 on.
func TestReplicationAttributeFromAnAdministrator(t *testing.T) {
	f := newFleetAtLeast(t, 16, productsSchema+"; CREATE ROLE admin LOGIN CREATEROLE REPLICATION; SET ROLE admin; CREATE ROLE reader LOGIN", "max_slot_wal_keep_size = 1GB")
	f.setUpAsOwner()
	f.expectServiceWithoutFurtherSetUp()
}

// On RDS, the members of a role may replicate without the attribute. Here they get it, and no catalog that they can read shows it.
func TestReplicationThroughMembership(t *testing.T) {
	f := newFleet(t, productsSchema+`; CREATE ROLE admin LOGIN; CREATE ROLE reader LOGIN; CREATE ROLE rds_replication ADMIN admin;
		DO $$BEGIN
			EXECUTE 'CREATE OR REPLACE VIEW pg_catalog.pg_roles AS ' || regexp_replace(pg_get_viewdef('pg_roles'), '\S*rolreplication', 'false AS rolreplication');
		END$$;
		REVOKE SELECT ON pg_user FROM PUBLIC`, "max_slot_wal_keep_size = 1GB", "allow_system_table_mods = on")
	f.setUpAsOwner()
	f.execute("DO $$BEGIN IF pg_has_role('reader', 'rds_replication', 'USAGE') THEN ALTER ROLE reader REPLICATION; END IF; END$$")
	if shown := f.execute("SELECT rolsuper OR rolreplication FROM pg_roles WHERE rolname = 'reader'"); shown != "f" {
		t.Fatalf("rolsuper OR rolreplication is %s, expected f", shown)
	}
	f.expectServiceWithoutFurtherSetUp()
}

func TestSetupGrantsToTheRoleThatTheLoginSets(t *testing.T) {
	f := newFleet(t, productsSchema+`; CREATE ROLE "Shop"; CREATE ROLE reader LOGIN NOINHERIT IN ROLE "Shop"; ALTER ROLE reader SET role = 'Shop';
		REVOKE EXECUTE ON FUNCTION pg_control_system, pg_create_logical_replication_slot, pg_terminate_backend FROM PUBLIC`, "max_slot_wal_keep_size = 1GB")
	f.config.URL, f.config.Tables = f.server.GetURLFor("reader"), []config.PostgresTable{priceTable}
	problems, err := FindProblems(t.Context(), f.config)
	f.requireNoError(err)
	f.requireNoError(ApplyStatements(t.Context(), f.config, f.server.GetURL(), problems))
	f.expectServiceWithoutFurtherSetUp()
	f.stopOrigin()
	f.waitUntil("the slot is inactive", func() bool { return f.execute("SELECT active FROM pg_replication_slots") == "f" })
	f.requireNoError(DropSlot(t.Context(), f.config))
}

func TestSetUpGrantsWhatAConditionalWriteReads(t *testing.T) {
	f := newFleet(t, productsSchema+"; CREATE ROLE writer LOGIN; GRANT SELECT (id, price), UPDATE (price), INSERT (id, price), DELETE ON products TO writer")
	f.config.URL, f.config.Tables = f.server.GetURLFor("writer"), []config.PostgresTable{priceTable}
	f.applyAllStatements()
	f.expectQueryResult("SELECT has_column_privilege('writer', 'products', 'name', 'SELECT')", "f")
	f.start(priceTable).expectValue("price:{1}", "1.00")
	f.applyGroup(expectedWrite{"price:{1}", "2", ifEqual("1.00"), wire.WriteSequenced}, expectedWrite{"price:{500}", "3", ifAbsent, wire.WriteSequenced})
}
