package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/origin/cdc"
)

// An origin ends the backends of its predecessors, and never those of a successor (I6, I10). Their application_name says whose slot they serve.
// An advisory lock says under which epoch: its key is the epoch, followed by the backend's process ID XOR the log's tag.
// A backend without that lock counts as of epoch 0. It is of an earlier release or log, or has not been used yet.

// epochLabel is what the backends of one session or export hold.
type epochLabel struct{ logTag, epoch uint32 }

func newEpochLabel(epoch cdc.Epoch) epochLabel {
	return epochLabel{logTag: uint32(epoch.LogID ^ epoch.LogID>>32), epoch: uint32(epoch.Number)}
}

// getMask is not 0, because the key of a commit lock ends with the plain process ID.
func (l epochLabel) getMask() int64 { return int64(l.logTag) | 1<<31 }

// buildLockExpression returns the expression that labels the backend which evaluates it.
func (l epochLabel) buildLockExpression() string {
	return fmt.Sprintf("pg_catalog.pg_advisory_lock(%d::bigint OPERATOR(pg_catalog.#) pg_catalog.pg_backend_pid())", int64(l.epoch)<<32|l.getMask())
}

// buildCondition returns a condition on activityView that excludes the backends from firstSparedEpoch on.
func (l epochLabel) buildCondition(firstSparedEpoch uint32) string {
	return fmt.Sprintf(`NOT EXISTS (SELECT FROM pg_catalog.pg_locks label WHERE label.pid = activity.pid AND label.locktype = 'advisory'
		AND label.objid::bigint = activity.pid # %d::bigint AND label.classid::bigint >= %d)`, l.getMask(), firstSparedEpoch)
}

// terminateBackends ends the origin's other backends that meet condition, in which $1 is name, and waits until they have exited.
// It is not for writers: ending one that waits for a synchronous standby would make its commit visible.
func (s *session) terminateBackends(conn *pgconn.PgConn, condition, name string) error {
	const query = "SELECT count(pg_terminate_backend(pid)) FROM " + activityView + " WHERE usename = session_user AND datname = current_database() AND pid <> pg_backend_pid() AND "
	if err := pollUntilZero(s.ctx, conn, query+"("+condition+")", name); err != nil {
		return fmt.Errorf("terminate the backends of an earlier session: %w", err)
	}
	return nil
}

// terminateEarlierBackends returns once no query of a lost connection, or of a killed or superseded origin, is still to run.
// It spares the sessions from firstSparedEpoch on, and the exports of the session's epoch, whose permits outlast sessions.
func (s *session) terminateEarlierBackends(conn *pgconn.PgConn, firstSparedEpoch uint32) error {
	// The name of a slot needs no escapes.
	return s.terminateBackends(conn, fmt.Sprintf("application_name = $1 AND %s OR application_name = '%s' AND %s",
		s.label.buildCondition(firstSparedEpoch), s.getExportName(), s.label.buildCondition(s.label.epoch)), s.getApplicationName())
}

// labelConnection does nothing on an inactive replica.
func (s *session) labelConnection(ctx context.Context, conn *pgconn.PgConn) error {
	if !s.isActive() {
		return nil
	}
	_, err := querySimpleText(ctx, conn, "SELECT "+s.label.buildLockExpression())
	return err
}
