package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/status"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
)

const defaultStandbyName = "walreceiver"

func formatSocketPath(directory string) string { return filepath.Join(directory, ".s.PGSQL.5432") }

func (f *testFleet) withdrawStandby(target string) {
	f.Helper()
	_, err := f.origin.WithdrawStandby(target)
	f.requireNoError(err)
}

func formatHostTarget(server *postgrestest.Server) string {
	return formatSocketPath(getSocketDirectory(server))
}

// listUnlisted returns the targets of the awaited standbys outside url that have name.
func (f *testFleet) listUnlisted(name string) (targets []string) {
	f.requireNoError(f.connector.lineage.applyChange(func(l *lineage) {
		for _, standby := range l.standbys.unlisted {
			if standby.name == name && !standby.isWithdrawn {
				targets = append(targets, standby.formatTarget())
			}
		}
	}))
	return targets
}

func (f *testFleet) withdrawUnlisted(name string) {
	f.Helper()
	for _, target := range f.listUnlisted(name) {
		f.withdrawStandby(target)
	}
}

// waitUntilPromotable also waits until the origin has counted the senders.
func (f *testFleet) waitUntilPromotable(target string) {
	f.Helper()
	f.waitUntil(target+" is promotable", func() bool {
		standbys, _ := f.origin.ListStandbys() // The origin may not have reached its log.
		monitor := f.connector.getStandbyMonitor()
		return slices.Contains(standbys, status.Standby{Name: target, State: status.StandbyPromotable}) && monitor != nil && monitor.isSettled() && f.hasConfirmedConnections(monitor)
	})
}

// hasConfirmedConnections reports whether monitor has confirmed each host that streams from the primary, or has found an unlisted standby.
func (f *testFleet) hasConfirmedConnections(monitor *standbyMonitor) (isConfirmed bool) {
	f.requireNoError(monitor.lineage.applyChange(func(l *lineage) {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		view := &standbyView{primary: monitor.primary.serverIdentity, listing: monitor.listing, reports: monitor.reports}
		isConfirmed = len(l.standbys.unlisted) > 0 || !slices.ContainsFunc(slices.Collect(maps.Values(view.reports)), func(report *hostReport) bool {
			return view.classifyUpstream(report) == upstreamPrimary && !monitor.lineage.confirmed.hasReceiver(report)
		})
	}))
	return isConfirmed
}

// promoteStandby leaves the former primary running, with an outdated price:{1}.
func (f *testFleet) promoteStandby(standby *postgrestest.Server) {
	f.executeAt(standby, "SELECT pg_promote()")
	f.executeAt(standby, "UPDATE products SET price = 7 WHERE id = 1")
}

func (f *testFleet) waitUntilFollowing(timeline uint32) {
	f.waitUntil(fmt.Sprint("the origin has a session on timeline ", timeline), func() bool {
		s := f.connector.session.Load()
		return s != nil && s.server.Timeline == timeline
	})
}

func (f *testFleet) expectNoProgress() {
	f.Helper()
	if f.attemptProgress() == nil {
		f.Fatal("AwaitProgress = nil, expected an error while a standby may have been promoted")
	}
}

func (f *testFleet) expectProgressFor(duration time.Duration) {
	f.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		f.requireNoError(f.awaitProgress())
	}
}

// startNamedStandby returns a standby outside url that the origin awaits. Without a slot, name is its application_name.
func (f *testFleet) startNamedStandby(name string, hasSlot bool) *postgrestest.Server {
	setting := "cluster_name = '" + name + "'"
	if hasSlot {
		f.execute("SELECT pg_create_physical_replication_slot('" + name + "', true)")
		setting = "primary_slot_name = '" + name + "'"
	}
	count := len(f.listUnlisted(name))
	standby := f.startStandby(setting)
	f.waitUntilUnlisted(name, count+1)
	return standby
}

func (f *testFleet) listServers(servers ...*postgrestest.Server) {
	var directories []string
	for _, server := range servers {
		directories = append(directories, getSocketDirectory(server))
	}
	f.stopOrigin()
	f.config.URL = formatMultiHostURL(directories...)
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	f.waitUntilPromotable(formatHostTarget(servers[len(servers)-1]))
}

// appendHosts restarts the origin with the Unix sockets of servers after the one TCP host of url.
func (f *testFleet) appendHosts(servers ...*postgrestest.Server) {
	f.stopOrigin()
	f.appendHostAddresses(servers...)
	f.startOrigin()
	f.waitUntilPromotable(formatHostTarget(servers[len(servers)-1]))
}

func (f *testFleet) appendHostAddresses(servers ...*postgrestest.Server) {
	for _, server := range servers {
		f.config.URL = strings.Replace(f.config.URL, "/postgres?", ","+url.QueryEscape(getSocketDirectory(server))+":5432/postgres?", 1)
	}
}

// attachStandby makes standby stream from primary under name.
func (f *testFleet) attachStandby(standby, primary *postgrestest.Server, name string) {
	f.executeAt(standby, "ALTER SYSTEM SET primary_conninfo = 'host="+getSocketDirectory(primary)+" user=postgres application_name = ''"+name+"'' sslmode=disable'")
	f.executeAt(standby, "SELECT pg_reload_conf()")
}

// startProofs requests progress until the returned function is called, and fails the test at a refusal.
func (f *testFleet) startProofs() (stop func()) {
	var proofs sync.WaitGroup
	var isStopped atomic.Bool
	proofs.Go(func() {
		for !isStopped.Load() {
			if err := f.awaitProgress(); err != nil {
				f.Errorf("AwaitProgress = %v, expected nil", err)
				return
			}
		}
	})
	return func() {
		isStopped.Store(true)
		proofs.Wait()
	}
}

func TestPromotionOfAnUnlistedStandbyStopsEveryResult(t *testing.T) {
	t.Parallel()
	for name, hasSlot := range map[string]bool{"slot": true, "no slot": false} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			standby := f.startNamedStandby("second", hasSlot)
			f.write("price:{2}", "5", frontend.StatusOK)
			f.promoteStandby(standby)
			f.useDefaultTimeouts()
			if price := f.executeAt(standby, "SELECT price FROM products WHERE id = 2"); price != "5.00" {
				t.Fatalf("the successor has %s, expected the acknowledged 5.00", price)
			}
			if outcome := f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{3}"), Value: []byte("6")}})()[0]; outcome.Status != wire.WriteUnknown && outcome.Status != wire.WriteRefused {
				t.Fatalf("outcome is %+v, expected no acknowledgement", outcome)
			}
			if hasSlot {
				f.execute("SELECT pg_replication_slot_advance('second', pg_current_wal_flush_lsn())")
			}
			f.waitForStatus(f.listUnlisted("second")[0] + `": it is not streaming`)
			if outcome := f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{4}"), Value: []byte("6")}})()[0]; outcome.Status != wire.WriteRefused {
				t.Fatalf("outcome is %+v, expected a refusal once the standby is missing", outcome)
			}
			// After a stall of the host, the timeout can precede the marker's commit.
			err := cdc.ErrBehind
			for attempt := 0; attempt < 5 && errors.Is(err, cdc.ErrBehind); attempt++ {
				_, err = f.backend.AwaitEvidence()
			}
			if !errors.Is(err, errMissingStandby) {
				t.Fatalf("an export's evidence is %v, expected errMissingStandby", err)
			}
			f.stopOrigin()
			serverProbe, err := ProbeServers(t.Context(), f.config)
			f.requireNoError(errors.Join(err, serverProbe.LoadAnchor(f.disk, "/origin", 0)))
			if err := serverProbe.AwaitStandbys(t.Context(), f.config); !errors.Is(err, errMissingStandby) {
				t.Fatalf("create-log's evidence is %v, expected errMissingStandby", err)
			}
			f.startOrigin()
			f.waitForStatus(`"second@`)
			f.expectNoProgress()
		})
	}
}

func TestSlotStopsProgressOnlyIfItAppearedWhileTheOriginWasDown(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("SELECT pg_create_physical_replication_slot('backup', true)")
	f.expectProgressFor(time.Second)
	f.restartOriginAt(f.server)
	f.expectValue("price:{1}", "1.00")
	f.stopOrigin()
	f.execute("SELECT pg_create_physical_replication_slot('unseen', true)")
	standby, err := f.server.StartStandby("primary_slot_name = unseen")
	f.requireNoError(err)
	t.Cleanup(func() { f.requireNoError(standby.Close()) })
	f.promoteStandby(standby)
	f.startOrigin()
	f.expectNoProgress()
	f.waitForStatus(`"unseen@slot-`)
	f.withdrawUnlisted("unseen")
	f.restartOriginAt(f.server)
	f.expectValue("price:{1}", "1.00")
}

// No standby is missing, so only the new connection shows the move.
func TestMoveOfTheAddressToACopyStopsProgress(t *testing.T) {
	f := newFleet(t, productsSchema)
	proxy := f.startProxy()
	f.start(priceTable).expectValue("price:{1}", "1.00")
	proxy.target.Store(f.startBaseBackup())
	f.expectNoProgress()
}

// The WAL sender of a standby that is cut off keeps running.
func TestAttachedStandbyThatFlushesNothingStopsProgress(t *testing.T) {
	t.Parallel()
	for name, isListed := range map[string]bool{"hosts in url": true, "unlisted": false} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			first, second := f.startNamedStandby("first", false), f.startNamedStandby("second", false)
			target := f.listUnlisted("second")[0]
			if isListed {
				f.listServers(f.server, first, second)
				target = formatHostTarget(second)
			}
			resume := (&testFleet{T: t, server: second}).pauseBackend("backend_type = 'walreceiver'")
			f.expectNoProgress()
			f.waitForStatus(target + `": it has not flushed`)
			f.waitUntil("only the second standby is missing", func() bool { return len(f.connector.getStandbyMonitor().listMissing()) == 1 })
			f.withdrawStandby(target)
			f.expectProgressFor(time.Second)
			_, err := f.origin.RestoreStandby(target)
			f.requireNoError(err)
			f.expectNoProgress()
			resume()
			f.expectValue("price:{1}", "1.00")
		})
	}
}

// Both standbys have the default name, and the first has two addresses.
func TestPlannedMaintenanceRefusesNoRead(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby, other := f.startStandby(), f.startStandby()
	f.listBehindProxy(standby)
	f.startOrigin()
	f.appendHosts(standby, other)
	stopProofs := f.startProofs()
	f.withdrawStandby(formatHostTarget(standby))
	isOther := func(target string, _ *hostReport) bool { return target == formatHostTarget(other) }
	f.restrictAwaitedStandbys(isOther)
	f.expectProgressFor(time.Second)
	f.requireNoError(standby.Stop("fast"))
	f.requireNoError(f.awaitProgress())
	missedLSN, err := pglogrepl.ParseLSN(f.execute("SELECT pg_current_wal_flush_lsn()"))
	f.requireNoError(err)
	f.expectProgressFor(cdc.EvidenceTimeout + time.Second)
	f.withdrawStandby(formatHostTarget(standby)) // A script may repeat the command.
	// A sender has no report, and is awaited only if it has flushed WAL from after its start. A failed query shows no position.
	f.restrictAwaitedStandbys(func(_ string, report *hostReport) bool {
		return report == nil || errors.Is(report.err, context.DeadlineExceeded) || errors.Is(report.err, errNoReply) || report.FlushedLSN >= missedLSN
	})
	f.requireNoError(standby.Resume())
	f.waitUntilPromotable(formatHostTarget(standby))
	stopProofs()
	f.promoteStandby(standby)
	f.expectNoProgress()
}

func (f *testFleet) startClientProgram(name string, arguments ...string) {
	command := exec.CommandContext(f.Context(), f.server.GetProgramPath(name), arguments...)
	f.requireNoError(command.Start())
	f.Cleanup(func() { _ = command.Wait() }) // The context kills it.
	f.waitUntil(name+" streams", func() bool {
		return f.execute("SELECT count(*) > 0 FROM pg_stat_replication WHERE state = 'streaming' AND application_name = '"+name+"-client'") == "t"
	})
	f.requireNoError(command.Process.Signal(syscall.SIGSTOP))
}

func TestOtherReplicationClientsDelayNothing(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.execute("SELECT pg_create_logical_replication_slot('subscriber', 'pgoutput')")
	f.config.UnpromotableStandbys = []string{"reports"}
	f.start(priceTable).expectValue("price:{1}", "1.00")
	f.restrictAwaitedStandbys(func(string, *hostReport) bool { return false })
	defer f.startProofs()()
	formatURL := func(name string) string {
		return "--dbname=" + f.server.GetURL() + "&application_name=" + name + "-client"
	}
	reports := f.startStandby("cluster_name = reports")
	f.startClientProgram("pg_recvlogical", formatURL("pg_recvlogical"), "--start", "--slot=subscriber", "--file=-", "-o", "proto_version=1", "-o", "publication_names=lodestar")
	f.startClientProgram("pg_receivewal", formatURL("pg_receivewal"), "--synchronous", "--directory", t.TempDir())
	f.startClientProgram("pg_basebackup", formatURL("pg_basebackup"), "--checkpoint=fast", "--max-rate=32k", "--pgdata", t.TempDir())
	// The paused clients have flushed no later marker, so progress alone would not show that one is listed.
	reader, err := newSenderReader(t.Context(), f.connect())
	f.requireNoError(err)
	listing, err := reader.readListing(t.Context())
	if f.requireNoError(err); len(listing.Senders.omitNames(f.config.UnpromotableStandbys)) > 0 {
		t.Fatalf("the senders are %+v, expected only that of the standby", listing.Senders)
	}
	f.expectProgressFor(time.Second)
	f.requireNoError(reports.Stop("immediate"))
	f.expectProgressFor(cdc.EvidenceTimeout + time.Second)
}

func TestAnotherClientCannotAcknowledgeForAStandby(t *testing.T) {
	t.Parallel()
	for name, startOther := range map[string]func(*testFleet){
		"standby with the same name": func(f *testFleet) { f.startStandby() },
		"archiver with the same name": func(f *testFleet) {
			command := exec.CommandContext(f.Context(), f.server.GetProgramPath("pg_receivewal"), "--dbname="+f.server.GetURL()+"&application_name="+defaultStandbyName, "--synchronous", "--directory", f.TempDir())
			f.requireNoError(command.Start())
			f.Cleanup(func() { _ = command.Wait() }) // The context kills it.
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			standby := f.startStandby()
			proxy := f.listBehindProxy(standby)
			f.startOrigin()
			f.expectValue("price:{1}", "1.00")
			proxy.disconnectTarget()
			f.promoteStandby(standby)
			startOther(f)
			f.waitUntil("the other client streams", func() bool {
				return f.execute("SELECT count(flush_lsn) FROM pg_stat_replication WHERE application_name = '"+defaultStandbyName+"'") == "1"
			})
			f.expectNoProgress()
		})
	}
}

func TestRepeatedWithdrawalOfASharedNameKeepsTheOtherStandby(t *testing.T) {
	t.Parallel()
	for name, isListed := range map[string]bool{"hosts in url": true, "unlisted": false} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			first, second := f.startNamedStandby("replica", false), f.startNamedStandby("replica", false)
			target := f.listUnlisted("replica")[0]
			if isListed {
				f.listServers(f.server, first, second)
				target = formatHostTarget(first)
			}
			if _, err := f.origin.WithdrawStandby("replica"); !errors.Is(err, errUnknownStandby) || !strings.Contains(err.Error(), target) {
				t.Fatalf("WithdrawStandby = %v, expected errUnknownStandby and %s", err, target)
			}
			f.requireNoError(first.Stop("fast"))
			f.expectNoProgress()
			for range 2 {
				f.withdrawStandby(target)
				f.expectProgressFor(time.Second)
			}
			f.promoteStandby(second)
			f.expectNoProgress()
		})
	}
}

func TestSwitchoverNeedsEveryOtherStandbyAndNoCommand(t *testing.T) {
	t.Parallel()
	for name, hasMovingAddress := range map[string]bool{"fixed addresses": false, "moving address": true} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, productsSchema, "wal_keep_size = 256MB")
			proxy := f.startProxy()
			f.start(priceTable).expectValue("price:{1}", "1.00")
			successor, other := f.startNamedStandby("second", false), f.startNamedStandby("third", false)
			if hasMovingAddress {
				f.appendHosts(successor, other)
			} else {
				f.listServers(f.server, successor, other)
			}
			f.requireNoError(f.server.Stop("fast"))
			f.promoteStandby(successor)
			proxy.target.Store(successor)
			f.waitUntilFollowing(2)
			f.expectNoProgress()
			f.waitForStatus(formatHostTarget(other) + `": it is not streaming`)
			f.attachStandby(other, successor, "third")
			f.expectValue("price:{1}", "7.00")
			f.expectProgressFor(time.Second)
			f.promoteStandby(other)
			f.expectNoProgress()
		})
	}
}

// The lineage is that of a release that stored no standbys.
func TestUpgradeNeedsEveryHostOfURL(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startListedStandby()
	restartWithoutStandbys := func() {
		f.stopOrigin()
		f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error {
			stored, err := openLineageStore(store)
			f.requireNoError(err)
			return stored.applyChange(func(l *lineage) { l.standbys = standbySet{} })
		}))
		f.startOrigin()
	}
	restartWithoutStandbys()
	f.expectValue("price:{1}", "1.00")
	f.requireNoError(standby.Stop("fast"))
	restartWithoutStandbys()
	f.waitUntilFollowing(1)
	f.expectNoProgress()
	f.waitForStatus(getSocketDirectory(standby))
	f.requireNoError(standby.Resume())
	f.expectValue("price:{1}", "1.00")
}

func TestStandbyThatTheRoleCannotSeeStopsProgressUntilTheGrant(t *testing.T) {
	f, _ := startFleetWithPassword(t)
	f.execute("REVOKE pg_read_all_stats FROM shop")
	stopProofs := f.startProofs()
	f.startBaseBackup()
	stopProofs()
	f.startStandby()
	f.waitForStatus("pg_read_all_stats")
	f.expectNoProgress()
	f.execute("GRANT pg_read_all_stats TO shop")
	f.expectValue("price:{1}", "1.00")
}

func TestSetupNeedsAClassOfEachStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	listed := f.startNamedStandby("listed", true)
	f.startStandby("cluster_name = ''", "primary_slot_name = ''")
	f.execute("SELECT pg_create_physical_replication_slot('stopped')")
	listedURL := formatMultiHostURL(getSocketDirectory(f.server), getSocketDirectory(listed))
	for _, test := range []struct {
		settings config.Postgres
		expected string
	}{
		{config.Postgres{URL: f.config.URL, UnpromotableStandbys: []string{defaultStandbyName, "stopped"}}, `the standbys ["listed"] are attached`},
		{config.Postgres{URL: listedURL, UnpromotableStandbys: []string{"stopped"}}, `["listed" "walreceiver"] are attached`},
		{config.Postgres{URL: listedURL, UnpromotableStandbys: []string{defaultStandbyName}}, `["stopped"] are inactive`},
		{config.Postgres{URL: listedURL, UnpromotableStandbys: []string{defaultStandbyName, "stopped", "listed"}}, "a standby in url is promotable"},
		{config.Postgres{URL: listedURL, UnpromotableStandbys: []string{defaultStandbyName, "stopped"}}, "<nil>"},
		{config.Postgres{URL: f.config.URL, Failover: config.FailoverFenced}, "<nil>"},
	} {
		if _, err := ClassifyStandbys(t.Context(), &test.settings); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("ClassifyStandbys(%+v) = %v, expected %s", test.settings, err, test.expected)
		}
	}
}

func TestFencedFleetOpensNoSessionAndWaitsForNoStandby(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.config.Failover = config.FailoverFenced
	standby := f.start(priceTable).startListedStandby()
	f.requireNoError(standby.Stop("fast"))
	f.write("price:{1}", "2", frontend.StatusOK)
	f.expectProgressFor(2*writeConnectionLifetime + time.Second)
	conn := f.connect()
	const sessionsQuery = "SELECT sessions FROM pg_stat_database WHERE datname = 'postgres'"
	f.expectProgressFor(2 * time.Second) // Backends report their statistics late.
	f.executeOn(conn, "ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'; ALTER TABLE products ALTER name SET DEFAULT current_setting('timezone')")
	before := f.executeOn(conn, sessionsQuery)
	f.expectProgressFor(writeConnectionLifetime + time.Second)
	if after := f.executeOn(conn, sessionsQuery); after != before {
		t.Fatalf("the session count rose from %s to %s, expected no change", before, after)
	}
	f.write("price:{200}", "3", frontend.StatusOK)
	if zone := f.executeOn(conn, "SELECT name FROM products WHERE id = 200"); zone != "Asia/Tokyo" {
		t.Fatalf("the write had the time zone %s, expected the changed Asia/Tokyo", zone)
	}
	f.restartOriginAt(f.startBaseBackup())
	f.expectRefusedHistory()
}

func TestReloadChangesTheUnpromotableStandbys(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.requireNoError(f.startNamedStandby("reports", false).Stop("fast"))
	f.expectNoProgress()
	f.config.UnpromotableStandbys = []string{"reports"}
	f.requireNoError(f.origin.Reload(t.Context(), new(*f.config)))
	f.expectProgressFor(time.Second)
}
