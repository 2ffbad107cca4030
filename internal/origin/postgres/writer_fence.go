package postgres

import (
	"context"
	"errors"
)

// activityView is pg_stat_activity as the login sees it. Under ALTER ROLE ... SET role, the origin could neither see what its backends
// wait for nor end them. The condition names no column, so it runs before the scan, and resets the role for the transaction.
const activityView = `(SELECT * FROM pg_catalog.pg_stat_activity WHERE (SELECT pg_catalog.set_config('role', 'none', true)) IS NOT NULL) activity`

// terminateWritersQuery ends the other backends with the caller's application_name, and counts those that had not yet
// exited. It spares one that waits for a synchronous standby, because ending it would make its commit visible.
const terminateWritersQuery = `
SELECT pg_catalog.count(CASE WHEN wait_event = 'SyncRep' THEN true ELSE pg_catalog.pg_terminate_backend(pid) END) FROM ` + activityView + `
WHERE application_name = pg_catalog.current_setting('application_name') AND usename = session_user
	AND datname = pg_catalog.current_database() AND pid <> pg_catalog.pg_backend_pid()`

var errEarlierWriter = errors.New("the write connection of an earlier session has not yet exited in PostgreSQL")

// terminateEarlierWriters sets isExclusive once no write of an earlier session can land after one of this session.
func (w *writer) terminateEarlierWriters(ctx context.Context) error {
	if w.isExclusive {
		return nil
	}
	count, err := queryText(ctx, w.conn, terminateWritersQuery)
	w.isExclusive = count == "0"
	return err
}
