package postgres

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// idleTimeoutStatement has the server end a transaction that awaits its origin, and so release the rows, if that hangs. It exceeds a wait for a marker.
// The server applies it only in a transaction block, after a Sync.
const idleTimeoutStatement = "SET LOCAL idle_in_transaction_session_timeout = '3s'"

// probeRow begins a transaction block, takes the lock of the write's row, and sets isInsert or the outcome. For a conditional
// write, it returns the key's state, unless the write is rejected. The pipeline must have no unread result.
func (w *pendingWrite) probeRow(pipeline *pgconn.Pipeline) (*origin.Write, error) {
	statements := []*writeStatement{&w.template.probe}
	if w.Condition != nil {
		// An unmet condition is an answer, so the table's definition is checked before it.
		statements = []*writeStatement{&w.template.beforeProbe, &w.template.probe, &w.template.afterProbe, &w.template.check}
	}
	pipeline.SendQueryParams("BEGIN", nil, nil, nil, nil)
	pipeline.SendQueryParams(idleTimeoutStatement, nil, nil, nil, nil)
	w.sendTableLock(pipeline)
	for _, statement := range statements {
		statement.send(pipeline, w.getKeyArguments()[:len(statement.Types)])
	}
	pipeline.SendPipelineSync()
	results, err := readThroughSync(pipeline)
	if err != nil {
		return nil, w.recordError(err)
	}
	if results = results[len(results)-len(statements):]; w.Condition == nil {
		w.isInsert = len(results[0].Rows) == 0
		return nil, nil
	}
	return w.checkCondition(results[1].Rows, string(results[2].Rows[0][0]) == "t")
}

// checkCondition takes the locked row, if there is one, and whether a later snapshot has a row.
func (w *pendingWrite) checkCondition(rows [][][]byte, hasLaterRow bool) (_ *origin.Write, err error) {
	state, writerID := origin.Write{IsDelete: true}, uint32(0)
	if len(rows) > 0 {
		if state, writerID, err = w.family.ParseProbedRow(rows[0]); err != nil {
			return nil, err
		}
	} else if w.isInsert = true; hasLaterRow {
		// The lock skips a row that was replaced after its snapshot, so the key may never have been absent.
		w.Reject(wire.WriteRefused, fmt.Errorf("%s: %s", w.family.TableName, mapping.RollbackConcurrentInsert))
		return nil, nil
	}
	// A snapshot lists no subtransaction, so only its xmin shows that one has ended.
	isIncluded := func(seen cdc.Snapshot) bool {
		return transactionID(writerID).precedes(seen.(*observation).snapshot.xmin)
	}
	if w.CheckCondition(&state, isIncluded) && w.isInsert && w.template.insert.Text == "" {
		w.Reject(wire.WriteInvalid, errors.New(w.family.ExplainUnwrittenKey()))
	}
	return &state, nil
}

// readThroughSync flushes pipeline, and returns the results of the statements before its next Sync, or the error of one.
func readThroughSync(pipeline *pgconn.Pipeline) (results []*pgconn.Result, firstErr error) {
	if err := pipeline.Flush(); err != nil {
		return nil, err
	}
	for {
		result, err := pipeline.GetResults()
		switch result := result.(type) {
		case *pgconn.PipelineSync:
			return results, firstErr
		case *pgconn.ResultReader:
			results = append(results, result.Read())
			err = results[len(results)-1].Err
		case nil:
			err = cmp.Or(err, errors.New("the pipeline has no result, expected that of its Sync"))
		}
		if err != nil && getStatementError(err) == nil {
			return nil, err
		}
		firstErr = cmp.Or(firstErr, err)
	}
}
