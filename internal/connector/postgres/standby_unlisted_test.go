package postgres

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// waitUntilListed returns once the set has counted count senders that have caught up.
func (f *testFleet) waitUntilListed(count int) {
	f.Helper()
	f.waitUntil("the origin has counted the senders", func() bool {
		_ = f.attemptProgress() // It makes the origin list them.
		monitor := f.connector.getStandbyMonitor()
		if monitor == nil {
			return false
		}
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		return monitor.isCounted && len(monitor.listing.Senders) == count
	})
}

// startUnawaitedStandby returns before the standby has caught up.
func (f *testFleet) startUnawaitedStandby(settings ...string) *postgrestest.Server {
	standby, err := f.server.StartStandby(settings...)
	f.requireNoError(err)
	f.Cleanup(func() { f.requireNoError(standby.Close()) })
	return standby
}

func TestStoppedHostHidesNoStandbyOfAnotherName(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	withdrawn := f.startListedStandby()
	f.withdrawStandby(formatHostTarget(withdrawn))
	f.requireNoError(withdrawn.Stop("fast"))
	f.waitUntilListed(0)
	unlisted := f.startUnawaitedStandby("cluster_name = unlisted")
	f.waitUntilUnlisted("unlisted", 1)
	f.promoteStandby(unlisted)
	f.expectLastingRefusal()
}

func TestDeadFormerPrimaryHidesNoUnlistedStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	successor := f.startListedStandby()
	f.requireNoError(f.server.Stop("fast"))
	f.promoteStandby(successor)
	f.expectValue("price:{1}", "7.00")
	replacement := (&testFleet{T: t, server: successor}).startUnawaitedStandby("cluster_name = third")
	f.waitUntilUnlisted("third", 1)
	f.waitForStandbyWarning(`"third" is in neither`)
	f.promoteStandby(replacement)
	f.expectLastingRefusal()
}

func TestStatusReportsAStandbyThatHasTheNameOfAStoppedHost(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	withdrawn := f.startListedStandby()
	f.withdrawStandby(formatHostTarget(withdrawn))
	f.requireNoError(withdrawn.Stop("fast"))
	f.waitUntilListed(0)
	unlisted := f.startStandby()
	f.waitForStandbyWarning(`is 1, expected at most the 0 of url that reply and stream; their names are ["walreceiver"]`)
	f.waitUntilUnlisted(defaultStandbyName, 1)
	f.promoteStandby(unlisted)
	f.expectLastingRefusal()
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
	f.waitForStatus(`"second@slot-`)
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

func (f *testFleet) waitUntilUnlisted(name string, count int) {
	f.Helper()
	f.waitUntil(fmt.Sprint(count, " standbys named ", name, " are unlisted"), func() bool { return len(f.listUnlisted(name)) == count })
}

func (f *testFleet) waitForStandbyWarning(expected string) {
	f.Helper()
	f.waitUntil("the status warns: "+expected, func() (hasWarning bool) {
		f.origin.env.Do(func() {
			hasWarning = slices.ContainsFunc(f.origin.GetStatus(false).Origin.StandbyWarnings, func(warning string) bool { return strings.Contains(warning, expected) })
		})
		return hasWarning
	})
}

func TestStatusWarnsOfStandbysThatMustNotBePromoted(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startNamedStandby("second", false)
	f.waitForStandbyWarning(`"second" is in neither url nor unpromotable_standbys`)
	f.listServers(f.server, standby)
	f.waitUntilUnlisted("second", 0)
	f.execute("SELECT pg_create_physical_replication_slot('third')")
	f.waitForStandbyWarning(`"third" is in neither`)
	f.withdrawStandby(formatHostTarget(standby))
	f.waitForStandbyWarning(formatHostTarget(standby) + " streams but is withdrawn")
}

func TestSendersAreUnlistedOnlyIfTheHostsCannotHaveThem(t *testing.T) {
	const address = "db-2:5432"
	primary := serverIdentity{7, 1, 9}
	buildReport := func(name string, askedLSN pglogrepl.LSN) *hostReport {
		return &hostReport{probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 11}}, IsStandby: true, ReceiverID: 41, SenderName: name, askedLSN: askedLSN}
	}
	silent := &hostReport{probeResult: probeResult{err: errNoReply}, askedLSN: 200}
	first, second, ended := walSender{50, 1, "a", false, 200}, walSender{50, 2, "a", false, 200}, walSender{40, 3, "a", false, 100}
	for name, test := range map[string]struct {
		report        *hostReport
		lastName      string
		senders       walSenders
		expectedCount int
	}{
		"host of the name":              {buildReport("a", 200), "a", walSenders{first}, 0},
		"its abandoned sender":          {buildReport("a", 200), "a", walSenders{ended, first}, 0},
		"two senders of one start time": {buildReport("a", 200), "a", walSenders{first, second}, 2},
		"host of another name":          {buildReport("b", 200), "b", walSenders{first}, 1},
		"its earlier reply":             {buildReport("b", 100), "b", walSenders{first}, 0},
		"silent host of the name":       {silent, "a", walSenders{first}, 1},
		"silent host of another name":   {silent, "b", walSenders{first}, 1},
		"starting host of another name": {&hostReport{probeResult: probeResult{err: &pgconn.PgError{Code: "57P03"}}, askedLSN: 200}, "b", walSenders{first}, 1},
		"second address of the primary": {&hostReport{probeResult: probeResult{serverIdentity: primary}, askedLSN: 200}, "a", walSenders{first}, 1},
	} {
		set := standbySet{hosts: []listedHost{{address: address, senderKey: getSenderKey(test.lastName)}}}
		listing := &senderListing{FlushedLSN: 200, Senders: test.senders}
		set.recordSenders(&standbyView{primary: primary, policy: new(standbyPolicy), listing: listing, reports: map[string]*hostReport{address: test.report}, stableLSN: 100})
		if len(set.unlisted) != test.expectedCount {
			t.Errorf("%s: the unlisted standbys are %v, expected %d", name, set.unlisted, test.expectedCount)
		}
	}
}

// Forked processes can start in one microsecond.
func TestSenderOfTheSameStartTimeAcknowledgesForNoOther(t *testing.T) {
	set := standbySet{unlisted: []unlistedStandby{{name: "a", startUnixMicro: 50, processID: 1}, {name: "a", startUnixMicro: 50, processID: 2}}}
	progress := set.listUnlistedProgress(&senderListing{Senders: walSenders{{50, 2, "a", false, 200}}})
	if progress[0].acknowledgedLSN != 0 || progress[1].acknowledgedLSN != 200 || progress[0].target == progress[1].target {
		t.Errorf("the requirements are %+v, expected the positions 0 and 200 under different names", progress)
	}
}

func TestUnlistedConnectionLosesItsRecordOnlyIfItStreamsAndHostsSuffice(t *testing.T) {
	own, other := walSender{50, 1, "a", false, 200}, walSender{60, 2, "a", false, 200}
	for name, test := range map[string]struct {
		senders, cascading walSenders
		expectedCount      int
	}{
		"the host's":         {walSenders{own}, nil, 0},
		"stalled":            {walSenders{{50, 1, "a", false, 100}}, nil, 1},
		"replaced":           {walSenders{other}, nil, 1},
		"beside another":     {walSenders{own, other}, nil, 1},
		"beside a cascading": {walSenders{own}, walSenders{other}, 1},
	} {
		report := &hostReport{
			probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 11}}, IsStandby: true, CanSeeReceiver: true,
			ReceiverID: 41, ReceivedTimeline: 1, FlushedLSN: 200, SenderName: "a", Senders: test.cascading, askedLSN: 201,
		}
		set, listing := standbySet{unlisted: []unlistedStandby{{name: "a", startUnixMicro: 50, processID: 1}}}, &senderListing{FlushedLSN: 200, Senders: test.senders}
		set.recordSenders(&standbyView{primary: serverIdentity{7, 1, 9}, policy: new(standbyPolicy), listing: listing, reports: map[string]*hostReport{"db-2:5432": report}, stableLSN: 200})
		if len(set.unlisted) != test.expectedCount {
			t.Errorf("%s: the unlisted standbys are %v, expected %d", name, set.unlisted, test.expectedCount)
		}
	}
}

func TestHostHidesNoUnlistedStandbyOfItsName(t *testing.T) {
	for _, role := range []hostRole{roleJoining, rolePromotable, rolePrimary, roleWithdrawn} {
		for _, senderKey := range []string{"", getSenderKey("a")} {
			set := standbySet{hosts: []listedHost{{address: "db-2:5432", role: role, senderKey: senderKey}}}
			set.recordSenders(buildOneSenderView(&hostReport{probeResult: probeResult{err: errNoReply}, askedLSN: 200}))
			if err := checkUnlistedRecord(&set); err != nil {
				t.Errorf("beside a silent host of role %d and key %q: %v", role, senderKey, err)
			}
		}
	}
}

func TestHostAccountsOnlyForAConnectionThatItReported(t *testing.T) {
	const primaryAddress, unknownAddress = "db-1:5432", "db-3:5432"
	same, later := walSender{50, 1, "a", false, 200}, walSender{60, 2, "a", false, 200}
	silent, stopping, detached := probeResult{err: errNoReply}, probeResult{err: &pgconn.PgError{Code: "57P03"}}, buildStreamingReport().probeResult
	for name, test := range map[string]struct {
		upstream      string
		laterSender   walSender
		laterReply    probeResult
		expectedCount int
	}{
		"the same connection":                {primaryAddress, same, silent, 0},
		"a later connection":                 {primaryAddress, later, silent, 1},
		"unknown upstream":                   {unknownAddress, same, silent, 0},
		"later connection, unknown upstream": {unknownAddress, later, silent, 1},
		"sender outlasts the receiver":       {unknownAddress, same, detached, 1},
		"sender outlasts the server":         {unknownAddress, same, stopping, 1},
	} {
		var set standbySet
		view := buildOneSenderView(buildStreamingReport())
		view.listing.primaryAddresses, view.reports["db-2:5432"].upstreamAddresses = []string{primaryAddress}, []string{test.upstream}
		set.recordSenders(view)
		view.listing.Senders, view.reports["db-2:5432"] = walSenders{test.laterSender}, &hostReport{probeResult: test.laterReply, askedLSN: 200}
		if set.recordSenders(view); len(set.unlisted) != test.expectedCount {
			t.Errorf("%s: the unlisted standbys are %v, expected %d", name, set.unlisted, test.expectedCount)
		}
	}
}

func TestDeadFormerPrimaryHidesNoSlotThatWasUsedWhileTheOriginWasDown(t *testing.T) {
	for _, senderKey := range []string{"", getSenderKey("third")} {
		set := standbySet{timeline: timelineFloor{7, 1}, hosts: []listedHost{{address: "db-2:5432", role: rolePrimary, senderKey: senderKey}}}
		view := buildOneSenderView(&hostReport{probeResult: probeResult{err: errNoReply}})
		view.listing = &senderListing{FlushedLSN: 200, Slots: []physicalSlot{{"third", true, 150}}}
		set.recordUnobservedSlots(view)
		if err := checkUnlistedRecord(&set); err != nil {
			t.Errorf("beside a former primary of key %q: %v", senderKey, err)
		}
	}
}

func TestHiddenSenderIsRecordedWithoutAPosition(t *testing.T) {
	var set standbySet
	view := buildOneSenderView(&hostReport{probeResult: probeResult{err: errNoReply}, askedLSN: 200})
	view.listing.Senders = walSenders{{0, 1, "a", true, 0}}
	set.recordSenders(view)
	if err := checkUnlistedRecord(&set); err != nil {
		t.Error(err)
	}
}
