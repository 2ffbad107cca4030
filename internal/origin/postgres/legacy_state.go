package postgres

import (
	"fmt"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/postgres/mapping"
)

// legacyFingerprintQuery computes the hash of the schema that formats 1 and 2 of the state hold.
// $1 to $4 describe the mappings, $5 is the publication, and $6 lists the types in use.
const legacyFingerprintQuery = `
WITH RECURSIVE mapping AS (
	SELECT name::oid AS id, keys, key_column, value_column
	FROM unnest($1::text[], $2::text[], $3::text[], $4::text[]) AS m(name, keys, key_column, value_column)),
tree(id, link) AS (SELECT id, '' FROM mapping UNION SELECT i.inhrelid, i.xmin::text FROM pg_inherits i JOIN tree ON i.inhparent = id)
SELECT encode(sha256(convert_to(string_agg(fact, ' ' ORDER BY fact COLLATE "C"), 'UTF8')), 'hex') || '/' || coalesce((
	SELECT encode(sha256(string_agg(relfilenode::text, ' ' ORDER BY id)::bytea), 'hex') FROM tree JOIN pg_class c ON c.oid = id), '')
FROM (
	SELECT ROW('mapping', m.*, (SELECT count(*) = 2 FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped AND attgenerated = ''))::text
		FROM mapping m
	UNION ALL SELECT ROW('table', id, link, relnamespace, relname, relreplident, relrowsecurity, relispartition)::text
		FROM tree JOIN pg_class c ON c.oid = id
	UNION ALL SELECT ROW('column', id, attnum, attname, atttypid, atttypmod, attcollation, CASE WHEN attname = key_column THEN (SELECT min(coalesce(
		(SELECT k.oid FROM pg_constraint k WHERE k.conrelid = i.indrelid AND k.conindid = i.indexrelid AND k.contype IN ('p', 'u')), i.indexrelid))
	FROM pg_index i WHERE i.indrelid = a.attrelid AND i.indnkeyatts = 1 AND i.indkey[0] = a.attnum
	AND i.indisunique AND i.indimmediate AND i.indisvalid AND i.indpred IS NULL) END)::text
		FROM mapping JOIN pg_attribute a ON attrelid = id
		WHERE attnum > 0 AND NOT attisdropped AND attgenerated = '' AND (value_column = '' OR attname IN (key_column, value_column))
	UNION ALL SELECT ROW('generated', id, attnum)::text FROM mapping JOIN pg_attribute ON attrelid = id
		WHERE attgenerated <> '' AND NOT attisdropped AND (SELECT to_jsonb(p) ->> 'pubgencols' = 's' FROM pg_publication p WHERE pubname = $5::name)
	UNION ALL SELECT ROW('publication', p.oid, p.xmin, id, (SELECT r.oid FROM pg_publication_rel r WHERE prrelid = id AND prpubid = p.oid))::text
		FROM pg_publication p, mapping WHERE pubname = $5::name
	UNION ALL SELECT ROW('label', oid, xmin, enumlabel)::text FROM pg_enum WHERE enumtypid = ANY ($6::oid[])
	UNION ALL SELECT 'any standby' WHERE strpos(current_setting('synchronous_standby_names'), '*') > 0
	UNION ALL SELECT ROW('money', current_setting('lc_monetary'))::text WHERE 'money'::regtype = ANY ($6::oid[])
	UNION ALL SELECT ROW('field', attrelid, attnum, atttypid)::text
		FROM pg_type t JOIN pg_attribute ON attrelid = t.typrelid WHERE t.oid = ANY ($6::oid[]) AND attnum > 0
) facts(fact)`

// oldestUndecodedQuery returns a transaction ID at or before that of each transaction that is still to be decoded.
const oldestUndecodedQuery = "SELECT catalog_xmin::text::int8 AS oldestID FROM pg_replication_slots WHERE slot_name = $1"

// legacyGeneration is the one generation of all families in formats 1 and 2.
type legacyGeneration struct {
	generation
	// fingerprint is empty if the generation was not readable.
	fingerprint string
}

func (s *state) decodeLegacy(c *wire.Codec, version int) {
	s.legacy = new(legacyGeneration)
	s.legacy.Code(c)
	codePosition(c, &s.cursor.anchor)
	wire.String(c, &s.legacy.fingerprint)
	wire.Bool(c, &s.hasBeenReadable)
	isPartial := false
	if version >= 2 {
		wire.Bool(c, &isPartial)
	}
	if isPartial {
		s.cursor.unapplied = []unappliedTransaction{{position: s.cursor.anchor}}
	}
	s.discardIndex = s.legacy.baseIndex
	s.usedPermitCount = allPermits
}

// convertFamilies returns the families of mappings if they still have the fingerprint, so that an upgrade is no gap.
func (l *legacyGeneration) convertFamilies(s *session, catalog *catalogReader) (families []savedFamily, err error) {
	if _, err := queryText(s.ctx, catalog.conn, "BEGIN ISOLATION LEVEL REPEATABLE READ"); err != nil {
		return nil, err
	}
	defer func() {
		if err == nil {
			_, err = queryText(s.ctx, catalog.conn, "COMMIT")
		}
	}()
	seen, _, err := catalog.observeTables(s.ctx, s.mappings.Load(), nil)
	if err != nil {
		return nil, err
	}
	var slot struct{ OldestID transactionID }
	if err := queryObject(s.ctx, catalog.conn, &slot, oldestUndecodedQuery, s.config.GetSlot()); err != nil {
		return nil, fmt.Errorf("read the slot's catalog_xmin: %w", err)
	}
	var tableIDs, typeIDs []uint32
	var keys, keyColumns, valueColumns []string
	for _, settings := range seen.mappings.families {
		family, _ := mapping.NewFamily(&settings, seen.tables[settings.Table], mapping.Setup{})
		if family == nil || settings.ValueColumn == "" && !settings.HasAllColumns() || settings.HasJSONArrays() || settings.HasRFC3339Times() {
			return nil, nil
		}
		if isAlteredSince(family, slot.OldestID, &seen.snapshot) {
			return nil, nil
		}
		tableIDs, keys = append(tableIDs, family.Table.ID), append(keys, settings.Keys)
		keyColumns, valueColumns = append(keyColumns, settings.KeyColumn), append(valueColumns, settings.ValueColumn)
		for _, used := range family.ListTypes() {
			typeIDs = append(typeIDs, used.ID)
		}
		families = append(families, savedFamily{name: settings.GetFamily(), isReadable: true, generation: l.generation, definition: family.Definition})
	}
	fingerprint, err := queryText(s.ctx, catalog.conn, legacyFingerprintQuery, mapping.FormatNumbers(tableIDs),
		mapping.FormatArray(keys), mapping.FormatArray(keyColumns), mapping.FormatArray(valueColumns), s.config.GetSlot(), mapping.FormatNumbers(typeIDs))
	if err != nil {
		return nil, fmt.Errorf("compare the schema with the stored fingerprint: %w", err)
	}
	if fingerprint != l.fingerprint {
		return nil, nil
	}
	return families, nil
}

// isAlteredSince reports whether a transaction from oldestID on altered a mapped column. The fingerprint does not show a rename that was reverted.
func isAlteredSince(family *mapping.Family, oldestID transactionID, seen *transactionSnapshot) bool {
	return slices.ContainsFunc(family.Fields, func(field mapping.Field) bool {
		return transactionID(field.Version)-oldestID < seen.xmax-oldestID
	})
}
