package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/rowstore"
)

// A slot's record is a large object, which any role may create, which standbys and backups keep, and which outlasts the slot.
// Every role may read it, but only its owner may write it. A role that owns none creates another, and the highest generation counts.

const (
	slotRecordPrefix = "lodestar slot of fleet "
	// slotRecordFormat has a fixed length, because lo_put does not truncate. Release 5d96ac2b wrote no generationFormat after it.
	slotRecordFormat = slotRecordPrefix + "%016x, released %5t, budget %020d of %020d at %020d"
	generationFormat = ", generation %020d"
)

// isTrustedOwner is true if lomowner, or a member of it, could take the slot anyway. Any other role's object is no record.
const isTrustedOwner = `(pg_get_userbyid(lomowner) = current_user OR EXISTS (SELECT FROM pg_roles r
	WHERE (r.oid = lomowner OR NOT rolsuper AND pg_has_role(r.oid, lomowner, 'MEMBER')) AND (rolsuper OR rolreplication
		OR r.oid = (SELECT datdba FROM pg_database WHERE datname = current_database()) OR pg_has_role(r.oid, to_regrole('rds_replication'), 'MEMBER'))))`

// slotObjectsQuery describes the large objects that may be records of the slot $1, and the first unused OID for one. The OIDs are
// hashes, so that a database with many large objects needs no scan. Number 0 is where release 5d96ac2b kept the role's record.
const slotObjectsQuery = `
SELECT json_build_object('unusedID', (array_agg(id ORDER BY number) FILTER (WHERE oid IS NULL AND number > 0))[1], 'objects', json_agg(json_build_object(
	'id', id, 'isLegacy', number = 0, 'isOwn', pg_get_userbyid(lomowner) = current_user, 'isShared', ` + isSharedObject + `,
	'text', CASE WHEN (` + isSharedObject + ` OR pg_has_role(lomowner, 'USAGE')) AND ` + isTrustedOwner + ` THEN encode(lo_get(oid, 0, 256), 'escape') END
) ORDER BY number) FILTER (WHERE oid IS NOT NULL))::text
FROM generate_series(0, 256) AS number, ` + slotObjectJoins

// slotObjectJoins adds the OID and any metadata of the large object of each number.
const slotObjectJoins = `
	LATERAL (SELECT $1::text || CASE number WHEN 0 THEN ' ' || current_user ELSE '/' || number END) names(name),
	LATERAL (SELECT ('x' || left(encode(sha256(convert_to(name, 'UTF8')), 'hex'), 8))::bit(32)::int8 | 2147483648) hash(id)
	LEFT JOIN LATERAL (SELECT * FROM pg_largeobject_metadata WHERE oid = id::oid LIMIT 1) found ON true`

const slotRecordQuery = `SELECT (` + slotObjectsQuery + `), EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1::text) OR EXISTS (SELECT FROM ` + fleetSlotsView + `)`

// slotRecord is what the database knows of the fleet that uses a slot.
type slotRecord struct {
	fleetID rowstore.FleetID
	// isReleased lets any fleet take the slot.
	isReleased bool
	budget     wire.BudgetState
}

// storedSlotRecord is a slotRecord as one query found it. The record is zero if Text is nil.
type storedSlotRecord struct {
	slotRecord
	Text    *string
	HasSlot bool

	slot       string
	generation uint64
	// objects is the result of slotObjectsQuery.
	objects string
	// ownID is the role's record, legacyID its record of release 5d96ac2b, and unusedID the OID for a new one. Each is 0 if there is none.
	ownID, legacyID, unusedID uint32
	// isShared is set if every role finds the record and may read it.
	isShared bool
}

func loadSlotRecord(ctx context.Context, conn *pgconn.PgConn, slot string) (storedSlotRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	result := conn.ExecParams(ctx, slotRecordQuery, encodeArguments(slot), nil, nil, nil).Read()
	if result.Err != nil {
		return storedSlotRecord{}, fmt.Errorf("read the record of slot %s: %w", slot, result.Err)
	}
	return parseSlotRecord(slot, result.Rows[0])
}

// parseSlotRecord takes the row of slotRecordQuery.
func parseSlotRecord(slot string, row [][]byte) (storedSlotRecord, error) {
	var found struct {
		UnusedID uint32
		Objects  []struct {
			ID                        uint32
			IsLegacy, IsOwn, IsShared bool
			Text                      string
		}
	}
	if err := json.Unmarshal(row[0], &found); err != nil {
		return storedSlotRecord{}, fmt.Errorf("parse the large objects of slot %s: %w", slot, err)
	}
	stored := storedSlotRecord{slot: slot, objects: string(row[0]), HasSlot: string(row[1]) == "t", unusedID: found.UnusedID}
	for _, object := range found.Objects {
		if !strings.HasPrefix(object.Text, slotRecordPrefix) {
			continue
		}
		var record slotRecord
		var generation uint64
		format, fields := slotRecordFormat, []any{&record.fleetID, &record.isReleased, &record.budget.FleetBudget, &record.budget.ConfiguredBudget, &record.budget.Revision}
		if !object.IsLegacy {
			format, fields = format+generationFormat, append(fields, &generation)
		}
		if _, err := fmt.Sscanf(object.Text, format, fields...); err != nil {
			return stored, fmt.Errorf("large object %d is not the record of slot %s (%w): remove it, or choose another origin.postgres.slot", object.ID, slot, err)
		}
		if object.IsOwn && object.IsLegacy {
			stored.legacyID = object.ID
		} else if object.IsOwn {
			stored.ownID = object.ID
		}
		if stored.Text == nil || generation > stored.generation {
			stored.slotRecord, stored.Text, stored.generation, stored.isShared = record, &object.Text, generation, object.IsShared && !object.IsLegacy
		}
	}
	return stored, nil
}

// replaceRecord stores next, and fails if the record has changed since it was loaded.
func (s *storedSlotRecord) replaceRecord(ctx context.Context, conn *pgconn.PgConn, next slotRecord) error {
	if s.ownID == 0 && s.unusedID == 0 {
		return fmt.Errorf("every OID for the record of slot %s is in use: remove the large objects of other roles that start with %q", s.slot, slotRecordPrefix)
	}
	err := s.writeRecord(ctx, conn, next, true)
	if getStatementError(err) != nil {
		err = s.writeRecord(ctx, conn, next, false) // An event trigger may reject the grant. shareOwnObjects reports that.
	}
	if hasCode(err, codeDivisionByZero) {
		err = errors.New("it was changed concurrently")
	}
	if err != nil {
		return fmt.Errorf("write the record of slot %s: %w", s.slot, err)
	}
	return nil
}

// writeRecord sends its transaction at once, so that a paused process holds no lock.
func (s *storedSlotRecord) writeRecord(ctx context.Context, conn *pgconn.PgConn, next slotRecord, isShared bool) error {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	var transaction pgconn.Batch
	addStatement := func(text string, arguments ...string) {
		transaction.ExecParams(text, encodeArguments(arguments...), nil, nil, nil)
	}
	addStatement("SELECT pg_advisory_xact_lock($1)", hashSlotName(s.slot))
	addStatement("SELECT 1 / (("+slotObjectsQuery+") = $2)::int", s.slot, s.objects)
	id, statement := s.ownID, "SELECT lo_put($1, 0, $2)"
	if id == 0 {
		id, statement = s.unusedID, "SELECT lo_from_bytea($1, $2)"
	}
	addStatement(statement, fmt.Sprint(id),
		fmt.Sprintf(slotRecordFormat+generationFormat, next.fleetID, next.isReleased, next.budget.FleetBudget, next.budget.ConfiguredBudget, next.budget.Revision, s.generation+1))
	if isShared && (s.ownID == 0 || !s.isShared) {
		addStatement(buildSharingStatement(fmt.Sprint(id)))
	}
	if s.legacyID != 0 {
		addStatement("SELECT lo_unlink($1)", fmt.Sprint(s.legacyID))
	}
	addStatement(slotRecordQuery, s.slot)
	results, err := conn.ExecBatch(ctx, &transaction).ReadAll()
	if err == nil {
		*s, err = parseSlotRecord(s.slot, results[len(results)-1].Rows[0])
	}
	return err
}
