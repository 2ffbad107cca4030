package pgmodel

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// table is the application's access to one table. It samples the table before each
// change and inside each transaction, so that the oracle has every committed state.
type table struct {
	*tableSchema
	cluster *cluster
	oracle  *oracle
	fail    context.CancelCauseFunc
	// keys holds the key of each family and ordinal.
	keys [][]string
	// revealedCount is the number of ordinals that clients read.
	revealedCount atomic.Int32
	// isUndisturbed is true if the current top-level step does not concern the table.
	isUndisturbed atomic.Bool
	// commitsLocally makes transactions skip the wait for the standby.
	commitsLocally atomic.Bool
	// readMutex keeps the reads of a revealed key from overlapping.
	readMutex sync.Mutex

	// mutex orders commits and samples, and guards the fields below and the families.
	mutex  sync.Mutex
	conn   *pgconn.PgConn
	server *postgrestest.Server
	// writers holds the transaction that wrote each ordinal's row, in the latest sample.
	writers [rowCount]string
	// acknowledged maps an ordinal to the text that a write through Lodestar has put in its column a.
	acknowledged map[int]string
	// refusedTokens were sent in writes that Lodestar reported as not applied.
	refusedTokens map[string]bool
}

func newTable(schema *tableSchema, c *cluster, o *oracle, fail context.CancelCauseFunc) *table {
	t := &table{tableSchema: schema, cluster: c, oracle: o, fail: fail, acknowledged: map[int]string{}, refusedTokens: map[string]bool{}}
	t.revealedCount.Store(firstColdRow)
	for _, f := range t.families {
		keys := make([]string, rowCount)
		for ordinal := range keys {
			keys[ordinal] = f.buildKey(t.listKeyTexts(ordinal))
		}
		t.keys = append(t.keys, keys)
	}
	return t
}

// listKeys returns every family's keys for the ordinals from firstRow up to endRow.
func (t *table) listKeys(firstRow, endRow int) (keys []string) {
	for _, familyKeys := range t.keys {
		keys = append(keys, familyKeys[firstRow:endRow]...)
	}
	return keys
}

func (t *table) disconnectLocked(ctx context.Context) {
	if t.conn != nil {
		_ = t.conn.Close(ctx)
	}
	t.conn = nil
}

func (t *table) recordSampleLocked(s *sample) {
	endedAt := time.Now()
	for index, f := range t.families {
		t.oracle.recordValues(t.keys[index], s.listValues(f), s.startedAt, endedAt)
	}
	for ordinal, writer := range s.listValues(family{valueColumn: writerColumn}) {
		if writer != t.writers[ordinal] {
			t.writers[ordinal] = writer
			t.oracle.recordRewrite(t.listKeys(ordinal, ordinal+1))
		}
	}
}

// sampleCommitted records the committed state, and checks the outcomes of Lodestar's writes against it.
func (t *table) sampleCommitted(ctx context.Context) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sampleCommittedLocked(ctx)
}

func (t *table) sampleCommittedLocked(ctx context.Context) (err error) {
	if primary := t.cluster.primary.Load(); t.conn == nil || t.conn.IsClosed() || t.server != primary {
		t.disconnectLocked(ctx)
		t.server = primary
		if t.conn, err = connectTo(ctx, primary); err != nil {
			return err
		}
	}
	s, err := takeSample(ctx, t.conn, t.tableSchema)
	if err != nil {
		return err
	}
	t.recordSampleLocked(s)
	for ordinal, value := range s.listValues(t.families[0]) {
		if value == valueUndefined { // A row can be deleted through the JSON family while the column a has another name.
			continue
		}
		key := t.keys[0][ordinal]
		if expected := t.acknowledged[ordinal]; !strings.Contains(value, expected) && !t.oracle.isFromUnknownWrite(key, value) {
			t.fail(fmt.Errorf("lost write: %s is %s in SQL, expected the acknowledged %s", key, value, expected))
		}
		if t.refusedTokens[tokenPattern.FindString(value)] {
			t.fail(fmt.Errorf("refused write applied: %s is %s in SQL", key, value))
		}
	}
	return nil
}

// sampleLateWrites records the writes through Lodestar that became visible while a blocked commit held t.mutex.
// Only the goroutine that runs the steps calls it.
func (t *table) sampleLateWrites(ctx context.Context) error {
	conn, err := connectTo(ctx, t.cluster.primary.Load())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	s, err := takeSample(ctx, conn, t.tableSchema)
	if err != nil {
		return err
	}
	for index, f := range t.families {
		values := s.listValues(f)
		for ordinal := firstClientRow; ordinal < firstQuietRow; ordinal++ {
			t.oracle.recordUnsampledWrite([]string{t.keys[index][ordinal]}, values[ordinal])
		}
	}
	return nil
}

// runTransaction commits statements as one transaction.
func (t *table) runTransaction(ctx context.Context, statements string) error {
	return t.runSharedTransaction(ctx, statements)
}

// runSharedTransaction is runTransaction for statements that also change others, which follow t in the schedule's tables.
func (t *table) runSharedTransaction(ctx context.Context, statements string, others ...*table) error {
	for _, changed := range append([]*table{t}, others...) {
		changed.mutex.Lock()
		defer changed.mutex.Unlock()
		if err := changed.sampleCommittedLocked(ctx); err != nil {
			return err
		}
	}
	if t.commitsLocally.Load() {
		statements = "SET LOCAL synchronous_commit = local; " + statements
	}
	_, err := queryText(ctx, t.conn, "BEGIN; "+statements)
	if err == nil {
		err = t.commitLocked(ctx, t.conn, others...)
	}
	if err != nil {
		_, _ = queryText(ctx, t.conn, "ROLLBACK") // If this fails, the connection is closed.
	}
	return err
}

// commitOpenTransaction commits the transaction on conn, which others may have overtaken.
func (t *table) commitOpenTransaction(ctx context.Context, conn *pgconn.PgConn, server *postgrestest.Server) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if server != t.cluster.primary.Load() {
		return errors.New("the transaction's server is no longer the primary")
	}
	_ = t.sampleCommittedLocked(ctx) // This fails if conn has locked the table, which then cannot have changed.
	return t.commitLocked(ctx, conn)
}

func (t *table) commitLocked(ctx context.Context, conn *pgconn.PgConn, others ...*table) (err error) {
	samples := map[*table]*sample{}
	for _, changed := range append([]*table{t}, others...) {
		if samples[changed], err = takeSample(ctx, conn, changed.tableSchema); err != nil {
			return err
		}
	}
	sentAt := time.Now()
	_, err = queryText(ctx, conn, "COMMIT")
	if err != nil && t.cluster.isErased(sentAt) {
		return err
	}
	// After any other error the state may have been visible, so it is allowed until the next sample.
	for changed, s := range samples {
		changed.recordSampleLocked(s)
		values := s.listValues(changed.families[0])
		maps.DeleteFunc(changed.acknowledged, func(ordinal int, expected string) bool { return !strings.Contains(values[ordinal], expected) })
	}
	return err
}

// runStatement runs a statement that PostgreSQL does not allow in a transaction.
func (t *table) runStatement(ctx context.Context, statement string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_ = t.sampleCommittedLocked(ctx) // A prepared transaction may have locked the table.
	if t.conn == nil {
		return errors.New("the primary is down")
	}
	clear(t.acknowledged)
	_, err := queryText(ctx, t.conn, statement)
	_ = t.sampleCommittedLocked(ctx) // After a failure, the next change takes the sample.
	return err
}

// runBetweenCommits calls run while no sampled commit is in progress. Other commits may change any row afterwards.
func (t *table) runBetweenCommits(run func() error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clear(t.acknowledged)
	return run()
}
