package postgres

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/status"
)

// The host has restarted and streams before the second withdrawal, but the origin reaches it only afterwards.
func TestWithdrawalOutlastsAConnectionThatPrecededIt(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	host := f.startStandby()
	proxy := f.listBehindProxy(host)
	f.startOrigin()
	target := f.connector.standbyPolicy.Load().listAddresses()[1]
	f.waitUntilPromotable(target)
	f.withdrawStandby(target)
	proxy.disconnectTarget()
	f.requireNoError(host.Stop("fast"))
	f.waitUntilListed(0)
	f.requireNoError(host.Resume())
	f.waitUntil("the host streams", func() bool { return f.executeAt(host, "SELECT status FROM pg_stat_wal_receiver") == "streaming" })
	f.withdrawStandby(target)
	proxy.target.Store(host)
	f.waitForStandbyWarning(target + " streams but is withdrawn")
	f.expectProgressFor(missingStandbyDelay)
	f.requireNoError(host.Stop("fast"))
	f.expectProgressFor(missingStandbyDelay)
}

// The standby has most of the WAL, so it can be awaited without a refusal, but lacks an acknowledged write.
func TestReturningStandbyIsPromotableOnlyOnceItHasWhatWasServed(t *testing.T) {
	const address = "db-2:5432"
	primary, policy := serverIdentity{7, 1, 9}, &standbyPolicy{hosts: []endpoint{{host: "db-2", port: 5432}}}
	set := standbySet{hosts: []listedHost{{address: address, role: roleWithdrawn}}}
	m := newStandbyMonitor(nil, probeResult{serverIdentity: primary}, nil, func() *standbyPolicy { return policy }, nil)
	m.listing = &senderListing{FlushedLSN: 300}
	if m.advanceLocked(&set); !m.serveUnconstrained(400) {
		t.Fatal("a commit waits, expected none to while the host is withdrawn")
	}
	m.listing = &senderListing{FlushedLSN: 500}
	for _, step := range []struct {
		flushedLSN pglogrepl.LSN
		expected   status.StandbyState
	}{{200, status.StandbyJoining}, {399, status.StandbyJoining}, {400, status.StandbyPromotable}} {
		m.reports[address] = &hostReport{
			probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 11}}, IsStandby: true, CanSeeReceiver: true, ReceivedTimeline: 1, FlushedLSN: step.flushedLSN, askedLSN: 500,
		}
		set.recordReport(address, &standbyView{primary: primary, policy: policy, listing: m.listing, reports: m.reports, recent: positionSample{lsn: 200}})
		m.advanceLocked(&set)
		if state := set.describeStandbys(policy, nil)[0].State; state != step.expected || m.serveUnconstrained(600) {
			t.Fatalf("at position %d the host is %q, expected %q and awaited", step.flushedLSN, state, step.expected)
		}
	}
}

func TestRestoredStandbyThatLacksAWriteIsNotShownAsPromotable(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startListedStandby()
	target := formatHostTarget(standby)
	f.withdrawStandby(target)
	f.requireNoError(standby.Stop("fast"))
	f.write("price:{2}", "7", frontend.StatusOK)
	_, err := f.origin.RestoreStandby(target)
	f.requireNoError(errors.Join(err, f.server.Stop("immediate")))
	f.waitUntil("the session has ended", func() bool { return f.connector.session.Load() == nil })
	standbys, err := f.origin.ListStandbys()
	if f.requireNoError(err); !slices.Contains(standbys, status.Standby{Name: target, State: status.StandbyJoining}) {
		t.Errorf("the standbys are %+v, expected %s to be catching up", standbys, target)
	}
}

// The primary is promoted twice meanwhile, so the standby takes an earlier timeline at its own promotion.
func TestWithdrawnStandbyThatIsPromotedWhileTheOriginIsDownIsAwaited(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startListedStandby()
	f.withdrawStandby(formatHostTarget(standby))
	f.stopOrigin()
	f.requireNoError(standby.Stop("fast"))
	for range 2 {
		f.restartOnNextTimeline()
	}
	f.requireNoError(errors.Join(standby.Run("truncate", "--size=0", filepath.Join(standby.GetDataDirectory(), "postgresql.auto.conf")), standby.Resume()))
	f.promoteStandby(standby)
	f.startOrigin()
	f.waitForStatus(formatHostTarget(standby) + `": `)
	f.expectLastingRefusal()
	f.withdrawStandby(formatHostTarget(standby))
	f.expectValue("price:{1}", "1.00")
}

// The directory stands for a backup from during the withdrawal.
func TestCreateLogRevivesNoWithdrawal(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startStandby()
	proxy := f.listBehindProxy(standby)
	f.startOrigin()
	target := f.connector.standbyPolicy.Load().listAddresses()[1]
	f.waitUntilPromotable(target)
	f.withdrawStandby(target)
	f.stopOrigin()
	f.runCreateLog()
	proxy.disconnectTarget()
	f.promoteStandby(standby)
	f.startOrigin()
	f.waitUntil("a marker counts, or a standby is missing", func() bool {
		return f.attemptProgress() == nil || f.connector.getStandbyMonitor().describeMissing() != nil
	})
	f.expectNoProgress()
}

// The primary wrote the backlog from 100 to 900 just before the receiver started at time 50.
func TestReturningStandbyIsAwaitedOnlyAfterItsBacklog(t *testing.T) {
	for _, test := range []struct {
		flushedLSN pglogrepl.LSN
		recent     positionSample
		expected   bool
	}{{100, positionSample{100, 40}, false}, {800, positionSample{900, 60}, false}, {900, positionSample{900, 60}, true}, {950, positionSample{100, 40}, true}} {
		report := &hostReport{
			probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 11}}, IsStandby: true, CanSeeReceiver: true,
			ReceivedTimeline: 1, FlushedLSN: test.flushedLSN, askedLSN: 950, receiverUnixMicro: 50,
		}
		view := &standbyView{primary: serverIdentity{7, 1, 9}, listing: &senderListing{FlushedLSN: 1000}, recent: test.recent}
		if isCaughtUp := view.isCaughtUp(report); isCaughtUp != test.expected {
			t.Errorf("isCaughtUp at position %d after the sample %v = %v, expected %v", test.flushedLSN, test.recent, isCaughtUp, test.expected)
		}
	}
}
