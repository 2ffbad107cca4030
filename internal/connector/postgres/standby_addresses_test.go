package postgres

import (
	"context"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/status"
)

// listSecondAddress returns once the origin has identified the returned proxy as another address of the primary.
func (f *testFleet) listSecondAddress() *testProxy {
	proxy := f.listBehindProxy(f.server)
	f.startOrigin()
	f.waitUntil("the second address has replied", func() bool {
		standbys, _ := f.origin.ListStandbys() // The origin may not have reached its log.
		monitor := f.connector.getStandbyMonitor()
		return monitor != nil && len(monitor.listPrimaryAddresses()) == 1 && len(standbys) == 2 && standbys[1].State == status.StandbyPrimary
	})
	return proxy
}

// moveSecondAddress first waits until each dial checks proxy, which a login of over otherAddressTimeout suspends.
func (f *testFleet) moveSecondAddress(proxy *testProxy, target *postgrestest.Server) {
	f.Helper()
	f.waitUntil("the second address does not count as down", func() bool {
		return f.attemptProgress() == nil && len(f.connector.getStandbyMonitor().listPrimaryAddresses()) == 1
	})
	proxy.target.Store(target)
}

func TestSilentSecondAddressHidesNoUnlistedStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.listSecondAddress().disconnectTarget()
	f.expectValue("price:{1}", "1.00")
	unlisted := f.startUnawaitedStandby()
	f.waitUntilUnlisted(defaultStandbyName, 1)
	f.promoteStandby(unlisted)
	f.expectNoProgress()
	f.restartOriginAt(f.server)
	f.waitForStatus(defaultStandbyName + unlistedSeparator)
	f.withdrawUnlisted(defaultStandbyName)
	f.expectValue("price:{1}", "1.00")
}

func TestMoveOfASecondAddressToACopyStopsTheNextMarker(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	restored := f.startBaseBackup()
	proxy := f.listSecondAddress()
	f.expectValue("price:{1}", "1.00")
	f.moveSecondAddress(proxy, restored)
	f.expectNoProgress()
	f.waitForStatus(errSeveralPrimaries.Error())
}

func TestSilentSecondAddressRefusesItsMarkerAndThenCountsAsDown(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	restored := f.startBaseBackup()
	proxy := f.listSecondAddress()
	resume := f.pausePostmaster(restored)
	defer resume()
	f.moveSecondAddress(proxy, restored)
	f.expectNoProgress()
	f.expectValue("price:{1}", "1.00")
	resume()
	f.waitForStatus(errSeveralPrimaries.Error())
}

// The origin's open connection stays with the standby, which keeps acknowledging.
func TestMoveOfAStandbysAddressToACopyEndsTheSession(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	restored := f.startBaseBackup()
	proxy := f.listBehindProxy(f.startStandby())
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	proxy.target.Store(restored)
	f.waitForStatus(errSeveralPrimaries.Error())
	f.expectNoProgress()
}

// A concurrent dial that has seen the address move ends the session, and so cancels this one.
func TestCanceledDialOfASecondAddressDoesNotCountAsDown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c := &config.Postgres{URL: formatMultiHostURL(t.TempDir(), t.TempDir())}
	policy, err := newStandbyPolicy(c)
	if err != nil {
		t.Fatal(err)
	}
	primary := probeResult{serverIdentity: serverIdentity{7, 1, 9}, endpoint: policy.hosts[0]}
	s := &session{connector: &connector{config: c}, ctx: ctx, standbys: newStandbyMonitor(c, primary, nil, func() *standbyPolicy { return policy }, nil)}
	s.standbys.reports[policy.hosts[1].formatHost()].probeResult = probeResult{serverIdentity: primary.serverIdentity, endpoint: policy.hosts[1]}
	var dials errgroup.Group
	if s.dialOtherAddresses(&dials); dials.Wait() == nil {
		t.Error("the dial succeeded, expected an error after the end of the session")
	}
}
