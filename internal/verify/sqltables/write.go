package sqltables

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/verify/history"
)

const (
	connectionCount = 8
	// maxBatchWrites bounds the writes of one transaction.
	maxBatchWrites = 64
	writeTimeout   = 10 * time.Second
)

type write struct {
	key history.Key
	// value is nil for a delete.
	value   []byte
	outcome chan history.Outcome
}

// Write implements workload.Database. Writes that wait together share a
// transaction. A key always uses one connection, so transactions cannot deadlock.
func (t *Tables) Write(key history.Key, value []byte) history.Outcome {
	next := &write{key: key, value: value, outcome: make(chan history.Outcome, 1)}
	t.queues[key.Hash()%connectionCount] <- next
	return <-next.outcome
}

func (t *Tables) serveWrites(queue <-chan *write) {
	var conn *pgconn.PgConn
	for first := range queue {
		writes := []*write{first}
		for len(queue) > 0 && len(writes) < maxBatchWrites {
			writes = append(writes, <-queue)
		}
		ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
		if conn == nil || conn.IsClosed() {
			conn, _ = t.connectWriter(ctx) // The writes are recorded as unsent.
		}
		outcome := history.OutcomeUnsent
		if conn != nil {
			outcome = commitWrites(ctx, conn, writes)
		}
		cancel()
		for _, current := range writes {
			current.outcome <- outcome
		}
	}
	if conn != nil {
		_ = conn.Close(context.Background())
	}
}

func (t *Tables) connectWriter(ctx context.Context) (*pgconn.PgConn, error) {
	conn, err := pgconn.Connect(ctx, t.url)
	if err != nil {
		return nil, err
	}
	for familyIndex, table := range t.Config.Tables {
		_, setErr := conn.Prepare(ctx, fmt.Sprint("set", familyIndex), "INSERT INTO "+table.Table+" VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET value = $2", nil)
		_, deleteErr := conn.Prepare(ctx, fmt.Sprint("delete", familyIndex), "DELETE FROM "+table.Table+" WHERE id = $1", nil)
		if err := errors.Join(setErr, deleteErr); err != nil {
			return nil, errors.Join(err, conn.Close(ctx))
		}
	}
	return conn, nil
}

func commitWrites(ctx context.Context, conn *pgconn.PgConn, writes []*write) history.Outcome {
	const textFormat, binaryFormat = 0, 1
	batch := new(pgconn.Batch)
	for _, current := range writes {
		id, suffix, value := strconv.AppendUint(nil, current.key.Item(), 10), strconv.Itoa(current.key.FamilyIndex()), current.value
		if value == nil {
			// With this, a delete always changes a row. The checker rejects any read of the value.
			value = []byte("never committed")
		}
		batch.ExecPrepared("set"+suffix, [][]byte{id, value}, []int16{textFormat, binaryFormat}, nil)
		if current.value == nil {
			batch.ExecPrepared("delete"+suffix, [][]byte{id}, nil, nil)
		}
	}
	if conn.ExecBatch(ctx, batch).Close() != nil {
		return history.OutcomeUnknown
	}
	return history.OutcomeCommitted
}
