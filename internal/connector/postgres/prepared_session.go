package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/task"
)

const (
	// probeMarkerInterval is the period of an inactive replica's markers. It is eligible while one has arrived that began within maxProbeAge.
	probeMarkerInterval = 250 * time.Millisecond
	maxProbeAge         = time.Second
	// probeMarkerPrefix is no session's token, so every decoder ignores those markers.
	probeMarkerPrefix = "lodestar replica"
)

// loginSettingsQuery has another result whenever a new connection could get other settings. A login trigger can do anything.
const loginSettingsQuery = `
SELECT ROW(pg_conf_load_time(), (SELECT clock_timestamp() FROM pg_event_trigger WHERE evtevent = 'login' AND evtenabled <> 'D' LIMIT 1),
	ARRAY(SELECT setting::text FROM pg_db_role_setting setting WHERE setrole IN (0, quote_ident(session_user)::regrole) ORDER BY setdatabase, setrole))`

var (
	errNotFollowed      = errors.New("the active replica has not followed this run of the primary")
	errBufferIncomplete = errors.New("the changes after the log's cursor exceed the replica's buffer")
	errStreamBehind     = fmt.Errorf("the replica's replication stream has not delivered a marker of the last %v", maxProbeAge)
)

// preparedSession implements cdc.PreparedSession. Its session has every connection, and a stream on the replica's own slot that fills buffer.
type preparedSession struct {
	session *session
	stream  *stream
	// stopping is closed by Activate, and ends the goroutines of preparing.
	stopping  chan struct{}
	preparing sync.WaitGroup
	// feedback continues until streamTaken is closed. releaseSocket keeps the end of the session from closing the stream's socket.
	streamTaken   chan struct{}
	releaseSocket func() bool
	feedback      sync.WaitGroup
	isStreamTaken bool
	// loginSettings is the result of loginSettingsQuery from before the write connection's login, or "". It belongs to sendKeepalives.
	loginSettings string

	mutex  sync.Mutex // guards the fields below
	buffer *streamBuffer
	// startLSN is that of the log's cursor.
	startLSN pglogrepl.LSN
	// probes holds the markers of the last maxProbeAge, oldest first.
	probes []probeMarker
}

type probeMarker struct {
	startedAt time.Time
	lsn       pglogrepl.LSN
}

// PrepareSession implements cdc.Connector.
func (c *connector) PrepareSession(ctx context.Context, options cdc.PrepareOptions) (cdc.PreparedSession, error) {
	s := c.newSession(ctx, options.Fail)
	p := &preparedSession{session: s, stopping: make(chan struct{}), streamTaken: make(chan struct{}), buffer: newStreamBuffer(maxBufferedBytes)}
	s.prepared = p
	if err := p.open(options.LoadCursor); err != nil {
		s.fail(err)
		p.Close()
		return nil, err
	}
	p.runUntilActivation(func() error { return p.stream.receiveMessages(p.bufferMessage, p.stopping) })
	p.runUntilActivation(p.emitProbeMarkers)
	p.runUntilActivation(p.sendKeepalives)
	p.feedback.Go(func() {
		if err := p.stream.sendFeedback(ctx, p.getConfirmedLSN, p.streamTaken); err != nil {
			s.fail(err)
		}
	})
	return p, nil
}

func (p *preparedSession) runUntilActivation(run func() error) {
	p.preparing.Go(func() {
		if err := run(); err != nil {
			p.session.fail(err)
		}
	})
}

func (p *preparedSession) open(loadCursor func() (cdc.Cursor, error)) (err error) {
	s := p.session
	endpoints, err := resolveEndpoints(s.ctx, s.config)
	if err != nil {
		return err
	}
	// Only the active replica judges servers, and changes the lineage.
	if s.server, err = discoverPrimary(s.ctx, s.config, endpoints, s.lineage.findFollowed); err != nil {
		return err
	}
	if s.control, err = s.openControlConnection(); err != nil {
		return err
	}
	if err := p.prepareSlot(); err != nil {
		return err
	}
	if err := s.openConnections(); err != nil {
		return err
	}
	if _, err := s.watcher.catalog.observeTablesAndTypes(s.ctx, s.mappings.Load()); err != nil {
		return fmt.Errorf("read the catalogs: %w", err)
	}
	s.markerCatalog.known = maps.Clone(s.watcher.catalog.known)
	if p.startLSN, err = p.awaitCursor(loadCursor); err != nil {
		return err
	}
	if p.stream, err = s.connectStream(p.startLSN); err != nil {
		return err
	}
	socket := p.stream.conn.Conn()
	p.releaseSocket = context.AfterFunc(s.ctx, func() { _ = socket.Close() })
	return p.stream.start(s.ctx, false)
}

// prepareSlot gives the replica a valid slot, unless the fleet has none or is not the owner.
func (p *preparedSession) prepareSlot() error {
	s := p.session
	claim, _, err := s.store.LoadSlotClaim()
	if err != nil {
		return err
	}
	stored, err := loadSlotRecord(s.ctx, s.control, s.config.GetSlot())
	if err := cmp.Or(err, stored.checkOwner(claim.FleetID, true)); err != nil {
		return err
	}
	// An earlier run's stream ends at wal_sender_timeout. It has the name that it had before its activation, so it could be the active replica's.
	if err := s.terminateBackends(s.control, "application_name = $1 AND backend_type = 'client backend'", s.getApplicationName()); err != nil {
		return err
	}
	return s.adoptSlot(math.MaxUint64)
}

// awaitCursor returns the start of the log's cursor, once that has reached the slot. A copied slot is ahead of a replica that lags behind the log.
func (p *preparedSession) awaitCursor(loadCursor func() (cdc.Cursor, error)) (pglogrepl.LSN, error) {
	s := p.session
	var facts slotFacts
	for deadline := time.Now().Add(statementTimeout); ; {
		cursor, err := loadCursor()
		if err := cmp.Or(err, queryObject(s.ctx, s.control, &facts, slotQuery, s.getOwnSlot())); err != nil {
			return 0, err
		}
		cause := facts.findDiscontinuity(cursor)
		if cause == "" {
			return pglogrepl.LSN(cursor.GetStart()), nil
		}
		if facts.ConfirmedLSN == nil || time.Now().After(deadline) || clock.Sleep(s.ctx, probeMarkerInterval) != nil {
			return 0, errors.New(cause)
		}
	}
}

func (p *preparedSession) bufferMessage(data []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.buffer.addMessage(data)
}

// getConfirmedLSN is never past the stream, which may be of another history than the log's cursor.
func (p *preparedSession) getConfirmedLSN() pglogrepl.LSN {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(p.startLSN, p.buffer.lastCommitLSN)
}

// waitWhilePreparing reports whether the session is still inactive after duration.
func (p *preparedSession) waitWhilePreparing(duration time.Duration) bool {
	return task.System{}.Wait(duration, p.stopping, p.session.ctx.Done()) == task.TimedOut
}

// emitProbeMarkers measures the lag of the stream also while no replica is active.
func (p *preparedSession) emitProbeMarkers() error {
	for isPreparing := true; isPreparing; isPreparing = p.waitWhilePreparing(probeMarkerInterval) {
		startedAt := time.Now()
		seen, err := p.session.commitMarker(probeMarkerPrefix, 0)
		if err != nil {
			return fmt.Errorf("commit a marker: %w", err)
		}
		p.mutex.Lock()
		for len(p.probes) > 0 && time.Since(p.probes[0].startedAt) > maxProbeAge {
			p.probes = p.probes[1:]
		}
		p.probes = append(p.probes, probeMarker{startedAt, seen.markerLSN})
		p.mutex.Unlock()
	}
	return nil
}

// sendKeepalives also keeps the descriptions of the tables current, so that the takeover reads the catalogs once.
func (p *preparedSession) sendKeepalives() error {
	s := p.session
	for p.waitWhilePreparing(cdc.KeepaliveInterval) {
		if err := p.replaceWriteConnection(); err != nil {
			return err
		}
		err := p.useConnections(func(conn *pgconn.PgConn) (err error) {
			switch conn {
			case s.control:
			case s.watcher.catalog.conn:
				_, err = s.watcher.catalog.observeTablesAndTypes(s.ctx, s.mappings.Load())
			default:
				_, err = queryText(s.ctx, conn, "SELECT 'keepalive'")
			}
			return err
		})
		if err != nil {
			return errors.Join(errConnectionClosed, err)
		}
	}
	return nil
}

// replaceWriteConnection keeps the role's settings in it as recent as on the active replica. An activation interrupts it.
func (p *preparedSession) replaceWriteConnection() error {
	s := p.session
	// The query precedes the login, so that the next call sees a change in between.
	loginSettings, err := queryText(s.ctx, s.watcher.catalog.conn, loginSettingsQuery)
	if err != nil || loginSettings == p.loginSettings {
		return err
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	go func() {
		task.System{}.Wait(task.Forever, p.stopping, ctx.Done())
		cancel()
	}()
	next, err := (&session{connector: s.connector, ctx: ctx, server: s.server, lockKey: s.lockKey}).openWriteConnection()
	if err != nil {
		return nil //nolint:nilerr // The open connections outlast rejected logins.
	}
	previous := s.writer.writeConnection
	s.writer.writeConnection, p.loginSettings = next, loginSettings
	s.registerConnection(next.conn, previous.conn)
	if closeConnection(previous.conn); next.monetaryLocale != previous.monetaryLocale {
		return fmt.Errorf("lc_monetary of a new write connection is %q, expected %q", next.monetaryLocale, previous.monetaryLocale)
	}
	return nil
}

// useConnections calls use concurrently for each connection but the stream's.
func (p *preparedSession) useConnections(use func(*pgconn.PgConn) error) error {
	var calls errgroup.Group
	for _, conn := range p.session.connections {
		calls.Go(func() error { return use(conn) })
	}
	return calls.Wait()
}

// Advance implements cdc.PreparedSession.
func (p *preparedSession) Advance(cursor cdc.Cursor) error {
	if _, err := p.session.lineage.findFollowed([]probeResult{p.session.server}); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	start := pglogrepl.LSN(cursor.GetStart())
	if start < p.startLSN {
		return fmt.Errorf("the log's cursor is %v, expected at least %v", start, p.startLSN)
	}
	p.startLSN = start
	p.buffer.trimBefore(start)
	return nil
}

// CheckEligible implements cdc.PreparedSession.
func (p *preparedSession) CheckEligible() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.buffer == nil || !p.buffer.isCompleteFrom(p.startLSN) {
		return errBufferIncomplete
	}
	for _, probe := range p.probes {
		if probe.lsn <= p.buffer.lastCommitLSN && time.Since(probe.startedAt) <= maxProbeAge {
			p.session.streams.silentCount.Store(0)
			return nil
		}
	}
	return errStreamBehind
}

// Close implements cdc.PreparedSession.
func (p *preparedSession) Close() {
	p.preparing.Wait()
	p.feedback.Wait()
	p.session.Close()
	if p.stream != nil {
		closeConnection(p.stream.conn)
	}
}
