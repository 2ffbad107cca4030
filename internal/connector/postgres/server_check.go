package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

// minServerVersion is the oldest major version that pgx supports.
const minServerVersion = 15

// walLimitStatement cannot run in a transaction.
const walLimitStatement = "ALTER SYSTEM SET max_slot_wal_keep_size = '10GB'"

const serverQuery = `
SELECT current_setting('wal_level') AS walLevel, current_setting('server_encoding') AS encoding,
	quote_ident(current_user) AS role, quote_ident(session_user) AS loginRole,
	current_setting('max_wal_senders') <> '0' AS hasWALSenders, current_setting('max_slot_wal_keep_size') <> '-1' AS hasWALLimit,
	(SELECT source IN ('client', 'user', 'database user') FROM pg_settings WHERE name = 'default_transaction_read_only') AS overridesReadOnly,
	(SELECT plugin IS DISTINCT FROM 'pgoutput' OR database IS DISTINCT FROM current_database() FROM pg_replication_slots WHERE slot_name = $1) AS isSlotForeign,
	(SELECT count(*) FROM pg_replication_slots WHERE slot_name <> $1) AS otherSlotCount, current_setting('max_replication_slots')::int AS maxSlotCount,
	(SELECT rolname FROM pg_roles WHERE rolname = 'rds_replication') AS replicationRole,
	ARRAY(SELECT oid::regprocedure::text FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND NOT has_function_privilege(oid, 'EXECUTE')
		AND (proname = 'pg_logical_emit_message' AND proargtypes[2] = 'text'::regtype
			OR proname IN ('pg_advisory_lock', 'pg_advisory_unlock', 'pg_advisory_xact_lock', 'pg_try_advisory_xact_lock', 'pg_try_advisory_xact_lock_shared') AND pronargs = 1
			OR proname IN ('pg_create_logical_replication_slot', 'pg_terminate_backend', 'lo_from_bytea', 'lo_get', 'lo_put', 'lo_unlink', 'pg_control_system', 'pg_control_checkpoint', 'pg_control_recovery'))) AS forbiddenFunctions`

type serverFacts struct {
	WALLevel, Encoding string
	// Role needs the privileges, and LoginRole has the settings and needs REPLICATION. They differ under ALTER ROLE ... SET role.
	Role, LoginRole string
	// ReplicationRole, unless empty, is the role through which a managed service allows replication.
	ReplicationRole                  string
	OverridesReadOnly, IsSlotForeign bool
	HasWALSenders, HasWALLimit       bool
	OtherSlotCount, MaxSlotCount     int
	ForbiddenFunctions               []string
}

func getMajorVersion(conn *pgconn.PgConn) (version int) {
	_, _ = fmt.Sscanf(conn.ParameterStatus("server_version"), "%d", &version) // 0 is too old for anything.
	return version
}

// checkServerVersion precedes the queries that an older server would reject with a less clear error.
func checkServerVersion(version int) error {
	if version < minServerVersion {
		return fmt.Errorf("PostgreSQL's major version is %d, expected at least %d: upgrade the server", version, minServerVersion)
	}
	return nil
}

// checkServer returns the problems that concern no particular table.
func checkServer(ctx context.Context, conn *pgconn.PgConn, slot string) (server serverFacts, problems mapping.Problems, _ error) {
	if err := checkServerVersion(getMajorVersion(conn)); err != nil {
		return server, nil, err
	}
	if err := queryObject(ctx, conn, &server, serverQuery, slot); err != nil {
		return server, nil, fmt.Errorf("read the server's settings: %w", err)
	}
	problems.Require(server.WALLevel == "logical", "",
		"wal_level is %s, expected logical: run ALTER SYSTEM SET wal_level = logical, and restart the server", server.WALLevel)
	problems.Require(server.HasWALSenders, "", "max_wal_senders is 0: run ALTER SYSTEM SET max_wal_senders = 10, and restart the server")
	problems.Require(server.Encoding == "UTF8", "", "the database's encoding is %s, expected UTF8", server.Encoding)
	problems.Require(!server.OverridesReadOnly, "",
		"the URL or role %s sets default_transaction_read_only, which would hide a switchover, expected the database's setting", server.LoginRole)
	problems.Require(server.OtherSlotCount < server.MaxSlotCount, "", "all max_replication_slots are in use, expected one to be free")
	problems.Require(!server.IsSlotForeign, "", "slot %s belongs to another database or plugin: choose another origin.postgres.slot", slot)
	for _, function := range server.ForbiddenFunctions {
		problems.Require(false, "GRANT EXECUTE ON FUNCTION pg_catalog."+function+" TO "+server.Role, "role %s may not call %s", server.Role, function)
	}
	if !server.HasWALLimit {
		problems.Add(server.listWALLimitProblems()...)
	}
	return server, problems, nil
}

func (s *serverFacts) listWALLimitProblems() mapping.Problems {
	const description = "max_slot_wal_keep_size is -1, so the slot of a stopped origin would fill the server's disk"
	if s.OtherSlotCount > 0 {
		return mapping.Problems{{
			Description: description + ": choose a limit that also suits the other slots, and run " + walLimitStatement + " and SELECT pg_reload_conf()", IsAdvisory: true,
		}}
	}
	return mapping.Problems{
		{Description: description, Statement: walLimitStatement, IsAdvisory: true},
		{Description: "the new limit needs a reload", Statement: "SELECT pg_catalog.pg_reload_conf()", IsAdvisory: true},
	}
}
