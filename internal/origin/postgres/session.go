package postgres

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
)

// terminateQuery ends the backends of earlier sessions, and counts those that had not yet exited. Writers
// have another name: ending one that waits for a synchronous standby would make its commit visible.
const terminateQuery = `
SELECT count(pg_terminate_backend(pid)) FROM ` + activityView + `
WHERE application_name = $1 AND usename = session_user AND datname = current_database() AND pid <> pg_backend_pid()`

// A marker must be flushed to be decoded. It waits for no standby, whose outage would then stop all reads.
var markerSettings = extendQuerySettings(map[string]string{"synchronous_commit": "local"})

// session is a set of connections to one run of one server. They fail together,
// so a marker says something about the server that a query or a write reached.
type session struct {
	*backend
	// ctx ends with the session.
	ctx  context.Context
	fail context.CancelCauseFunc
	// token is the prefix of the session's logical messages. Any role can emit those, so it is random.
	token string
	// lockKey is that of the advisory lock that identifies server.
	lockKey string
	server  probeResult
	// standbys is nil if the platform fences former primaries.
	standbys *standbyMonitor
	// lastRejection is nil unless the last login of a dial was rejected.
	lastRejection atomic.Pointer[loginRejection]
	cancelProbe   cancelProbe
	searchPath    string
	markers       *markerQueue
	dials         dialHistory
	reads         chan *readRequest
	pages         chan *pageRequest
	writer        *writer
	singleQueries *rate.Limiter

	mutex       sync.Mutex // guards connections
	connections []*pgconn.PgConn
}

// runSession returns what ended the session.
func (b *backend) runSession(ctx context.Context) error {
	s := &session{
		backend: b, token: "lodestar " + cryptorand.Text(), lockKey: strconv.FormatInt(rand.Int64(), 10),
		markers: newMarkerQueue(), reads: make(chan *readRequest), pages: make(chan *pageRequest),
		singleQueries: rate.NewLimiter(singleQueriesPerSecond, singleQueryBurst),
	}
	s.writer = newWriter(s)
	s.ctx, s.fail = context.WithCancelCause(ctx)
	defer s.close()
	if err := s.selectServer(); err != nil {
		return err
	}
	control, err := s.openControlConnection()
	if err != nil {
		return err
	}
	if err := s.claimSlot(control); err != nil {
		return err
	}
	// No query of a lost connection or of a killed origin is still to run when its permits' window starts (I6).
	if err := pollUntilZero(s.ctx, control, terminateQuery, s.getApplicationName()); err != nil {
		return fmt.Errorf("terminate the backends of an earlier session: %w", err)
	}
	b.permits.releaseAll()
	startLSN, err := s.prepareSlot(control)
	if err != nil {
		return err
	}
	return s.serve(control, startLSN)
}

func (s *session) close() {
	s.fail(nil)
	s.writer.close()
	// A dial can outlast the session.
	s.cancelProbe.mutex.Lock()
	defer s.cancelProbe.mutex.Unlock()
	for _, conn := range s.connections {
		closeConnection(conn)
	}
}

func (s *session) getApplicationName() string { return "lodestar " + s.config.GetSlot() }

// selectServer sets s.server.
func (s *session) selectServer() error {
	endpoints, err := resolveEndpoints(s.ctx, s.config)
	if err != nil {
		return err
	}
	s.server, err = discoverPrimary(s.ctx, s.config, endpoints, func(results []probeResult) (primary probeResult, err error) {
		err = s.lineage.runTransaction(func(l *lineage) error {
			primary, err = l.selectPrimary(results, s.config.GetSlot())
			return err
		})
		return primary, err
	})
	s.applier.server = s.server
	return err
}

// connectToServer opens a connection to the session's endpoint, which may lead to another server by now.
func (s *session) connectToServer(ctx context.Context, applicationName string, settings map[string]string, adjustments ...func(*pgconn.Config)) (*pgconn.PgConn, error) {
	return connect(ctx, s.config, s.config.URL, applicationName, settings, append(adjustments, s.server.endpoint.restrictOptions, requirePrimary)...)
}

// openControlConnection opens the connection that holds the session's lock, and later carries the markers.
func (s *session) openControlConnection() (*pgconn.PgConn, error) {
	conn, err := s.connectToServer(s.ctx, s.getApplicationName(), markerSettings)
	if err != nil {
		return nil, err
	}
	s.connections = append(s.connections, conn)
	if reached := queryIdentity(s.ctx, conn, s.server.endpoint); reached.serverIdentity != s.server.serverIdentity {
		return nil, cmp.Or(reached.err, errOtherServer)
	}
	_, problems, err := checkServer(s.ctx, conn, s.config.GetSlot())
	if err := cmp.Or(err, problems.OmitAdvisory().BuildError()); err != nil {
		return nil, err
	}
	if s.searchPath, err = loadSearchPath(s.ctx, s.config); err != nil {
		return nil, err
	}
	_, err = queryText(s.ctx, conn, "SELECT pg_advisory_lock($1)", s.lockKey)
	return conn, err
}

// openConnection opens another connection to the session's server.
func (s *session) openConnection(applicationName string, settings map[string]string, adjustments ...func(*pgconn.Config)) (*pgconn.PgConn, error) {
	conn, err := s.connectToServer(s.ctx, applicationName, settings, adjustments...)
	if err != nil {
		return nil, err
	}
	s.registerConnection(conn, nil)
	return conn, s.checkSameServer(s.ctx, conn)
}

// registerConnection adds conn to s.connections, and removes replaced, which may be nil.
func (s *session) registerConnection(conn, replaced *pgconn.PgConn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections = append(slices.DeleteFunc(s.connections, func(other *pgconn.PgConn) bool { return other == replaced }), conn)
}

// pollUntilZero repeats a query until it returns 0, for at most statementTimeout.
func pollUntilZero(ctx context.Context, conn *pgconn.PgConn, query, argument string) error {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	for {
		count, err := queryText(ctx, conn, query, argument)
		if err != nil || count == "0" {
			return err
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// serve opens the other connections, and runs the session until any of them fails.
func (s *session) serve(control *pgconn.PgConn, startLSN pglogrepl.LSN) error {
	var applierCatalog *catalogReader
	readers := make([]*catalogReader, cmp.Or(s.config.ReadConnections, config.DefaultReadConnections))
	var opening errgroup.Group
	openCatalogReader := func(target **catalogReader, settings map[string]string) {
		opening.Go(func() error {
			conn, err := s.openConnection(s.getApplicationName(), settings)
			if err == nil {
				*target, err = newCatalogReader(s.ctx, conn, s.searchPath, s.config.GetSlot())
			}
			return err
		})
	}
	openCatalogReader(&applierCatalog, querySettings)
	for index := range readers {
		openCatalogReader(&readers[index], readSettings)
	}
	opening.Go(s.writer.open)
	var monitorStandbys func() error
	opening.Go(func() (err error) {
		monitorStandbys, err = s.openStandbyMonitor()
		return err
	})
	opening.Go(func() (err error) {
		s.cancelProbe.conn, err = s.openConnection(s.getApplicationName(), querySettings)
		return err
	})
	markerCatalog, err := newCatalogReader(s.ctx, control, s.searchPath, s.config.GetSlot())
	if err := cmp.Or(err, opening.Wait()); err != nil {
		return err
	}
	if err := s.applier.beginSession(s, applierCatalog); err != nil {
		return err
	}
	markerCatalog.known = maps.Clone(applierCatalog.known) // The first marker must check the tables' types too.

	var goroutines sync.WaitGroup
	goroutines.Go(s.sendKeepalives)
	goroutines.Go(func() { s.fail(monitorStandbys()) })
	goroutines.Go(func() { s.fail(s.writer.replaceConnections()) })
	goroutines.Go(func() { s.fail(s.emitMarkers(markerCatalog)) })
	for _, reader := range readers {
		goroutines.Go(func() { s.fail(s.serveReads(reader)) })
	}
	s.session.Store(s)
	err = s.followStreams(startLSN)
	s.session.Store(nil)
	s.fail(err)
	goroutines.Wait()
	if errors.Is(err, errStore) {
		return err
	}
	return context.Cause(s.ctx)
}
