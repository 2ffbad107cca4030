package postgres

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
)

// terminateQuery ends the backends of earlier sessions, and counts those that had not yet exited.
const terminateQuery = `
SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
WHERE application_name = $1 AND usename = session_user AND datname = current_database() AND pid <> pg_backend_pid()`

const serverStartQuery = "SELECT pg_postmaster_start_time()"

var (
	// The catalogs are reached by index whatever their statistics, and a marker is never planned twice.
	markerSettings = map[string]string{"synchronous_commit": "on", "enable_seqscan": "off", "plan_cache_mode": "force_generic_plan"}
	// Markers are decoded between the blocks of a stream, so those are small.
	replicationSettings = map[string]string{"replication": "database", "logical_decoding_work_mem": "4MB"}
	readSettings        = map[string]string{"statement_timeout": "1500ms", "default_transaction_read_only": "on"}
	// The marker that follows a write makes it durable.
	writeSettings = map[string]string{"synchronous_commit": "off", "lock_timeout": fmt.Sprint(lockTimeout.Milliseconds()), "statement_timeout": "2s"}
)

// session is a set of connections to one run of one server. They fail together,
// so a marker says something about the server that a query or a write reached.
type session struct {
	*backend
	// ctx ends with the session.
	ctx  context.Context
	fail context.CancelCauseFunc
	// token is the prefix of the session's logical messages. Any role can emit those, so it is random.
	token   string
	schema  *schema
	markers *markerQueue
	reads   chan *readRequest
	permits *permitGate
	writer  writer
	// catalogCheck and firstMarkerID belong to the applier.
	catalogCheck catalogCheck
	// firstMarkerID is the first marker whose snapshot includes the cause of the last gap.
	firstMarkerID uint64
	// queuedBytes bounds the transactions between the decoder and the applier.
	queuedBytes *semaphore.Weighted

	mutex       sync.Mutex // guards connections
	connections []*pgconn.PgConn
}

// runSession returns what ended the session.
func (b *backend) runSession(ctx context.Context) error {
	s := &session{backend: b, token: "lodestar " + rand.Text(), markers: newMarkerQueue(), reads: make(chan *readRequest)}
	s.writer.prepared, s.writer.lockedUntil = map[string]*pgconn.StatementDescription{}, map[string]time.Time{}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	defer func() {
		s.fail(nil)
		s.writer.mutex.Lock()
		s.writer.isClosed = true
		s.writer.mutex.Unlock()
		for _, conn := range s.connections {
			closeConnection(conn)
		}
	}()
	control, err := s.openConnection(markerSettings)
	if err != nil {
		return err
	}
	if err := s.terminateEarlierSessions(control); err != nil {
		return err
	}
	if s.schema, err = loadSchema(s.ctx, control, b.config); err != nil {
		return err
	}
	if err := joinProblems(s.schema.problems); err != nil {
		return errors.Join(err, b.applier.beginGap("the schema is incompatible"))
	}
	start, err := s.prepareSlot(control)
	if err != nil {
		return err
	}
	return s.serve(control, start)
}

func (s *session) getApplicationName() string { return "lodestar " + s.config.GetSlot() }

func (s *session) openConnection(settings map[string]string) (*pgconn.PgConn, error) {
	conn, err := connect(s.ctx, s.config, s.config.URL, s.getApplicationName(), settings)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.connections = append(s.connections, conn)
	}
	return conn, err
}

// terminateEarlierSessions makes sure that no query of a lost connection or of a
// killed origin is still to run, and only then starts the first window (I6).
func (s *session) terminateEarlierSessions(control *pgconn.PgConn) error {
	for {
		remainingCount, err := queryText(s.ctx, control, terminateQuery, s.getApplicationName())
		if err != nil {
			return fmt.Errorf("terminate the backends of an earlier session: %w", err)
		}
		if remainingCount == "0" {
			s.permits = newPermitGate()
			return nil
		}
		if err := clock.Sleep(s.ctx, pollInterval); err != nil {
			return err
		}
	}
}

// serve opens the other connections, and runs the session until any of them fails.
func (s *session) serve(control *pgconn.PgConn, start pglogrepl.LSN) error {
	serverStart, err := queryText(s.ctx, control, serverStartQuery)
	if err != nil {
		return err
	}
	var stream *pgconn.PgConn
	readers := make([]*pgconn.PgConn, cmp.Or(s.config.ReadConnections, config.DefaultReadConnections))
	var opening errgroup.Group
	open := func(target **pgconn.PgConn, settings map[string]string) {
		opening.Go(func() (err error) {
			*target, err = s.openConnectionTo(serverStart, settings)
			return err
		})
	}
	open(&s.writer.conn, writeSettings)
	open(&s.catalogCheck.conn, markerSettings)
	for index := range readers {
		open(&readers[index], readSettings)
	}
	// The markers show that the stream is from the same server.
	opening.Go(func() (err error) {
		stream, err = s.openConnection(replicationSettings)
		return err
	})
	if err := opening.Wait(); err != nil {
		return err
	}

	var goroutines sync.WaitGroup
	transactions := make(chan *transaction, maxQueuedTransactions)
	var decodeErr, applyErr error
	decoder := newDecoder(s, stream, transactions)
	goroutines.Go(func() {
		decodeErr = decoder.run(start)
		s.fail(decodeErr)
		close(transactions)
	})
	goroutines.Go(func() {
		applyErr = s.applier.run(s, transactions)
		s.fail(applyErr)
	})
	goroutines.Go(func() { s.fail(s.emitMarkers(control)) })
	for _, conn := range readers {
		goroutines.Go(func() { s.fail(s.serveReads(conn)) })
	}
	s.session.Store(s)
	<-s.ctx.Done()
	s.session.Store(nil)
	goroutines.Wait()
	for unapplied := range transactions {
		unapplied.release()
	}
	if errors.Is(applyErr, errStore) {
		return applyErr
	}
	return errors.Join(context.Cause(s.ctx), s.applier.handleStreamError(decodeErr))
}

func (s *session) openConnectionTo(serverStart string, settings map[string]string) (*pgconn.PgConn, error) {
	conn, err := s.openConnection(settings)
	if err != nil {
		return nil, err
	}
	reached, err := queryText(s.ctx, conn, serverStartQuery)
	if err == nil && reached != serverStart {
		err = fmt.Errorf("a connection reached a server that started at %s, expected the one that started at %s", reached, serverStart)
	}
	return conn, err
}
