package postgres

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
)

const (
	visibilityPollInterval = time.Millisecond
	// lockCheckDelay is how long a commit may stay invisible before pg_locks, which is costly, is read.
	lockCheckDelay = 50 * time.Millisecond
)

// catalogStatement returns a snapshot, and the fingerprint as of that snapshot.
const catalogStatement = "SELECT pg_current_snapshot(), (" + fingerprintQuery + ")"

// schemaLockQuery reports whether a transaction in $1 holds a lock that only DDL takes.
const schemaLockQuery = `
WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
SELECT EXISTS (SELECT FROM locks own JOIN locks held USING (virtualtransaction)
	WHERE own.transactionid = ANY ($1::xid[]) AND own.mode = 'ExclusiveLock' AND held.locktype IN ('relation', 'object')
	AND held.mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock'))`

// catalogCheck is the applier's connection. A transaction can change a row and then, by
// DDL that is not decoded, change it again. Its decoded values are therefore published
// only once the catalogs are known to be the same after it.
type catalogCheck struct {
	conn      *pgconn.PgConn
	statement *pgconn.StatementDescription
}

// loadFingerprintAfter returns a fingerprint that includes any DDL of the committed transactions ids.
// It does not wait long for one without DDL, which a synchronous standby can keep invisible.
func (s *session) loadFingerprintAfter(ids []transactionID) (string, error) {
	snapshot, fingerprint, err := s.loadCatalogState()
	if ids = slices.DeleteFunc(ids, snapshot.isVisible); err != nil || len(ids) == 0 {
		return fingerprint, err
	}
	if err := s.awaitSchemaChanges(ids); err != nil {
		return "", err
	}
	_, fingerprint, err = s.loadCatalogState()
	return fingerprint, err
}

func (s *session) loadCatalogState() (_ transactionSnapshot, fingerprint string, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, statementTimeout)
	defer cancel()
	check := &s.catalogCheck
	if check.statement == nil {
		if check.statement, err = check.conn.Prepare(ctx, "catalogs", catalogStatement, nil); err != nil {
			return transactionSnapshot{}, "", err
		}
	}
	result := check.conn.ExecPrepared(ctx, check.statement.Name, encodeArguments(s.schema.fingerprintArguments), nil, nil).Read()
	if result.Err != nil {
		return transactionSnapshot{}, "", fmt.Errorf("compute the schema's fingerprint: %w", result.Err)
	}
	snapshot, err := parseSnapshot(string(result.Rows[0][0]))
	return snapshot, string(result.Rows[0][1]), err
}

// awaitSchemaChanges returns once each of ids is visible or has no DDL. A transaction releases its locks after it becomes visible.
func (s *session) awaitSchemaChanges(ids []transactionID) error {
	for lockCheckAt := time.Now().Add(lockCheckDelay); len(ids) > 0; {
		if err := clock.Sleep(s.ctx, visibilityPollInterval); err != nil {
			return err
		}
		if time.Now().After(lockCheckAt) {
			if isLocked, err := queryText(s.ctx, s.catalogCheck.conn, schemaLockQuery, formatIDs(ids)); err != nil || isLocked == "f" {
				return err
			}
			lockCheckAt = time.Now().Add(lockCheckDelay)
		}
		text, err := queryText(s.ctx, s.catalogCheck.conn, "SELECT pg_current_snapshot()")
		if err != nil {
			return err
		}
		snapshot, err := parseSnapshot(text)
		if err != nil {
			return err
		}
		ids = slices.DeleteFunc(ids, snapshot.isVisible)
	}
	return nil
}

func formatIDs(ids []transactionID) string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = fmt.Sprint(id)
	}
	return formatArray(texts)
}
