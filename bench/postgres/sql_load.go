package postgres

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"example.com/lodestar/internal/verify/loadgen/schedule"
)

// updateFormat gives the rows of a range new values of 32 bytes.
const updateFormat = "UPDATE %s SET value = sha256(value) WHERE id >= $1 AND id < $2"

const (
	largeValueCount = 4096
	largeValueBytes = 32 << 10
)

// newSQLLoad commits runs of adjacent rows through a pool of connections: rate rows
// per second, or as many as it can if rate is 0.
func (b *testbed) newSQLLoad(connectionCount, rowsPerTransaction, rate int) load {
	return func(ctx context.Context) (_ int64, err error) {
		pool := make(chan *pgconn.PgConn, connectionCount)
		for range connectionCount {
			conn, err := b.connectWriter(ctx)
			if err != nil {
				return 0, err
			}
			defer conn.Close(ctx)
			pool <- conn
		}
		var total atomic.Int64
		commit := func() error {
			conn := <-pool
			rowCount, err := updateRows(ctx, conn, rand.Uint64N(flags.Items), uint64(rowsPerTransaction))
			pool <- conn
			total.Add(rowCount)
			return err
		}
		if rate > 0 {
			_, err = schedule.MeasureOpenLoop(ctx, float64(rate)/float64(rowsPerTransaction), flags.Duration, func(int64) error { return commit() })
		} else {
			_, err = schedule.MeasureClosedLoop(ctx, connectionCount, flags.Duration, func(int, *rand.Rand) error { return commit() })
		}
		return total.Load(), err
	}
}

func (b *testbed) updateEveryRow(ctx context.Context) (int64, error) {
	conn, err := b.connectWriter(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	return updateRows(ctx, conn, 0, flags.Items)
}

// updateLargeValues writes incompressible values, to a table that no other load uses.
func (b *testbed) updateLargeValues(ctx context.Context) (int64, error) {
	conn, err := b.connectWriter(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	value := make([]byte, largeValueBytes)
	_, _ = cryptorand.Read(value) // It never fails.
	statement := fmt.Sprintf("UPDATE %s SET value = $1 WHERE id < %d", b.tables.Config.Tables[2].Table, largeValueCount)
	tag, err := conn.ExecParams(ctx, statement, [][]byte{value}, nil, []int16{pgtype.BinaryFormatCode}, nil).Close()
	return tag.RowsAffected(), err
}

func (b *testbed) connectWriter(ctx context.Context) (*pgconn.PgConn, error) {
	conn, err := pgconn.Connect(ctx, b.serverURL)
	if err == nil {
		_, err = conn.Prepare(ctx, "update", fmt.Sprintf(updateFormat, b.tables.Config.Tables[0].Table), nil)
	}
	return conn, err
}

func updateRows(ctx context.Context, conn *pgconn.PgConn, first, count uint64) (int64, error) {
	tag, err := conn.ExecPrepared(ctx, "update", [][]byte{strconv.AppendUint(nil, first, 10), strconv.AppendUint(nil, first+count, 10)}, nil, nil).Close()
	return tag.RowsAffected(), err
}
