package postgres

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
)

// fingerprintQuery hashes everything in the catalogs that can change a key's value,
// or hide a change from the slot, without a decoded change. It takes no table lock.
//
// Where a change and its reversal between two markers would lose changes, the row's
// xmin or OID is included. After a slash follows a hash of the tables' files, which a
// rewrite or a TRUNCATE of a partition replaces.
//
// $1 to $4 are the fields of config.Postgres.Tables, $5 is the publication, and $6 lists the types in use.
const fingerprintQuery = `
WITH RECURSIVE mapping AS (
	SELECT to_regclass(name)::oid AS id, keys, key_column, value_column
	FROM unnest($1::text[], $2::text[], $3::text[], $4::text[]) AS m(name, keys, key_column, value_column)),
tree(id, link) AS (SELECT id, '' FROM mapping UNION SELECT i.inhrelid, i.xmin::text FROM pg_inherits i JOIN tree ON i.inhparent = id)
SELECT encode(sha256(convert_to(string_agg(fact, ' ' ORDER BY fact COLLATE "C"), 'UTF8')), 'hex') || '/' || coalesce((
	SELECT encode(sha256(string_agg(relfilenode::text, ' ' ORDER BY id)::bytea), 'hex') FROM tree JOIN pg_class c ON c.oid = id), '')
FROM (
	SELECT ROW('mapping', m.*, (SELECT count(*) = 2 FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped AND attgenerated = ''))::text
		FROM mapping m
	UNION ALL SELECT ROW('table', id, link, relnamespace, relname, relreplident, relrowsecurity, relispartition)::text
		FROM tree JOIN pg_class c ON c.oid = id
	UNION ALL SELECT ROW('column', id, attnum, attname, atttypid, atttypmod, attcollation, CASE WHEN attname = key_column THEN ` + uniqueIndexID + ` END)::text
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

// With a query for types between them, these define used: those types, and the ones that they are built from.
const (
	typeClosureHead = "WITH RECURSIVE used(id) AS ("
	typeClosureTail = `
	UNION SELECT part FROM used JOIN pg_type t ON t.oid = id, LATERAL (
		SELECT t.typelem UNION ALL SELECT t.typbasetype
		UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
		UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts(part))`
)

const typeClosureQuery = typeClosureHead + "SELECT unnest($1::oid[])" + typeClosureTail + " SELECT array_agg(id) FROM used WHERE id <> 0"

// hasSameDefinitions reports whether two fingerprints differ at most in the tables' files.
func hasSameDefinitions(first, second string) bool {
	definitions, _, _ := strings.Cut(first, "/")
	return strings.HasPrefix(second, definitions+"/")
}

func (s *schema) loadFingerprint(ctx context.Context, conn *pgconn.PgConn, settings *config.Postgres) error {
	var names, keys, keyColumns, valueColumns, types []string
	for index, table := range settings.Tables {
		names, keys = append(names, table.Table), append(keys, table.Keys)
		keyColumns, valueColumns = append(keyColumns, table.KeyColumn), append(valueColumns, table.ValueColumn)
		for _, current := range s.ordered[index].columns {
			types = append(types, fmt.Sprint(current.Type))
		}
	}
	closure, err := queryText(ctx, conn, typeClosureQuery, formatArray(types))
	if err != nil {
		return err
	}
	s.fingerprintArguments = []string{formatArray(names), formatArray(keys), formatArray(keyColumns), formatArray(valueColumns), settings.GetSlot(), closure}
	s.fingerprint, err = queryText(ctx, conn, fingerprintQuery, s.fingerprintArguments...)
	return err
}
