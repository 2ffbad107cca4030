package postgres

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

func TestRejectedLoginHidesNoPromotion(t *testing.T) {
	t.Parallel()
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
			f.requireNoError(rejectLogins(f))
			f.expectValue("price:{1}", "1.00")

			f.requireNoError(errors.Join(successor.Stop("fast"), successor.Resume()))
			f.executeAt(successor, "SELECT pg_promote()")
			f.executeAt(successor, "UPDATE products SET price = 7 WHERE id = 1")
			f.waitForStatus("may have been promoted")
			if f.attemptProgress() == nil {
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

// listSecondAddressWithPassword returns once the origin has identified the returned proxy as another address of the primary.
func (f *testFleet) listSecondAddressWithPassword(standbys ...*postgrestest.Server) *testProxy {
	f.stopOrigin()
	firstURL := f.config.URL
	second := f.startProxy()
	secondURL, err := url.Parse(f.config.URL)
	f.requireNoError(err)
	f.config.URL = strings.Replace(firstURL, "/postgres?", ","+secondURL.Host+"/postgres?", 1)
	f.appendHostAddresses(standbys...)
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	f.waitUntil("the second address has replied", func() bool {
		monitor := f.connector.getStandbyMonitor()
		return monitor != nil && len(monitor.listPrimaryAddresses()) == 1
	})
	return second
}

// No standby exists whose acknowledgement could be missing, and the origin can never follow the copy, so only the new connection shows the move.
func TestMoveOfASecondAddressFailsTheNextDial(t *testing.T) {
	f, _ := startFleetWithPassword(t)
	copied := f.startBaseBackup()
	second := f.listSecondAddressWithPassword()
	s := f.connector.session.Load()
	f.moveSecondAddress(second, copied)
	dialed := s.requestDial()
	if <-dialed.done; dialed.err == nil {
		t.Fatal("the dial succeeded, expected an error after the second address has moved")
	}
	if !errors.Is(dialed.err, context.DeadlineExceeded) { // After a timeout, the address counts as down until its next reply.
		f.expectNoProgress()
	}
	f.waitForStatus(errSeveralPrimaries.Error())
	f.expectNoProgress()
}

// The origin can log in nowhere, so only the standby's open connection shows the promotion.
func TestMoveOfASecondAddressStopsProgressWhileLoginsAreRejected(t *testing.T) {
	f, _ := startFleetWithPassword(t)
	successor := f.startStandby()
	second := f.listSecondAddressWithPassword(successor)
	f.requireNoError(os.WriteFile(f.config.PasswordFile, []byte("second"), 0o600))
	f.expectValue("price:{1}", "1.00")
	f.promoteStandby(successor)
	second.target.Store(successor)
	f.expectNoProgress()
}

func TestClosedIdleConnectionIsReplacedBeforeLoginsAreRejected(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"probe", "writer"} {
		t.Run(name, func(t *testing.T) {
			f, _ := startFleetWithPassword(t)
			initial := f.connector.session.Load()
			initial.writer.mutex.Lock()
			processIDs := map[string]uint32{"probe": initial.cancelProbe.conn.PID(), "writer": initial.writer.conn.PID()}
			initial.writer.mutex.Unlock()
			f.execute(fmt.Sprintf("SELECT pg_terminate_backend(%d)", processIDs[name]))
			f.waitUntil("the session has ended", func() bool { return f.connector.session.Load() != initial })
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

// Under sslmode=prefer, pgconn joins the errors of the attempts with and without TLS.
func TestReadOnlyServerIsNoRejectedLogin(t *testing.T) {
	rejection := &pgconn.PgError{Code: "28000", Message: "no pg_hba.conf entry, no encryption"}
	options := &pgconn.Config{ValidateConnect: func(context.Context, *pgconn.PgConn) error { return pgconn.ErrReadOnlyConnection }}
	requirePrimary(options)
	for _, first := range []error{errReadOnly, options.ValidateConnect(t.Context(), nil), nil} {
		if err := errors.Join(first, rejection); isLoginRejected(err) != (first == nil) {
			t.Errorf("isLoginRejected = %t for %v, expected the opposite", first != nil, err)
		}
	}
}
