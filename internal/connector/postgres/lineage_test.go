package postgres

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin/cdc"
)

func formatMultiHostURL(socketDirectories ...string) string {
	return "postgres:///postgres?user=postgres&host=" + url.QueryEscape(strings.Join(socketDirectories, ","))
}

// startListedStandby restarts the origin with a URL that lists the primary and then a new standby.
func (f *testFleet) startListedStandby() *postgrestest.Server {
	standby := f.startStandby()
	f.stopOrigin()
	f.config.URL = formatMultiHostURL(getSocketDirectory(f.server), getSocketDirectory(standby))
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	return standby
}

func findConfirmationStatement(err error) string {
	return regexp.MustCompile("COMMENT ON PUBLICATION .*'").FindString(fmt.Sprint(err))
}

// failOverAndUpdatePrice crashes the primary, promotes a new standby, and sets price:{1} to 7.00 there.
func (f *testFleet) failOverAndUpdatePrice() *postgrestest.Server {
	successor := f.startListedStandby()
	f.requireNoError(f.server.Stop("immediate"))
	f.executeAt(successor, "SELECT pg_promote()")
	f.executeAt(successor, "UPDATE products SET price = 7 WHERE id = 1")
	f.expectValue("price:{1}", "7.00")
	return successor
}

func TestOriginNeverReturnsToASupersededPrimary(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	successor := f.failOverAndUpdatePrice()

	f.requireNoError(f.server.Resume())
	for _, price := range []string{"8.00", "9.00"} {
		f.expectValue("price:{1}", "7.00")
		f.write("price:{2}", price, frontend.StatusOK)
		if stored := f.executeAt(successor, "SELECT price FROM products WHERE id = 2"); stored != price {
			t.Fatalf("the successor has %s, expected the acknowledged %s", stored, price)
		}
		f.stopOrigin()
		f.startOrigin()
	}
	conn, err := Connect(t.Context(), f.config)
	f.requireNoError(err)
	defer closeConnection(conn)
	if price := f.executeOn(conn, "SELECT price FROM products WHERE id = 1"); price != "7.00" {
		t.Fatalf("an operator's command reads %s, expected the successor's 7.00", price)
	}

	f.stopOrigin()
	f.requireNoError(successor.Stop("immediate"))
	f.startOrigin()
	f.waitForStatus("superseded by timeline 2")
	f.execute(findConfirmationStatement(f.backend.CheckAvailable()))
	f.expectValue("price:{1}", "1.00")
}

func TestOriginNeverReturnsToAFormerPrimaryOfTheSameTimeline(t *testing.T) {
	t.Parallel()
	for name, formerStatement := range map[string]string{
		"behind the successor": "SELECT 1",
		"past the successor":   "CREATE TABLE unmapped AS SELECT generate_series(1, 900000)",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			successor := f.startBaseBackup()
			f.stopOrigin()
			f.execute(formerStatement)
			f.requireNoError(f.server.Stop("fast"))
			f.config.URL = formatMultiHostURL(getSocketDirectory(f.server), getSocketDirectory(successor))
			f.startOrigin()
			f.confirmHistory(successor)
			f.executeAt(successor, "UPDATE products SET price = 7 WHERE id = 1")
			f.expectValue("price:{1}", "7.00")

			switchServers := func(stopped, started *postgrestest.Server) {
				f.requireNoError(stopped.Stop("immediate"))
				f.requireNoError(started.Resume())
			}
			switchServers(successor, f.server)
			f.waitForStatus("its history is superseded")
			switchServers(f.server, successor)
			f.executeAt(successor, "UPDATE products SET price = 8 WHERE id = 1")
			f.expectValue("price:{1}", "8.00")
			switchServers(successor, f.server)
			f.stopOrigin()
			f.startOrigin()
			f.waitForStatus("its history is superseded")
			f.execute(findConfirmationStatement(f.backend.CheckAvailable()))
			f.expectValue("price:{1}", "1.00")
		})
	}
}

func TestPromotionOfAListedStandbyEndsTheSession(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	successor := f.startListedStandby()
	f.executeAt(successor, "SELECT pg_promote()")
	f.executeAt(successor, "UPDATE products SET price = 7 WHERE id = 1")
	f.waitForStatus("several servers that take writes")
	if f.attemptProgress() == nil {
		t.Fatal("AwaitProgress = nil, expected an error while both servers take writes")
	}
	f.requireNoError(f.server.Stop("immediate"))
	f.expectValue("price:{1}", "7.00")
}

func TestProgressNeedsADialFromAfterTheRequest(t *testing.T) {
	f := newFleet(t, productsSchema)
	proxy := f.startProxy()
	standby := f.start(priceTable).startStandby()
	for range 3 {
		f.expectValue("price:{1}", "1.00")
		proxy.target.Store(standby)
		if f.attemptProgress() == nil {
			t.Fatal("AwaitProgress = nil, expected an error after the endpoint has moved")
		}
		proxy.target.Store(f.server)
	}
}

func TestRejectedLoginsKeepTheSessionUntilTheEndpointMoves(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"connection limit": "ALTER ROLE shop CONNECTION LIMIT 1", "changed password": "ALTER ROLE shop PASSWORD 'second'",
		"disabled role": "ALTER ROLE shop NOLOGIN",
	} {
		// After loginRetryInterval, the requests follow a rejected login and overlap its retry.
		for _, delay := range []time.Duration{0, loginRetryInterval} {
			t.Run(fmt.Sprint(name, "/delay=", delay), func(t *testing.T) {
				f, proxy := startFleetWithPassword(t)
				other, initial := f.startStandby(), f.connector.session.Load()
				f.execute(statement + "; UPDATE products SET price = 7")
				time.Sleep(delay)
				f.expectValue("price:{1}", "7.00")
				f.write("price:{2}", "8", frontend.StatusOK)
				if f.connector.session.Load() != initial {
					t.Fatal("the session ended, expected it to continue on its open connections")
				}
				// The other server rejects the login in the same way.
				conn, err := connect(t.Context(), f.config, other.GetURLFor("shop"), "test", nil)
				if err == nil {
					defer closeConnection(conn)
				}
				f.waitUntil("the standby has the change", func() bool { return f.executeAt(other, "SELECT price FROM products WHERE id = 2") == "8.00" })
				proxy.target.Store(other)
				if f.attemptProgress() == nil {
					t.Fatal("AwaitProgress = nil, expected an error after the endpoint has moved")
				}
			})
		}
	}
}

// A family whose table gets a partition needs a new stream, and so a login.
func TestStreamIsNotReplacedWhileLoginsAreRejected(t *testing.T) {
	f, _ := startFleetWithPassword(t)
	f.execute(partitionedSchema + "; CREATE TABLE high (LIKE items INCLUDING ALL); GRANT ALL ON items TO shop")
	f.stopOrigin()
	f.config.Tables = append(f.config.Tables, itemTable)
	f.setUpDatabase()
	f.startOrigin()
	f.expectValue("item:1", "first")
	initial := f.connector.session.Load()
	f.execute("ALTER ROLE shop PASSWORD 'second'")
	f.waitUntil("a login is rejected", func() bool { return initial.lastRejection.Load() != nil })
	f.execute("ALTER TABLE items ATTACH PARTITION high FOR VALUES FROM (10) TO (20); UPDATE products SET price = 7")
	f.waitUntil("the family awaits a stream, or the session has ended", func() bool {
		return errors.Is(f.backend.CheckAvailable(), errAwaitingStream) || f.connector.session.Load() != initial
	})
	time.Sleep(2 * cdc.IdleMarkerInterval)
	if f.connector.session.Load() != initial {
		t.Fatal("the session ended, expected it to keep its stream")
	}
	f.expectValue("price:{1}", "7.00")
	f.requireNoError(os.WriteFile(f.config.PasswordFile, []byte("second"), 0o600))
	f.expectValue("item:1", "first")
}

func TestFailedChecksKeepTheSessionWhileLoginsAreRejected(t *testing.T) {
	f, proxy := startFleetWithPassword(t)
	other, initial := f.startStandby(), f.connector.session.Load()
	f.execute("ALTER ROLE shop PASSWORD 'second'")
	f.waitUntil("the standby has the password", func() bool {
		const query = "SELECT rolpassword FROM pg_authid WHERE rolname = 'shop'"
		return f.executeAt(other, query) == f.execute(query)
	})
	f.waitUntil("a login is rejected", func() bool { return initial.lastRejection.Load() != nil })
	proxy.target.Store(other)
	time.Sleep(maxDialOutage + 2*time.Second)
	proxy.target.Store(f.server)
	if f.connector.session.Load() != initial {
		t.Fatal("the session ended, expected it to keep the connections that it cannot reopen")
	}
	f.execute("UPDATE products SET price = 7")
	f.expectValue("price:{1}", "7.00")
}

func TestWriteThatWaitsForAStandbyKeepsTheSessionWhileLoginsAreRejected(t *testing.T) {
	f, _ := startFleetWithPassword(t)
	initial := f.connector.session.Load()
	f.execute("ALTER ROLE shop CONNECTION LIMIT 1")
	f.requireMissingStandby()
	f.write("price:{2}", "7", frontend.StatusUnknown)
	if time.Sleep(statementTimeout + 2*time.Second); f.connector.session.Load() != initial {
		t.Fatal("the session ended, expected it to continue on its open connections")
	}
	f.expectValue("price:{1}", "1.00")
}

func TestReadOnlyDatabaseFencesTheOnlyHost(t *testing.T) {
	t.Parallel()
	for name, password := range map[string]string{"accepted login": "first", "rejected login": "second"} {
		t.Run(name, func(t *testing.T) {
			f, _ := startFleetWithPassword(t)
			f.execute("ALTER ROLE shop PASSWORD '" + password + "'; ALTER DATABASE postgres SET default_transaction_read_only = on")
			if f.attemptProgress() == nil {
				t.Fatal("AwaitProgress = nil, expected an error for a read-only database")
			}
		})
	}
}

func startFleetWithPassword(t *testing.T) (*testFleet, *testProxy) {
	f := newFleet(t, productsSchema+"; CREATE ROLE shop LOGIN PASSWORD 'first'; GRANT ALL ON products TO shop; GRANT pg_read_all_stats TO shop")
	rules := "local all shop scram-sha-256\nlocal all all trust\nlocal replication all trust\n"
	f.requireNoError(os.WriteFile(filepath.Join(f.server.GetDataDirectory(), "pg_hba.conf"), []byte(rules), 0o600))
	f.execute("SELECT pg_reload_conf()")
	f.config.PasswordFile = filepath.Join(t.TempDir(), "password")
	f.requireNoError(os.WriteFile(f.config.PasswordFile, []byte("first"), 0o600))
	proxy := f.startProxy()
	f.config.URL = strings.Replace(f.config.URL, "postgres@", "shop@", 1)
	f.start(priceTable).expectValue("price:{1}", "1.00")
	return f, proxy
}

// A sequential attempt on the silent hosts would outlast cdc.EvidenceTimeout.
func TestWithdrawnSilentHostsDoNotStopRequests(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.stopOrigin()
	var directories []string
	for index := range 9 {
		directory := filepath.Join(getSocketDirectory(f.server), fmt.Sprint("silent", index))
		f.requireNoError(os.Mkdir(directory, 0o700))
		listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", filepath.Join(directory, ".s.PGSQL.5432"))
		f.requireNoError(err)
		t.Cleanup(func() { _ = listener.Close() })
		directories = append(directories, directory)
	}
	f.config.URL = formatMultiHostURL(append(directories, getSocketDirectory(f.server))...)
	f.startOrigin()
	for _, directory := range directories {
		f.waitForStatus(directory)
		f.withdrawStandby(formatSocketPath(directory))
	}
	f.expectValue("price:{1}", "1.00")
	f.write("price:{1}", "7", frontend.StatusOK)
}

func TestSelectPrimary(t *testing.T) {
	newPrimary := func(systemID int64, timeline uint32, start int64) probeResult {
		return probeResult{serverIdentity: serverIdentity{systemID, timeline, start}, IsWritable: true}
	}
	former, successor, sibling, upgraded := newPrimary(1, 1, 1), newPrimary(1, 2, 2), newPrimary(1, 2, 3), newPrimary(2, 1, 4)
	standbyOfSuccessor := probeResult{serverIdentity: serverIdentity{1, 2, 5}}
	for name, test := range map[string]struct {
		followed, results []probeResult
		expected          probeResult
		expectedErr       error
	}{
		"two addresses of one server":   {results: []probeResult{former, former}, expected: former},
		"successor listed first":        {followed: []probeResult{former}, results: []probeResult{successor, former}, expected: successor},
		"successor listed second":       {followed: []probeResult{former}, results: []probeResult{former, successor}, expectedErr: errSeveralPrimaries},
		"former primary returns":        {followed: []probeResult{former, successor}, results: []probeResult{former, successor}, expected: successor},
		"two promotions":                {followed: []probeResult{successor}, results: []probeResult{successor, sibling}, expectedErr: errSeveralPrimaries},
		"only a standby of a successor": {followed: []probeResult{former}, results: []probeResult{former, standbyOfSuccessor}, expectedErr: errSuperseded},
		"major upgrade":                 {followed: []probeResult{successor}, results: []probeResult{upgraded}, expected: upgraded},
		"replaced system returns":       {followed: []probeResult{successor, upgraded}, results: []probeResult{successor}, expectedErr: errSuperseded},
	} {
		var known lineage
		for _, server := range test.followed {
			known.recordTimelines(server)
			known.recordFollowed(&server)
		}
		if selected, err := known.selectPrimary(test.results, "lodestar"); selected != test.expected || !errors.Is(err, test.expectedErr) {
			t.Errorf("%s: selectPrimary = %v, %v, expected %v, %v", name, &selected, err, &test.expected, test.expectedErr)
		}
	}
}

func TestConfirmationOfARestoreIsValidOnce(t *testing.T) {
	var known lineage
	successor := probeResult{serverIdentity: serverIdentity{1, 2, 2}}
	known.recordTimelines(successor)
	restored := probeResult{serverIdentity: serverIdentity{1, 1, 1}, IsWritable: true, publicationComment: known.formatConfirmation()}
	for _, expected := range []error{nil, errSuperseded} {
		if _, err := known.selectPrimary([]probeResult{restored}, "lodestar"); !errors.Is(err, expected) {
			t.Fatalf("selectPrimary = %v, expected %v", err, expected)
		}
		known.recordTimelines(successor)
	}
}

func TestStoredLineagesAreRead(t *testing.T) {
	followed, probed := serverIdentity{7, 3, 9}, serverIdentity{7, 3, 10}
	for version, expected := range map[int]lineage{
		1: {followed: serverIdentity{7, 2, 9}, accepted: serverIdentity{7, 2, 9}, minReplayedUnixMicro: 9},
		2: {followed: followed, accepted: followed, minReplayedUnixMicro: 9},
		3: {followed: followed, accepted: followed, minReplayedUnixMicro: 10, probed: probed, formerAnchor: cdc.Position{Sequence: 50, Stamp: 60}},
		4: {followed: followed, accepted: serverIdentity{7, 3, 8}, minReplayedUnixMicro: 5, maxReplayedUnixMicro: 6, probed: probed, formerAnchor: cdc.Position{Sequence: 50, Stamp: 60}},
		5: {followed: followed, accepted: followed, standbys: standbySet{
			timeline: timelineFloor{7, 3}, hosts: []listedHost{{"db-2:5432", roleJoining, 9, 9, 9, 3, 0, 3, "b*", 0}},
			unlisted: []unlistedStandby{{"b", 11, 0, false, false, true}, {"b", 12, 0, false, false, true}}, slots: []physicalSlot{{"b", true, 100}},
		}},
		6: {followed: followed, accepted: followed, standbys: standbySet{
			timeline: timelineFloor{7, 3}, hosts: []listedHost{{"db-2:5432", roleWithdrawn, 9, 10, 8, 3, 2, 4, "a*", 12}},
			unlisted: []unlistedStandby{{"b", 12, 13, false, true, false}}, slots: []physicalSlot{{"b", true, 100}},
		}},
	} {
		expected.floors, expected.token = []timelineFloor{{7, 3}}, "abc"
		var decoded lineage
		encoded, err := os.ReadFile(fmt.Sprintf("testdata/lineage-v%d.bin", version))
		if err = errors.Join(err, wire.Decode(encoded, &decoded)); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("format %d: lineage is %+v (%v), expected %+v", version, decoded, err, expected)
		}
		var migrated lineage
		if err := wire.Decode(wire.Append(nil, &decoded), &migrated); err != nil || fmt.Sprint(migrated) != fmt.Sprint(expected) {
			t.Errorf("format %d: migrated lineage is %+v (%v), expected %+v", version, migrated, err, expected)
		}
	}
}

func TestDiscontinuityNeedsTheAcceptedRunOrAPromotion(t *testing.T) {
	newPrimary := func(systemID int64, timeline uint32, start, replayedUnixMicro int64) probeResult {
		return probeResult{serverIdentity: serverIdentity{systemID, timeline, start}, IsWritable: true, ReplayedUnixMicro: replayedUnixMicro, NowUnixMicro: 100}
	}
	current := newPrimary(5, 2, 1, 0)
	for event, prepareLineage := range map[string]func(*lineage){
		"create-log on a lost disk": func(l *lineage) { l.recordServerProbe(&ServerProbe{primary: current}) },
		"undone major upgrade, confirmed with a slow clock": func(l *lineage) {
			l.recordFollowed(new(newPrimary(5, 3, 2, 99)))
			l.recordFollowed(new(newPrimary(6, 1, 2, 0)))
			confirmed := current
			confirmed.publicationComment, confirmed.NowUnixMicro = l.formatConfirmation(), 50
			if _, err := l.selectPrimary([]probeResult{confirmed}, "lodestar"); err != nil {
				t.Fatal(err)
			}
		},
	} {
		for name, test := range map[string]struct {
			server   probeResult
			expected error
		}{
			"same run":                  {current, nil},
			"later promotion":           {newPrimary(5, 3, 3, 100), nil},
			"earlier promotion":         {newPrimary(5, 3, 2, 99), errSuperseded},
			"restart after a promotion": {newPrimary(5, 3, 3, 0), errSuperseded},
			"same timeline":             {newPrimary(5, 2, 3, 100), errSuperseded},
			"earlier system":            {newPrimary(4, 3, 3, 100), errSuperseded},
			"later system":              {newPrimary(6, 3, 3, 100), errSuperseded},
		} {
			var known, stored lineage
			prepareLineage(&known)
			err := wire.Decode(wire.Append(nil, &known), &stored)
			if err = errors.Join(err, stored.recordDiscontinuity(&test.server, "no slot", "lodestar")); !errors.Is(err, test.expected) {
				t.Errorf("%s, %s: error = %v, expected %v", event, name, err, test.expected)
			}
		}
	}
}

func TestMissingPasswordFileKeepsTheSessionUntilTheEndpointMoves(t *testing.T) {
	f, proxy := startFleetWithPassword(t)
	other := f.startStandby()
	f.requireNoError(os.Remove(f.config.PasswordFile))
	_, err := f.backend.AwaitProgress()
	f.requireNoError(err)
	f.write("price:{1}", "7", frontend.StatusOK)
	f.expectValue("price:{1}", "7.00")
	if _, err := Connect(t.Context(), f.config); !errors.Is(err, os.ErrNotExist) || !strings.Contains(err.Error(), "password_file") {
		t.Fatalf("Connect = %v, expected an error that names password_file", err)
	}
	proxy.target.Store(other)
	if f.attemptProgress() == nil {
		t.Fatal("AwaitProgress = nil, expected an error after the endpoint has moved")
	}
}
