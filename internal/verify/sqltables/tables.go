// Package sqltables holds the base data set in PostgreSQL tables of its own, and
// writes them in plain SQL, as an application that does not know of Lodestar would.
package sqltables

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
)

const dropTimeout = 30 * time.Second

// Tables is a schema with a table for each family. Its name is also that of the slot and the publication.
type Tables struct {
	// Config maps the families to the tables.
	Config *config.Postgres
	url    string
	// shards each have a slot and a publication.
	shards []*config.Fleet

	queues  [connectionCount]chan *write
	writers sync.WaitGroup
}

// Create creates the tables in the database of serverURL. If that has a password,
// Config names a file for it in directory, so that no process argument shows it.
func Create(ctx context.Context, serverURL, directory string, base dataset.Dataset, shardCount keyspace.ShardCount) (*Tables, error) {
	publicURL, password, err := config.SplitPassword(serverURL)
	if err != nil {
		return nil, err
	}
	t := &Tables{url: serverURL, Config: &config.Postgres{URL: publicURL, Slot: "lodestar_verify_" + strings.ToLower(rand.Text()[:12])}}
	if password != "" {
		t.Config.PasswordFile = filepath.Join(directory, "postgres-password")
		if err := os.WriteFile(t.Config.PasswordFile, []byte(password), 0o600); err != nil {
			return nil, err
		}
	}
	for _, family := range dataset.Families {
		t.Config.Tables = append(t.Config.Tables, config.PostgresTable{Keys: family + ":{*}", Table: t.Config.Slot + "." + family, KeyColumn: "id", ValueColumn: "value", Writes: config.WritesAll})
	}
	if err := t.Execute(ctx, "CREATE SCHEMA "+t.Config.Slot); err != nil {
		return nil, err
	}
	t.shards = (&config.Fleet{Origin: config.Origin{Postgres: t.Config}, Shards: make([]config.Shard, shardCount)}).ListShards()
	if err := t.setUp(ctx, base); err != nil {
		return nil, errors.Join(err, t.drop())
	}
	for index := range t.queues {
		t.queues[index] = make(chan *write, maxBatchWrites)
		t.writers.Go(func() { t.serveWrites(t.queues[index]) })
	}
	return t, nil
}

// Execute runs statements on a new connection.
func (t *Tables) Execute(ctx context.Context, statements string) error {
	return t.withConnection(ctx, func(conn *pgconn.PgConn) error { return conn.Exec(ctx, statements).Close() })
}

func (t *Tables) withConnection(ctx context.Context, use func(*pgconn.PgConn) error) error {
	conn, err := pgconn.Connect(ctx, t.url)
	if err != nil {
		return err
	}
	return errors.Join(use(conn), conn.Close(ctx))
}

func (t *Tables) setUp(ctx context.Context, base dataset.Dataset) error {
	var group errgroup.Group
	for familyIndex, table := range t.Config.Tables {
		group.Go(func() error {
			return t.withConnection(ctx, func(conn *pgconn.PgConn) error {
				if err := conn.Exec(ctx, "CREATE TABLE "+table.Table+" (id bigint, value bytea NOT NULL)").Close(); err != nil {
					return err
				}
				reader, writer := io.Pipe()
				defer reader.Close()
				go func() { writer.CloseWithError(writeBaseRows(writer, base, familyIndex)) }()
				if _, err := conn.CopyFrom(ctx, reader, "COPY "+table.Table+" FROM STDIN"); err != nil {
					return err
				}
				return conn.Exec(ctx, "ALTER TABLE "+table.Table+" ADD PRIMARY KEY (id); ANALYZE "+table.Table).Close()
			})
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("create the tables: %w", err)
	}
	for _, shard := range t.shards {
		problems, err := postgres.FindProblems(ctx, shard.Origin.Postgres)
		if err != nil {
			return err
		}
		if err := postgres.ApplyStatements(ctx, shard.Origin.Postgres, "", problems.OmitAdvisory()); err != nil {
			return err
		}
	}
	return nil
}

func writeBaseRows(output io.Writer, base dataset.Dataset, familyIndex int) error {
	buffered := bufio.NewWriterSize(output, 1<<16)
	var key, value, line []byte
	for item := range base.Items {
		key = dataset.AppendKey(key[:0], familyIndex, item)
		value = base.AppendFamilyValue(value[:0], familyIndex, key)
		line = append(hex.AppendEncode(append(strconv.AppendUint(line[:0], item, 10), "\t\\\\x"...), value), '\n')
		if _, err := buffered.Write(line); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// Close removes the tables, the publication and the slot. The origin must have
// stopped, and no Write may be in progress.
func (t *Tables) Close() error {
	for _, queue := range t.queues {
		close(queue)
	}
	t.writers.Wait()
	return t.drop()
}

// drop also removes the slots of further shards and origin replicas, whose names extend the random one.
func (t *Tables) drop() error {
	ctx, cancel := context.WithTimeout(context.Background(), dropTimeout)
	defer cancel()
	var publications []string
	for _, shard := range t.shards {
		publications = append(publications, shard.Origin.Postgres.GetSlot())
	}
	err := t.Execute(ctx, fmt.Sprintf(`
		SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots WHERE starts_with(slot_name, '%[1]s') AND active;
		SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, '%[1]s');
		DROP PUBLICATION IF EXISTS %[2]s;
		DROP SCHEMA %[1]s CASCADE`, t.Config.Slot, strings.Join(publications, ", ")))
	if err != nil {
		return fmt.Errorf("remove the replication slot, publication and schema %s, which must now be dropped in SQL: %w", t.Config.Slot, err)
	}
	return nil
}
