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
	"sync/atomic"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/task"
)

// Options configure Start.
type Options struct {
	// Options configure the server. Start sets CountKeys, ListStandbysWithoutSlot and ScanSource.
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
	backend *Backend
	stop    context.CancelFunc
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
	preparer *preparer
	// ctx ends with the origin.
	ctx context.Context
	// activation is nil on an inactive replica.
	activation atomic.Pointer[activation]
}

var _ origin.ExternalBackend = (*Backend)(nil)

// Start starts the server in env, and keeps connecting to the database until ctx ends or Close is called.
// It is called outside the turns, and it closes store if it fails.
func Start(ctx context.Context, env rpc.Env, store *rowstore.Store, options Options) (*Origin, error) {
	b := newBackend(env, store, &options)
	o := &Origin{backend: b}
	b.ctx, o.stop = context.WithCancel(ctx)
	err := options.FS.RemoveAll(b.scratch.path)
	if err == nil && !options.HasStandbys() {
		err = b.Activate(0) // Its tasks wait for the log.
	}
	if err != nil {
		o.stop()
		return nil, errors.Join(err, store.Close())
	}
	options.CountKeys, options.ScanSource, options.ListStandbysWithoutSlot = b.CountKeys, b, options.Connector.ListStandbysWithoutSlot
	if o.Host, err = host.Start(env, options.Options, store, b, b.Export); err != nil {
		o.stop()
		return nil, err
	}
	b.server.host = o.Host
	close(b.server.started)
	return o, nil
}

func newBackend(env rpc.Env, store *rowstore.Store, options *Options) *Backend {
	scheduler, watches := options.Scheduler, new(keyWatches)
	b := &Backend{
		Store: store, Permits: &PermitGate{scheduler: scheduler}, Metrics: newMetrics(options),
		server: &server{env: env, scheduler: scheduler, started: make(chan struct{})}, preparer: &preparer{Options: options},
		limits: new(limitHolder), commands: newCommandQueue(scheduler),
		scratch: &scratchDirectory{fs: options.FS, path: options.FS.PathJoin(options.Directory, "scratch"), logger: options.Logger},
	}
	b.setLimits(cmp.Or(options.Limits, DefaultLimits))
	b.history = newHistory(store, b.server, b.Metrics, options)
	b.sessions = &sessionRunner{
		Options: options, history: b.history, server: b.server, limits: b.limits, scratch: b.scratch, commands: b.commands, watches: watches,
		queries: newQueryRunner(scheduler, b.Permits, b.Metrics),
	}
	b.filler = &filler{scheduler: scheduler, history: b.history, sessions: b.sessions, watches: watches}
	b.pageScanner = &pageScanner{connector: options.Connector, history: b.history, sessions: b.sessions}
	b.writeSender = &writeSender{history: b.history, sessions: b.sessions, watches: watches}
	b.sessions.failure.Store(&origin.ErrStandby)
	return b
}

// RunInTurn runs callback as a turn of the origin's server, and returns after it.
func (o *Origin) RunInTurn(callback func(*host.Host)) { o.backend.server.runInTurn(callback) }

// GetBackend returns what the server reads and writes through.
func (o *Origin) GetBackend() *Backend { return o.backend }

// Close disconnects from the database and closes the store. It is called after env has stopped.
func (o *Origin) Close() error {
	o.stop()
	o.backend.Deactivate()
	o.backend.preparer.stopPreparing().close(ErrDisconnected)
	return o.Host.Close()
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
