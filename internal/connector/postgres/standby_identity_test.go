package postgres

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/verify/knownissue"
)

// expectLastingRefusal first gives the origin's listings and queries the time to change its set of standbys.
func (f *testFleet) expectLastingRefusal() {
	f.Helper()
	for deadline := time.Now().Add(primaryHostInterval + time.Second); time.Now().Before(deadline); {
		f.expectNoProgress()
	}
}

func TestUnpromotableStandbyDoesNotReplaceOneOfItsApplicationName(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.config.UnpromotableStandbys = []string{"reports"}
	f.start(priceTable).expectValue("price:{1}", "1.00")
	f.execute("SELECT pg_create_physical_replication_slot('reports', true)")
	f.startStandby("primary_slot_name = reports")
	f.promoteStandby(f.startNamedStandby(defaultStandbyName, false))
	f.expectLastingRefusal()
	f.withdrawUnlisted(defaultStandbyName)
	f.expectValue("price:{1}", "1.00")
}

func TestNewStandbyDoesNotReplaceAMissingOneOfItsName(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.promoteStandby(f.startNamedStandby("replica", true))
	promoted := f.listUnlisted("replica")[0]
	replacement := f.startStandby("primary_slot_name = replica")
	f.expectLastingRefusal()
	f.stopOrigin()
	f.config.URL = formatMultiHostURL(getSocketDirectory(f.server), getSocketDirectory(replacement))
	f.startOrigin()
	f.waitForStatus(promoted)
	f.expectLastingRefusal()
}

// Patroni restarts a crashed leader as a standby, and promotes it.
func TestStandbyIsNotTakenForAPrimaryThatWasPromotedAgain(t *testing.T) {
	t.Parallel()
	for name, isListed := range map[string]bool{"host of url": true, "unlisted": false} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			standby, proxy := f.startNamedStandby("second", false), new(testProxy)
			target := f.listUnlisted("second")[0]
			if isListed {
				proxy = f.listBehindProxy(standby)
				f.startOrigin()
				target = f.connector.standbyPolicy.Load().listAddresses()[1]
				f.waitUntilPromotable(target)
			}
			f.expectValue("price:{1}", "1.00")
			f.requireNoError(f.server.Stop("fast"))
			proxy.disconnectTarget()
			f.promoteStandby(standby)
			f.requireNoError(os.WriteFile(filepath.Join(f.server.GetDataDirectory(), "standby.signal"), nil, 0o444))
			f.requireNoError(f.server.Resume())
			f.execute("SELECT pg_promote()")
			f.waitUntilFollowing(2)
			f.expectLastingRefusal()
			f.waitForStatus(target)
		})
	}
}

func TestHostThatRestartsForItsPromotionNeedsNoCommand(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startListedStandby()
	f.requireNoError(f.server.Stop("fast"))
	f.requireNoError(standby.Stop("fast"))
	f.requireNoError(standby.Resume())
	f.promoteStandby(standby)
	f.expectValue("price:{1}", "7.00")
}

func TestHostThatLeadsToAnotherStandbyWithdrawsNone(t *testing.T) {
	t.Parallel()
	for name, restartsOrigin := range map[string]bool{"same session": false, "new session": true} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			second, third := f.startStandby(), f.startStandby()
			proxy := f.listBehindProxy(second)
			f.startOrigin()
			f.appendHosts(third)
			f.expectValue("price:{1}", "1.00")
			if restartsOrigin {
				f.stopOrigin()
			}
			proxy.target.Store(third)
			f.promoteStandby(second)
			if restartsOrigin {
				f.startOrigin()
				f.waitUntilFollowing(1)
			}
			if f.expectLastingRefusal(); restartsOrigin {
				f.waitForStatus(errHostMoved.Error())
			}
		})
	}
}

func TestHostThatIsGivenASlotAndANameNeedsNoCommand(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startListedStandby()
	f.execute("SELECT pg_create_physical_replication_slot('second', true)")
	f.executeAt(standby, "ALTER SYSTEM SET primary_slot_name = second")
	f.executeAt(standby, "ALTER SYSTEM SET cluster_name = renamed")
	f.requireNoError(errors.Join(standby.Stop("fast"), standby.Resume()))
	f.expectValue("price:{1}", "1.00")
	f.expectProgressFor(cdc.EvidenceTimeout)
}

// Each standby has the same name. The origin cannot reach the cascading one once that is promoted.
func TestCascadingHostAnswersForItself(t *testing.T) {
	t.Parallel()
	for name, isUpstreamListed := range map[string]bool{"upstream in url": true, "unlisted upstream": false} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			upstream := f.startStandby("cluster_name = shared")
			cascading := (&testFleet{T: t, server: upstream}).startStandby()
			proxy := f.listBehindProxy(cascading)
			if f.startOrigin(); isUpstreamListed {
				f.appendHosts(upstream)
			}
			target := f.connector.standbyPolicy.Load().listAddresses()[1]
			f.waitUntilPromotable(target)
			f.expectValue("price:{1}", "1.00")
			proxy.disconnectTarget()
			f.promoteStandby(cascading)
			f.expectLastingRefusal()
			f.withdrawStandby(target)
			f.expectValue("price:{1}", "1.00")
		})
	}
}

// The primary has as many senders as url has standbys.
func TestCascadingHostHidesNoUnlistedStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	upstream, unlisted := f.startStandby(), f.startStandby()
	cascading := (&testFleet{T: t, server: upstream}).startStandby()
	f.stopOrigin()
	f.config.URL = formatMultiHostURL(getSocketDirectory(f.server), getSocketDirectory(upstream), getSocketDirectory(cascading))
	if _, err := ClassifyStandbys(t.Context(), f.config); !strings.Contains(fmt.Sprint(err), classificationHint) {
		t.Errorf("ClassifyStandbys = %v, expected %s", err, classificationHint)
	}
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	f.waitForStandbyWarning("standbys is 3, expected at most the 2 of url")
	f.waitUntilUnlisted(defaultStandbyName, 2)
	f.promoteStandby(unlisted)
	f.expectLastingRefusal()
}

func TestReturnedHostHidesNoUnlistedStandbyOfItsName(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	withdrawn := f.startListedStandby()
	f.withdrawStandby(formatHostTarget(withdrawn))
	f.requireNoError(withdrawn.Stop("fast"))
	unlisted := f.startStandby()
	f.requireNoError(withdrawn.Resume())
	f.waitUntilUnlisted(defaultStandbyName, 2)
	f.promoteStandby(unlisted)
	f.expectLastingRefusal()
}

func TestHostThatIsRemovedFromURLIsAwaitedUntilItsWithdrawal(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startListedStandby()
	f.requireNoError(standby.Stop("fast"))
	f.restartOriginAt(f.server)
	f.waitForStatus(errHostRemoved.Error())
	f.expectNoProgress()
	f.withdrawStandby(formatHostTarget(standby))
	f.expectValue("price:{1}", "1.00")
}

func TestPromotionOfAStandbyThatTheRoleCannotSeeEndsNoRefusal(t *testing.T) {
	f, _ := startFleetWithPassword(t)
	f.execute("REVOKE pg_read_all_stats FROM shop")
	standby := f.startStandby()
	f.waitForStatus("pg_read_all_stats")
	f.promoteStandby(standby)
	f.expectNoProgress()
	f.withdrawUnlisted(defaultStandbyName)
	f.expectProgressFor(missingStandbyDelay)
}

func TestWithdrawnStandbyThatUsedItsSlotWhileTheOriginWasDownIsAwaited(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	standby := f.startNamedStandby("second", true)
	f.withdrawUnlisted("second")
	f.requireNoError(standby.Stop("fast"))
	f.expectProgressFor(time.Second)
	f.restartOriginAt(f.server)
	f.expectValue("price:{1}", "1.00")
	f.stopOrigin()
	end := f.execute("SELECT pg_current_wal_flush_lsn()")
	f.requireNoError(standby.Resume())
	f.waitUntil("the standby has caught up", func() bool {
		return f.execute("SELECT restart_lsn >= '"+end+"' FROM pg_replication_slots WHERE slot_name = 'second'") == "t"
	})
	f.promoteStandby(standby)
	f.startOrigin()
	f.waitForStatus(`"second@slot-`)
	f.expectNoProgress()
}

// A standby outside url leaves no trace on the primary, so that case is an expected failure.
func TestSlotlessStandbyThatWasPromotedWhileTheOriginWasDownStopsProgress(t *testing.T) {
	t.Parallel()
	for name, isListed := range map[string]bool{"host of url": true, "unlisted": false} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			f.stopOrigin()
			standby, err := f.server.StartStandby()
			f.requireNoError(err)
			t.Cleanup(func() { f.requireNoError(standby.Close()) })
			f.promoteStandby(standby)
			f.waitUntil("the WAL sender has exited", func() bool {
				return f.execute("SELECT count(*) FROM pg_stat_replication WHERE application_name = '"+defaultStandbyName+"'") == "0"
			})
			if isListed {
				f.listBehindProxy(standby).disconnectTarget()
			}
			f.startOrigin()
			f.waitUntil("a marker counts, or a standby is missing", func() bool {
				err = f.attemptProgress()
				return err == nil || f.connector.getStandbyMonitor().describeMissing() != nil
			})
			var symptom error
			if err == nil {
				symptom = errors.New("AwaitProgress = nil, expected an error after the promotion")
			}
			if isListed {
				f.requireNoError(symptom)
			} else {
				knownissue.ExpectFailure(t, symptom)
			}
		})
	}
}

// A standby that outlived a restore can be ahead of the primary on the same timeline.
func TestReportCountsForNoLaterMarker(t *testing.T) {
	report := &hostReport{probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 11}}, IsStandby: true, CanSeeReceiver: true, ReceivedTimeline: 1, FlushedLSN: 900, askedLSN: 200}
	view := &standbyView{primary: serverIdentity{7, 1, 9}, reports: map[string]*hostReport{"db-2:5432": report}}
	if progress := new(standbySet).getHostProgress("db-2:5432", &listedHost{startUnixMicro: 11}, view); progress.acknowledgedLSN != 200 {
		t.Errorf("progress is %+v, expected the position 200 from before the query", progress)
	}
}

func TestHostIsWithdrawnWithoutItsPortUnlessThatIsAmbiguous(t *testing.T) {
	policy := &standbyPolicy{hosts: []endpoint{{host: "db-1", port: 5432}, {host: "db-2", port: 5432}, {host: "db-2", port: 5433}}}
	for target, expected := range map[string]error{"DB-1": nil, "db-2:5433": nil, "db-2": errUnknownStandby, "db-3": errUnknownStandby, "": errUnknownStandby} {
		var set standbySet
		if err := set.setWithdrawn(target, true, policy); !errors.Is(err, expected) || (err == nil) != (len(set.hosts) == 1) {
			t.Errorf("setWithdrawn(%q) = %v with the hosts %v, expected %v", target, err, set.hosts, expected)
		}
	}
}

func TestWithdrawalEndsAtALaterReceiver(t *testing.T) {
	for _, role := range []hostRole{roleWithdrawn, rolePrimary} {
		for receiverUnixMicro, expected := range map[int64]hostRole{99: roleWithdrawn, 101: roleJoining} {
			set := standbySet{hosts: []listedHost{{address: "db-2:5432", role: role, startUnixMicro: 10, withdrawnUnixMicro: 100}}}
			report := &hostReport{
				probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 11}}, IsStandby: true, CanSeeReceiver: true,
				ReceiverID: 42, ReceivedTimeline: 1, FlushedLSN: 200, askedLSN: 200, receiverUnixMicro: receiverUnixMicro,
			}
			view := &standbyView{primary: serverIdentity{7, 1, 9}, listing: &senderListing{FlushedLSN: 200}, reports: map[string]*hostReport{"db-2:5432": report}}
			if set.recordReport("db-2:5432", view); set.hosts[0].role != expected {
				t.Errorf("after a receiver from %d, the host of role %d is %+v, expected the role %d", receiverUnixMicro, role, set.hosts[0], expected)
			}
		}
	}
}
