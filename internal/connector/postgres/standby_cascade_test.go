package postgres

import (
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// startHostBehindSameNameStandby lists a host that cascades from an unlisted standby. Both have the default name.
func (f *testFleet) startHostBehindSameNameStandby() (host, unlisted *postgrestest.Server) {
	unlisted = f.startStandby()
	host = (&testFleet{T: f.T, server: unlisted}).startStandby()
	f.listServers(f.server, host)
	return host, unlisted
}

func TestWithdrawnHostThatStreamsALaterTimelineStopsProgress(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	host, unlisted := f.startHostBehindSameNameStandby()
	f.withdrawStandby(formatHostTarget(host))
	f.promoteStandby(unlisted)
	f.waitUntil("the host has the successor's price", func() bool { return f.executeAt(host, "SELECT price FROM products WHERE id = 1") == "7.00" })
	f.waitForStatus(errSuperseded.Error())
	f.expectNoProgress()
}

func TestUnlistedStandbyIsFoundWhenASameNameHostStopsCascading(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	host, unlisted := f.startHostBehindSameNameStandby()
	f.attachStandby(host, f.server, defaultStandbyName)
	f.waitUntilListed(2)
	f.waitUntil("the origin awaits both senders", func() bool { return len(f.listUnlisted(defaultStandbyName)) == 2 })
	f.expectProgressFor(missingStandbyDelay / 4)
	f.promoteStandby(unlisted)
	f.expectLastingRefusal()
}

func TestCascadingHostIsNotTakenForAnUnlistedStandbyOfADefaultName(t *testing.T) {
	const expected = "not a known address of the primary"
	f := startFleet(t, productsSchema, priceTable)
	host, unlisted := f.startHostBehindSameNameStandby()
	if _, err := ClassifyStandbys(t.Context(), f.config); !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("ClassifyStandbys = %v, expected %s", err, expected)
	}
	f.waitForStandbyWarning(expected)
	f.waitUntilUnlisted(defaultStandbyName, 1)
	// The host returns to the primary without a sight of the later timeline.
	f.executeAt(host, "ALTER SYSTEM SET primary_conninfo = 'host="+getSocketDirectory(f.server)+" user=postgres sslmode=disable'")
	f.requireNoError(host.Stop("fast"))
	f.promoteStandby(unlisted)
	f.requireNoError(host.Resume())
	f.waitUntil("the host streams", func() bool { return f.executeAt(host, "SELECT status FROM pg_stat_wal_receiver") == "streaming" })
	f.expectLastingRefusal()
}

// The host is withdrawn and falls silent, and then the primary's only sender ends.
func TestWithdrawnSilentHostCoversOnlyItsOwnConnectionToThePrimary(t *testing.T) {
	t.Parallel()
	for name, isCascading := range map[string]bool{"same-name standby is promoted": true, "host is stopped": false} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			host := f.startStandby()
			upstream := host
			if isCascading {
				host = (&testFleet{T: t, server: upstream}).startStandby()
			}
			proxy := f.listBehindProxy(host)
			f.startOrigin()
			target := f.connector.standbyPolicy.Load().listAddresses()[1]
			f.waitUntilPromotable(target)
			f.withdrawStandby(target)
			if proxy.disconnectTarget(); isCascading {
				f.waitUntilUnlisted(defaultStandbyName, 1)
				f.promoteStandby(upstream)
				f.expectLastingRefusal()
				return
			}
			f.expectProgressFor(missingStandbyDelay)
			f.requireNoError(host.Stop("fast"))
			f.waitUntilListed(0)
			f.expectProgressFor(missingStandbyDelay)
		})
	}
}

func TestUpstreamOfAConfiguredNameIsAwaitedOnceItOutlastsItsHostsReceiver(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	upstream := f.startStandby("cluster_name = replica")
	host := (&testFleet{T: t, server: upstream}).startStandby()
	f.listServers(f.server, host)
	f.withdrawStandby(formatHostTarget(host))
	f.executeAt(host, "ALTER SYSTEM SET primary_conninfo = ''")
	f.executeAt(host, "SELECT pg_reload_conf()")
	f.waitUntilUnlisted("replica", 1)
	f.promoteStandby(upstream)
	f.expectLastingRefusal()
}

func TestUnlistedStandbyIsAwaitedOnceItsHostHasAnotherName(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	host, unlisted := f.startHostBehindSameNameStandby()
	f.attachStandby(host, f.server, "renamed")
	f.waitUntilUnlisted(defaultStandbyName, 1)
	f.promoteStandby(unlisted)
	f.expectLastingRefusal()
}

func TestMaintenanceOfHostsOfOneNameNeedsNoOtherWithdrawal(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	hosts := []*postgrestest.Server{f.startStandby(), f.startStandby(), f.startStandby()}
	f.listServers(f.server, hosts[0], hosts[1], hosts[2])
	defer f.startProofs()()
	for _, stopped := range [][]*postgrestest.Server{hosts[:1], hosts[1:], hosts[:2]} {
		for _, host := range stopped {
			f.withdrawStandby(formatHostTarget(host))
			f.requireNoError(host.Stop("fast"))
		}
		for _, host := range stopped {
			f.requireNoError(host.Resume())
		}
		for _, host := range stopped {
			f.waitUntilPromotable(formatHostTarget(host))
		}
	}
	f.attachStandby(hosts[0], hosts[1], defaultStandbyName)
	f.waitUntilListed(2)
	f.attachStandby(hosts[2], f.server, "renamed")
	f.expectProgressFor(missingStandbyDelay)
	f.attachStandby(hosts[0], f.server, defaultStandbyName)
	f.waitUntilListed(3)
	f.waitUntilPromotable(formatHostTarget(hosts[0]))
	if unlisted := f.listUnlisted(defaultStandbyName); len(unlisted) > 0 {
		t.Errorf("the unlisted standbys are %q, expected none", unlisted)
	}
}

// The host's upstream server is unpromotable, so its sender is not counted.
func TestHostThatCascadesFromOutsideURLHidesNoStandbyOfAnotherName(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.config.UnpromotableStandbys = []string{"reports"}
	f.start(priceTable).expectValue("price:{1}", "1.00")
	host := (&testFleet{T: t, server: f.startStandby("cluster_name = reports")}).startStandby("cluster_name = other")
	f.listServers(f.server, host)
	unlisted := f.startNamedStandby("shared", false)
	f.requireNoError(host.Stop("fast"))
	f.requireNoError(host.Resume())
	f.expectValue("price:{1}", "1.00")
	f.waitForStandbyWarning(`"shared" is in neither`)
	f.promoteStandby(unlisted)
	f.expectLastingRefusal()
}
