package postgres

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// updateFormat gives the rows of a range new values of 32 bytes.
const updateFormat = "UPDATE %s SET value = sha256(value) WHERE id >= $1 AND id < $2"

const (
	largeValueCount = 4096
	largeValueBytes = 32 << 10
)

// newSQLLoad commits runs of adjacent rows. With a rate, in rows per second, each
// connection follows a fixed schedule. Without, it commits as fast as it can.
func (b *testbed) newSQLLoad(connectionCount, rowsPerTransaction, rate int) load {
	return func(ctx context.Context) (int64, error) {
		conns := make([]*pgconn.PgConn, connectionCount)
		defer func() {
			for _, conn := range conns {
				if conn != nil {
					_ = conn.Close(ctx) // Its commits have returned.
				}
			}
		}()
		return repeatConcurrently(ctx, connectionCount, func(index int) (_ func() (int64, error), err error) {
			if conns[index], err = b.connectWriter(ctx); err != nil {
				return nil, err
			}
			dueAt := time.Now()
			return func() (int64, error) {
				if rate > 0 {
					time.Sleep(time.Until(dueAt))
					dueAt = dueAt.Add(time.Duration(connectionCount*rowsPerTransaction) * time.Second / time.Duration(rate))
				}
				return updateRows(ctx, conns[index], rand.Uint64N(flags.Items), uint64(rowsPerTransaction))
			}, nil
		})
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
