package pgmodel

import (
	"strings"
	"time"

	"example.com/lodestar/internal/clock"
)

// newSQLAction returns an action that runs one of variants. A line break in a variant separates transactions.
func newSQLAction(name string, variants ...string) action {
	return action{name: name, run: func(r *stepRun) error {
		transactions := strings.Split(pickOne(r.random, variants...), "\n")
		r.revealRowsDuring(func() { r.runSQL(transactions...) })
		return nil
	}}
}

func (a action) withWeight(weight int) action {
	a.weight = weight
	return a
}

func (a action) withScope(s scope) action {
	a.scope = s
	return a
}

// withMinVersion makes the action run only its nested steps on an older server. Statistics then lack it.
func (a action) withMinVersion(version int) action {
	run := a.run
	a.run = func(r *stepRun) error {
		if r.options.Template.Version < version {
			return r.runSteps(r.step.nested)
		}
		return run(r)
	}
	return a
}

// withStandby restores the standby first. A blocked commit that locks a catalog would block the model's own connections.
func (a action) withStandby() action {
	run := a.run
	a.run = func(r *stepRun) error {
		if err := r.cluster.restoreStandby(r.ctx); err != nil {
			return err
		}
		return run(r)
	}
	return a
}

var dataActions = []action{
	newSQLAction("change", "{change}; {update}", "{change}\n{change}\n{change}", "UPDATE {name} SET a = '{token}'", "DELETE FROM {name}; {populate}").withWeight(3),
	newSQLAction("commit-asynchronously", "SET LOCAL synchronous_commit = off; {update}; DELETE FROM {name} WHERE {rows}"),
	newSQLAction("change-as-replica", "SET LOCAL session_replication_role = replica; {update}",
		"SELECT pg_replication_origin_create('{new}'); SELECT pg_replication_origin_session_setup('{new}'); {update}\nSELECT pg_replication_origin_session_reset()"),
	newSQLAction("cascade", "DELETE FROM {name}_owners WHERE id = {token} % 7; INSERT INTO {name}_owners SELECT generate_series(0, 6) ON CONFLICT DO NOTHING"),
	newSQLAction("merge", "MERGE INTO {name} USING (SELECT {token} % 7 AS n) s ON owner = n WHEN MATCHED AND c IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET a = '{token}'").withMinVersion(15),
	newSQLAction("copy", `DO $$ BEGIN EXECUTE format('COPY (SELECT {key}, {token} FROM {leaf}) TO %L', current_setting('data_directory') || '/{new}'); END $$; DELETE FROM {leaf}; COPY {name} ({key}, a) FROM '{new}'`),
	newSQLAction("change-partition", "UPDATE {leaf} SET a = '{token}' WHERE {rows}"),
	newSQLAction("emit-message", "SELECT pg_logical_emit_message(true, '{slot}', 'marker 1'), pg_logical_emit_message(false, 'other', ''); {change}"),
	newSQLAction("stream", "{update}; {bulk}; {change}", "{change}; SAVEPOINT large; {update}; {bulk}; ROLLBACK TO large; {change}",
		"SAVEPOINT parent; SAVEPOINT child; {update}; RELEASE child; {bulk}; {change}; ROLLBACK TO parent; {upsert}", "{update}; {bulk}; SELECT 1 / 0",
		"{update}; SAVEPOINT renamed; {swap_columns}; {swap_labels}; {update}; {bulk}; ROLLBACK TO renamed; {update}", "{swap_columns}; {swap_labels}; {update}; {bulk}; SELECT 1 / 0\n{update}").withWeight(3),
	{name: "change-many-rows", weight: 6, isNesting: true, related: manyRowsRelated, run: changeManyRows},
	action{name: "change-both-tables", weight: 3, scope: scopeOutage, run: changeBothTables}.withStandby(),
	{name: "hold-transaction", weight: 4, isNesting: true, run: holdTransaction},
	{name: "prepare-transaction", weight: 2, isNesting: true, related: []string{"restart-database", "fail-over", "restart-origin", "drop-slot"}, run: prepareTransaction},
}

var schemaActions = []action{
	newSQLAction("truncate", "TRUNCATE {name}\n{populate}", "{update}; TRUNCATE {name}; {populate}", "TRUNCATE {leaf}", "TRUNCATE {name}_owners CASCADE; INSERT INTO {name}_owners SELECT generate_series(0, 6)\n{populate}",
		"SAVEPOINT emptied; TRUNCATE {name}; {bulk}; ROLLBACK TO emptied; {change}").withWeight(2),
	newSQLAction("maintain", "VACUUM FULL {name}", "VACUUM (FREEZE, ANALYZE) {name}", "CLUSTER {leaf} USING {leaf}_pkey", "REINDEX TABLE CONCURRENTLY {leaf}", "CREATE INDEX CONCURRENTLY ON {leaf} (owner)"),
	newSQLAction("cluster-plain-table", `DO $$ BEGIN LOCK {name}; IF (SELECT relkind = 'r' FROM pg_class WHERE oid = '{name}'::regclass) AND NOT EXISTS (`+
		`SELECT FROM pg_attribute WHERE attrelid = '{name}'::regclass AND atthasmissing) THEN CLUSTER {name} USING {name}_pkey; END IF; END $$; {change}`).withScope(scopeLock).withWeight(2),
	newSQLAction("hide-in-rewrite", "TRUNCATE {leaf}; CLUSTER {leaf} USING {leaf}_pkey\n{populate}", "CLUSTER {leaf} USING {leaf}_pkey; TRUNCATE {leaf}\nVACUUM FULL {name}\n{populate}",
		"ALTER TABLE {name} ALTER a TYPE {type} USING '{token}'; CLUSTER {leaf} USING {leaf}_pkey"),
	newSQLAction("rewrite-catalogs", "VACUUM FULL pg_class, pg_attribute, pg_enum, pg_inherits, pg_publication, pg_publication_rel", "VACUUM FREEZE").withScope(scopeFleet).withStandby(),
	newSQLAction("alter-type", "ALTER TABLE {name} ALTER a DROP DEFAULT, ALTER a TYPE {other_type} USING '{token}'", "{update}; ALTER TABLE {name} ALTER a TYPE {type} USING '{token}'",
		"ALTER TABLE {name} ALTER big TYPE varchar; {change}; ALTER TABLE {name} ALTER big TYPE text").withWeight(2),
	newSQLAction("add-column", "ALTER TABLE {name} ADD {new} integer; {change}", "ALTER TABLE {name} ADD {new} integer DEFAULT 5\nUPDATE {name} SET {new} = NULL WHERE {rows}",
		"ALTER TABLE {name} ADD {new} float8 DEFAULT random()", "ALTER TABLE {name} ADD "+generatedPrefix+"{new} integer GENERATED ALWAYS AS (owner + 1) STORED\n{change}").withWeight(2),
	newSQLAction("add-virtual-column", "ALTER TABLE {name} ADD "+generatedPrefix+"{new} integer GENERATED ALWAYS AS (owner + 1) VIRTUAL\n{change}").withMinVersion(18),
	newSQLAction("add-empty-column", "ALTER TABLE {name} ADD {new} text", "ALTER TABLE {name} ADD {new} integer DEFAULT 5").withScope(scopeLock),
	newSQLAction("add-partition", "CREATE TABLE {new} PARTITION OF {name} FOR VALUES FROM (date '2030-01-01' + {token} % 100000) TO (date '2030-01-01' + {token} % 100000)",
		"CREATE TABLE {new} PARTITION OF {name} DEFAULT").withScope(scopeLock).withWeight(3),
	newSQLAction("drop-column", "ALTER TABLE {name} DROP {spare}\n{update}", "{update}; ALTER TABLE {name} DROP {spare}; {update}"),
	newSQLAction("replace-column", "ALTER TABLE {name} DROP a, ADD a {type} DEFAULT '{token}'\nUPDATE {name} SET a = NULL WHERE {rows}",
		"ALTER TABLE {name} ADD {new} {type}\nUPDATE {name} SET {new} = '{token}'\nALTER TABLE {name} DROP a; ALTER TABLE {name} RENAME {new} TO a"),
	newSQLAction("swap-columns", "{swap_columns}", "{swap_columns}\n{swap_columns}", "{swap_columns}\n{update}\n{swap_columns}", "{swap_columns}; {update}; {swap_columns}",
		"ALTER TABLE {name} DROP {spare}; {swap_columns}; {update}; {swap_columns}").withWeight(3),
	newSQLAction("alter-enum", "{swap_labels}", "{swap_labels}\n{swap_labels}", "{swap_labels}; UPDATE {name} SET c = {extra}; {swap_labels}", "ALTER TYPE {name}_label ADD VALUE '{new}'").withWeight(2),
	newSQLAction("alter-composite", "ALTER TYPE {name}_pair ADD ATTRIBUTE {new} integer", "ALTER TYPE {name}_pair ADD ATTRIBUTE {new} integer; UPDATE {name} SET c = {extra}; ALTER TYPE {name}_pair DROP ATTRIBUTE {new}"),
	newSQLAction("replace-table", "{copy_table}; DROP TABLE {name}; ALTER TABLE {new} RENAME TO {name}\n{update}",
		"{copy_table}; ALTER PUBLICATION {slot} ADD TABLE {new}\nALTER TABLE {name} RENAME TO {new}_old; ALTER TABLE {new} RENAME TO {name}\n{update}"),
	newSQLAction("replace-partition", "ALTER TABLE {name} DETACH PARTITION {leaf}; DROP TABLE {leaf}; CREATE TABLE {leaf} PARTITION OF {name} {bounds}\n{populate}"),
}

// newReversibleAction returns an action that runs apply, change and revert: in one transaction, in quick succession,
// or around the nested steps. revert must be idempotent, because it is repeated in case a failover has lost it.
func newReversibleAction(name, apply, change, revert string) action {
	return action{name: name, isNesting: true, related: []string{"export", "restart-origin", "wipe-cache", "change"}, run: func(r *stepRun) error {
		reverts := strings.Split(revert, "\n")
		r.repairs = append(r.repairs, func() { r.runSQL(reverts...) })
		if len(r.step.nested) == 0 && r.random.IntN(4) > 0 {
			transactions := pickOne(r.random, apply+"; "+change+"; "+revert, apply+"\n"+revert, apply+"\n"+change+"\n"+revert)
			r.revealRowsDuring(func() { r.runSQL(strings.Split(transactions, "\n")...) })
			r.sleepPastBound()
			return nil
		}
		r.runSQL(apply)
		r.sleepRandomly()
		r.revealRowsDuring(func() { r.runSQL(change) })
		if err := r.runSteps(r.step.nested); err != nil {
			return err
		}
		r.sleepPastBound()
		defer r.runSQL(reverts...)
		return r.checkUndisturbedTablesReadable()
	}}
}

var reversibleActions = []action{
	newReversibleAction("set-unlogged", "ALTER TABLE {leaf} SET UNLOGGED", "{update}", "ALTER TABLE {leaf} SET LOGGED").withWeight(2),
	newReversibleAction("detach-partition", "ALTER TABLE {name} DETACH PARTITION {leaf}", "UPDATE {leaf} SET a = '{token}'", "ALTER TABLE {name} ATTACH PARTITION {leaf} {bounds}\n"+replaceDetached),
	newReversibleAction("detach-partition-concurrently", "ALTER TABLE {name} DETACH PARTITION {leaf} CONCURRENTLY", "UPDATE {leaf} SET a = '{token}'",
		"ALTER TABLE {name} DETACH PARTITION {leaf} FINALIZE\nALTER TABLE {name} ATTACH PARTITION {leaf} {bounds}\n"+replaceDetached),
	newReversibleAction("attach-to-parent", "CREATE TABLE {new} (LIKE {name} INCLUDING GENERATED) PARTITION BY LIST (id); ALTER PUBLICATION {slot} ADD TABLE {new}; ALTER TABLE {new} ATTACH PARTITION {name} DEFAULT",
		"{update}", "ALTER TABLE {new} DETACH PARTITION {name}"),
	{name: "attach-partition-briefly", run: attachBriefly},
	newReversibleAction("inherit", "CREATE TABLE {new} () INHERITS ({name}); INSERT INTO {new} ({key}, a) VALUES ({any_key}, '{token}'), ({any_key}, '{token}'), ({any_key}, '{token}')", "{update}", "DROP TABLE {new}"),
	newReversibleAction("rename-column", "ALTER TABLE {name} RENAME a TO {new}", "UPDATE {name} SET {new} = '{token}' WHERE {rows}", "ALTER TABLE {name} RENAME {new} TO a"),
	newReversibleAction("rename-table", "ALTER TABLE {name} RENAME TO {new}", "UPDATE {new} SET a = '{token}' WHERE {rows}", "ALTER TABLE {new} RENAME TO {name}"),
	newReversibleAction("move-table", "CREATE SCHEMA {new}; ALTER TABLE {name} SET SCHEMA {new}", "UPDATE {new}.{name} SET a = '{token}' WHERE {rows}", "ALTER TABLE {new}.{name} SET SCHEMA public"),
	newReversibleAction("substitute-table", "{copy_table}; ALTER TABLE {name} RENAME TO {new}_old; ALTER TABLE {new} RENAME TO {name}", "{update}", "DROP TABLE {name}; ALTER TABLE {new}_old RENAME TO {name}"),
	newReversibleAction("substitute-view", "ALTER TABLE {name} RENAME TO {new}; CREATE VIEW {name} AS SELECT * FROM {new} WHERE owner < 3", "{update}", "DROP VIEW {name}; ALTER TABLE {new} RENAME TO {name}"),
	newReversibleAction("drop-primary-key", "ALTER TABLE {name} DROP CONSTRAINT {name}_pkey", "INSERT INTO {name} ({key}, a) SELECT {key}, '{token}' FROM {name} WHERE {rows}",
		"ALTER TABLE {name} ADD CONSTRAINT {name}_pkey PRIMARY KEY ({key})\nTRUNCATE {name}; ALTER TABLE {name} ADD CONSTRAINT {name}_pkey PRIMARY KEY ({key}); {populate}"),
	newReversibleAction("drop-identity", "ALTER TABLE {leaf} REPLICA IDENTITY NOTHING", "{populate}", "ALTER TABLE {leaf} REPLICA IDENTITY DEFAULT"),
	newReversibleAction("use-full-identity", "ALTER TABLE {leaf} REPLICA IDENTITY FULL", "{change}; {update}", "ALTER TABLE {leaf} REPLICA IDENTITY DEFAULT"),
	newReversibleAction("use-other-identity", "ALTER TABLE {name} ADD {new} serial; GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO lodestar; CREATE UNIQUE INDEX {new} ON {leaf} ({new}); ALTER TABLE {leaf} REPLICA IDENTITY USING INDEX {new}",
		"DELETE FROM {name} WHERE {rows}; {change}", "ALTER TABLE {leaf} REPLICA IDENTITY DEFAULT"),
	newReversibleAction("enable-row-security", "ALTER TABLE {name} ENABLE ROW LEVEL SECURITY", "{update}", "ALTER TABLE {name} DISABLE ROW LEVEL SECURITY"),
	newReversibleAction("revoke", "REVOKE SELECT ON {name} FROM lodestar", "{update}", "GRANT SELECT ON {name} TO lodestar"),
	newReversibleAction("add-trigger", "CREATE TRIGGER {new} BEFORE INSERT OR UPDATE ON {name} FOR EACH ROW EXECUTE FUNCTION {name}_copy()", "{update}", "DROP TRIGGER {new} ON {name}"),
	newReversibleAction("unpublish-table", "ALTER PUBLICATION {slot} DROP TABLE {name}", "{update}", "ALTER PUBLICATION {slot} ADD TABLE {name}"),
	newReversibleAction("filter-rows", republish+" WHERE (id IS NULL)", "{update}", republish).withMinVersion(15),
	newReversibleAction("filter-columns", republish+" ({key}, b)", "{populate}; {update}", republish).withMinVersion(15),
	newReversibleAction("publish-inserts", "ALTER PUBLICATION {slot} SET (publish = 'insert')", "{update}", publishAll).withScope(scopeFleet),
}

const (
	publishAll = "ALTER PUBLICATION {slot} SET (publish = 'insert, update, delete, truncate')"
	republish  = "ALTER PUBLICATION {slot} DROP TABLE {name}; ALTER PUBLICATION {slot} ADD TABLE {name}"
	// replaceDetached succeeds only if the partition could not be attached, because the table's columns have changed.
	replaceDetached = "CREATE TABLE {new} PARTITION OF {name} {bounds}; DROP TABLE {leaf}; ALTER TABLE {new} RENAME TO {leaf}"
)

// attachBriefly shows a partition's rows for a few milliseconds, between two equal states of the catalogs.
func attachBriefly(r *stepRun) error {
	const detach, attach = "ALTER TABLE {name} DETACH PARTITION {leaf}", "ALTER TABLE {name} ATTACH PARTITION {leaf} {bounds}"
	r.repairs = append(r.repairs, func() { r.runSQL(attach, replaceDetached) })
	r.runSQL(detach)
	r.sleepPastBound()
	r.revealRowsDuring(func() { r.runSQL(attach, detach) })
	r.sleepPastBound()
	return nil
}

var manyRowsRelated = []string{"change-many-rows", "change", "change-both-tables", "restart-origin", "restart-origin", "restart-database", "drop-connections", "truncate", "swap-columns", "wipe-cache", "export"}

// changeManyRows starts the nested steps while the origin is still applying a large transaction.
func changeManyRows(r *stepRun) error {
	const updateAll = "UPDATE {name} SET a = '{token}', b = '{token}'"
	r.runSQL(pickOne(r.random, updateAll+"; {many_rows}", "{many_rows}; "+updateAll+"; {change}", "{many_rows}; DELETE FROM {name}; {populate}",
		updateAll+"; {many_rows}; SAVEPOINT large; "+updateAll+"; {bulk}; ROLLBACK TO large"))
	r.goroutines.Go(func() { _ = r.client.readRows(r.ctx, r.client.drawServer(), r.target, 0, firstColdRow, true) }) // A refusal is allowed.
	r.revealRowsDuring(func() { r.runSQL("{update}", "{change}") })
	_ = clock.Sleep(r.ctx, time.Duration(r.random.IntN(300))*time.Millisecond) // runSteps reports a cancellation.
	return r.runSteps(r.step.nested)
}

func changeBothTables(r *stepRun) error {
	var statements string
	for _, t := range r.tables {
		statements += newExpander(t.tableSchema, r.random, r.tokens, firstQuietRow, rowCount).expandTemplate(pickOne(r.random, "{update}; {change}; ", "{update}; {many_rows}; {change}; "))
	}
	r.revealRowsDuring(func() {
		r.awaitCommit(statements, func() error { return r.tables[0].runSharedTransaction(r.ctx, statements, r.tables[1:]...) })
	})
	return nil
}

// holdTransaction keeps a transaction open during the nested steps.
func holdTransaction(r *stepRun) error {
	statements := r.expandTemplate("BEGIN; " + pickOne(r.random, "{update}", "{change}; {bulk}", "INSERT INTO {name}_bulk VALUES ('')", "LOCK {name}; {update}",
		"{swap_columns}; {update}", "{swap_labels}; {update}; {bulk}", "TRUNCATE {name}; {populate}"))
	server := r.cluster.primary.Load()
	conn, err := connectTo(r.ctx, server)
	if err != nil {
		return r.runNested() // An enclosing step terminates connections.
	}
	_, err = queryText(r.ctx, conn, statements)
	r.recordOutcome(statements, err)
	defer r.awaitCommit("COMMIT", func() error {
		defer conn.Close(r.ctx)
		return r.target.commitOpenTransaction(r.ctx, conn, server)
	})
	if err := r.runNested(); err != nil {
		return err
	}
	return r.checkUndisturbedTablesReadable()
}

func prepareTransaction(r *stepRun) error {
	finish := pickOne(r.random, "COMMIT", "COMMIT", "ROLLBACK") + " PREPARED '{new}'"
	r.repairs = append(r.repairs, func() { r.runSQL(finish) })
	r.runAdminSQL("BEGIN; {update}; " + pickOne(r.random, "{change}", "{bulk}") + "; PREPARE TRANSACTION '{new}'")
	defer r.runSQL(finish)
	return r.runNested()
}
