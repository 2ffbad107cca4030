package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/origin/cdc"
)

const (
	shardLockApplicationName = "lodestar-shard-lock"
	// shardLockKey is "lodestar" in ASCII.
	shardLockKey = "7813574265402581362"
)

// shardLockSettings make the server end the session of a paused origin, which releases its lock.
var shardLockSettings = extendQuerySettings(map[string]string{
	"idle_session_timeout": fmt.Sprint(statementTimeout.Milliseconds()), "statement_timeout": fmt.Sprint(statementTimeout.Milliseconds()), "lock_timeout": "0",
})

// shardLock is an advisory lock of the database that orders the reads of many partitions among its shards. A read
// within a shard's part of the lock table takes it in shared mode. Only the holder of connector.wideReads uses it.
type shardLock struct {
	// conn is nil before the first read, and after a failure.
	conn *pgconn.PgConn
}

// acquireLock takes the current session, which may be nil.
func (l *shardLock) acquireLock(ctx context.Context, s *session, isExclusive bool) (err error) {
	statement := "SELECT pg_advisory_lock_shared(" + shardLockKey + ")"
	if isExclusive {
		statement = "SELECT pg_advisory_lock(" + shardLockKey + ")"
	}
	if l.conn != nil {
		if _, err := queryText(ctx, l.conn, statement); err == nil {
			return nil
		}
		l.disconnect() // The server has usually closed it for its idle time.
	}
	if s == nil {
		return cdc.ErrDisconnected
	}
	if l.conn, err = s.connectToServer(ctx, shardLockApplicationName, shardLockSettings); err != nil {
		return err
	}
	if _, err = queryText(ctx, l.conn, statement); err != nil {
		l.disconnect()
	}
	return err
}

func (l *shardLock) releaseLock() {
	ctx, cancel := context.WithTimeout(context.Background(), cdc.EvidenceTimeout)
	defer cancel()
	if _, err := queryText(ctx, l.conn, "SELECT pg_advisory_unlock_all()"); err != nil {
		l.disconnect()
	}
}

func (l *shardLock) disconnect() {
	if l.conn != nil {
		closeConnection(l.conn)
		l.conn = nil
	}
}
