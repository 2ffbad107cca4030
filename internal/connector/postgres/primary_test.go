package postgres

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/frontend"
)

func getSocketDirectory(server *postgrestest.Server) string {
	return filepath.Dir(server.GetDataDirectory())
}

// testProxy is a movable endpoint on loopback.
type testProxy struct {
	target atomic.Pointer[postgrestest.Server]
	// stallCount rises to make the open replication connections drop the server's bytes.
	stallCount atomic.Int64
	// delay is the time.Duration that precedes each reply of the server.
	delay atomic.Int64
	// disconnectCount rises to close each open connection at its server's next reply.
	disconnectCount atomic.Int64
}

// disconnectTarget makes the target unreachable, on open connections too.
func (p *testProxy) disconnectTarget() {
	p.target.Store(new(postgrestest.Server))
	p.disconnectCount.Add(1)
}

func (f *testFleet) startProxy() *testProxy {
	listener, err := new(net.ListenConfig).Listen(f.Context(), "tcp", "127.0.0.1:0")
	f.requireNoError(err)
	f.Cleanup(func() { _ = listener.Close() })
	proxy := new(testProxy)
	proxy.target.Store(f.server)
	f.config.URL = fmt.Sprintf("postgres://postgres@%s/postgres?sslmode=disable", listener.Addr())
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go proxy.relayConnection(client)
		}
	}()
	return proxy
}

func (p *testProxy) relayConnection(client net.Conn) {
	defer client.Close()
	disconnectCount := p.disconnectCount.Load() // It precedes the target, so that no connection to a disconnected one survives.
	server, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: filepath.Join(getSocketDirectory(p.target.Load()), ".s.PGSQL.5432")})
	if err != nil {
		return
	}
	defer server.Close()
	buffer, stallCount := make([]byte, 1<<16), p.stallCount.Load()
	size, _ := client.Read(buffer)
	isReplication := strings.Contains(string(buffer[:size]), "replication")
	_, err = server.Write(buffer[:size])
	go func() {
		_, _ = io.Copy(server, client)
		_ = server.Close()
	}()
	for err == nil {
		if size, err = server.Read(buffer); p.disconnectCount.Load() != disconnectCount {
			return
		}
		time.Sleep(time.Duration(p.delay.Load()))
		if !isReplication || p.stallCount.Load() == stallCount {
			_, _ = client.Write(buffer[:size])
		}
	}
}

// startStandby returns a standby that has replayed a marker.
func (f *testFleet) startStandby(settings ...string) *postgrestest.Server {
	standby, err := f.server.StartStandby(settings...)
	f.requireNoError(err)
	f.Cleanup(func() { f.requireNoError(standby.Close()) })
	now := f.execute("SELECT now()")
	f.waitUntil("the standby replays", func() bool { return f.executeAt(standby, "SELECT pg_last_xact_replay_timestamp() > '"+now+"'") == "t" })
	return standby
}

func (f *testFleet) executeAt(server *postgrestest.Server, statements string) string {
	f.Helper()
	return (&testFleet{T: f.T, server: server}).execute(statements)
}

func (f *testFleet) alterSystem(setting string) {
	f.execute("ALTER SYSTEM SET " + setting)
	f.execute("SELECT pg_reload_conf()")
}

// expectValueOrRefusal reads key once, without STRICT.
func (f *testFleet) expectValueOrRefusal(key, expected string) {
	f.Helper()
	defer f.useDefaultTimeouts()()
	if result := f.submit(frontend.Request{Key: []byte(key)}); result.Status != frontend.StatusRefused && formatValue(result) != expected {
		f.Fatalf("%s is %q, expected %q or a refusal", key, formatValue(result), expected)
	}
}

func TestSwitchoverWithTheOldPrimaryAlive(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasProxy bool
		fence    string
	}{
		"moved endpoint":     {true, "SELECT 1"},
		"read-only server":   {false, "ALTER SYSTEM SET default_transaction_read_only = on"},
		"read-only database": {false, "ALTER DATABASE postgres SET default_transaction_read_only = on"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, productsSchema)
			proxy := f.startProxy()
			f.start(priceTable)
			standby := f.startStandby()
			if test.hasProxy {
				f.appendHosts(standby)
			} else {
				f.stopOrigin()
				hosts := url.QueryEscape(getSocketDirectory(f.server) + "," + getSocketDirectory(standby))
				f.config.URL = "postgres:///postgres?user=postgres&target_session_attrs=primary&host=" + hosts
				f.startOrigin()
			}
			f.expectValue("price:{1}", "1.00")
			f.execute(test.fence)
			f.execute("SELECT pg_reload_conf()")
			f.executeAt(standby, "SELECT pg_promote()")
			f.executeAt(standby, "BEGIN READ WRITE; ALTER DATABASE postgres RESET ALL; COMMIT")
			proxy.target.Store(standby)
			f.executeAt(standby, "UPDATE products SET price = 7 WHERE id = 1")
			time.Sleep(2 * time.Second)
			f.expectValueOrRefusal("price:{1}", "7.00")
			f.expectValue("price:{1}", "7.00")
		})
	}
}

// The new primary precedes the former one in the URL, which is the only fence. Its handshake takes over 250 ms.
func TestSwitchoverToADistantHost(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startStandby()
	f.stopOrigin()
	distant := f.startProxy()
	distant.target.Store(standby)
	distant.delay.Store(int64(138 * time.Millisecond))
	distantURL, err := url.Parse(f.config.URL)
	f.requireNoError(err)
	f.startProxy()
	f.config.URL = strings.Replace(f.config.URL, "@", "@"+distantURL.Host+",", 1)
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	f.executeAt(standby, "SELECT pg_promote()")
	f.executeAt(standby, "UPDATE products SET price = 7 WHERE id = 1")
	time.Sleep(2 * time.Second)
	f.expectValueOrRefusal("price:{1}", "7.00")
	f.expectValue("price:{1}", "7.00")
}

func TestLibpqURLParameters(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.config.URL += "&target_session_attrs=read-write&keepalives=1&keepalives_idle=30&gssencmode=disable&fallback_application_name=shop&tcp_user_timeout=1000"
	f.start(priceTable)
	f.expectValue("price:{1}", "1.00")
	for name, value := range map[string]string{
		"hostaddr": "127.0.0.1", "sslcrl": "revoked.pem", "gssencmode": "require", "target_session_attrs": "standby",
		"default_transaction_read_only": "off",
	} {
		f.config.URL = f.server.GetURL() + "&" + name + "=" + value
		if err := CheckReady(t.Context(), f.config); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("CheckReady with %s=%s is %v, expected an error that names the parameter", name, value, err)
		}
	}
}

func TestSilentStreamIsReplaced(t *testing.T) {
	f := newFleet(t, productsSchema)
	proxy := f.startProxy()
	f.start(priceTable)
	f.expectValue("price:{1}", "1.00")
	proxy.stallCount.Add(1)
	f.execute("UPDATE products SET price = 7")
	f.waitUntil("the origin reports the outage", func() bool { return f.backend.CheckAvailable() != nil })
	f.expectValue("price:{1}", "7.00")
	f.expectGapCount(0)
}

// requireMissingStandby makes commits wait for a synchronous standby that does not exist.
func (f *testFleet) requireMissingStandby() {
	f.alterSystem("synchronous_standby_names = 'missing'")
	// The checkpointer applies the setting. Only a commit that waits shows that it has.
	f.waitUntil("commits wait for the standby", func() bool {
		conn := f.connect()
		defer closeConnection(conn)
		result := conn.Exec(f.Context(), "SELECT pg_logical_emit_message(true, 'test', '')")
		time.Sleep(20 * time.Millisecond)
		event := f.execute(fmt.Sprintf("SELECT wait_event, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = %d", conn.PID()))
		_ = result.Close() // The backend was terminated.
		return event == "SyncRep"
	})
}

// commitInvisibly commits statement, and keeps it waiting for a standby until the returned function is called.
func (f *testFleet) commitInvisibly(statement string) func() {
	f.requireMissingStandby()
	conn := f.connect()
	result := conn.Exec(f.Context(), statement)
	resume := f.pauseBackend(fmt.Sprintf("pid = %d AND wait_event = 'SyncRep'", conn.PID()))
	f.alterSystem("synchronous_standby_names = ''")
	return func() {
		resume()
		f.requireNoError(result.Close())
	}
}

func TestCommitIsPublishedOnlyOnceItIsVisible(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	makeVisible := f.commitInvisibly("UPDATE products SET price = 10 WHERE id <= 2")
	f.execute("UPDATE products SET price = 20 WHERE id = 3")
	f.execute("UPDATE products SET price = 30 WHERE id = 3")
	for range 2 {
		f.expectValue("price:{1}", "1.00")
		f.expectValue("price:{2}", "2.00")
		f.expectValue("price:{3}", "30.00")
		f.stopOrigin()
		f.startOrigin()
	}
	makeVisible()
	f.expectValue("price:{1}", "10.00")
	f.expectValue("price:{2}", "10.00")
	f.expectRecordCount(4)
}

// The commit is decoded before the gap and becomes visible after it, so the new generation has no record of it.
func TestGenerationWaitsForAnInvisibleCommit(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	makeVisible := f.commitInvisibly("UPDATE products SET price = 10 WHERE id = 1")
	f.stopOrigin()
	f.waitUntil("the slot is inactive", func() bool { return f.execute("SELECT active FROM pg_replication_slots") == "f" })
	f.execute("SELECT pg_replication_slot_advance('lodestar', pg_current_wal_flush_lsn())")
	f.startOrigin()
	time.Sleep(3 * time.Second)
	f.expectRefusal("price:{1}")
	makeVisible()
	f.expectValue("price:{1}", "10.00")
}

func TestStandbyOutageRefusesNoRead(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.requireMissingStandby()
	time.Sleep(2 * time.Second)
	f.expectValue("price:{1}", "1.00")
	f.write("price:{2}", "7", frontend.StatusUnknown)
	f.expectValue("price:{2}", "2.00")
	f.alterSystem("synchronous_standby_names = ''")
	f.write("price:{1}", "8", frontend.StatusOK)
	f.expectValue("price:{2}", "7.00")
}

func TestCancelledWaitForAStandbyIsNotAcknowledged(t *testing.T) {
	f := startFleet(t, productsSchema+"; ALTER DATABASE postgres SET client_min_messages = error", priceTable)
	f.expectValue("price:{1}", "1.00")
	f.requireMissingStandby()
	var canceller sync.WaitGroup
	var isFinished atomic.Bool
	defer canceller.Wait()
	defer isFinished.Store(true)
	conn := f.connect()
	canceller.Go(func() {
		for !isFinished.Load() {
			f.executeOn(conn, "SELECT pg_sleep(0.1); SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		}
	})
	f.write("price:{1}", "7", frontend.StatusUnknown)
}

func TestMarkerFailsOnAReadOnlyServer(t *testing.T) {
	f := newFleet(t, productsSchema)
	s, conn := &session{connector: new(connector), ctx: t.Context()}, f.connect()
	s.mappings.Store(newMappingSet([]config.PostgresTable{priceTable}))
	catalog, err := newCatalogReader(t.Context(), conn, "{public}", f.config.GetSlot())
	f.requireNoError(err)
	s.markerCatalog = catalog
	_, err = s.EmitMarker(1)
	f.requireNoError(err)
	f.executeOn(conn, "SET default_transaction_read_only = on")
	if _, err := s.EmitMarker(2); !errors.Is(err, errSettingsChanged) {
		t.Fatalf("EmitMarker = %v, expected errSettingsChanged", err)
	}
}

func TestSwitchoverWithASynchronizedSlotIsNoGap(t *testing.T) {
	f := newFleetAtLeast(t, failoverSlotVersion, productsSchema, "hot_standby_feedback = on")
	proxy := f.startProxy()
	f.start(priceTable)
	f.expectValue("price:{2}", "2.00")
	standby := f.startStandby()
	f.appendHosts(standby)
	f.execute("SELECT pg_create_physical_replication_slot('standby', true)")
	f.executeAt(standby, "ALTER SYSTEM SET primary_conninfo = '"+f.server.GetURL()+"'")
	f.executeAt(standby, "ALTER SYSTEM SET primary_slot_name = standby")
	f.executeAt(standby, "ALTER SYSTEM SET sync_replication_slots = on")
	f.executeAt(standby, "SELECT pg_reload_conf()")
	f.waitUntil("the standby has the slot", func() bool {
		f.execute("SELECT pg_log_standby_snapshot(), pg_sleep(0.1)")
		return f.executeAt(standby, "SELECT synced AND NOT temporary FROM pg_replication_slots") == "t"
	})
	f.alterSystem("default_transaction_read_only = on")
	f.waitForStatus("default_transaction_read_only")
	end := f.execute("SELECT pg_current_wal_flush_lsn()")
	f.waitUntil("the standby has caught up", func() bool { return f.executeAt(standby, "SELECT pg_last_wal_receive_lsn() >= '"+end+"'") == "t" })
	f.executeAt(standby, "SELECT pg_promote()")
	f.executeAt(standby, "UPDATE products SET price = 7 WHERE id = 1")
	proxy.target.Store(standby)
	f.expectValue("price:{1}", "7.00")
	f.expectCached("price:{2}")
}

func TestVisibleCommitIsAppliedWithoutAMarker(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	makeVisible := f.commitInvisibly("UPDATE products SET price = 10 WHERE id = 1")
	f.awaitMarkers()
	defer f.pauseBackend("state = 'idle' AND query LIKE '%''marker%'")()
	index := f.getCommittedIndex()
	makeVisible()
	f.waitUntil("the commit has a record", func() bool { return f.getCommittedIndex() > index })
	if failure := f.backend.GetSessionFailure(); failure != nil {
		t.Fatalf("the session ended with %v, expected it to apply the commit", failure)
	}
}
