package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// expectLastingRefusal first gives the origin's listings and probes the time to change its set of standbys.
func (f *testFleet) expectLastingRefusal() {
	f.Helper()
	for deadline := time.Now().Add(unlistedProbeInterval + time.Second); time.Now().Before(deadline); {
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
	f.withdrawStandby(defaultStandbyName)
	f.expectValue("price:{1}", "1.00")
}

// Patroni restarts a crashed leader as a standby, and promotes it.
func TestHostOfURLIsNotTakenForAPrimaryThatWasPromotedAgain(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startStandby()
	proxy := f.listBehindProxy(standby)
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	f.requireNoError(f.server.Stop("fast"))
	proxy.target.Store(new(postgrestest.Server))
	f.promoteStandby(standby)
	f.requireNoError(os.WriteFile(filepath.Join(f.server.GetDataDirectory(), "standby.signal"), nil, 0o444))
	f.requireNoError(f.server.Resume())
	f.execute("SELECT pg_promote()")
	f.waitUntilFollowing(2)
	f.expectLastingRefusal()
	f.waitForStatus(`"walreceiver": it is not streaming`)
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
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	second, third := f.startNamedStandby("second", false), f.startNamedStandby("third", false)
	proxy := f.listBehindProxy(second)
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	proxy.target.Store(third)
	f.promoteStandby(second)
	f.expectLastingRefusal()
	f.waitForStatus(`"second": it is not streaming`)
}

func TestHostThatIsGivenASlotNeedsNoCommand(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startListedStandby()
	f.execute("SELECT pg_create_physical_replication_slot('second', true)")
	f.executeAt(standby, "ALTER SYSTEM SET primary_slot_name = second")
	f.executeAt(standby, "SELECT pg_reload_conf()")
	f.waitForStandbyCount("second", 1)
	f.waitForStandbyCount(defaultStandbyName, 0)
	f.expectValue("price:{1}", "1.00")
}

func TestCascadingHostIsNotTakenForAnotherHostOfItsName(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	upstream := f.startStandby("cluster_name = shared")
	cascading := (&testFleet{T: t, server: upstream}).startStandby("cluster_name = shared")
	f.stopOrigin()
	f.config.URL = formatMultiHostURL(getSocketDirectory(f.server), getSocketDirectory(upstream), getSocketDirectory(cascading))
	f.startOrigin()
	f.waitForStatus("one of 2 with this name")
	f.expectNoProgress()
	f.withdrawStandby(formatSocketPath(getSocketDirectory(cascading)))
	f.expectValue("price:{1}", "1.00")
	f.expectProgressFor(unlistedProbeInterval + time.Second)
	f.promoteStandby(upstream)
	f.expectNoProgress()
}

func TestWithdrawnStandbyThatUsedItsSlotWhileTheOriginWasDownIsAwaited(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	standby := f.startNamedStandby("second", true)
	f.withdrawStandby("second")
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
	f.waitForStatus(`"second": it is not streaming`)
	f.expectNoProgress()
}

func TestStandbyFromAnotherAddressDoesNotReplaceOneOfADefaultName(t *testing.T) {
	for _, test := range []struct {
		hasDefaultName bool
		clientAddress  string
		expectedCount  int
	}{{true, "10.0.0.2", 1}, {true, "10.0.0.3", 2}, {false, "10.0.0.3", 1}} {
		for name, hasSlot := range map[string]bool{"standby": false, "slot": true} {
			var set standbySet
			first := walSender{ID: 1, Name: "standby", ApplicationName: "standby", HasDefaultName: test.hasDefaultName, ClientAddress: "10.0.0.2"}
			second := first
			second.ID, second.Name, second.HasSlot, second.ClientAddress = 2, name, hasSlot, test.clientAddress
			set.recordListing(&senderListing{Senders: walSenders{first}}, new(standbyPolicy))
			set.recordListing(&senderListing{Senders: walSenders{second}}, new(standbyPolicy))
			count := 0
			for _, member := range set.members {
				count += member.count
			}
			if count != test.expectedCount {
				t.Errorf("members are %+v after %+v, expected %d standbys", set.members, second, test.expectedCount)
			}
		}
	}
}

func TestStandbyThatHasAttachedToTheSuccessorIsNotTakenForIt(t *testing.T) {
	set := standbySet{timeline: timelineFloor{7, 1}}
	recordSenders := func(names ...string) {
		var listing senderListing
		for _, name := range names {
			listing.Senders = append(listing.Senders, walSender{Name: name})
		}
		set.recordListing(&listing, new(standbyPolicy))
	}
	recordSenders("successor", "late", "early")
	set.recordPrimary(serverIdentity{7, 2, 9}, "primary:5432")
	recordSenders("early")
	recordSenders()
	if err := errors.Join(set.withdrawStandby("late", nil), set.withdrawStandby("successor", nil)); err != nil {
		t.Fatal(err)
	}
	if recordSenders(); set.findMember("early") == nil {
		t.Fatalf("members are %+v, expected the one named early", set.members)
	}
}
