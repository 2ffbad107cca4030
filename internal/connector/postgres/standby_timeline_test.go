package postgres

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
)

// A standby that has missed two promotions takes a lower timeline than the primary's at its own, later one.
func TestStandbyThatIsPromotedToAnEarlierTimelineStaysAwaited(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	second, third := f.startStandby("cluster_name = second"), f.startStandby("cluster_name = third")
	f.listServers(f.server, second, third)
	f.waitUntilPromotable(formatHostTarget(second))
	f.stopOrigin()
	f.requireNoError(f.server.Stop("fast"))
	f.executeAt(second, "SELECT pg_promote()")
	f.requireNoError(errors.Join(second.Stop("fast"), second.Run("touch", filepath.Join(second.GetDataDirectory(), "standby.signal")), second.Resume()))
	f.executeAt(second, "SELECT pg_promote()")
	f.startOrigin()
	f.waitUntilFollowing(3)
	f.waitForStatus(formatHostTarget(third) + `": it is not streaming`)
	f.promoteStandby(third)
	f.waitUntil("the origin has seen the promotion", func() bool {
		m := f.connector.getStandbyMonitor()
		if m == nil {
			return false
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return m.reports[formatHostTarget(third)].IsWritable
	})
	f.expectValueOrRefusal("price:{1}", "7.00")
	f.expectNoProgress()
	f.requireNoError(third.Stop("fast"))
	f.withdrawStandby(formatHostTarget(third))
	f.expectValue("price:{1}", "1.00")
}

// The origin first follows the standby that was promoted last, and then reaches only the one that it replaced.
func TestFollowedPrimaryStaysAwaitedIfAnotherHostNeverStreamedFromIt(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	replaced, current := f.startStandby("cluster_name = second"), f.startStandby("cluster_name = third")
	proxy := f.listBehindProxy(current)
	f.appendHostAddresses(replaced)
	f.startOrigin()
	f.waitUntilPromotable(formatHostTarget(replaced))
	target := f.connector.standbyPolicy.Load().listAddresses()[1]
	f.waitUntilPromotable(target)
	f.expectValue("price:{1}", "1.00")
	f.stopOrigin()
	f.requireNoError(f.server.Stop("fast"))
	f.executeAt(replaced, "SELECT pg_promote()")
	f.requireNoError(errors.Join(replaced.Stop("fast"), replaced.Run("touch", filepath.Join(replaced.GetDataDirectory(), "standby.signal")), replaced.Resume()))
	f.executeAt(replaced, "SELECT pg_promote()")
	f.requireNoError(replaced.Stop("fast"))
	f.promoteStandby(current)
	f.startOrigin()
	f.waitUntilFollowing(2)
	f.waitForStatus(formatHostTarget(replaced) + `": the origin cannot query it`)
	proxy.disconnectTarget()
	f.requireNoError(replaced.Resume())
	f.waitUntilFollowing(3)
	f.waitForStatus(target + `": the origin cannot query it`)
	f.expectNoProgress()
	f.requireNoError(current.Stop("fast"))
	f.withdrawStandby(target)
	f.expectValue("price:{1}", "1.00")
}

func TestFormerPrimaryIsAwaitedOnlyIfAPromotableHostWasNoStandbyBesideIt(t *testing.T) {
	for other, expected := range map[listedHost]hostRole{
		{serverID: 12, primaryTimeline: 1}:                      roleJoining,
		{serverID: 12, primaryTimeline: 2}:                      rolePrimary,
		{serverID: 12, primaryTimeline: 1, role: roleWithdrawn}: rolePrimary,
	} {
		l := lineage{followed: serverIdentity{7, 2, 11}, standbys: standbySet{hosts: []listedHost{
			{address: "db-2:5432", role: rolePrimary, startUnixMicro: 11, serverID: 11},
			{address: "db-primary:5432", role: rolePrimary, startUnixMicro: 11},
			other,
		}}}
		l.recordFollowed(&probeResult{serverIdentity: serverIdentity{7, 3, 12}})
		if hosts := l.standbys.hosts; hosts[0].role != expected || hosts[1].role != rolePrimary {
			t.Errorf("the hosts are %+v, expected the roles %d and %d first", hosts, expected, rolePrimary)
		}
	}
}

// A host has no recorded run if it was withdrawn and restored before its first reply, or restored after a confirmation.
func TestHostsWithoutARecordedRunAreNotOneServer(t *testing.T) {
	policy := &standbyPolicy{hosts: []endpoint{{host: "db-2", port: 5432}, {host: "db-3", port: 5432}}}
	addresses := policy.listAddresses()
	var set standbySet
	for _, address := range addresses {
		if err := set.setWithdrawn(address, false, policy); err != nil {
			t.Fatal(err)
		}
	}
	promoted := &hostReport{probeResult: probeResult{serverIdentity: serverIdentity{7, 2, 20}}}
	set.recordReport(addresses[0], &standbyView{primary: serverIdentity{7, 3, 30}, policy: policy, reports: map[string]*hostReport{addresses[0]: promoted}})
	if awaited := set.listAwaited(); !slices.Equal(awaited, addresses) {
		t.Errorf("the awaited hosts are %v, expected %v", awaited, addresses)
	}
}
