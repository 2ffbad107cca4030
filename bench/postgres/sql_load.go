package postgres

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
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

// newSQLLoad commits rate rows per second, in runs of adjacent ones, through a pool of connections.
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
		_, err = schedule.MeasureOpenLoop(ctx, float64(rate)/float64(rowsPerTransaction), flags.Duration, func(int64) error { return commit() })
		return total.Load(), err
	}
}

// runPgbench commits single updates of uniformly drawn rows, as fast as the server takes them.
func (b *testbed) runPgbench(ctx context.Context) (int64, error) {
	command := exec.CommandContext(ctx, b.server.GetProgramPath("pgbench"), "--no-vacuum", "--protocol=prepared", "--file=-", fmt.Sprint("--client=", flags.Connections),
		fmt.Sprint("--jobs=", (flags.Connections+7)/8), fmt.Sprintf("--time=%.0f", flags.Duration.Seconds()), b.serverURL)
	command.Stdin = strings.NewReader(fmt.Sprintf("\\set id random(0, %d)\nUPDATE %s SET value = sha256(value) WHERE id = :id;\n", flags.Items-1, b.tables.Config.Tables[0].Table))
	output, err := command.CombinedOutput()
	match := regexp.MustCompile(`actually processed: (\d+)`).FindSubmatch(output)
	if err != nil || match == nil {
		return 0, errors.Join(err, fmt.Errorf("pgbench printed %.1000q, expected a count of transactions", output))
	}
	return strconv.ParseInt(string(match[1]), 10, 64)
}

// findSenderID returns the process that decodes the origin's stream.
func (b *testbed) findSenderID(ctx context.Context) (int, error) {
	conn, err := pgconn.Connect(ctx, b.serverURL)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, "SELECT max(active_pid) FROM pg_replication_slots").ReadAll()
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(results[0].Rows[0][0]))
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
