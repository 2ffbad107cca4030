package pgmodel

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// directedActions each set up one combination that the grammar does not reach. They need a repaired fleet, so they are never nested.
var directedActions = []action{
	{name: "write-beside-trigger", run: writeBesideTrigger},
	{name: "write-after-migration", scope: scopeFleet, run: writeAfterMigration},
	{name: "return-former-primary", scope: scopeOutage, run: returnFormerPrimary},
	{name: "write-beside-statement-trigger", run: writeBesideStatementTrigger},
	{name: "block-catalog-rewrite", scope: scopeFleet, run: blockCatalogRewrite},
}

// writeRows writes through Lodestar. The oracle checks the outcomes, of which any is allowed.
func (r *stepRun) writeRows(writeCount int) {
	for range writeCount {
		r.recordOutcome("write through Lodestar", r.client.writeRow(r.ctx, r.target, r.random))
	}
}

// writeWithTrigger writes while the table has a trigger, whose function has body, for Lodestar's own statements.
func (r *stepRun) writeWithTrigger(definition, body string) {
	r.runSQL("CREATE FUNCTION {new}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$BEGIN " + body + "; END$$; " +
		"CREATE " + definition + " WHEN (session_user = 'lodestar' AND pg_trigger_depth() = 0) EXECUTE FUNCTION {new}()")
	const drop = "DROP FUNCTION IF EXISTS {new} CASCADE"
	r.repairs = append(r.repairs, func() { r.runSQL(drop) })
	r.writeRows(30)
	r.runSQL(drop)
}

// writeBesideTrigger skips or undoes writes, which must then not be acknowledged.
func writeBesideTrigger(r *stepRun) error {
	const (
		before   = "TRIGGER {new} BEFORE INSERT OR UPDATE OR DELETE ON {name} FOR EACH ROW"
		deferred = "CONSTRAINT TRIGGER {new} AFTER UPDATE OR DELETE ON {name} INITIALLY DEFERRED FOR EACH ROW"
		touch    = "UPDATE {name} SET owner = owner WHERE id = OLD.id; "
		// The large value is then decoded as unchanged.
		restore = `IF TG_OP = 'DELETE' OR NEW.a IS NULL THEN
			INSERT INTO {name} ({key}, a, big) SELECT {key}, a, repeat('{token}', 700) FROM (SELECT OLD.*) former ON CONFLICT ({key}) DO UPDATE SET a = excluded.a;
			` + touch + "END IF; "
	)
	for _, trigger := range [][2]string{{before, ""}, {before, touch}, {deferred, restore}} {
		r.writeWithTrigger(trigger[0], trigger[1]+"RETURN NULL")
	}
	return nil
}

// writeBesideStatementTrigger requires each write to run the trigger for one operation.
func writeBesideStatementTrigger(r *stepRun) error {
	r.runSQL("CREATE TABLE {new}_calls (operation text)")
	r.writeWithTrigger("TRIGGER {new} AFTER INSERT OR UPDATE OR DELETE ON {name}", "INSERT INTO {new}_calls VALUES (TG_OP); RETURN NULL")
	return checkTrue(r.ctx, r.cluster.primary.Load(), r.expandTemplate("SELECT count(*) = count(DISTINCT xmin::text) FROM {new}_calls"))
}

// writeAfterMigration writes before the origins can have observed a migration.
func writeAfterMigration(r *stepRun) error {
	for _, migration := range []string{
		"ALTER TABLE {name} ALTER a DROP DEFAULT, ALTER a TYPE bytea USING '{token}'", "ALTER TABLE {name} ALTER a TYPE text USING '{token}'",
		pickOne(r.random, "ALTER TABLE {name} DROP a, ADD a {type}", "ALTER TABLE {name} ALTER a TYPE {type} USING '{token}'"),
		pickOne(r.random, "ALTER TABLE {name} ADD {new} integer DEFAULT 5", "{swap_columns}", "{copy_table}; DROP TABLE {name}; ALTER TABLE {new} RENAME TO {name}"),
	} {
		if err := r.checkRecovery(); err != nil {
			return err
		}
		resume, err := r.pauseStreams()
		if err != nil {
			return err
		}
		r.runSQL(migration)
		var writing sync.WaitGroup
		writing.Go(func() { r.writeRows(4) })
		_ = clock.Sleep(r.ctx, 200*time.Millisecond) // runSteps reports a cancellation.
		resume()
		writing.Wait()
		// The gap makes those writes unknown, so the oracle would accept one that was converted for the former type.
		const hasNoEncodedText = "SELECT NOT EXISTS (SELECT FROM {name} WHERE pg_typeof(a) = 'text'::regtype AND a::text ^@ chr(92))"
		if err := checkTrue(r.ctx, r.cluster.primary.Load(), r.expandTemplate(hasNoEncodedText)); err != nil {
			return err
		}
	}
	return nil
}

// pauseStreams stops the primary's WAL senders of the origins, until resume is called.
func (r *stepRun) pauseStreams() (resume func(), _ error) {
	list, err := runQuery(r.ctx, r.cluster.primary.Load(), "SELECT string_agg(pid::text, ' ') FROM pg_stat_replication WHERE usename = 'lodestar'")
	sendSignal := func(signal syscall.Signal) {
		for text := range strings.FieldsSeq(list) {
			if processID, err := strconv.Atoi(text); err == nil {
				_ = syscall.Kill(processID, signal) // The stream may have ended.
			}
		}
	}
	sendSignal(syscall.SIGSTOP)
	return func() { sendSignal(syscall.SIGCONT) }, err
}

// returnFormerPrimary restarts a crashed primary after a failover, where the origins can reach it.
func returnFormerPrimary(r *stepRun) error {
	former := r.cluster.primary.Load()
	if err := r.crashAndPromote(); err != nil {
		return err
	}
	if r.cluster.sessionAttributes != "" {
		return r.restartFormerPrimary(former)
	}
	return r.moveEndpointBack(former)
}

// moveEndpointBack leads the URL's only endpoint to former for a while. The application stays with the new primary.
func (r *stepRun) moveEndpointBack(former *postgrestest.Server) error {
	if err := errors.Join(r.checkRecovery(), former.Resume()); err != nil {
		return err
	}
	endpoint := r.cluster.endpoints[0]
	defer endpoint.target.Store(endpoint.target.Swap(former))
	for _, l := range endpoint.listLinks() {
		l.disconnect()
	}
	r.runSQL("{update}")
	r.sleepPastBound()
	if err := errors.Join(killProcesses(r.ctx, r.shard.origin), r.fleet.startProcesses(r.shard.origin)); err != nil {
		return err
	}
	r.options.Statistics.addCheckCount("endpoints moved back to a former primary", 1)
	r.sleepPastBound()
	return nil
}

// blockCatalogRewrite leaves a catalog locked by a commit that waits for the standby, which blocks every new connection. The step opens none meanwhile.
func blockCatalogRewrite(r *stepRun) error {
	c := r.cluster
	conn, err := connectTo(r.ctx, c.primary.Load())
	if err != nil {
		return err
	}
	defer conn.Close(r.ctx)
	if _, err := queryText(r.ctx, conn, "SET synchronous_commit = on; SET lock_timeout = 0"); err != nil {
		return err
	}
	r.withdrawStandby()
	if err := r.target.runBetweenCommits(c.stopStandby); err != nil {
		return err
	}
	statement, rewritten := "VACUUM FULL "+pickOne(r.random, "pg_class", "pg_attribute", "pg_inherits", "pg_publication_rel"), make(chan error, 1)
	r.goroutines.Go(func() {
		_, err := queryText(r.ctx, conn, statement)
		rewritten <- err
	})
	r.sleepPastBound()
	r.sleepPastBound()
	if err := c.restoreStandby(r.ctx); err != nil {
		return fmt.Errorf("restore the standby during %s: %w", statement, err)
	}
	r.recordOutcome(statement, <-rewritten)
	return nil
}
