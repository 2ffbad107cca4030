package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

func TestRejectedLoginHidesNoPromotion(t *testing.T) {
	for name, rejectLogins := range map[string]func(*testFleet) error{
		"missing password file": func(f *testFleet) error { return os.Remove(f.config.PasswordFile) },
		"wrong password":        func(f *testFleet) error { return os.WriteFile(f.config.PasswordFile, []byte("second"), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := startFleetWithPassword(t)
			successor := f.startStandby()
			f.stopOrigin()
			f.config.URL = strings.Replace(formatMultiHostURL(getSocketDirectory(successor), getSocketDirectory(f.server)), "user=postgres", "user=shop", 1)
			f.startOrigin()
			f.expectValue("price:{1}", "1.00")
			f.waitUntil("the origin has a connection to the standby", func() bool {
				s := f.backend.session.Load()
				return s != nil && (*s.monitors.Load())[0].isIdentified.Load()
			})
			f.requireNoError(rejectLogins(f))
			f.expectValue("price:{1}", "1.00")

			f.requireNoError(errors.Join(successor.Stop("fast"), successor.Resume()))
			f.executeAt(successor, "SELECT pg_promote()")
			f.executeAt(successor, "UPDATE products SET price = 7 WHERE id = 1")
			f.waitForStatus("may have been promoted")
			if _, err := f.backend.AwaitProgress(); err == nil {
				t.Fatal("AwaitProgress = nil, expected an error while the successor rejects the login")
			}
			if outcome := f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{2}"), Value: []byte("3")}})()[0]; outcome.Status != wire.WriteRefused {
				t.Fatalf("outcome is %+v, expected a refusal", outcome)
			}
			f.requireNoError(os.WriteFile(f.config.PasswordFile, []byte("first"), 0o600))
			f.expectValue("price:{1}", "7.00")
		})
	}
}

func TestMoveOfASecondAddressStopsProgress(t *testing.T) {
	for name, password := range map[string]string{"accepted login": "first", "rejected login": "second"} {
		t.Run(name, func(t *testing.T) {
			f, _ := startFleetWithPassword(t)
			successor, firstURL := f.startStandby(), f.config.URL
			f.executeAt(successor, "SELECT pg_promote()")
			f.stopOrigin()
			second := f.startProxy()
			secondURL, err := url.Parse(f.config.URL)
			f.requireNoError(err)
			f.config.URL = strings.Replace(firstURL, "/postgres?", ","+secondURL.Host+"/postgres?", 1)
			s, _ := f.startMonitoredSession()
			f.requireNoError(os.WriteFile(f.config.PasswordFile, []byte(password), 0o600))
			f.waitUntil("both addresses lead to the primary", func() bool { return s.checkOtherEndpoints() == nil })
			second.target.Store(successor)
			if s.checkOtherEndpoints() == nil {
				t.Fatal("checkOtherEndpoints = nil, expected an error after the second address has moved")
			}
		})
	}
}

func TestStalledConnectionToAStandbyDelaysNoLogin(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.startListedStandby()
	f.stopOrigin()
	_, m := f.startMonitoredSession()
	processID := int(m.idleConn.Load().PID())
	f.requireNoError(syscall.Kill(processID, syscall.SIGSTOP))
	defer func() { f.requireNoError(syscall.Kill(processID, syscall.SIGCONT)) }()
	query := m.queueQuery()
	f.waitUntil("the query has started", func() bool { return m.idleConn.Load() == nil })
	select {
	case <-m.logins.queueRun().done:
	case <-query.done:
		t.Fatal("the stalled query ended first, expected the login not to wait for it")
	}
}

// startMonitoredSession returns a session with only the monitor of the URL's other endpoint, which never counts as slow.
func (f *testFleet) startMonitoredSession() (*session, *endpointMonitor) {
	store, err := rowstore.Open(f.disk, "/origin", storeKind, rowstore.Options{Logger: slog.Default()})
	f.requireNoError(err)
	f.Cleanup(func() { f.requireNoError(store.Close()) })
	s := &session{backend: &backend{config: f.config}}
	s.ctx, s.fail = context.WithCancelCause(f.Context())
	s.writer = newWriter(s)
	f.Cleanup(s.close)
	s.lineage, err = openLineageStore(store)
	f.requireNoError(errors.Join(err, store.EnableWrites()))
	endpoints, err := resolveEndpoints(s.ctx, f.config)
	f.requireNoError(err)
	s.server = probeEndpoint(s.ctx, f.config, endpoints[0])
	f.requireNoError(s.server.err)
	m := newEndpointMonitor(s, endpoints[1])
	m.logins.timeout, m.replies.minSilence = testTimeout, testTimeout
	s.monitors.Store(&[]*endpointMonitor{m})
	m.checkNewConnection()
	return s, m
}

func TestHostThatRepliesWithoutALoginIsUnidentified(t *testing.T) {
	// The replies to the request for TLS are none, a refusal, an acceptance that a timeout follows, and a fatal unknown_ca alert.
	for reply, expectsRejection := range map[string]bool{"": false, "N": true, "S": true, "S\x15\x03\x03\x00\x02\x02\x30": true} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = conn.Read(make([]byte, 8))
				if _, _ = conn.Write([]byte(reply)); reply == "S" {
					_, _ = io.Copy(io.Discard, conn)
				}
				_ = conn.Close()
			}
		}()
		s := &session{ctx: t.Context(), backend: &backend{config: &config.Postgres{URL: "postgres://" + listener.Addr().String() + "/?sslmode=require"}}}
		endpoints, err := resolveEndpoints(s.ctx, s.config)
		if err != nil {
			t.Fatal(err)
		}
		if _, rejection := newEndpointMonitor(s, endpoints[0]).attemptLogin(nil); (rejection != nil) != expectsRejection {
			t.Errorf("rejection = %v after the reply %q, expected one: %t", rejection, reply, expectsRejection)
		}
	}
}

func TestRejectionAtOneIPVersionOfAnIdentifiedHostIsIgnored(t *testing.T) {
	for host, expected := range map[string]error{"primary": nil, "standby": errUnidentifiedHost} {
		s := &session{server: probeResult{endpoint: endpoint{host: "primary", address: "127.0.0.1"}}}
		rejecting := &endpointMonitor{endpoint: endpoint{host: host, address: "::1"}}
		rejecting.rejection.Store(&errPasswordFile)
		s.monitors.Store(&[]*endpointMonitor{rejecting, {endpoint: endpoint{host: "standby", address: "127.0.0.2"}}})
		if err := s.checkHostsIdentified(); !errors.Is(err, expected) {
			t.Errorf("error = %v after a rejection by %s, expected %v", err, host, expected)
		}
	}
}

func TestClosedIdleConnectionIsReplacedBeforeLoginsAreRejected(t *testing.T) {
	for _, name := range []string{"probe", "writer"} {
		t.Run(name, func(t *testing.T) {
			f, _ := startFleetWithPassword(t)
			initial := f.backend.session.Load()
			initial.writer.mutex.Lock()
			processIDs := map[string]uint32{"probe": initial.cancelProbe.conn.PID(), "writer": initial.writer.conn.PID()}
			initial.writer.mutex.Unlock()
			f.execute(fmt.Sprintf("SELECT pg_terminate_backend(%d)", processIDs[name]))
			f.waitUntil("the session has ended", func() bool { return f.backend.session.Load() != initial })
			f.expectValue("price:{1}", "1.00")
			f.execute("ALTER ROLE shop PASSWORD 'second'; UPDATE products SET price = 7")
			f.expectValue("price:{1}", "7.00")
		})
	}
}

// A proxy's idle timeout would close such a connection, and so end the session's stream.
func TestNoConnectionOfASessionStaysIdle(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	query := "SELECT bool_and(state_change > '" + f.execute("SELECT now()") + `') FROM pg_stat_activity
		WHERE backend_type = 'client backend' AND application_name LIKE 'lodestar% lodestar'`
	f.waitUntil("each connection has run a statement", func() bool { return f.execute(query) == "t" })
	// The replacement of the write connection also meets that condition, but stops while logins are rejected.
	f.waitUntil("the write connection has run a keepalive", func() bool {
		return f.execute("SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name LIKE 'lodestar-writer%' AND query LIKE '%keepalive%'") == "t"
	})
}
