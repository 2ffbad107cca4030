package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
)

// A statement that waits for a table's lock blocks every later query of the table, so its lock_timeout starts short,
// and doubles with each attempt. The last exceeds the default deadlock_timeout, after which the server cancels an autovacuum.
const (
	minSetupLockTimeout = 50 * time.Millisecond
	maxSetupLockTimeout = 1600 * time.Millisecond
	setupRetryDelay     = 250 * time.Millisecond
)

// blockingCheckInterval is a tenth of the default deadlock_timeout.
const blockingCheckInterval = 100 * time.Millisecond

// cancelBlockerQuery cancels the statement of backend $1 if another waits for it to release a table's lock.
const cancelBlockerQuery = `SELECT pg_cancel_backend($1::int) WHERE EXISTS (
	SELECT FROM pg_locks WHERE CASE WHEN locktype = 'relation' AND NOT granted THEN $1::int = ANY (pg_blocking_pids(pid)) END)`

var errBlockedSession = errors.New("canceled to avoid a deadlock, because another session waited for the table's lock; it can leave an invalid index")

// ApplyStatements runs the statements of problems in their order, as the role of adminURL, or of settings if that is empty.
// Each has its own transaction, so the set-up never holds one table's lock while it waits for another's.
func ApplyStatements(ctx context.Context, settings *config.Postgres, adminURL string, problems mapping.Problems) error {
	if adminURL != "" {
		settings = &config.Postgres{URL: adminURL}
	}
	problems = problems.OmitNotes()
	for _, problem := range problems {
		switch {
		case problem.Statement == "":
			return fmt.Errorf("%s; no statement was run", problem.Description)
		case problem.IsManual:
			return fmt.Errorf("%s; only you can accept the cost of %s, so no statement was run: run the statements in their order yourself", problem.Description, problem.Statement)
		}
	}
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, querySettings)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	var failures error
	for _, problem := range problems {
		if problem.IsConcurrent {
			err = runConcurrentStatement(ctx, settings, conn, problem.Statement)
		} else {
			err = runSetupStatement(ctx, conn, &problem)
		}
		if err != nil {
			if failures = errors.Join(failures, fmt.Errorf("%s: %w", problem.Statement, err)); !problem.IsAdvisory || problem.IsPrerequisite {
				return fmt.Errorf("%w; no later statement was run, and a repeated set-up continues here", failures)
			}
		}
	}
	if failures != nil {
		return fmt.Errorf("%w; every other statement was applied; on a managed service, change a server setting in its console", failures)
	}
	return nil
}

// runConcurrentStatement has no timeout: statement reads a table, and waits for every older transaction. It holds a lock meanwhile, and the
// server would abort such a transaction that requests that too, as for ANALYZE. A second connection therefore cancels statement first.
func runConcurrentStatement(ctx context.Context, settings *config.Postgres, conn *pgconn.PgConn, statement string) error {
	processID, err := queryText(ctx, conn, "SELECT pg_backend_pid() FROM set_config('lock_timeout', '0', false)")
	if err != nil {
		return err
	}
	monitor, err := connectToPrimary(ctx, settings, setupApplicationName, querySettings)
	if err != nil {
		return err
	}
	defer closeConnection(monitor)
	result := make(chan error, 1)
	go func() { result <- conn.Exec(ctx, statement).Close() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(blockingCheckInterval):
		}
		isCanceled, monitorErr := queryText(ctx, monitor, cancelBlockerQuery, processID)
		if isCanceled == "t" {
			monitorErr = errBlockedSession
		}
		if monitorErr != nil {
			if err := <-result; err != nil {
				return errors.Join(err, monitorErr)
			}
			return nil
		}
	}
}

func runSetupStatement(ctx context.Context, conn *pgconn.PgConn, problem *mapping.Problem) error {
	for timeout := minSetupLockTimeout; ; timeout *= 2 {
		if _, err := queryText(ctx, conn, fmt.Sprint("SET lock_timeout = ", timeout.Milliseconds())); err != nil {
			return err
		}
		if _, err := queryText(ctx, conn, problem.Statement); !hasCode(err, codeLockNotAvailable) || timeout >= maxSetupLockTimeout {
			return err
		}
		if err := clock.Sleep(ctx, setupRetryDelay); err != nil {
			return err
		}
	}
}
