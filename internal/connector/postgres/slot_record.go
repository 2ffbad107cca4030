package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/rowstore"
)

// slotRecordFormat has a fixed length, because lo_put does not truncate.
const slotRecordFormat = "lodestar slot of fleet %016x, released %5t, budget %020d of %020d at %020d"

// slotRecordQuery finds the record of the slot $1. Its OID is a hash, so that a role with many large objects needs no scan.
const slotRecordQuery = `
SELECT id, EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1::text) OR EXISTS (SELECT FROM ` + fleetSlotsView + `) AS hasSlot,
	(SELECT CASE WHEN pg_get_userbyid(lomowner) = current_user THEN encode(lo_get(oid, 0, 256), 'escape') ELSE '' END
		FROM pg_largeobject_metadata WHERE oid = id::oid) AS text
FROM (SELECT ('x' || left(encode(sha256(convert_to($1 || ' ' || current_user, 'UTF8')), 'hex'), 8))::bit(32)::int8 | 2147483648) hash(id)`

// slotRecord is what the database knows of the fleet that uses a slot. It is a large object,
// which any role may create, which standbys and backups keep, and which outlasts the slot.
type slotRecord struct {
	fleetID rowstore.FleetID
	// isReleased lets any fleet take the slot.
	isReleased bool
	budget     wire.BudgetState
}

// storedSlotRecord is a slotRecord as one query found it. The record is zero if Text is nil.
type storedSlotRecord struct {
	slotRecord
	ID      uint32
	Text    *string
	HasSlot bool
}

func loadSlotRecord(ctx context.Context, conn *pgconn.PgConn, slot string) (stored storedSlotRecord, _ error) {
	if err := queryObject(ctx, conn, &stored, slotRecordQuery, slot); err != nil {
		return stored, fmt.Errorf("read the record of slot %s: %w", slot, err)
	}
	if stored.Text == nil {
		return stored, nil
	}
	budget := &stored.budget
	if _, err := fmt.Sscanf(*stored.Text, slotRecordFormat, &stored.fleetID, &stored.isReleased, &budget.FleetBudget, &budget.ConfiguredBudget, &budget.Revision); err != nil {
		return stored, fmt.Errorf("large object %d is not the record of slot %s (%w): remove it, or choose another origin.postgres.slot", stored.ID, slot, err)
	}
	return stored, nil
}

// replaceRecord stores next, and fails if the record has changed since it was loaded.
func (s *storedSlotRecord) replaceRecord(ctx context.Context, conn *pgconn.PgConn, next slotRecord) error {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	id, text := fmt.Sprint(s.ID), fmt.Sprintf(slotRecordFormat, next.fleetID, next.isReleased, next.budget.FleetBudget, next.budget.ConfiguredBudget, next.budget.Revision)
	var transaction pgconn.Batch
	transaction.ExecParams("SELECT pg_advisory_xact_lock($1)", encodeArguments(id), nil, nil, nil)
	if s.Text == nil {
		transaction.ExecParams("SELECT lo_from_bytea($1, $2)", encodeArguments(id, text), nil, nil, nil)
	} else {
		transaction.ExecParams("SELECT lo_put($1, 0, $2) WHERE lo_get($1) = $3", encodeArguments(id, text, *s.Text), nil, nil, nil)
	}
	results, err := conn.ExecBatch(ctx, &transaction).ReadAll()
	if err != nil {
		return fmt.Errorf("write the slot's record, large object %d: %w", s.ID, err)
	}
	if len(results[1].Rows) == 0 {
		return fmt.Errorf("the slot's record, large object %d, was changed concurrently", s.ID)
	}
	s.slotRecord, s.Text = next, &text
	return nil
}
