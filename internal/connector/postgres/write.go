package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// transientClasses are the SQLSTATE classes after which the same write may succeed.
var transientClasses = []string{"08", "25", "40", "53", "55", "57", "58"}

// pendingWrite is one transaction: a message that names it, its change, and a check of the table's definition.
type pendingWrite struct {
	*cdc.Write
	family   *mapping.Family
	row      *mapping.RowWrite
	template *writeTemplate
	// serverDeadline is Deadline as a value of mapping.ClockExpression, or 0.
	serverDeadline int64
	// isBatchable is cleared once a batch has not applied the write.
	isBatchable bool
	// batchLockCount is mapping.BatchRules.LockCount.
	batchLockCount int
	rowID          string
	isLocked       bool
	// hasShortTimeout is set if the write waits for locks for only minLockTimeout.
	hasShortTimeout bool
	lockTimeout     time.Duration
	// isInsert is set if the template's probe found no row, and isDuplicate if the insert then violated a unique index.
	isInsert, isDuplicate bool
}

// SendWrites implements cdc.Writer.
func (s *session) SendWrites(writes []*cdc.Write) error {
	if err := s.standbys.checkStandbys(); err != nil {
		for _, write := range writes {
			write.Reject(wire.WriteRefused, err) // It could commit, but not be acknowledged.
		}
		return nil
	}
	pending := make([]*pendingWrite, len(writes))
	for index, write := range writes {
		pending[index] = &pendingWrite{Write: write, family: getMapping(write.Family)}
	}
	parseRows(pending)
	return s.writer.sendWrites(pending)
}

// formatDeadline returns the argument of mapping.BuildDeadlineCheck.
func formatDeadline(serverDeadline int64) []byte {
	if serverDeadline == 0 {
		return nil
	}
	return strconv.AppendInt(nil, serverDeadline, 10)
}

// parseRows rejects the writes that no statement can apply. The server is idle meanwhile, so a large group uses several cores.
func parseRows(writes []*pendingWrite) {
	var parsing sync.WaitGroup
	for part := range slices.Chunk(writes, origin.MinTakenWrites) {
		parsing.Go(func() {
			for _, w := range part {
				var err error
				if w.row, err = w.family.ParseWrite(&w.Write.Write); err != nil {
					w.Reject(wire.WriteInvalid, err)
				} else {
					w.rowID = w.buildRowID()
				}
			}
		})
	}
	parsing.Wait()
}

func (w *pendingWrite) getKeyArguments() [][]byte {
	return slices.Clip(w.row.Arguments[:len(w.family.GetKeyFields())])
}

// sendTableLock begins the write's transaction with its strongest lock on the table, because an upgrade could deadlock with a migration.
// Parsing this statement takes that lock. LOCK TABLE would need a transaction block, and a privilege on the whole table.
// A partition is locked only when a statement is planned for its key. Either request has one result.
func (w *pendingWrite) sendTableLock(pipeline *pgconn.Pipeline) {
	if len(w.family.Table.Members) > 1 {
		pipeline.SendQueryParams("EXPLAIN "+w.template.change.Text, w.row.Arguments, w.template.change.Types, nil, nil)
		return
	}
	pipeline.SendPrepare("", "EXPLAIN DELETE FROM "+w.family.TableName, nil)
}

func (w *pendingWrite) sendStatements(pipeline *pgconn.Pipeline, token []byte) {
	defer pipeline.SendPipelineSync()
	if w.IsRejected() || w.IsUnmet() {
		return
	}
	keyArguments, change := w.getKeyArguments(), &w.template.change
	if w.isInsert {
		change = &w.template.insert
	}
	w.template.message.send(pipeline, append(keyArguments, token, fmt.Appendf(nil, "write %d ", w.ID), formatDeadline(w.serverDeadline)))
	change.send(pipeline, w.row.Arguments)
	if w.IsDelete {
		w.template.undeleted.send(pipeline, keyArguments)
	}
	w.template.check.send(pipeline, keyArguments)
}

// refuseIfInserted turns the error of a duplicate into a refusal unless its key still has no row. It is for the duplicates whose index does not tell.
func (w *pendingWrite) refuseIfInserted(ctx context.Context, conn *pgconn.PgConn) error {
	if !w.isDuplicate {
		return nil
	}
	result := conn.ExecParams(ctx, w.template.probe.Text, w.getKeyArguments(), w.template.probe.Types, nil, nil).Read()
	if result.CommandTag.RowsAffected() > 0 {
		w.Reject(wire.WriteRefused, fmt.Errorf("%s: %s", w.family.TableName, mapping.RollbackConcurrentInsert))
	}
	return w.recordError(result.Err)
}

// readResults reads through the end of the write's transaction. Reading raises warningCount.
func (w *pendingWrite) readResults(pipeline *pgconn.Pipeline, warningCount *int) error {
	const changeIndex, undeletedIndex = 1, 2
	index := 0
	if w.template.probe.Text == "" {
		index-- // The result of sendTableLock is still unread.
	}
	for ; ; index++ {
		earlierWarningCount := *warningCount
		result, err := pipeline.GetResults()
		switch result := result.(type) {
		case *pgconn.PipelineSync:
			if w.template.probe.Text != "" {
				err = readCommitResult(pipeline)
			}
			// A cancelled wait for a standby only warns.
			w.IsDurable = *warningCount == earlierWarningCount
			return w.recordError(err)
		case *pgconn.StatementDescription:
		case *pgconn.ResultReader:
			var tag pgconn.CommandTag
			tag, err = result.Close()
			if hasRows := tag.RowsAffected() > 0; index == changeIndex && !w.IsDelete && !hasRows || index == undeletedIndex && w.IsDelete && hasRows {
				w.IsSkipped = true
			}
		default:
			if err == nil {
				return fmt.Errorf("result is %T, expected that of a write", result)
			}
		}
		if err := w.recordError(err); err != nil {
			return err
		}
	}
}

// readCommitResult reads through the Sync of the COMMIT that ends a transaction block.
func readCommitResult(pipeline *pgconn.Pipeline) error {
	results, err := readThroughSync(pipeline)
	if len(results) == 0 {
		return err
	}
	return ignoreErrorAfterCommit(results[0].CommandTag, err)
}

// ignoreErrorAfterCommit returns nil for a statement error that has followed a successful COMMIT, whose result is commitTag.
// A cancel request stays pending during a commit, and raises its error if the server then logs the statement's duration.
func ignoreErrorAfterCommit(commitTag pgconn.CommandTag, err error) error {
	if commitTag.String() == "COMMIT" && getStatementError(err) != nil {
		return nil
	}
	return err
}

// recordError rejects the write if the server rejected its statement, and returns any other error.
func (w *pendingWrite) recordError(err error) error {
	failure := getStatementError(err)
	if failure == nil {
		return err
	}
	status := wire.WriteInvalid
	if hasCode(err, transientClasses...) {
		status = wire.WriteRefused
	}
	w.isLocked, w.isDuplicate = failure.Code == codeLockNotAvailable, w.isInsert && failure.Code == codeUniqueViolation
	rollback := mapping.FindRollback(failure.Code, failure.Message)
	// An error from a trigger's statement has a context.
	if w.isDuplicate && failure.Where == "" && w.family.IsDuplicateOfKey(failure.ConstraintName) {
		rollback, w.isDuplicate = mapping.RollbackConcurrentInsert, false
	}
	switch rollback {
	case mapping.RollbackMissingRow:
		w.Reject(wire.WriteInvalid, errors.New(w.family.ExplainUnwrittenKey()))
	case mapping.RollbackEquatedKey, mapping.RollbackChangedIdentity, mapping.RollbackExcludedRow, mapping.RollbackLeftFilter:
		w.Reject(wire.WriteInvalid, fmt.Errorf("%s: %s", w.family.TableName, rollback))
	case mapping.RollbackChangedDefinition, mapping.RollbackExpired, mapping.RollbackConcurrentInsert, mapping.RollbackConcurrentDelete:
		w.Reject(wire.WriteRefused, fmt.Errorf("%s: %s", w.family.TableName, rollback))
	default:
		w.Reject(status, fmt.Errorf("PostgreSQL rejected the write: %s (SQLSTATE %s)", failure.Message, failure.Code))
	}
	return nil
}
