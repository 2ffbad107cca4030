package postgres

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

// pg_dump reads every large object of the database, and fails for one that its role may not read. Lodestar's hold no secret, so every role may.

// isSharedObject is a condition on a row of pg_largeobject_metadata.
const isSharedObject = `EXISTS (SELECT FROM aclexplode(lomacl) WHERE grantee = 0 AND privilege_type = 'SELECT')`

// unsharedObjectsQuery reads the start of each of the role's large objects, and no other, which would be an error.
const unsharedObjectsQuery = `
WITH owned AS MATERIALIZED (
	SELECT oid FROM pg_largeobject_metadata WHERE lomowner = (SELECT oid FROM pg_roles WHERE rolname = current_user) AND NOT ` + isSharedObject + `)
SELECT string_agg(oid::text, ', ') FROM owned WHERE encode(lo_get(oid, 0, 64), 'escape') ^@ ANY (ARRAY['` + slotRecordPrefix + `', '` + recordPrefix + `'])`

// restoredOwnersQuery lists the other roles that own an unshared object at the OID of the slot $1's first record, as after
// pg_restore --no-owner --no-acl. The origin's role can neither read nor share their objects.
const restoredOwnersQuery = `SELECT array_agg(DISTINCT lomowner) FROM generate_series(0, 1) AS number, ` + slotObjectJoins + `
WHERE oid IS NOT NULL AND pg_get_userbyid(lomowner) <> current_user AND NOT ` + isSharedObject

// shareRestoredFormat takes those roles. It runs as one of them, and shares only the objects that start like a record.
const shareRestoredFormat = `DO $$DECLARE id oid; BEGIN FOR id IN SELECT oid FROM pg_largeobject_metadata WHERE lomowner = ANY ('%s') AND NOT ` + isSharedObject +
	` LOOP IF encode(lo_get(id, 0, 64), 'escape') ^@ ANY (ARRAY['` + slotRecordPrefix + `', '` + recordPrefix + `'])` +
	` THEN EXECUTE 'GRANT SELECT ON LARGE OBJECT ' || id || ' TO PUBLIC'; END IF; END LOOP; END$$`

func checkRestoredObjects(ctx context.Context, conn *pgconn.PgConn, slot string, problems *mapping.Problems) error {
	owners, err := queryText(ctx, conn, restoredOwnersQuery, slot)
	if err != nil {
		return fmt.Errorf("look up the records of slot %s: %w", slot, err)
	}
	if owners != "" {
		problems.Add(mapping.Problem{
			Description: "Lodestar's large objects have another owner and no grant, as after a restore without privileges, so pg_dump fails for other roles",
			Statement:   fmt.Sprintf(shareRestoredFormat, owners), IsAdvisory: true,
		})
	}
	return nil
}

func buildSharingStatement(ids string) string {
	return "GRANT SELECT ON LARGE OBJECT " + ids + " TO PUBLIC"
}

// shareOwnObjects lets every role read the role's records, also those of earlier releases. A failure is only a warning, because no read depends on it.
func shareOwnObjects(ctx context.Context, conn *pgconn.PgConn, logger *slog.Logger) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	// A role that the application uses too can own millions of objects.
	results, err := conn.Exec(ctx, fmt.Sprintf("SET LOCAL statement_timeout = %d; %s", statementTimeout.Milliseconds()/2, unsharedObjectsQuery)).ReadAll()
	if err == nil && results[1].Rows[0][0] != nil {
		_, err = queryText(ctx, conn, buildSharingStatement(string(results[1].Rows[0][0])))
	}
	if err != nil {
		logger.Warn(`pg_dump fails for other roles until SELECT on the large objects that start with "lodestar" is granted to PUBLIC`, "error", err)
	}
}
