package postgres

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

// To plan any query of a table, the server inlines the SQL functions in the expressions of its indexes and statistics. It parses
// their bodies with the session's role and search_path, so one that names an object without its schema fails each of the origin's reads.

// expressionTablesQuery lists those of the tables in $1 whose indexes or statistics use a function or operator that is not built in.
const expressionTablesQuery = `
SELECT ARRAY(SELECT DISTINCT table_id::regclass::text FROM (
	SELECT indrelid, 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = ANY ($1::oid[])
	UNION ALL SELECT stxrelid, 'pg_statistic_ext'::regclass, oid FROM pg_statistic_ext WHERE stxrelid = ANY ($1::oid[])
) objects(table_id, class_id, id) WHERE EXISTS (
	SELECT FROM pg_depend WHERE classid = class_id AND objid = id AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass))) AS names`

// getFunctionError returns err if it arose within a function, and is about a name or a privilege. The server then reports a context.
func getFunctionError(err error) *pgconn.PgError {
	if failure := getStatementError(err); failure != nil && failure.Where != "" && hasCode(err, classInvalidName, classAccessRuleViolation) {
		return failure
	}
	return nil
}

// checkPlanner plans a query of each member of table that has such an expression. It skips one that is locked.
func checkPlanner(ctx context.Context, conn *pgconn.PgConn, table *mapping.Table, problems *mapping.Problems) error {
	var found struct{ Names []string }
	if err := queryObject(ctx, conn, &found, expressionTablesQuery, mapping.FormatNumbers(table.ListMemberIDs())); err != nil {
		return err
	}
	for _, name := range found.Names {
		_, err := querySimpleText(ctx, conn, "SELECT set_config('lock_timeout', '25ms', true); EXPLAIN SELECT FROM ONLY "+name)
		if failure := getFunctionError(err); failure != nil {
			problems.Require(false, "", "no query of %s can be planned, because an index or statistics object uses a function that fails for the origin: %s (%s); "+
				"name the schemas in its body, or run ALTER FUNCTION ... SET search_path, and grant the origin's role USAGE on them", name, failure.Message, strings.ReplaceAll(failure.Where, "\n", ", "))
			return nil
		}
		if err != nil && getStatementError(err) == nil {
			return err
		}
	}
	return nil
}
