package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

// batchLockTimeout is short, because a batch holds the locks of many rows while it waits. Its writes then wait alone.
const batchLockTimeout = 5 * time.Millisecond

// batchSettingsQuery takes the lock timeout. A batch runs no trigger, so it can select its plans: one index scan for each write, in their order.
const batchSettingsQuery = `SELECT pg_catalog.set_config('lock_timeout', $1, true),
	pg_catalog.set_config('plan_cache_mode', 'force_generic_plan', true), pg_catalog.set_config('enable_hashjoin', 'off', true), pg_catalog.set_config('enable_mergejoin', 'off', true),
	pg_catalog.set_config('enable_seqscan', 'off', true), pg_catalog.set_config('enable_bitmapscan', 'off', true), pg_catalog.set_config('enable_memoize', 'off', true)`

// batchMessageQuery names the writes of the next change. Inside that statement, a plan that finds its table empty would skip it.
const batchMessageQuery = "SELECT pg_catalog.pg_logical_emit_message(true, $1::pg_catalog.text, $2::pg_catalog.text)"

// errUnbatchable means that a batch has done nothing, and that some of its writes are now known to need their own transactions.
var errUnbatchable = errors.New("some writes cannot be batched")

// batchRules is the rules of a family's table as one connection has read them.
type batchRules struct {
	*mapping.BatchRules
	query writeStatement
	// statements is keyed by the shape of a write, and by whether it may insert.
	statements map[batchStatementKey]*writeStatement
}

type batchStatementKey struct {
	shape     string
	mayInsert bool
}

// loadBatchRules returns the rules that the connection has last read. Each batch checks them.
func (c *writeConnection) loadBatchRules(ctx context.Context, family *mapping.Family) (*batchRules, error) {
	if rules := c.batchRules[family]; rules != nil {
		return rules, nil
	}
	rules := &batchRules{query: writeStatement{Statement: mapping.Statement{Text: family.BuildBatchRulesQuery()}}, statements: map[batchStatementKey]*writeStatement{}}
	text, err := queryText(ctx, c.conn, rules.query.Text)
	if err == nil {
		rules.BatchRules, err = family.ParseBatchRules(text)
	}
	if err != nil {
		return nil, err
	}
	c.batchRules[family] = rules
	return rules, nil
}

// batchRun is the transaction of one batch.
type batchRun struct {
	*writeConnection
	series *batchSeries
	batch  *writeBatch
	token  []byte
	// lockTimeout and serverDeadline are the lowest of the batch's writes.
	lockTimeout    time.Duration
	serverDeadline int64
}

func newBatchRun(c *writeConnection, series *batchSeries, batch *writeBatch, token string) *batchRun {
	r := &batchRun{writeConnection: c, series: series, batch: batch, token: []byte(token), lockTimeout: batchLockTimeout}
	for _, statement := range batch.statements {
		for _, write := range statement.writes {
			r.lockTimeout = min(r.lockTimeout, write.lockTimeout)
			if write.serverDeadline != 0 {
				r.serverDeadline = min(write.serverDeadline, cmp.Or(r.serverDeadline, write.serverDeadline))
			}
		}
	}
	return r
}

// request is a statement with its arguments. handle, unless nil, takes its result.
type request struct {
	*writeStatement
	arguments [][]byte
	handle    func(*pgconn.ResultReader) error
}

// runRequests sends requests in one round trip, and returns the first error.
func (c *writeConnection) runRequests(ctx context.Context, requests []request) error {
	pipeline := c.conn.StartPipeline(ctx)
	for _, request := range requests {
		request.send(pipeline, request.arguments)
	}
	err := pipeline.Sync()
	var firstErr error
	for index := 0; index < len(requests) && err == nil; index++ {
		var result any
		result, err = pipeline.GetResults()
		if rows, isRows := result.(*pgconn.ResultReader); isRows {
			if handle := requests[index].handle; handle != nil {
				firstErr = cmp.Or(firstErr, handle(rows))
			}
			_, err = rows.Close()
		}
	}
	return cmp.Or(pipeline.Close(), err, firstErr)
}

func (c *writeConnection) newRequest(text string, arguments ...[]byte) request {
	if c.fixedStatements[text] == nil {
		c.fixedStatements[text] = &writeStatement{Statement: mapping.Statement{Text: text}}
	}
	return request{writeStatement: c.fixedStatements[text], arguments: arguments}
}

// applyAndCommit calls awaitTurn before it changes a shared row, and before it commits. After an error, the transaction may be open.
func (r *batchRun) applyAndCommit(ctx context.Context, awaitTurn func() error) error {
	changes, checks, err := r.buildRequests(ctx)
	if err != nil {
		return err
	}
	first := append([]request{
		r.newRequest("BEGIN"), r.newRequest(idleTimeoutStatement), r.newRequest(batchSettingsQuery, fmt.Append(nil, r.lockTimeout.Milliseconds())),
	}, slices.Concat(changes[:r.batch.unsharedCount]...)...)
	// The checks follow the changes, which have locked the tables.
	var second []request
	if shared := slices.Concat(changes[r.batch.unsharedCount:]...); len(shared) > 0 {
		second = slices.Concat(shared, checks)
	} else {
		first = append(first, checks...)
	}
	last := []request{
		r.newRequest("SELECT "+r.buildCommitMode()+", "+mapping.BuildDeadlineCheck("$1::pg_catalog.text"), formatDeadline(r.serverDeadline)),
		r.newRequest(fmt.Sprintf(commitLockFormat, "SELECT WHERE false")), r.newRequest("COMMIT"),
	}
	for _, request := range slices.Concat(first, second, last) {
		if err := r.prepareStatement(ctx, request.writeStatement, r.lockTimeout); err != nil {
			return err
		}
	}
	if err = r.runRequests(ctx, first); err == nil {
		err = awaitTurn()
	}
	if err == nil && second != nil {
		err = r.runRequests(ctx, second)
	}
	if err != nil {
		return err
	}
	return r.commit(ctx, last)
}

// buildRequests returns the requests of each of the batch's statements, and the checks of their tables.
func (r *batchRun) buildRequests(ctx context.Context) (changes [][]request, checks []request, _ error) {
	addCheck := func(check request) {
		if !slices.ContainsFunc(checks, func(other request) bool { return other.writeStatement == check.writeStatement }) {
			checks = append(checks, check)
		}
	}
	for _, statement := range r.batch.statements {
		first := statement.writes[0]
		if _, err := r.loadBatchRules(ctx, first.family); err != nil {
			return nil, nil, err
		}
		changes = append(changes, r.buildChange(statement))
		addCheck(r.buildRulesCheck(first.family))
		addCheck(request{writeStatement: &r.getTemplate(first).check, arguments: first.getKeyArguments()})
	}
	return changes, checks, nil
}

func (r *batchRun) buildRulesCheck(family *mapping.Family) request {
	rules := r.batchRules[family]
	return request{writeStatement: &rules.query, handle: func(rows *pgconn.ResultReader) error {
		if rows.NextRow() && string(rows.Values()[0]) == rules.Text && rules.IsAllowed {
			return nil
		}
		delete(r.batchRules, family)
		for _, statement := range r.batch.statements {
			for _, write := range statement.writes {
				write.isBatchable = false
			}
		}
		return errUnbatchable
	}}
}

// buildChange returns a message that names the writes of statement, and then their change.
func (r *batchRun) buildChange(statement *batchStatement) []request {
	first := statement.writes[0]
	rules := r.batchRules[first.family]
	// After its first write, a row exists.
	key := batchStatementKey{first.row.GetShape(), statement.getRank() == 0 && !slices.ContainsFunc(r.series.families, rules.IsReferencing)}
	if rules.statements[key] == nil {
		rules.statements[key] = &writeStatement{Statement: first.family.BuildBatchStatement(first.row, rules.BatchRules, key.mayInsert)}
	}
	arrays, message := make([][]byte, len(first.row.Arguments)), []byte("batch")
	for _, write := range statement.writes {
		for index, argument := range write.row.Arguments {
			arrays[index] = mapping.AppendElement(arrays[index], argument)
		}
		message = strconv.AppendUint(append(message, ' '), write.ID, 10)
	}
	for index := range arrays {
		arrays[index] = append(arrays[index], '}')
	}
	return []request{r.newRequest(batchMessageQuery, r.token, message), {writeStatement: rules.statements[key], arguments: arrays, handle: statement.checkApplied}}
}

// checkApplied takes the numbers of the writes that the statement has applied.
func (s *batchStatement) checkApplied(rows *pgconn.ResultReader) error {
	isApplied := make([]bool, len(s.writes))
	for rows.NextRow() {
		number, _ := strconv.Atoi(string(rows.Values()[0]))
		isApplied[number-1] = true
	}
	if _, err := rows.Close(); err != nil || !slices.Contains(isApplied, false) {
		return err
	}
	for index, write := range s.writes {
		write.isBatchable = isApplied[index]
	}
	return errUnbatchable
}

// commit takes requests that end with COMMIT. It sets IsDurable, unless it returns an error.
func (r *batchRun) commit(ctx context.Context, requests []request) error {
	earlierWarningCount := r.warningCount
	var commitTag pgconn.CommandTag
	requests[len(requests)-1].handle = func(rows *pgconn.ResultReader) (err error) {
		commitTag, err = rows.Close()
		return err
	}
	err := r.runRequests(ctx, requests)
	err = ignoreErrorAfterCommit(commitTag, err)
	for _, statement := range r.batch.statements {
		for _, write := range statement.writes {
			// A cancelled wait for a standby only warns.
			write.IsDurable = err == nil && r.warningCount == earlierWarningCount
		}
	}
	return err
}

// rollBack returns nil if cause has left the connection usable. The batch has then done nothing.
func (r *batchRun) rollBack(ctx context.Context, cause error) error {
	if getStatementError(cause) == nil && !errors.Is(cause, errUnbatchable) && !errors.Is(cause, errEarlierBatch) {
		return cause
	}
	if r.conn.TxStatus() == 'I' {
		return nil
	}
	return r.conn.Exec(ctx, "ROLLBACK").Close()
}
