package postgres

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
)

// A marker must be flushed to be decoded. It waits for no standby, whose outage would then stop all reads.
var markerSettings = extendQuerySettings(map[string]string{"synchronous_commit": "local"})

// session implements cdc.Session, cdc.Writer and cdc.Exporter.
type session struct {
	*connector
	// core and label are zero until the replica is active.
	core cdc.SessionOptions
	// prepared is nil unless the session began on an inactive replica.
	prepared *preparedSession
	// ctx ends with the session.
	ctx  context.Context
	fail context.CancelCauseFunc
	// token is the prefix of the session's logical messages. Any role can emit those, so it is random.
	token string
	// lockKey is that of the advisory lock that identifies server.
	lockKey string
	label   epochLabel
	server  probeResult
	// standbys is nil if the platform fences former primaries.
	standbys   *standbyMonitor
	senders    *senderReader
	slotCopies slotCopies
	horizon    commitHorizon
	// hasContinuity belongs to the applier.
	hasContinuity bool
	// lastRejection is nil unless the last login of a dial was rejected.
	lastRejection atomic.Pointer[loginRejection]
	cancelProbe   cancelProbe
	searchPath    string
	dials         dialHistory
	writer        *writer
	// control holds the lock, and markerCatalog uses it from the end of Resume.
	control       *pgconn.PgConn
	markerCatalog *catalogReader
	readers       []cdc.Reader
	watcher       *catalogWatcher
	// startLSN is where a stream starts while the cursor is zero.
	startLSN   pglogrepl.LSN
	goroutines sync.WaitGroup

	mutex       sync.Mutex // guards connections
	connections []*pgconn.PgConn
}

func (c *connector) newSession(ctx context.Context, fail context.CancelCauseFunc) *session {
	s := &session{connector: c, ctx: ctx, fail: fail, token: "lodestar " + cryptorand.Text(), lockKey: strconv.FormatInt(rand.Int64(), 10)}
	s.writer = newWriter(s)
	return s
}

// setOptions makes s a session of the active replica.
func (s *session) setOptions(options cdc.SessionOptions) {
	s.core, s.label = options, newEpochLabel(options.Epoch)
	s.lineage.history.Store(options.History)
}

func (s *session) isActive() bool { return s.core.History != nil }

// OpenSession implements cdc.Connector.
func (c *connector) OpenSession(ctx context.Context, options cdc.SessionOptions) (cdc.Session, error) {
	s := c.newSession(ctx, options.Fail)
	s.setOptions(options)
	if err := s.takeControl(); err != nil {
		s.fail(err)
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *session) takeControl() error {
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
	s.control = control
	// This replica's stream from before its activation may still hold its slot.
	if err := s.terminateBackends(control, "application_name = $1", getPreparedName(s.config.GetSlot(), s.replicaIndex)); err != nil {
		return err
	}
	return s.terminateEarlierBackends(control, s.label.epoch+1)
}

// Close implements cdc.Session.
func (s *session) Close() {
	s.session.Store(nil)
	s.goroutines.Wait()
	s.writer.close()
	// A dial can outlast the session.
	s.cancelProbe.mutex.Lock()
	defer s.cancelProbe.mutex.Unlock()
	for _, conn := range s.connections {
		closeConnection(conn)
	}
}

func (s *session) getApplicationName() string {
	if !s.isActive() {
		return getPreparedName(s.config.GetSlot(), s.replicaIndex)
	}
	return "lodestar " + s.config.GetSlot()
}

func (s *session) getWriterName() string {
	if !s.isActive() {
		return s.getApplicationName()
	}
	return "lodestar-writer " + s.config.GetSlot()
}

func (s *session) getExportName() string { return exportApplicationName + " " + s.config.GetSlot() }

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
	_, problems, err := checkServer(s.ctx, conn, s.getOwnSlot())
	if err := cmp.Or(err, problems.OmitAdvisory().BuildError()); err != nil {
		return nil, err
	}
	if s.searchPath, err = loadSearchPath(s.ctx, s.config); err != nil {
		return nil, err
	}
	_, err = queryText(s.ctx, conn, "SELECT pg_advisory_lock($1)", s.lockKey)
	return conn, cmp.Or(err, s.labelConnection(s.ctx, conn))
}

// openConnection opens another connection to the session's server.
func (s *session) openConnection(applicationName string, settings map[string]string) (*pgconn.PgConn, error) {
	conn, err := s.connectToServer(s.ctx, applicationName, settings)
	if err != nil {
		return nil, err
	}
	s.registerConnection(conn, nil)
	return conn, cmp.Or(s.checkSameServer(s.ctx, conn), s.labelConnection(s.ctx, conn))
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

// Resume implements cdc.Session.
func (s *session) Resume() error {
	if err := s.settings.saveSelected(s.core.History); err != nil {
		return err
	}
	isUpgrade, err := s.recordUpgrade()
	if err == nil && s.prepared == nil {
		if err = s.prepareSlot(); err == nil {
			err = s.openConnections()
		}
		if err == nil {
			err = s.writer.terminateEarlierWriters(s.ctx)
		}
	}
	if err != nil {
		return err
	}
	monitorStandbys, err := s.createStandbyMonitor()
	if err != nil {
		return err
	}
	s.watcher.history = s.core.History
	if err := s.watcher.beginSession(isUpgrade); err != nil {
		return err
	}
	s.markerCatalog.known = maps.Clone(s.watcher.catalog.known) // The first marker must check the tables' types too.
	s.goroutines.Go(s.sendKeepalives)
	s.goroutines.Go(func() { s.fail(monitorStandbys()) })
	s.goroutines.Go(func() { s.fail(s.writer.replaceConnections()) })
	s.goroutines.Go(s.writer.maintainExtraConnections)
	s.monitorSlotCopies()
	s.session.Store(s)
	s.endUnfencedSession()
	return nil
}

// openConnections opens all but the control connection and the stream's.
func (s *session) openConnections() (err error) {
	s.watcher = &catalogWatcher{ctx: s.ctx, families: s.families, logger: s.logger, publication: s.config.GetSlot(), mappings: &s.mappings}
	var opening errgroup.Group
	opening.Go(func() error {
		conn, err := s.openConnection(s.getApplicationName(), querySettings)
		if err == nil {
			s.watcher.catalog, err = newCatalogReader(s.ctx, conn, s.searchPath, s.config.GetSlot())
		}
		return err
	})
	for range cmp.Or(s.config.ReadConnections, config.DefaultReadConnections) {
		added := new(reader)
		s.readers = append(s.readers, added)
		opening.Go(func() error {
			conn, err := s.openConnection(s.getApplicationName(), readSettings)
			if err == nil {
				*added, err = s.newReader(conn)
			}
			return err
		})
	}
	opening.Go(s.writer.open)
	opening.Go(s.openSenderReader)
	opening.Go(func() (err error) {
		s.cancelProbe.conn, err = s.openConnection(s.getApplicationName(), probeSettings)
		return err
	})
	s.markerCatalog, err = newCatalogReader(s.ctx, s.control, s.searchPath, s.config.GetSlot())
	return cmp.Or(err, opening.Wait())
}

// ListReaders implements cdc.Session.
func (s *session) ListReaders() []cdc.Reader { return s.readers }

// CheckAvailable implements cdc.Session.
func (s *session) CheckAvailable() error {
	return errors.Join(s.dials.getFailure(), s.standbys.checkStandbys(), s.writeFailures.JoinRecent(), s.decodeFailures.JoinRecent())
}
