package pgmodel

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

func newOperatorAction(name string, weight int, run func(*stepRun) error, related ...string) action {
	return action{name: name, scope: scopeOutage, weight: weight, isNesting: len(related) > 0, related: related, run: run}
}

var databaseActions = []action{
	newOperatorAction("switch-over", 5, switchOver, "change", "restart-origin", "export"),
	newOperatorAction("switch-over-cleanly", 4, switchOverCleanly),
	newOperatorAction("fail-over", 3, failOver),
	newOperatorAction("restart-database", 3, restartDatabase),
	newOperatorAction("restore", 2, restoreAfterNested, "change", "export", "truncate").withScope(scopeFleet),
	newOperatorAction("restore-before", 3, restoreBeforeNested, "export-standby", "export-standby", "stream").withScope(scopeFleet),
	newOperatorAction("stop-standby", 6, stopStandby, "fail-over", "fail-over", "cancel-waits", "change", "restart-database", "restart-origin", "export"),
	newOperatorAction("overtake-commit", 4, overtakeCommit).withScope(scopeFleet),
	newOperatorAction("pause-replay", 2, pauseReplay, "export-standby", "change", "fail-over", "truncate"),
	newOperatorAction("cancel-waits", 1, cancelWaits, "fail-over", "stop-standby"),
	newOperatorAction("signal-backends", 3, signalBackends, "change", "stream", "export"),
	newOperatorAction("stall-connections", 5, stallConnections, "change", "commit-asynchronously", "restart-database", "switch-over", "fail-over", "swap-columns"),
	newOperatorAction("drop-connections", 1, dropConnections),
	newOperatorAction("drop-slot", 2, dropSlot).withScope(scopeFleet),
	newOperatorAction("change-defaults", 2, changeDefaults, "restart-origin", "drop-connections", "wipe-cache", "restart-database"),
}

// switchOver promotes the standby without loss. The former primary is stopped, read-only, or only no longer used.
func switchOver(r *stepRun) error {
	c := r.cluster
	if err := c.restoreStandby(r.ctx); err != nil {
		return err
	}
	fence := pickOne(r.random, fenceByStop, fenceByReadOnly, fenceByReadOnly)
	// With a URL that lists both servers, Lodestar may refuse until one is fenced.
	isUnfenced := r.random.IntN(3) == 0 && c.sessionAttributes == "" && !c.isFenced
	if isUnfenced {
		fence = func(*stepRun) error { return c.waitForReplay(r.ctx) }
	}
	resume := sync.OnceFunc(r.pauseApplication())
	defer resume()
	if err := fence(r); err != nil {
		return err
	}
	if err := r.promoteStandby(false); err != nil {
		return err
	}
	r.logger.Info("promoted the standby", "is_unfenced", isUnfenced)
	if err := r.sampleNewPrimary(false); err != nil {
		return err
	}
	resume()
	if c.isSynchronous {
		if err := c.restoreStandby(r.ctx); err != nil {
			return err
		}
	}
	r.runSQL("{update}")
	defer r.sleepPastBound()
	return r.runSteps(r.step.nested)
}

// switchOverCleanly follows docs/connectors/postgres-failover.md.
func switchOverCleanly(r *stepRun) error {
	if !r.isOnlyStep {
		return switchOver(r) // A fast shutdown would wait for a stalled stream.
	}
	if err := r.waitForSlotCopies(); err != nil {
		return err
	}
	resume := r.pauseApplication()
	defer resume()
	if err := r.cluster.primary.Load().Stop("fast"); err != nil {
		return err
	}
	if err := r.promoteStandby(true); err != nil {
		return err
	}
	return errors.Join(r.sampleNewPrimary(false), r.cluster.restoreStandby(r.ctx))
}

// buildSlotCopyQuery returns a query for whether a server has a usable copy of each shard's slot.
func (r *stepRun) buildSlotCopyQuery() string {
	return fmt.Sprintf("SELECT count(DISTINCT split_part(slot_name, '_replica_', 1)) = %d FROM pg_replication_slots WHERE synced AND NOT temporary AND invalidation_reason IS NULL", r.fleet.shardCount)
}

// waitForSlotCopies requires the standby to copy the slots, unless an enclosing step can prevent that.
func (r *stepRun) waitForSlotCopies() error {
	if !r.cluster.copiesSlot || !r.isOnlyStep {
		return nil
	}
	return retryUntilTimeout(r.ctx, recoveryTimeout, func() error {
		// A slot's restart position advances only at a snapshot, and a reload wakes the standby's worker.
		if _, err := runQuery(r.ctx, r.cluster.primary.Load(), "SELECT pg_log_standby_snapshot()"); err != nil {
			return err
		}
		return checkTrue(r.ctx, r.cluster.standby, "SELECT pg_reload_conf(); "+r.buildSlotCopyQuery())
	})
}

// promoteStandby allows a gap, unless the standby has the slots and all of the WAL that was decoded.
func (r *stepRun) promoteStandby(hasAllWAL bool) error {
	c := r.cluster
	keepsSlot := c.copiesSlot && (hasAllWAL || c.decodesAfterStandby) && checkTrue(r.ctx, c.standby, r.buildSlotCopyQuery()) == nil
	r.logger.Info("promoting the standby", "keeps_slot", keepsSlot)
	if !keepsSlot {
		r.hasLostSlot = true
		defer r.recordLostPositions()
	}
	return c.promoteStandby(r.ctx)
}

func fenceByStop(r *stepRun) error {
	if err := r.cluster.waitForReplay(r.ctx); err != nil {
		return err
	}
	return r.cluster.primary.Load().Stop("immediate")
}

func fenceByReadOnly(r *stepRun) error {
	primary := r.cluster.primary.Load()
	if _, err := runQuery(r.ctx, primary, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()"); err != nil {
		return err
	}
	if err := waitUntilTrue(r.ctx, primary, "SELECT current_setting('transaction_read_only')::boolean"); err != nil {
		return err
	}
	return r.cluster.waitForReplay(r.ctx)
}

// failOver crashes the primary and promotes the standby, which loses what the standby has not received.
// If the URL lists both servers, the former primary then restarts, and takes writes.
func failOver(r *stepRun) error {
	former := r.cluster.primary.Load()
	if err := r.crashAndPromote(); err != nil || r.cluster.sessionAttributes == "" || !r.isOnlyStep {
		return err
	}
	return r.restartFormerPrimary(former)
}

func (r *stepRun) crashAndPromote() error {
	c := r.cluster
	if c.standbyState != standbyStopped {
		if err := c.restoreStandby(r.ctx); err != nil {
			return err
		}
	}
	if err := r.waitForSlotCopies(); err != nil {
		return err
	}
	if r.cancellerCount == 0 {
		c.erasedSince.Store(new(c.blockedSince))
	}
	err := r.replacePrimary(!c.isSynchronous, func() error {
		c.erasedSince.Store(nil)
		return r.promoteStandby(false)
	})
	if err != nil {
		return err
	}
	return c.restoreStandby(r.ctx)
}

// restartFormerPrimary gives former the standby's host in the URL for a while, after the origins have followed the new primary.
func (r *stepRun) restartFormerPrimary(former *postgrestest.Server) error {
	c := r.cluster
	if err := errors.Join(r.checkRecovery(), former.Resume()); err != nil {
		return err
	}
	r.logger.Info("restarted the former primary")
	// The origin cannot ask the standby meanwhile, so it would otherwise refuse all reads.
	if r.withdrawStandby(); !c.isFenced {
		defer func() {
			r.recordOutcome("restore the standby", r.fleet.runCommand(r.ctx, "standby", "restore", c.getStandbyAddress()))
		}()
	}
	for _, endpoint := range c.endpoints {
		endpoint.target.CompareAndSwap(c.standby, former)
		defer endpoint.target.CompareAndSwap(former, c.standby)
	}
	r.runSQL("{update}")
	r.sleepPastBound()
	if err := errors.Join(killProcesses(r.ctx, r.shard.origin), r.fleet.startProcesses(r.shard.origin)); err != nil {
		return err
	}
	r.options.Statistics.addCheckCount("recoveries beside a former primary", 1)
	return r.checkRecovery()
}

// replacePrimary crashes the primary, and calls startNext while the application is paused.
func (r *stepRun) replacePrimary(mayLoseCommits bool, startNext func() error) error {
	for _, t := range r.tables {
		_ = t.sampleLateWrites(r.ctx) // This fails if the table is locked.
	}
	if err := r.cluster.primary.Load().Stop("immediate"); err != nil {
		return err
	}
	resume := r.pauseApplication()
	defer resume()
	if err := startNext(); err != nil {
		return err
	}
	return r.sampleNewPrimary(mayLoseCommits)
}

// unloggedQuery takes a table's name. A table that a step has renamed may be any table's.
const unloggedQuery = `SELECT EXISTS (SELECT FROM pg_class WHERE relpersistence = 'u' AND relkind = 'r' AND (relname ^@ '%s' OR relname !~ '^t[0-9]'))`

// sampleNewPrimary runs while the application is paused. Neither a crash nor a standby keeps an unlogged table's rows.
func (r *stepRun) sampleNewPrimary(mayLoseCommits bool) error {
	if err := r.recordPrimary(); err != nil {
		return err
	}
	for _, t := range r.tables {
		isUnlogged, err := runQuery(r.ctx, r.cluster.primary.Load(), fmt.Sprintf(unloggedQuery, t.name))
		if err != nil {
			return err
		}
		if mayLoseCommits || isUnlogged == "t" {
			clear(t.acknowledged)
		}
		t.disconnectLocked(r.ctx)
		_ = t.sampleCommittedLocked(r.ctx) // After a failure, the next change takes the sample.
	}
	r.cluster.resetBlockedSince()
	return nil
}

func restartDatabase(r *stepRun) error {
	primary := r.cluster.primary.Load()
	if r.random.IntN(3) == 0 {
		r.runAdminSQL("CHECKPOINT") // This saves the slot's position.
	}
	// A standby with paused replay does not reconnect, so the next step's commit would wait without limit.
	if c := r.cluster; c.isSynchronous && c.standbyState == standbyStreaming {
		if _, err := runQuery(r.ctx, c.standby, "SELECT pg_wal_replay_resume()"); err != nil {
			return err
		}
	}
	return r.replacePrimary(false, primary.Resume)
}

// restoreBackup takes a backup, calls diverge, and replaces the primary by the backup on the backup's timeline, which is
// an earlier one after a promotion in diverge. A top-level step then restores it on a new timeline first. The standby keeps the lost history.
func (r *stepRun) restoreBackup(diverge func() error) error {
	c := r.cluster
	source := c.primary.Load()
	backup, err := source.TakeBackup()
	if err != nil {
		return err
	}
	c.servers = append(c.servers, backup)
	if r.random.IntN(2) == 0 { // A snapshot of the disk has the slot, unlike a base backup.
		slot := "/pg_replslot/" + r.shard.slot
		r.recordOutcome("copy the slot", backup.Run("cp", "-pR", c.primary.Load().GetDataDirectory()+slot, backup.GetDataDirectory()+slot))
	}
	r.runSQL("{update}; {change}")
	if err := diverge(); err != nil {
		return err
	}
	if c.primary.Load() != source && r.isTopLevel() {
		if err := r.recoverFromArchive(backup); err != nil {
			return err
		}
	}
	return r.replacePrimaryByBackup(backup, "")
}

// recoverFromArchive restores backup on a new timeline, and requires the fleet to recover.
func (r *stepRun) recoverFromArchive(backup *postgrestest.Server) error {
	lastTimeline, err := runQuery(r.ctx, r.cluster.primary.Load(), timelineQuery)
	if err != nil {
		return err
	}
	if err := r.replacePrimaryByBackup(backup, lastTimeline); err != nil {
		return err
	}
	if err := r.repairFaults(); err != nil {
		return err
	}
	return r.checkRecovery()
}

// replacePrimaryByBackup starts a copy of backup on a timeline after lastTimeline, or on its own if that is empty.
func (r *stepRun) replacePrimaryByBackup(backup *postgrestest.Server, lastTimeline string) error {
	c := r.cluster
	return r.replacePrimary(true, func() error {
		restored, err := backup.StartCopy()
		if err != nil {
			return err
		}
		c.servers = append(c.servers, restored)
		if err := advanceTimeline(r.ctx, restored, lastTimeline); err != nil {
			return err
		}
		c.standbyState = standbyDiverged
		r.recordLostPositions()
		c.setPrimary(restored)
		return nil
	})
}

// timelineQuery returns 8 hexadecimal digits.
const timelineQuery = "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)"

// advanceTimeline puts a backup from before a failover on a timeline after lastTimeline, as a recovery from a WAL archive does.
func advanceTimeline(ctx context.Context, server *postgrestest.Server, lastTimeline string) error {
	for {
		if timeline, err := runQuery(ctx, server, timelineQuery); err != nil || timeline > lastTimeline {
			return err
		}
		if _, err := runQuery(ctx, server, "ALTER SYSTEM RESET primary_conninfo"); err != nil {
			return err
		}
		if err := errors.Join(server.Stop("fast"), server.Run("touch", "data/standby.signal"), server.Resume()); err != nil {
			return err
		}
		if _, err := runQuery(ctx, server, "SELECT pg_promote()"); err != nil {
			return err
		}
	}
}

func restoreAfterNested(r *stepRun) error {
	if err := r.restoreBackup(r.runNested); err != nil {
		return err
	}
	return r.cluster.restoreStandby(r.ctx)
}

func restoreBeforeNested(r *stepRun) error {
	err := r.restoreBackup(func() error { return clock.Sleep(r.ctx, 200*time.Millisecond) })
	if err != nil {
		return err
	}
	// An enclosing step can keep an origin from asking, and checkRecovery then confirms.
	confirmedCount := 0
	r.recordOutcome("confirm the restore", retryUntilTimeout(r.ctx, confirmationTimeout, func() error {
		if confirmedCount += r.confirmHistory(); confirmedCount < r.fleet.shardCount {
			return fmt.Errorf("%d origins asked for a confirmation, expected %d", confirmedCount, r.fleet.shardCount)
		}
		return nil
	}))
	if r.random.IntN(2) == 0 { // The new history overtakes the lost one.
		r.sleepPastBound()
		r.runAdminSQL("{bulk}; SELECT pg_switch_wal()", "{bulk}")
	}
	return r.runNested()
}

// withdrawStandby lets reads continue while the standby is stopped. An enclosing step may have stopped an origin, which then keeps the standby.
func (r *stepRun) withdrawStandby() {
	if !r.cluster.isFenced {
		r.recordOutcome("withdraw the standby", r.fleet.runCommand(r.ctx, "standby", "withdraw", r.cluster.getStandbyAddress()))
	}
}

// stopStandby is planned maintenance, or one time in three an outage.
func stopStandby(r *stepRun) error {
	if r.step.seed%3 != 0 {
		r.withdrawStandby()
	}
	if err := r.cluster.stopStandby(); err != nil {
		return err
	}
	r.runSQL("{update}")
	if err := r.runNested(); err != nil {
		return err
	}
	return r.cluster.restoreStandby(r.ctx)
}

// overtakeCommit leaves one commit waiting for the standby, written but invisible, while later ones become visible.
func overtakeCommit(r *stepRun) error {
	c, t := r.cluster, r.target
	if !c.isSynchronous {
		return nil
	}
	t.commitsLocally.Store(true)
	defer t.commitsLocally.Store(false)
	if err := c.restoreStandby(r.ctx); err != nil {
		return err
	}
	r.withdrawStandby()
	if err := t.runBetweenCommits(c.stopStandby); err != nil {
		return err
	}
	statements := r.expandTemplate(pickOne(r.random, "{update}", "{update}; {bulk}", "{swap_labels}", "{swap_columns}", "ALTER TYPE {name}_pair ADD ATTRIBUTE {new} integer",
		"ALTER PUBLICATION {slot} DROP TABLE {name}", "ALTER PUBLICATION {slot} SET (publish = 'insert')"))
	r.repairs = append(r.repairs, func() { r.runSQL(publishAll) })
	done := make(chan struct{})
	r.awaitCommit(statements, func() error {
		defer close(done)
		_, err := runQuery(r.ctx, c.primary.Load(), "SET synchronous_commit = on", statements)
		return err
	})
	r.revealRowsDuring(func() { r.runSQL("UPDATE {name} SET a = '{token}', c = {extra} WHERE {rows}") })
	r.sleepPastBound()
	defer r.sleepPastBound()
	return t.runBetweenCommits(func() error {
		if err := c.restoreStandby(r.ctx); err != nil {
			return err
		}
		<-done
		return nil
	})
}

func pauseReplay(r *stepRun) error {
	if r.cluster.standbyState == standbyStreaming {
		if _, err := runQuery(r.ctx, r.cluster.standby, "SELECT pg_wal_replay_pause()"); err != nil {
			return err
		}
	}
	r.runSQL("{update}")
	return r.runNested()
}

// repeatDuringNested runs query on the primary at intervals, for at least a second.
func (r *stepRun) repeatDuringNested(query string) error {
	interval := pickOne(r.random, 30*time.Millisecond, 200*time.Millisecond)
	r.logger.Info("repeating", "query", query, "interval", interval)
	ctx, cancel := context.WithCancel(r.ctx)
	var repeater sync.WaitGroup
	defer repeater.Wait()
	defer cancel()
	repeater.Go(func() {
		for clock.Sleep(ctx, interval) == nil {
			_, _ = runQuery(r.ctx, r.cluster.primary.Load(), query) // The primary may be down.
		}
	})
	_ = clock.Sleep(ctx, time.Second) // runSteps reports a cancellation.
	return r.runSteps(r.step.nested)
}

// cancelWaits ends the waits for the synchronous standby, which makes their commits visible without it.
func cancelWaits(r *stepRun) error {
	r.cancellerCount++
	defer func() {
		r.cancellerCount--
		r.cluster.resetBlockedSince()
	}()
	function := pickOne(r.random, "pg_cancel_backend", "pg_cancel_backend", "pg_terminate_backend")
	return r.repeatDuringNested("SELECT " + function + "(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
}

// signalBackends cancels or terminates some of Lodestar's backends.
func signalBackends(r *stepRun) error {
	return r.repeatDuringNested(pickOne(r.random,
		"SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'lodestar' AND backend_type = 'client backend'",
		"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'lodestar' AND random() < 0.05"))
}

// stallConnections holds back the bytes of some or all of Lodestar's open connections, in one or both directions.
func stallConnections(r *stepRun) error {
	probability := pickOne(r.random, 0.15, 0.5, 1)
	selector := rand.New(rand.NewPCG(r.random.Uint64(), 0)) // The number of connections must not affect r.random.
	r.logger.Info("stalling", "probability", probability)
	for _, l := range r.cluster.listLinks() {
		for _, stalls := range []*atomic.Int32{&l.requestStalls, &l.replyStalls} {
			if selector.Float64() < probability {
				stalls.Add(1)
				defer stalls.Add(-1)
			}
		}
	}
	r.revealRowsDuring(func() { r.runSQL("{update}") })
	return r.runNested()
}

// dropConnections closes one of Lodestar's connections, or silently discards all its further bytes.
func dropConnections(r *stepRun) error {
	isSilent := r.random.IntN(2) == 0
	if links := r.cluster.listLinks(); len(links) > 0 {
		index := r.random.IntN(len(links))
		r.logger.Info("dropping a connection", "index", index, "is_silent", isSilent)
		if isSilent {
			links[index].requestStalls.Add(1)
			links[index].replyStalls.Add(1)
		} else {
			links[index].disconnect()
		}
	}
	return nil
}

// dropSlot drops the slot, replaces it, or moves it past a change that Lodestar has not received.
func dropSlot(r *stepRun) error {
	if err := killProcesses(r.ctx, r.shard.origin); err != nil {
		return err
	}
	r.runAdminSQL("SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots WHERE slot_name = '{slot}'")
	r.runSQL("{update}")
	r.runAdminSQL("SET statement_timeout = '1s'; " + pickOne(r.random,
		"SELECT pg_drop_replication_slot('{slot}')",
		"SELECT pg_drop_replication_slot('{slot}'); SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')",
		"SELECT pg_replication_slot_advance('{slot}', pg_current_wal_lsn())"))
	r.shard.history.recordLostPosition()
	return r.fleet.startProcesses(r.shard.origin)
}

// changeDefaults changes settings on which neither values nor durability may depend.
func changeDefaults(r *stepRun) error {
	formats := []string{"TimeZone = 'Asia/Kolkata'", "DateStyle = 'German'", "IntervalStyle = 'iso_8601'", "bytea_output = 'escape'", "extra_float_digits = -5", "quote_all_identifiers = on"}
	behaviours := []string{
		"synchronous_commit = off", "synchronous_commit = local", "default_transaction_isolation = 'serializable'", "search_path = ''", "client_encoding = 'LATIN1'",
		"idle_session_timeout = '1s'", "standard_conforming_strings = off", "array_nulls = off", "client_min_messages = error", "plan_cache_mode = force_generic_plan",
	}
	for range 3 {
		r.runAdminSQL("ALTER SYSTEM SET "+pickOne(r.random, formats...), "ALTER ROLE lodestar SET "+pickOne(r.random, behaviours...))
	}
	r.runAdminSQL("SELECT pg_reload_conf()")
	return r.runNested()
}
