package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/postgres/mapping"
)

const (
	reasonNoChange    = "PostgreSQL committed the write's transaction, but a trigger skipped or undid the write, or a gap followed it"
	reasonOvertaken   = "the delete found no value, but another transaction may have set one"
	reasonUnconfirmed = "PostgreSQL did not confirm the write, or warned at its commit"
)

// transientClasses are the SQLSTATE classes after which the same write may succeed.
var transientClasses = []string{"08", "25", "40", "53", "55", "57", "58"}

// pendingWrite is one transaction: a message that names it, its change, and a check of the table's definition.
type pendingWrite struct {
	origin.Write
	id       uint64
	family   *familyView
	row      *mapping.RowWrite
	template *writeTemplate
	// serverDeadline is Deadline as a value of mapping.ClockExpression, or nil.
	serverDeadline []byte
	// rejection, unless nil, means that the write was not applied.
	rejection *origin.Outcome
	isLocked  bool
	// hasShortTimeout is set if the write waits for locks for only minLockTimeout.
	hasShortTimeout bool
	lockTimeout     time.Duration
	// isInsert is set if the template's probe found no row, and isDuplicate if the insert then violated a unique index.
	isInsert, isDuplicate bool
	// isSkipped is set if the results show that a SET wrote no row, or that a delete left a value.
	isSkipped bool
	// isDurable is set once the commit has returned without a warning. A cancelled wait for a standby only warns.
	isDurable bool
	// The decoder sets existed and hasDecodedValue, and the applier outcome, before any later marker is applied.
	existed atomic.Bool
	// A delete has the snapshot of existed, and a watch that began before it was sent.
	snapshot atomic.Pointer[transactionSnapshot]
	watch    *keyWatch
	// hasNoEffect is set if a delete found no row, and ran no trigger or rule.
	hasNoEffect atomic.Bool
	// hasDecodedValue is set if a change of the transaction gave the key a value, which its invalidation does not show.
	hasDecodedValue atomic.Bool
	outcome         atomic.Pointer[origin.Outcome]
}

// ApplyWrites implements origin.ExternalBackend.
func (b *backend) ApplyWrites(writes []origin.Write) func() []origin.Outcome {
	outcomes, pending := make([]origin.Outcome, len(writes)), make([]*pendingWrite, len(writes))
	s, err := b.awaitSession()
	if err == nil {
		err = s.standbys.checkStandbys() // The writes could commit, but not be acknowledged.
	}
	if err != nil {
		for index := range outcomes {
			outcomes[index] = origin.Outcome{Status: wire.WriteRefused, Reason: err.Error()}
		}
		return func() []origin.Outcome { return outcomes }
	}
	for index, write := range writes {
		pending[index] = &pendingWrite{Write: write}
		if write.IsDelete {
			pending[index].watch = b.watches.addWatch(write.Key)
		}
	}
	err = s.writer.sendWrites(pending)
	if err != nil {
		s.fail(fmt.Errorf("write rows: %w", err))
	}
	return func() []origin.Outcome {
		if err == nil {
			_, err = s.awaitProgress()
		}
		for index, write := range pending {
			s.writer.pending.Delete(write.id)
			if write.IsDelete {
				b.watches.removeWatch(write.watch)
			}
			write.refuseIfOutdated(s.getViews())
			outcomes[index] = write.getOutcome(err == nil)
		}
		return outcomes
	}
}

func (w *pendingWrite) getOutcome(hasEvidence bool) origin.Outcome {
	switch applied := w.outcome.Load(); {
	case w.rejection != nil:
		return *w.rejection
	case !hasEvidence || !w.isDurable:
		return origin.Outcome{Status: wire.WriteUnknown, Reason: reasonUnconfirmed}
	case applied != nil && !w.isSkipped:
		return *applied
	case w.hasNoEffect.Load():
		return origin.Outcome{Status: wire.WriteRefused, Reason: reasonOvertaken}
	default:
		return origin.Outcome{Status: wire.WriteUnknown, Reason: reasonNoChange}
	}
}

// refuseIfOutdated turns an error into a refusal if views, which are from after the write, show that its table was altered.
func (w *pendingWrite) refuseIfOutdated(views familyViews) {
	if w.rejection == nil || w.rejection.Status != wire.WriteInvalid || w.family == nil {
		return
	}
	if view := views[w.family.Settings.GetFamily()]; view == nil || view.Family != w.family.Family {
		w.reject(wire.WriteRefused, fmt.Errorf("%w: %s", errSchemaChanged, w.family.TableName))
	}
}

func (w *pendingWrite) reject(status wire.WriteStatus, cause error) {
	w.rejection = &origin.Outcome{Status: status, Reason: cause.Error()}
}

// parseRow rejects the write, and returns false, if no statement can apply it now.
func (w *pendingWrite) parseRow(views familyViews) bool {
	family, err := views.findReadable(w.Key)
	if err != nil && !errors.Is(err, origin.ErrInvalidKey) {
		w.reject(wire.WriteRefused, err)
		return false
	}
	if err == nil {
		w.family = family
		w.row, err = family.ParseWrite(&w.Write)
	}
	if err != nil {
		w.reject(wire.WriteInvalid, err)
		return false
	}
	return true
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

// probeRow sets isInsert or rejection. The pipeline's only unread result must be that of sendTableLock.
func (w *pendingWrite) probeRow(pipeline *pgconn.Pipeline) error {
	w.template.probe.send(pipeline, w.getKeyArguments())
	pipeline.SendFlushRequest()
	if err := pipeline.Flush(); err != nil {
		return err
	}
	result, err := pipeline.GetResults()
	if plan, isPlan := result.(*pgconn.ResultReader); isPlan {
		_, err = plan.Close()
	}
	if result = nil; err == nil {
		result, err = pipeline.GetResults()
	}
	if rows, isRows := result.(*pgconn.ResultReader); isRows {
		var tag pgconn.CommandTag
		tag, err = rows.Close()
		w.isInsert = tag.RowsAffected() == 0
	}
	return w.recordError(err)
}

func (w *pendingWrite) sendStatements(pipeline *pgconn.Pipeline, token []byte) {
	defer pipeline.SendPipelineSync()
	if w.rejection != nil {
		return
	}
	keyArguments, change := w.getKeyArguments(), &w.template.change
	if w.isInsert {
		change = &w.template.insert
	}
	w.template.message.send(pipeline, append(keyArguments, token, fmt.Appendf(nil, "write %d ", w.id), w.serverDeadline))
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
		w.reject(wire.WriteRefused, fmt.Errorf("%s: %s", w.family.TableName, mapping.RollbackConcurrentInsert))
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
			w.isDurable = *warningCount == earlierWarningCount
			return nil
		case *pgconn.StatementDescription:
		case *pgconn.ResultReader:
			var tag pgconn.CommandTag
			tag, err = result.Close()
			if hasRows := tag.RowsAffected() > 0; index == changeIndex && !w.IsDelete && !hasRows || index == undeletedIndex && w.IsDelete && hasRows {
				w.isSkipped = true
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
		w.reject(wire.WriteInvalid, errors.New(w.family.ExplainUnwrittenKey()))
	case mapping.RollbackEquatedKey, mapping.RollbackChangedIdentity:
		w.reject(wire.WriteInvalid, fmt.Errorf("%s: %s", w.family.TableName, rollback))
	case mapping.RollbackChangedDefinition, mapping.RollbackExpired, mapping.RollbackConcurrentInsert, mapping.RollbackConcurrentDelete:
		w.reject(wire.WriteRefused, fmt.Errorf("%s: %s", w.family.TableName, rollback))
	default:
		w.reject(status, fmt.Errorf("PostgreSQL rejected the write: %s (SQLSTATE %s)", failure.Message, failure.Code))
	}
	return nil
}
