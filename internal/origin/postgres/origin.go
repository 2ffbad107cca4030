// Package postgres is an origin in front of PostgreSQL tables that applications
// also write with plain SQL. It needs no trigger and no version column.
//
// Logical decoding turns each commit into rows and records of a rowstore.Store,
// which assigns the versions. A marker, which is a logical message that the origin
// commits and then waits to decode, shows that the store has every earlier commit.
// Heads wait for a marker (I4), and so does each read: it queries the database,
// waits for a marker, and then prefers the store's row. Whatever can hide a change
// from decoding is a gap, which discards the store and every cache entry (I7).
package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	pollInterval  = 5 * time.Millisecond
	// maxUnsequencedBytes is the backlog of records at which decoding waits for the log.
	maxUnsequencedBytes = 32 << 20
)

var (
	errDisconnected = errors.New("the origin is not following PostgreSQL")
	errRecovering   = errors.New("waiting for PostgreSQL's open write transactions to end, after a gap or at the first start")
	// errStore marks a failure of the origin's own disk, which ends the process.
	errStore = errors.New("write the origin's store")
)

// Origin is a running PostgreSQL origin.
type Origin struct {
	*host.Host
	backend    *backend
	stop       context.CancelFunc
	goroutines sync.WaitGroup
}

// backend implements origin.ExternalBackend.
type backend struct {
	*rowstore.Store
	config  *config.Postgres
	env     rpc.Env
	host    *host.Host
	fs      vfs.FS
	logger  *slog.Logger
	metrics *metrics
	// scratchDirectory holds large transactions and exports in progress.
	scratchDirectory string
	applier          *applier

	// session is nil while there is none.
	session atomic.Pointer[session]
	// readable is nil from a gap until the next generation can be read.
	readable atomic.Pointer[generation]
	// failure is why there is no session.
	failure atomic.Pointer[error]
}

var _ origin.ExternalBackend = (*backend)(nil)

// Start opens the data directory, starts the server in env, and keeps connecting
// to the database. It is called outside the turns.
func Start(env rpc.Env, options host.Options, settings *config.Postgres) (*Origin, error) {
	store, err := rowstore.Open(options.FS, options.Directory, storeKind, rowstore.Options{InlineLimit: options.InlineLimit, Logger: options.Logger})
	if err != nil {
		return nil, err
	}
	b := &backend{
		Store: store, config: settings, env: env, fs: options.FS, logger: options.Logger, metrics: newMetrics(options.Registerer),
		scratchDirectory: options.FS.PathJoin(options.Directory, "scratch"),
	}
	if b.applier, err = newApplier(b); err == nil {
		err = b.fs.RemoveAll(b.scratchDirectory)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	if b.host, err = host.Start(env, options, store, b, b.export); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	o := &Origin{Host: b.host, backend: b, stop: stop}
	o.goroutines.Go(func() { b.monitorSlot(ctx) })
	o.goroutines.Go(func() {
		if err := b.runSessions(ctx); errors.Is(err, errStore) {
			env.Do(func() { b.host.Fail(err) })
		}
	})
	return o, nil
}

// Close disconnects from the database and closes the store. It is called after env has stopped.
func (o *Origin) Close() error {
	o.stop()
	o.goroutines.Wait()
	return o.Host.Close()
}

// runSessions runs one session after another, until ctx ends or the store fails.
func (b *backend) runSessions(ctx context.Context) error {
	// An old copy of the data directory must not commit before the log has exposed it.
	if err := b.waitInTurns(ctx, func() bool { return b.host.CheckReady() == nil }); err != nil {
		return err
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		startedAt := time.Now()
		err := b.runSession(ctx)
		if errors.Is(err, errStore) || ctx.Err() != nil {
			return err
		}
		if previous := b.failure.Swap(&err); previous == nil || (*previous).Error() != err.Error() {
			b.logger.Error("cannot follow PostgreSQL; reads and writes are refused until it is possible", "error", err)
		}
		if time.Since(startedAt) > time.Second {
			delay = minRetryDelay
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// waitInTurns polls condition, which runs in a turn.
func (b *backend) waitInTurns(ctx context.Context, condition func() bool) error {
	for {
		isMet := false
		if b.env.Do(func() { isMet = condition() }); isMet {
			return nil
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// getCurrent returns the session and the generation that a read or write may use.
func (b *backend) getCurrent() (*session, *generation, error) {
	switch s, g := b.session.Load(), b.readable.Load(); {
	case s == nil:
		return nil, nil, errDisconnected
	case g == nil:
		return nil, nil, errRecovering
	default:
		return s, g, nil
	}
}

// CheckAvailable implements origin.ExternalBackend.
func (b *backend) CheckAvailable() error {
	_, _, err := b.getCurrent()
	if failure := b.failure.Load(); errors.Is(err, errDisconnected) && failure != nil {
		return fmt.Errorf("%w: %w", err, *failure)
	}
	return err
}

// AwaitProgress implements origin.ExternalBackend.
func (b *backend) AwaitProgress() (keyspace.Index, error) {
	s := b.session.Load()
	if s == nil {
		return 0, errDisconnected
	}
	return s.markers.awaitMarker(s.ctx)
}

// ApplyWrites implements origin.ExternalBackend.
func (b *backend) ApplyWrites(writes []origin.Write) func() []origin.Outcome {
	s, g, err := b.getCurrent()
	if err == nil {
		return s.applyWrites(g, writes)
	}
	outcomes := make([]origin.Outcome, len(writes))
	for index := range outcomes {
		outcomes[index] = origin.Outcome{Status: wire.WriteRefused, Reason: err.Error()}
	}
	return func() []origin.Outcome { return outcomes }
}
