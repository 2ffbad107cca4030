package postgres

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/cdc/cdctest"
	"example.com/lodestar/internal/origin/host"
)

func TestConformance(t *testing.T) {
	t.Parallel()
	cdctest.RunChecks(t, func(t *testing.T) cdctest.Database {
		f := newFleet(t, "CREATE TABLE price (id int PRIMARY KEY, value text); CREATE TABLE stock (LIKE price INCLUDING ALL);"+fmt.Sprintf(`
			CREATE TABLE offer (LIKE price INCLUDING ALL, parent int NOT NULL, CONSTRAINT siblings UNIQUE (parent, id));
			CREATE FUNCTION set_parent() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.parent := NEW.id / %d; RETURN NEW; END';
			CREATE TRIGGER set_parent BEFORE INSERT ON offer FOR EACH ROW EXECUTE FUNCTION set_parent()`, cdctest.IDsPerList))
		f.config.Tables = []config.PostgresTable{{Keys: "offers:{<parent>}", Table: "offer", List: "offer:{<id>}", MaxRows: cdctest.MaxListRows}}
		for _, family := range append([]string{cdctest.ChildFamily}, cdctest.Families...) {
			f.config.Tables = append(f.config.Tables, config.PostgresTable{Keys: family + ":{<id>}", Table: family, ValueColumn: "value", Writes: config.WritesAll})
		}
		f.setUpDatabase()
		return conformanceDatabase{f}
	})
}

// conformanceDatabase implements cdctest.Database.
type conformanceDatabase struct{ fleet *testFleet }

func (conformanceDatabase) CreateStore(fs vfs.FS, directory string) error {
	return Create(fs, directory, 0)
}

func (d conformanceDatabase) StartOrigin(loop *rpc.Loop, options host.Options) (cdctest.Origin, error) {
	return Start(loop, options, d.fleet.config)
}

func (d conformanceDatabase) Begin() (cdctest.Transaction, error) {
	conn, err := pgconn.Connect(d.fleet.Context(), d.fleet.server.GetURL())
	if err != nil {
		return nil, err
	}
	t := conformanceTransaction{d.fleet, conn}
	return t, t.execute("BEGIN; SET synchronous_commit = local")
}

func (d conformanceDatabase) RemoveRows(family string) error {
	d.fleet.execute("SET synchronous_commit = local; TRUNCATE " + family)
	return nil
}

func (d conformanceDatabase) Disconnect() error {
	d.fleet.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'lodestar%'")
	return nil
}

func (d conformanceDatabase) PauseStreams() func() {
	return d.fleet.pauseBackend("backend_type = 'walsender'")
}

func (d conformanceDatabase) DropPosition() error {
	d.fleet.waitUntil("the slot is dropped", func() bool { return DropSlot(d.fleet.Context(), d.fleet.config) == nil })
	return nil
}

// conformanceTransaction implements cdctest.Transaction.
type conformanceTransaction struct {
	fleet *testFleet
	conn  *pgconn.PgConn
}

func (t conformanceTransaction) execute(statements string) error {
	return t.conn.Exec(t.fleet.Context(), statements).Close()
}

func (t conformanceTransaction) SetRows(family string, firstID, count int, value string) error {
	if value == "" {
		return t.execute(fmt.Sprintf("DELETE FROM %s WHERE id BETWEEN %d AND %d", family, firstID, firstID+count-1))
	}
	return t.execute(fmt.Sprintf("INSERT INTO %s SELECT generate_series(%d, %d), '%s' ON CONFLICT (id) DO UPDATE SET value = excluded.value", family, firstID, firstID+count-1, value))
}

func (t conformanceTransaction) RunAndRollBack(run func()) error {
	err := t.execute("SAVEPOINT undone")
	run()
	return errors.Join(err, t.execute("ROLLBACK TO undone"))
}

func (t conformanceTransaction) Commit() error {
	defer closeConnection(t.conn)
	return t.execute("COMMIT")
}

func (t conformanceTransaction) CommitInvisibly() (func() error, error) {
	f := t.fleet
	f.requireMissingStandby()
	commit := t.conn.Exec(f.Context(), "SET synchronous_commit = on; COMMIT")
	f.waitUntil("the commit waits", func() bool {
		return f.execute("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") == "1"
	})
	return func() error {
		defer closeConnection(t.conn)
		f.alterSystem("synchronous_standby_names = ''")
		return commit.Close()
	}, nil
}

func (t conformanceTransaction) Abort() error {
	defer closeConnection(t.conn)
	return t.execute("ROLLBACK")
}
