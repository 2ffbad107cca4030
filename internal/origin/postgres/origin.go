// Package postgres is an origin in front of PostgreSQL tables that applications
// also write with plain SQL. It needs no trigger and no version column.
//
// Logical decoding turns each visible commit into rows and records of a rowstore.Store,
// which assigns the versions. A marker, which is a logical message that the origin
// commits and then waits to decode, shows that the store has every earlier commit.
// Heads wait for a marker (I4), and so does each read: it queries the database,
// waits for a marker, and then prefers the store's row. Whatever is not known to leave
// a family's keys unchanged is a gap, which discards the family's entries (I7).
package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	pollInterval  = 5 * time.Millisecond
	// sessionTimeout is how long a request waits for the first session of the process.
	sessionTimeout = time.Second
)

var (
	errDisconnected = errors.New("the origin is not following PostgreSQL")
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
	lineage          *lineageStore
	permits          permitGate
	scanOrder        scanOrder
	watches          keyWatches
	readFailures     familyFailures
	decodeFailures   familyFailures
	writeFailures    familyFailures

	// misplacedRowLogTimes maps the name of a table to the time.Time of its last warning.
	misplacedRowLogTimes sync.Map
	// slotRecord is what the database last had. It is nil until a session has claimed the slot.
	slotRecord atomic.Pointer[slotRecord]
	// session is nil while there is none.
	session atomic.Pointer[session]
	// mappings replaces config.Tables.
	mappings atomic.Pointer[mappingSet]
	views    atomic.Pointer[familyViews]
	// standbyPolicy replaces the lists of standbys in config.
	standbyPolicy atomic.Pointer[standbyPolicy]
	// rowCounts has an estimate from the statistics of each mapped table and partition, by its ID.
	rowCounts atomic.Pointer[map[uint32]uint64]
	// onRequestedNoOp is set from RequestNoOp until the next marker or attempt at a session.
	onRequestedNoOp atomic.Pointer[func()]
	// exportCount counts the exports in progress.
	exportCount atomic.Int32
	// spillBytes is maxTransactionBytes, unless a test lowers it.
	spillBytes atomic.Int64
	// silentStreamCount counts the streams that were silent since the last marker.
	silentStreamCount atomic.Int32
	// failure is why there is no session.
	failure atomic.Pointer[error]
	// lag is the result of describeLag at the last marker.
	lag atomic.Pointer[error]
}

var _ origin.ExternalBackend = (*backend)(nil)

// Start opens the data directory, starts the server in env, and keeps connecting
// to the database. It is called outside the turns.
func Start(env *rpc.Loop, options host.Options, settings *config.Postgres) (*Origin, error) {
	policy, err := newStandbyPolicy(settings)
	if err != nil {
		return nil, err
	}
	store, err := rowstore.Open(options.FS, options.Directory, storeKind, rowstore.Options{InlineLimit: options.InlineLimit, Logger: options.Logger})
	if err != nil {
		return nil, err
	}
	b := &backend{
		Store: store, config: settings, env: env, fs: options.FS, logger: options.Logger, metrics: newMetrics(options.Registerer),
		scratchDirectory: options.FS.PathJoin(options.Directory, "scratch"),
	}
	b.standbyPolicy.Store(policy)
	b.registerStandbyMetrics(options.Registerer)
	b.lag.Store(new(error))
	b.spillBytes.Store(maxTransactionBytes)
	b.mappings.Store(newMappingSet(settings.Tables))
	if b.lineage, err = openLineageStore(store); err == nil {
		b.applier, err = newApplier(b)
	}
	if err == nil {
		err = b.fs.RemoveAll(b.scratchDirectory)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	options.CountKeys = b.countKeys
	options.ScanSource = b
	if b.host, err = host.Start(env, options, store, b, b.export); err != nil {
		return nil, err
	}
	// A write can wait for a standby indefinitely, and closing env waits for the write.
	ctx, stop := context.WithCancel(env.GetContext())
	o := &Origin{Host: b.host, backend: b, stop: stop}
	o.goroutines.Go(func() { b.monitorSlot(ctx) })
	o.goroutines.Go(func() { b.recordBudgets(ctx) })
	o.goroutines.Go(func() { b.pruneStore(ctx) })
	o.goroutines.Go(func() {
		if err := b.runSessions(ctx); errors.Is(err, errStore) {
			env.Do(func() { b.host.Fail(err) })
		} else if err := b.applier.saveUsedPermits(); err != nil {
			b.logger.Warn("cannot record the clean shutdown; the next start delays its first queries by a second", "error", err)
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
		if err := b.applier.commitRequestedNoOp(); err != nil {
			return err
		}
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

func (b *backend) getViews() familyViews { return *b.views.Load() }

// awaitSession returns the current session. It waits for one unless the last attempt has failed.
func (b *backend) awaitSession() (*session, error) {
	for deadline := time.Now().Add(sessionTimeout); ; time.Sleep(pollInterval) {
		if s := b.session.Load(); s != nil {
			return s, nil
		}
		if b.failure.Load() != nil || time.Now().After(deadline) {
			return nil, errDisconnected
		}
	}
}

// CheckAvailable implements origin.ExternalBackend.
func (b *backend) CheckAvailable() error {
	s, failure := b.session.Load(), b.failure.Load()
	switch {
	case s == nil && failure == nil:
		return errDisconnected
	case failure != nil:
		return fmt.Errorf("%w: %w", errDisconnected, *failure)
	case b.metrics.getProgressAge() > evidenceTimeout:
		return errBehind
	default:
		return errors.Join(s.dials.getFailure(), s.standbys.checkStandbys(), b.getViews().checkReadable(), *b.lag.Load(),
			b.readFailures.joinRecent(), b.writeFailures.joinRecent(), b.decodeFailures.joinRecent())
	}
}

// RequestNoOp implements origin.ExternalBackend.
func (b *backend) RequestNoOp(onPublish func()) {
	b.onRequestedNoOp.Store(&onPublish)
	if s := b.session.Load(); s != nil {
		s.markers.requestMarker()
	}
}

// AwaitProgress implements origin.ExternalBackend.
func (b *backend) AwaitProgress() (origin.Progress, error) {
	s, err := b.awaitSession()
	if err != nil {
		return origin.Progress{}, err
	}
	progress, err := s.awaitProgress()
	progress.LaggingFamilies = slices.Concat(progress.LaggingFamilies, progress.suspendedFamilies)
	return progress.Progress, err
}
