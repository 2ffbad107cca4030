// Package cdc is the core of an origin in front of a database that applications also write
// directly. It holds what is the same for every database, and a Connector holds the rest.
//
// A change stream turns each visible commit into rows and records of a rowstore.Store,
// which assigns the versions. A marker, which is a transaction that the origin commits
// and then waits to receive, shows that the store has every earlier commit.
// Heads wait for a marker (I4), and so does each read: it queries the database,
// waits for a marker, and then prefers the store's row. Whatever is not known to leave
// a family's keys unchanged is a gap, which discards the family's entries (I7).
//
// The package reaches time and concurrency only through a task.Scheduler, so the seeded simulation runs it.
package cdc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/task"
)

// Options configure Start.
type Options struct {
	// Options configure the server. Start sets CountKeys and ScanSource.
	host.Options
	Scheduler task.Scheduler
	Connector Connector
	// DatabaseName names the kind of database in the log, and MetricPrefix starts the names of the metrics.
	DatabaseName, MetricPrefix string
	// Limits is DefaultLimits if it is zero.
	Limits Limits
}

// Origin is a running origin.
type Origin struct {
	*host.Host
	backend   *Backend
	scheduler task.Scheduler
	stop      context.CancelFunc
	tasks     task.Group
}

// Backend implements origin.ExternalBackend and scanner.Source.
type Backend struct {
	*rowstore.Store
	*filler
	*pageScanner
	*writeSender
	Permits *PermitGate
	Metrics *Metrics

	history  *History
	sessions *sessionRunner
	server   *server
	limits   *limitHolder
	scratch  *scratchDirectory
	commands *commandQueue
}

var _ origin.ExternalBackend = (*Backend)(nil)

// Start starts the server in env, and keeps connecting to the database until ctx ends or Close is called.
// It is called outside the turns, and it closes store if it fails.
func Start(ctx context.Context, env rpc.Env, store *rowstore.Store, options Options) (*Origin, error) {
	b, err := newBackend(env, store, &options)
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	options.CountKeys, options.ScanSource = b.CountKeys, b
	if b.server.host, err = host.Start(env, options.Options, store, b, b.Export); err != nil {
		return nil, err
	}
	o := &Origin{Host: b.server.host, backend: b, scheduler: options.Scheduler}
	ctx, o.stop = context.WithCancel(ctx)
	o.tasks.Go(o.scheduler, func() error {
		b.NewPruner().runPasses(ctx)
		return nil
	})
	o.tasks.Go(o.scheduler, func() error {
		if err := b.sessions.runSessions(ctx); errors.Is(err, ErrStore) {
			env.Do(func() { o.Fail(err) })
		} else if err := b.sessions.saveUsedPermits(); err != nil {
			options.Logger.Warn("cannot record the clean shutdown; the next start delays its first queries by a second", "error", err)
		}
		return nil
	})
	return o, nil
}

func newBackend(env rpc.Env, store *rowstore.Store, options *Options) (_ *Backend, err error) {
	scheduler, watches := options.Scheduler, new(keyWatches)
	b := &Backend{
		Store: store, Permits: &PermitGate{scheduler: scheduler}, Metrics: newMetrics(options), server: &server{env: env, scheduler: scheduler},
		limits: new(limitHolder), commands: newCommandQueue(scheduler),
		scratch: &scratchDirectory{fs: options.FS, path: options.FS.PathJoin(options.Directory, "scratch"), logger: options.Logger},
	}
	b.limits.Store(new(cmp.Or(options.Limits, DefaultLimits)))
	if b.history, b.Permits.usedCount, err = loadHistory(store, b.server, b.Metrics, options); err != nil {
		return nil, err
	}
	b.sessions = &sessionRunner{
		Options: options, history: b.history, server: b.server, limits: b.limits, scratch: b.scratch, commands: b.commands, watches: watches,
		queries: newQueryRunner(scheduler, b.Permits, b.Metrics),
	}
	b.filler = &filler{scheduler: scheduler, history: b.history, sessions: b.sessions, watches: watches}
	b.pageScanner = &pageScanner{connector: options.Connector, history: b.history, sessions: b.sessions}
	b.writeSender = &writeSender{history: b.history, sessions: b.sessions, watches: watches}
	return b, options.FS.RemoveAll(b.scratch.path)
}

// RunInTurn runs callback as a turn of the origin's server, and returns after it.
func (o *Origin) RunInTurn(callback func(*host.Host)) { o.backend.server.runInTurn(callback) }

// GetBackend returns what the server reads and writes through.
func (o *Origin) GetBackend() *Backend { return o.backend }

// Close disconnects from the database and closes the store. It is called after env has stopped.
func (o *Origin) Close() error {
	o.stop()
	return errors.Join(o.tasks.Wait(o.scheduler), o.Host.Close())
}

// GetFamilies returns the published state of each family.
func (b *Backend) GetFamilies() Families { return b.history.GetFamilies() }

// GetSessionFailure returns why no session has applied a marker since the last one ended, or nil.
func (b *Backend) GetSessionFailure() error { return b.sessions.getFailure() }

// CheckAvailable implements origin.ExternalBackend.
func (b *Backend) CheckAvailable() error {
	s, failure := b.sessions.current.Load(), b.sessions.getFailure()
	switch {
	case failure != nil:
		return fmt.Errorf("%w: %w", ErrDisconnected, failure)
	case s == nil:
		return ErrDisconnected
	case b.Metrics.getProgressAge() > EvidenceTimeout:
		return errors.Join(s.source.CheckAvailable(), ErrBehind)
	default:
		return errors.Join(s.source.CheckAvailable(), b.GetFamilies().CheckReadable(), s.getLag(), b.sessions.queries.failures.JoinRecent())
	}
}

// RequestNoOp implements origin.ExternalBackend.
func (b *Backend) RequestNoOp(onPublish func()) {
	b.history.onRequestedNoOp.Store(&onPublish)
	b.RequestMarker()
}

// RequestMarker has the session, if there is one, emit a marker soon.
func (b *Backend) RequestMarker() {
	if s := b.sessions.current.Load(); s != nil {
		s.markers.requestMarker()
	}
}

// AwaitProgress implements origin.ExternalBackend.
func (b *Backend) AwaitProgress() (origin.Progress, error) {
	s, err := b.sessions.awaitSession()
	if err != nil {
		return origin.Progress{}, err
	}
	progress, err := s.awaitProgress()
	progress.LaggingFamilies = slices.Concat(progress.LaggingFamilies, progress.suspendedFamilies)
	return progress.Progress, err
}

// AwaitSession returns the current session, or nil. It waits for one unless the last attempt has failed.
func (b *Backend) AwaitSession() Session {
	if s, err := b.sessions.awaitSession(); err == nil {
		return s.source
	}
	return nil
}

// AwaitEvidence returns the current session, once the store has each commit that was visible before the call, large ones included.
func (b *Backend) AwaitEvidence() (Session, error) {
	s, err := b.sessions.awaitSession()
	if err != nil {
		return nil, err
	}
	_, err = s.awaitEvidence()
	return s.source, err
}

// SetBudget implements origin.ExternalBackend.
func (b *Backend) SetBudget(budget int) { b.Permits.setBudget(budget) }

// IsWithinBudget implements origin.ExternalBackend.
func (b *Backend) IsWithinBudget() bool {
	return b.Permits.isWithinBudget(b.sessions.current.Load() != nil)
}
