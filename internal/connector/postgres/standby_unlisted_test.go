package postgres

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// waitUntilListed returns once the set has seen count senders that have caught up.
func (f *testFleet) waitUntilListed(count int) {
	f.Helper()
	f.waitUntil("the origin has listed the senders", func() bool {
		_, _ = f.backend.AwaitProgress() // It makes the origin list them.
		monitor := f.connector.getStandbyMonitor()
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		return monitor.listing != nil && len(monitor.listing.Senders) == count && !slices.ContainsFunc(monitor.listing.Senders, func(s walSender) bool { return s.IsCatchingUp })
	})
}

// startUnawaitedStandby returns before the standby has caught up.
func (f *testFleet) startUnawaitedStandby(settings ...string) *postgrestest.Server {
	standby, err := f.server.StartStandby(settings...)
	f.requireNoError(err)
	f.Cleanup(func() { f.requireNoError(standby.Close()) })
	return standby
}

func TestStoppedHostHidesNoBriefStandbyOfAnotherName(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	withdrawn := f.startListedStandby()
	f.withdrawStandby(formatHostTarget(withdrawn))
	f.requireNoError(withdrawn.Stop("fast"))
	f.waitUntilListed(0)
	unlisted := f.startUnawaitedStandby("cluster_name = unlisted")
	f.waitUntilListed(1)
	f.promoteStandby(unlisted)
	f.expectLastingRefusal()
}

// startCascadingHost lists a host whose upstream server is unpromotable.
func (f *testFleet) startCascadingHost(name string) *postgrestest.Server {
	f.config.UnpromotableStandbys = []string{"reports"}
	f.start(priceTable).expectValue("price:{1}", "1.00")
	cascading := (&testFleet{T: f.T, server: f.startStandby("cluster_name = reports")}).startStandby("cluster_name = '" + name + "'")
	f.listServers(f.server, cascading)
	return cascading
}

func TestHostThatCascadesFromOutsideURLHidesNoUnlistedStandby(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hostName     string
		restartsHost bool
	}{"later standby of its name": {"shared", false}, "earlier standby of another name": {"other", true}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, productsSchema)
			f.promoteBesideCascadingHost(f.startCascadingHost(test.hostName), test.restartsHost)
			f.expectLastingRefusal()
		})
	}
}

func (f *testFleet) promoteBesideCascadingHost(host *postgrestest.Server, restartsHost bool) {
	unlisted := f.startStandby("cluster_name = shared")
	if restartsHost {
		f.requireNoError(host.Stop("fast"))
		f.requireNoError(host.Resume())
		f.expectValue("price:{1}", "1.00")
	}
	f.expectProgressFor(attributionTimeout + missingStandbyDelay)
	f.promoteStandby(unlisted)
}

func TestHostThatCascadesFromOutsideURLHidesNoEarlierStandbyOfItsName(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.promoteBesideCascadingHost(f.startCascadingHost("shared"), true)
	f.expectLastingRefusal()
}

// The standby connects after the host, but before the origin first sees the host's receiver.
func TestHostThatCascadesFromOutsideURLHidesNoStandbyThatPrecedesItsListing(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.config.UnpromotableStandbys = []string{"reports"}
	f.start(priceTable).expectValue("price:{1}", "1.00")
	cascading := (&testFleet{T: t, server: f.startStandby("cluster_name = reports")}).startStandby("cluster_name = shared")
	unlisted := f.startStandby("cluster_name = shared")
	f.stopOrigin()
	f.config.URL = formatMultiHostURL(getSocketDirectory(f.server), getSocketDirectory(cascading))
	const hint = "which may be a standby outside url: add that address to url"
	if _, err := ClassifyStandbys(t.Context(), f.config); !strings.Contains(fmt.Sprint(err), hint) {
		t.Errorf("ClassifyStandbys = %v, expected %s", err, hint)
	}
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	f.expectProgressFor(attributionTimeout + missingStandbyDelay)
	f.promoteStandby(unlisted)
	f.expectLastingRefusal()
	f.waitForStatus(hint)
}

// pg_receivewal stands for the pg_basebackup that fills a new standby through its slot.
func TestSlotThatAnotherClientUsedAtTheOriginsStopIsAwaited(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("SELECT pg_create_physical_replication_slot('second', true)")
	f.startClientProgram("pg_receivewal", "--dbname="+f.server.GetURL()+"&application_name=pg_receivewal-client", "--slot=second", "--directory", t.TempDir())
	f.expectProgressFor(missingStandbyDelay)
	f.stopOrigin()
	f.execute("SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots WHERE slot_name = 'second'")
	standby := f.startUnawaitedStandby("primary_slot_name = second")
	f.waitUntil("the standby streams", func() bool { return f.executeAt(standby, "SELECT count(*) FROM pg_stat_wal_receiver") == "1" })
	f.promoteStandby(standby)
	f.startOrigin()
	f.waitUntilFollowing(1)
	f.expectLastingRefusal()
	f.waitForStatus(`"second@slot"`)
}

// The host's last sender had the name of the new one.
func TestNewSenderIsUnlistedAtOnceIfItStreamsWhileTheHostHasNoReceiver(t *testing.T) {
	senders := walSenders{{ID: 50, Name: "shared", FlushedLSN: 200}}
	for name, test := range map[string]struct {
		report        hostReport
		expectedCount int
	}{
		"no reply":                               {hostReport{probeResult: probeResult{err: errNoReply}}, 0},
		"reply of the primary before the sender": {hostReport{probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 9}}, detachment: &detachment{laterLSN: 100}}, 0},
		"no flush after the reply":               {hostReport{IsStandby: true, detachment: &detachment{senders, 200}}, 0},
		"flush after the reply":                  {hostReport{IsStandby: true, detachment: &detachment{senders, 100}}, 1},
	} {
		set := standbySet{hosts: []listedHost{{address: "db-2:5432", role: roleWithdrawn, senderKey: getSenderKey("shared")}}}
		set.recordSenders(&standbyView{primary: serverIdentity{7, 1, 9}, policy: new(standbyPolicy), listing: &senderListing{Senders: senders}, reports: map[string]*hostReport{"db-2:5432": &test.report}})
		if len(set.unlisted) != test.expectedCount {
			t.Errorf("%s: the unlisted standbys are %v, expected %d", name, set.unlisted, test.expectedCount)
		}
	}
}

// The upstream server escapes and truncates an application_name, and a temporary slot is no name.
func TestHostAccountsForItsSenderWhateverItsName(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string][]string{
		"space and non-ASCII": {"cluster_name = 'db 2 in Zürich'"},
		"leading non-ASCII":   {"cluster_name = 'Übersee'"},
		"temporary slot":      {"wal_receiver_create_temp_slot = on"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			standby := f.startStandby(settings...)
			f.listServers(f.server, standby)
			for _, applicationName := range []string{strings.Repeat("x", 70), " x"} {
				previous := f.execute("SELECT pid FROM pg_stat_replication WHERE replay_lsn IS NOT NULL AND application_name NOT LIKE 'lodestar%'")
				f.attachStandby(standby, f.server, applicationName)
				f.waitUntil("the standby has another sender", func() bool {
					return f.execute("SELECT bool_and(pid <> "+previous+") FROM pg_stat_replication WHERE replay_lsn IS NOT NULL AND application_name NOT LIKE 'lodestar%'") == "t"
				})
				f.expectValue("price:{1}", "1.00")
				f.waitUntilPromotable(formatHostTarget(standby))
			}
		})
	}
}
