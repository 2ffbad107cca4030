package postgres

import (
	"context"
	"errors"
)

// resetRoleCondition undoes ALTER ROLE ... SET role for the transaction. It names no column, so it runs before the scan and the select list.
const resetRoleCondition = "(SELECT pg_catalog.set_config('role', 'none', true)) IS NOT NULL"

// activityView is pg_stat_activity as the login sees it. Another role could neither see what the origin's backends wait for nor end them.
const activityView = "(SELECT * FROM pg_catalog.pg_stat_activity WHERE " + resetRoleCondition + ") activity"

// commitLockKeyPrefix, followed by a backend's process ID, is the key of its commit lock. The high 32 bits are "Lode" in ASCII.
const commitLockKeyPrefix = `x'4c6f646500000000'::bigint OPERATOR(pg_catalog.+) `

// commitLockFormat is a write's last statement, and takes a check that returns no row. If the commit can wait
// for a synchronous standby, it takes the backend's commit lock, which the server releases only after that wait.
const commitLockFormat = `SELECT CASE WHEN pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.<>) 'off'
	THEN pg_catalog.pg_advisory_xact_lock(` + commitLockKeyPrefix + `pg_catalog.pg_backend_pid()) END WHERE NOT EXISTS (%s)`

// terminateWritersQuery, followed by a condition, ends the other backends with the caller's application_name, and counts those that had not yet exited.
// A backend that is signalled during its commit skips the wait for a synchronous standby, so the query signals
// only while it holds that backend's commit lock. The writers of earlier releases take none, so
// while there are synchronous standbys it also spares each backend that does not wait for its client.
const terminateWritersQuery = `
SELECT pg_catalog.count(CASE WHEN wait_event = 'SyncRep' THEN true
	WHEN wait_event_type IS DISTINCT FROM 'Client' AND pg_catalog.current_setting('synchronous_standby_names') <> '' THEN true
	WHEN pg_catalog.pg_try_advisory_xact_lock(` + commitLockKeyPrefix + `pid) THEN pg_catalog.pg_terminate_backend(pid) ELSE true END)
FROM ` + activityView + `
WHERE application_name = pg_catalog.current_setting('application_name') AND usename = session_user
	AND datname = pg_catalog.current_database() AND pid <> pg_catalog.pg_backend_pid() AND `

var errEarlierWriter = errors.New("the write connection of an earlier session has not yet exited in PostgreSQL")

// terminateEarlierWriters sets isExclusive once no write of an earlier session can land after one of this session.
func (w *writer) terminateEarlierWriters(ctx context.Context) error {
	if w.isExclusive {
		return nil
	}
	count, err := queryText(ctx, w.conn, terminateWritersQuery+w.label.buildCondition(w.label.epoch+1))
	w.isExclusive = count == "0"
	return err
}
