package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// rowSettings are for each connection that reads mapped tables. Without sorts, a query needs the key's index. One that waits
// for its table's lock delays the other families' keys in its batch, and holds permits of the present budget and process (I6).
// With the default costs, the planner prefers a partial key index to any other. A generic plan would lock every partition.
var rowSettings = extendQuerySettings(map[string]string{
	"lock_timeout": "25ms", "enable_sort": "off", "enable_incremental_sort": "off",
	"plan_cache_mode": "force_custom_plan", "random_page_cost": "4", "cpu_operator_cost": "0.0025",
})

var readSettings = mergeSettings(map[string]string{"statement_timeout": "1500ms"}, rowSettings)

// failureRetention is how long the origin's status shows a failed statement.
const failureRetention = 2 * time.Second

// reader implements cdc.Reader.
type reader struct {
	session *session
	catalog *catalogReader
	backend readBackend
	// hasShortTimeout is set while lock_timeout is minLockTimeout.
	hasShortTimeout bool
	// unlockedConditions is keyed by the families' names.
	unlockedConditions map[string]unlockedCondition
}

// classifyError returns a *cdc.QueryError if err, from a statement on the table of f, leaves the connection usable. Otherwise it returns err.
func classifyError(f *mapping.Family, err error) error {
	if getStatementError(err) == nil && !errors.Is(err, cdc.ErrSchemaChanged) {
		return err
	}
	if failure := getFunctionError(err); failure != nil {
		return &cdc.QueryError{Err: fmt.Errorf("%w, in %s; see lodestar postgres-setup", err, failure.Where), Retention: failureRetention}
	}
	return buildQueryError(f, err)
}

func buildQueryError(f *mapping.Family, err error) *cdc.QueryError {
	failure := &cdc.QueryError{Err: err, IsLocked: hasCode(err, codeLockNotAvailable)}
	failure.IsPartial = failure.IsLocked && len(f.Table.Members) > 1
	if failure.IsLocked || hasCode(err, codeInsufficientPrivilege) {
		failure.Retention = failureRetention
	}
	return failure
}

// selectLockTimeout returns an error that ends the session.
func (r *reader) selectLockTimeout(isShort bool) error {
	if isShort == r.hasShortTimeout {
		return nil
	}
	statement := "RESET lock_timeout"
	if r.hasShortTimeout = isShort; isShort {
		statement = buildLockTimeoutStatement(minLockTimeout)
	}
	_, err := queryText(r.session.ctx, r.catalog.conn, statement)
	return err
}

// ReadKeys implements cdc.Reader. Its snapshot is nil if no key has a row.
func (r *reader) ReadKeys(query cdc.KeyQuery, visit func(origin.Write)) (_ cdc.Snapshot, err error) {
	defer r.recoverConnection(&err)
	if err := r.selectLockTimeout(query.IsRetry); err != nil {
		return nil, err
	}
	f := getMapping(query.Family)
	release, err := r.session.reserveLocks(r.session.ctx, f, f.LockCounts.Key)
	if err != nil {
		return nil, err
	}
	defer release()
	ctx, cancel := context.WithTimeout(r.session.ctx, statementTimeout)
	defer cancel()
	var lookup mapping.Statement
	switch {
	case query.IsRetry:
		lookup = f.BuildUnlockedLookup(query.Keys, query.MaxRowCount)
	case f.LockCounts.Table > r.session.getLockShare(f):
		lookup = f.BuildPrunedLookup(query.Keys, query.MaxRowCount)
	case f.IsList():
		lookup = f.BuildListLookup(query.Keys, query.MaxRowCount)
	default:
		lookup = f.BuildLookup(query.Keys)
	}
	snapshot, err := r.catalog.queryRowsInSnapshot(ctx, f, lookup, func(texts [][]byte) { visit(f.BuildWrite(texts)) })
	if snapshot == nil {
		return nil, classifyError(f, err)
	}
	return snapshot, classifyError(f, err)
}

// CountPageOverhead implements cdc.Reader.
func (r *reader) CountPageOverhead(family *cdc.Family, lastKey []string) (_ int, err error) {
	defer r.recoverConnection(&err)
	if err := r.selectLockTimeout(false); err != nil {
		return 0, err
	}
	f := getMapping(family)
	release, err := r.session.reserveLocks(r.session.ctx, f, f.LockCounts.Table)
	if err != nil {
		return 0, err
	}
	defer release()
	overhead, err := r.catalog.countPageOverhead(r.session.ctx, f, lastKey)
	return overhead, classifyError(f, err)
}

// ReadPage implements cdc.Reader.
func (r *reader) ReadPage(query cdc.PageQuery, visit func(origin.Write) bool) (_ []string, err error) {
	defer r.recoverConnection(&err)
	f := getMapping(query.Family)
	release, err := r.session.reserveLocks(r.session.ctx, f, f.LockCounts.Table)
	if err != nil {
		return nil, err
	}
	defer release()
	ctx, cancel := context.WithTimeout(r.session.ctx, statementTimeout)
	defer cancel()
	lastKey, isKept := make([]string, len(f.GetKeyFields())), true
	err = r.catalog.queryRows(ctx, f, f.BuildPage(query.LastKey, query.RowCount), func(texts [][]byte) {
		if !isKept {
			return
		}
		state := f.BuildWrite(texts)
		if isKept = visit(state); isKept {
			r.session.checkRowPlacement(f, state.Key)
			for index := range lastKey {
				lastKey[index] = string(texts[index])
			}
		}
	})
	return lastKey, classifyError(f, err)
}

// SendKeepalive implements cdc.Reader.
func (r *reader) SendKeepalive() {
	if _, err := queryText(r.session.ctx, r.catalog.conn, keepaliveQuery); err != nil && r.catalog.conn.IsClosed() && r.replaceConnection() != nil {
		r.session.handleClosedConnection(err)
	}
}
