package postgres

import (
	"errors"
	"os"
	"strings"
	"testing"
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
				return s != nil && (*s.monitors.Load())[0].hasConnection.Load()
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
			f.requireNoError(os.WriteFile(f.config.PasswordFile, []byte("first"), 0o600))
			f.expectValue("price:{1}", "7.00")
		})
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
	for name, condition := range map[string]string{"probe": "query LIKE '%pg_stat_get_activity%'", "writer": "application_name LIKE 'lodestar-writer%'"} {
		t.Run(name, func(t *testing.T) {
			f, _ := startFleetWithPassword(t)
			initial := f.backend.session.Load()
			f.waitUntil("the backend is terminated", func() bool {
				return f.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'shop' AND "+condition) == "t"
			})
			f.waitUntil("the session has ended", func() bool { return f.backend.session.Load() != initial })
			f.expectValue("price:{1}", "1.00")
			f.execute("ALTER ROLE shop PASSWORD 'second'; UPDATE products SET price = 7")
			f.expectValue("price:{1}", "7.00")
		})
	}
}
