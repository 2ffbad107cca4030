package postgres

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/origin/cdc"
)

// Each origin replica streams from a slot of its own, and confirms only the log's cursor. So any valid slot of the fleet can continue that
// cursor. A replica without one copies another's, which waits for no transaction, and the active replica drops those that lag.

// maxSlotLag is for how long another replica's slot may stay behind the active one's.
const maxSlotLag = 30 * time.Second

const replicaSlotInfix = "_replica_"

// fleetSlotsView lists the slots of all replicas, given the first one's name in $1.
const fleetSlotsView = `(SELECT *, wal_status IN ('reserved', 'extended', 'unreserved') AND confirmed_flush_lsn IS NOT NULL AS is_valid FROM pg_replication_slots
	WHERE slot_name ~ ('^' || $1 || '(` + replicaSlotInfix + `[1-9][0-9]?)?$') AND database = current_database() AND plugin = 'pgoutput' AND NOT temporary) slots`

// sourceSlotQuery selects a slot that can start a stream at $3: the slot $2, or else the one that keeps the least WAL.
const sourceSlotQuery = "SELECT slot_name FROM " + fleetSlotsView + " WHERE is_valid AND confirmed_flush_lsn <= $3::pg_lsn ORDER BY slot_name = $2 DESC, restart_lsn DESC LIMIT 1"

// laggingSlotCondition holds for the slots that are behind $3, provided that the valid slot $2 is not. Two origins can therefore never drop each other's.
const laggingSlotCondition = "confirmed_flush_lsn < $3::pg_lsn AND EXISTS (SELECT FROM " + fleetSlotsView + " WHERE slot_name = $2 AND is_valid AND confirmed_flush_lsn >= $3::pg_lsn)"

// getReplicaSlot returns the slot of the replica at index, given that of the first.
func getReplicaSlot(slot string, index int) string {
	if index == 0 {
		return slot
	}
	return slot + replicaSlotInfix + strconv.Itoa(index)
}

// getPreparedName returns the application_name of an inactive replica's connections.
func getPreparedName(slot string, index int) string {
	return fmt.Sprintf("lodestar-replica%d %s", index, slot)
}

func (c *connector) getOwnSlot() string { return getReplicaSlot(c.config.GetSlot(), c.replicaIndex) }

// adoptSlot replaces the replica's slot by a copy of another replica's, if only that is valid and at or before maxConfirmed.
func (s *session) adoptSlot(maxConfirmed pglogrepl.LSN) error {
	own := s.getOwnSlot()
	source, err := queryText(s.ctx, s.control, sourceSlotQuery, s.config.GetSlot(), own, maxConfirmed.String())
	if err != nil || source == "" || source == own {
		return err
	}
	s.logger.Info("copying another replica's replication slot", "slot", own, "source", source)
	if _, err := queryText(s.ctx, s.control, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1 AND "+resetRoleCondition, own); err != nil {
		return fmt.Errorf("drop the unusable replication slot %s: %w", own, err)
	}
	if _, err := queryText(s.ctx, s.control, "SELECT pg_copy_logical_replication_slot($1, $2) WHERE "+resetRoleCondition, source, own); err != nil {
		return fmt.Errorf("copy replication slot %s to %s: %w", source, own, err)
	}
	return nil
}

// slotReaper drops the slots of the replicas that are dead, cut off, stalled or removed, which would keep the server's WAL.
type slotReaper struct {
	// samples holds what the session has confirmed, oldest first.
	samples []confirmedSample
	// horizonTakenAt is that of the session's commitHorizon at the previous call, which each healthy replica has reached since.
	horizonTakenAt time.Time
}

type confirmedSample struct {
	takenAt   time.Time
	confirmed cdc.Sequence
}

// takeThreshold records confirmed, and returns what had been confirmed maxLag before now, or 0.
func (r *slotReaper) takeThreshold(now time.Time, confirmed cdc.Sequence, maxLag time.Duration) (threshold cdc.Sequence) {
	for r.samples = append(r.samples, confirmedSample{now, confirmed}); now.Sub(r.samples[0].takenAt) >= maxLag; r.samples = r.samples[1:] {
		threshold = r.samples[0].confirmed
	}
	return threshold
}

// takeHorizonThreshold is takeThreshold for maxSlotLag, plus the time for which the commitHorizon holds back the slots of all replicas.
func (r *slotReaper) takeHorizonThreshold(now time.Time, confirmed cdc.Sequence, horizon horizonSample) (threshold cdc.Sequence) {
	if !r.horizonTakenAt.IsZero() {
		threshold = r.takeThreshold(now, confirmed, maxSlotLag+now.Sub(r.horizonTakenAt))
	}
	r.horizonTakenAt = horizon.takenAt
	return threshold
}

// reapSlots is called regularly with the current session, which may be nil.
func (c *connector) reapSlots(ctx context.Context, conn *pgconn.PgConn, s *session, reaper *slotReaper) {
	if s == nil {
		return
	}
	if threshold := reaper.takeHorizonThreshold(time.Now(), s.core.History.GetConfirmedSequence(), s.horizon.getReached()); threshold != 0 {
		if err := c.dropLaggingSlots(ctx, conn, threshold); err != nil && ctx.Err() == nil {
			c.logger.Warn("cannot drop the replication slots of the replicas that lag", "error", err)
		}
	}
}

// dropLaggingSlots ends the connections of each replica whose slot is behind threshold, and drops that once it is released.
func (c *connector) dropLaggingSlots(ctx context.Context, conn *pgconn.PgConn, threshold cdc.Sequence) error {
	arguments := []string{c.config.GetSlot(), c.getOwnSlot(), pglogrepl.LSN(threshold).String()}
	lagging, err := queryText(ctx, conn, "SELECT string_agg(slot_name, ' ') FROM "+fleetSlotsView+" WHERE "+laggingSlotCondition, arguments...)
	if err != nil {
		return err
	}
	for slot := range strings.FieldsSeq(lagging) {
		index, _ := strconv.Atoi(strings.TrimPrefix(slot, c.config.GetSlot()+replicaSlotInfix)) // It is 0 for the first replica.
		const terminateQuery = "SELECT count(pg_terminate_backend(pid)) FROM " + activityView + ` WHERE usename = session_user AND datname = current_database()
			AND (application_name = $1 OR pid IN (SELECT active_pid FROM pg_replication_slots WHERE slot_name = $2))`
		if _, err := queryText(ctx, conn, terminateQuery, getPreparedName(c.config.GetSlot(), index), slot); err != nil {
			return err
		}
		const dropQuery = "SELECT count(pg_drop_replication_slot(slot_name)::text) FROM " + fleetSlotsView + " WHERE slot_name = $4 AND NOT active AND " + laggingSlotCondition + " AND " + resetRoleCondition
		count, err := queryText(ctx, conn, dropQuery, append(arguments, slot)...)
		if err != nil {
			return err
		}
		if count != "0" {
			c.logger.Warn("dropped the replication slot of a replica that does not follow the log; it gets another when it returns", "slot", slot)
		}
	}
	return nil
}
