package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
)

const (
	// otherHostTimeout is half of a request's wait for the resolver, and for another endpoint that falls silent.
	otherHostTimeout = 250 * time.Millisecond
	// otherHostLoginTimeout bounds its wait for a new connection, which only shows in addition that the endpoint has not moved.
	otherHostLoginTimeout = 100 * time.Millisecond
	// resolveInterval is the period of the checks without a request, and how long an endpoint is checked after its name has left it.
	resolveInterval = 500 * time.Millisecond
)

var errUnidentifiedHost = errors.New("the origin cannot log in to a host of url, which may have been promoted: repair the login, or stop the host or remove it from url")

// endpointMonitor checks that an endpoint other than the session's leads to no later timeline and no second primary.
type endpointMonitor struct {
	session  *session
	endpoint endpoint
	// ctx ends with the session, or when the URL no longer has the endpoint.
	ctx     context.Context
	cancel  context.CancelFunc
	logins  timedCheck
	queries dialHistory
	replies replyTracker
	// resolvedAt is when the URL last had the endpoint. It belongs to updateMonitors.
	resolvedAt time.Time
	// rejection, unless nil, is the error of the last login, and does not show that the server is down.
	rejection atomic.Pointer[error]
	// isIdentified is set if the last new connection, which after a rejection is a cancel request, reached a server that passed checkIdentity,
	// and no query on idleConn has failed since.
	isIdentified atomic.Bool
	// identificationDone, unless nil, is closed at the end of the last login that got a reply while isIdentified was not set.
	identificationDone atomic.Pointer[chan struct{}]
	// idleConn, unless nil, is that of the last login. A query on it needs one round trip, no free connection slot and no password.
	// The query removes it meanwhile, so that a stalled one delays no login.
	idleConn atomic.Pointer[pgconn.PgConn]
}

// timedCheck is a check for which requests wait, except from an expired wait until a run takes at most timeout. Its result takes effect either way.
type timedCheck struct {
	run      func()
	timeout  time.Duration
	attempts dialHistory
	isSlow   atomic.Bool
}

// queueRun returns a run that starts after the call.
func (c *timedCheck) queueRun() *dial {
	return c.attempts.shareDial(func() error {
		startedAt := time.Now()
		c.run()
		if time.Since(startedAt) <= c.timeout {
			c.isSlow.Store(false)
		}
		return nil
	})
}

// requestRun returns a function that waits for the result of queueRun.
func (c *timedCheck) requestRun() (await func()) {
	attempt, requestedAt := c.queueRun(), time.Now()
	return func() { c.awaitRun(attempt, requestedAt) }
}

func (c *timedCheck) awaitRun(attempt *dial, requestedAt time.Time) {
	if c.isSlow.Load() {
		return
	}
	// The run may be queued behind another. With two timers, one pause of this process cannot cover the whole wait.
	for _, remaining := range []time.Duration{c.timeout - time.Since(requestedAt), c.timeout} {
		select {
		case <-attempt.done:
			return
		case <-time.After(remaining):
		}
	}
	c.isSlow.Store(true)
}

func newEndpointMonitor(s *session, target endpoint) *endpointMonitor {
	m := &endpointMonitor{session: s, endpoint: target}
	m.ctx, m.cancel = context.WithCancel(s.ctx)
	m.logins.run, m.logins.timeout = m.checkNewConnection, otherHostLoginTimeout
	m.queries.isSerial, m.replies.minSilence = true, 2*otherHostTimeout
	context.AfterFunc(m.ctx, func() { m.releaseConnection(nil) })
	return m
}

// queueQuery returns a run of checkOpenConnection that starts after the call.
func (m *endpointMonitor) queueQuery() *dial {
	return m.queries.shareDial(func() error {
		m.checkOpenConnection()
		return nil
	})
}

// awaitCheck waits until the server has been checked after the call, unless it is silent or down.
func (m *endpointMonitor) awaitCheck() error {
	requestedAt := time.Now()
	login, query := m.logins.queueRun(), m.queueQuery()
	if err := m.replies.awaitIdentity(m.session.ctx, requestedAt, query, login); err != nil {
		return fmt.Errorf("%v: %w", m.endpoint, err)
	}
	m.logins.awaitRun(login, requestedAt)
	return nil
}

func (m *endpointMonitor) checkNewConnection() {
	done := make(chan struct{})
	defer close(done)
	onReply := func() {
		if !m.isIdentified.Load() {
			m.identificationDone.Store(&done)
		}
	}
	conn, rejection := m.attemptLogin(onReply)
	if rejection != nil && !isLoginRejected(rejection) {
		conn, rejection = m.attemptLogin(onReply) // The server may have crashed during the first attempt.
	}
	if rejection != nil {
		m.rejection.Store(&rejection)
		return
	}
	m.isIdentified.Store(conn != nil)
	m.rejection.Store(nil)
	if conn != nil {
		m.releaseConnection(m.idleConn.Swap(conn))
	}
}

// attemptLogin returns a connection that has passed checkIdentity. If the server is down, both results are nil.
func (m *endpointMonitor) attemptLogin(onReply func()) (_ *pgconn.PgConn, rejection error) {
	detector := replyDetector{onReply: onReply, onRead: m.replies.recordReply}
	conn, err := openProbeConnection(m.ctx, m.session.config, m.endpoint, detector.wrapDialer)
	if err == nil {
		if err = m.checkIdentity(conn); err == nil {
			return conn, nil
		}
		closeConnection(conn)
	}
	if !detector.isServerDown(err) {
		rejection = err
	}
	return nil, rejection
}

func (m *endpointMonitor) checkOpenConnection() {
	conn, isRejected := m.idleConn.Swap(nil), m.rejection.Load() != nil
	isUsable := conn != nil && m.checkIdentity(conn) == nil
	if isRejected {
		m.isIdentified.Store(isUsable && checkCancelRequest(m.ctx, conn) == nil)
	} else if conn != nil && !isUsable {
		m.isIdentified.Store(false)
	}
	if isUsable && m.idleConn.CompareAndSwap(nil, conn) {
		conn = nil
	}
	m.releaseConnection(conn)
}

// releaseConnection closes conn unless it is nil, and also idleConn once the monitor has ended.
func (m *endpointMonitor) releaseConnection(conn *pgconn.PgConn) {
	if conn != nil {
		closeConnection(conn)
	}
	if m.ctx.Err() != nil {
		if idle := m.idleConn.Swap(nil); idle != nil {
			closeConnection(idle)
		}
	}
}

// checkIdentity ends the session if the server on conn displaces its own.
func (m *endpointMonitor) checkIdentity(conn *pgconn.PgConn) error {
	startedAt := time.Now()
	s, result := m.session, queryIdentity(m.ctx, conn, m.endpoint)
	for hasCode(result.err, codeQueryCanceled) { // A surplus cancel request can interrupt it.
		result = queryIdentity(m.ctx, conn, m.endpoint)
	}
	if result.err != nil {
		return result.err
	}
	roundTrip := time.Since(startedAt)
	m.replies.addUnchecked(1)
	defer m.replies.addUnchecked(-1)
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.isClosed {
		return errDisconnected
	}
	err := s.lineage.runTransaction(func(l *lineage) error {
		l.recordTimelines(result)
		if l.isSuperseded(s.server.serverIdentity) {
			return fmt.Errorf("%v: %w by %v", &s.server, errSuperseded, &result)
		}
		_, err := l.findPrimary([]probeResult{s.server, result})
		return err
	})
	if err != nil {
		s.fail(err)
		return err
	}
	m.replies.recordIdentity(startedAt, roundTrip)
	return nil
}

// checkOtherHosts is checkOtherEndpoints for the addresses that the URL's names have after the call.
func (s *session) checkOtherHosts() error {
	awaitResolution, checked := s.resolutions.requestRun(), *s.monitors.Load()
	if err := s.checkOtherEndpoints(); err != nil {
		return err
	}
	if awaitResolution(); slices.Equal(checked, *s.monitors.Load()) {
		return nil
	}
	return s.checkOtherEndpoints()
}

// checkOtherEndpoints waits until each endpoint that is not silent has been checked after the call.
func (s *session) checkOtherEndpoints() error {
	var waits errgroup.Group
	for _, m := range *s.monitors.Load() {
		waits.Go(m.awaitCheck)
	}
	if err := waits.Wait(); err != nil {
		return err
	}
	// An endpoint that rejects logins, or has replied to its first one, is reachable, so its check is awaited however slow it is.
	var checks []chan struct{}
	for _, m := range *s.monitors.Load() {
		if m.rejection.Load() != nil {
			checks = append(checks, m.queueQuery().done)
		} else if done := m.identificationDone.Load(); done != nil && !m.isIdentified.Load() {
			checks = append(checks, *done)
		}
	}
	if err := awaitEvents(s.ctx, checks...); err != nil {
		return err
	}
	if err := s.checkHostsIdentified(); err != nil || s.ctx.Err() == nil {
		return err
	}
	return errDisconnected
}

// checkHostsIdentified fails if a host rejects logins, and no open connection shows that it is a standby.
func (s *session) checkHostsIdentified() error {
	results := []probeResult{s.server}
	for _, m := range *s.monitors.Load() {
		result := probeResult{endpoint: m.endpoint, err: errNoReply}
		if m.isIdentified.Load() {
			result.err = nil
		} else if rejection := m.rejection.Load(); rejection != nil {
			result.err = fmt.Errorf("%w: %w", errUnidentifiedHost, *rejection)
		}
		results = append(results, result)
	}
	if err := checkHostsReplied(results); errors.Is(err, errUnidentifiedHost) {
		return err
	}
	return nil
}

// checkRoundTrips names the slow hosts for which requests wait.
func (s *session) checkRoundTrips() (failures error) {
	for _, m := range *s.monitors.Load() {
		if err := m.replies.checkRoundTrip(); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%v: %w", m.endpoint, err))
		}
	}
	return failures
}

// monitorEndpoints keeps the monitors current until the session ends.
func (s *session) monitorEndpoints() {
	for clock.Sleep(s.ctx, resolveInterval) == nil {
		s.resolutions.queueRun()
		for _, m := range *s.monitors.Load() {
			m.logins.queueRun()
		}
	}
}

// startMonitors monitors the other endpoints, and later those that resolve returns.
func (s *session) startMonitors(endpoints []endpoint, resolve func(context.Context, *config.Postgres) ([]endpoint, error)) {
	s.resolutions.timeout, s.resolutions.attempts.isSerial = otherHostTimeout, true
	s.resolutions.run = func() {
		// requestDial reports an error.
		if endpoints, err := resolve(s.ctx, s.config); err == nil {
			s.updateMonitors(endpoints)
		}
	}
	s.updateMonitors(endpoints)
}

func (s *session) updateMonitors(endpoints []endpoint) {
	var monitors []*endpointMonitor
	now := time.Now()
	for _, m := range *s.monitors.Load() {
		if unresolved := (endpoint{host: m.endpoint.host, port: m.endpoint.port}); slices.Contains(endpoints, m.endpoint) || slices.Contains(endpoints, unresolved) {
			m.resolvedAt = now
		}
		// A resolver can alternate between addresses faster than a login ends.
		if now.Sub(m.resolvedAt) < resolveInterval {
			monitors = append(monitors, m)
		} else {
			m.cancel()
		}
	}
	for _, target := range endpoints {
		if target != s.server.endpoint && !slices.ContainsFunc(monitors, func(m *endpointMonitor) bool { return m.endpoint == target }) {
			m := newEndpointMonitor(s, target)
			m.resolvedAt, monitors = now, append(monitors, m)
			m.logins.queueRun()
		}
	}
	s.monitors.Store(&monitors)
}
