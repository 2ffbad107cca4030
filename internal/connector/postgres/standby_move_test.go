package postgres

import (
	"errors"
	"testing"
)

// A load balancer's address for reads falls back to the primary when no standby is left.
func TestRestartedPrimaryAtTheAddressOfAPromotedStandbyIsNotItsSuccessor(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startStandby()
	proxy := f.listBehindProxy(standby)
	f.startOrigin()
	target := f.connector.standbyPolicy.Load().listAddresses()[1]
	f.waitUntilPromotable(target)
	f.requireNoError(f.server.Stop("fast"))
	proxy.disconnectTarget()
	f.promoteStandby(standby)
	f.requireNoError(f.server.Resume())
	proxy.target.Store(f.server)
	f.waitForStatus(errHostMoved.Error())
	f.expectLastingRefusal()
	f.withdrawStandby(target)
	f.expectValue("price:{1}", "1.00")
}

func TestHostLeavesOnlyForAPrimaryOfALaterTimelineThanItStreamed(t *testing.T) {
	for timeline, roleIfFollowed := range map[uint32]hostRole{1: rolePromotable, 2: rolePromotable, 3: rolePrimary} {
		server := serverIdentity{7, timeline, 20}
		for primary, expected := range map[serverIdentity]hostRole{server: roleIfFollowed, {7, 4, 30}: rolePromotable} {
			set := standbySet{hosts: []listedHost{{address: "db-2:5432", role: rolePromotable, startUnixMicro: 11, timeline: 2}}}
			report := &hostReport{probeResult: probeResult{serverIdentity: server}}
			if set.recordReport("db-2:5432", &standbyView{primary: primary, policy: new(standbyPolicy), reports: map[string]*hostReport{"db-2:5432": report}}); set.hosts[0].role != expected {
				t.Errorf("after a primary of timeline %d replied while %v was followed, the host is %+v, expected the role %d", timeline, primary, set.hosts[0], expected)
			}
		}
	}
}

// The start of the other server changes none of the primary's senders.
func TestHostThatLeadsToACascadingStandbyWithdrawsNone(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.config.UnpromotableStandbys = []string{"reports"}
	f.start(priceTable).expectValue("price:{1}", "1.00")
	reports, standby := f.startStandby("cluster_name = reports"), f.startStandby()
	proxy := f.listBehindProxy(standby)
	f.appendHostAddresses(f.server) // The standby streams from it.
	f.startOrigin()
	f.waitUntilPromotable(f.connector.standbyPolicy.Load().listAddresses()[1])
	other := (&testFleet{T: t, server: reports}).startStandby()
	f.expectProgressFor(missingStandbyDelay)
	proxy.disconnectTarget()
	proxy.target.Store(other)
	f.waitForStatus(errHostMoved.Error())
	f.promoteStandby(standby)
	f.expectLastingRefusal()
}

// No key changes after the copy, so only the end of the withdrawal can expose it.
func TestDiskCopyFromAWithdrawalIsBehindTheLog(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby := f.startListedStandby()
	f.withdrawStandby(formatHostTarget(standby))
	f.requireNoError(standby.Stop("fast"))
	f.expectProgressFor(missingStandbyDelay)
	before, err := f.backend.AwaitProgress()
	f.requireNoError(err)
	f.requireNoError(standby.Resume())
	f.waitUntilPromotable(formatHostTarget(standby))
	if after, err := f.backend.AwaitProgress(); err != nil || after.Index <= before.Index {
		t.Fatalf("AwaitProgress = %+v, %v, expected an index above %d", after, err, before.Index)
	}
}

// One run cannot be the restart of two servers.
func TestTwoHostsThatLeadToOneRestartedServerWithdrawNone(t *testing.T) {
	t.Parallel()
	for name, isPromoted := range map[string]bool{"standby": false, "successor": true} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			second, third := f.startStandby(), f.startStandby()
			proxy := f.listBehindProxy(second)
			f.startOrigin()
			f.appendHosts(third)
			f.stopOrigin()
			f.promoteStandby(second)
			f.requireNoError(errors.Join(third.Stop("fast"), third.Resume()))
			if proxy.target.Store(third); isPromoted {
				f.requireNoError(f.server.Stop("fast"))
				f.executeAt(third, "SELECT pg_promote()")
			}
			f.startOrigin()
			f.waitUntil("the origin has a session", func() bool { return f.connector.session.Load() != nil })
			f.expectLastingRefusal()
			f.waitForStatus("now lead to one server")
		})
	}
}

func TestRunThatStartedBesideTheHostsIsNotItsRestart(t *testing.T) {
	host := &listedHost{startUnixMicro: 10, aliveUnixMicro: 20}
	for start, expected := range map[int64]error{10: nil, 19: errHostMoved, 21: nil} {
		report := &hostReport{probeResult: probeResult{serverIdentity: serverIdentity{7, 1, start}}, IsStandby: true}
		if err := new(standbySet).checkRestart(host, report); !errors.Is(err, expected) {
			t.Errorf("checkRestart of a run from %d = %v, expected %v", start, err, expected)
		}
	}
}
