package postgres

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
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
	f.waitUntilListed(1)
	f.withdrawStandby(target)
	proxy.target.Store(host)
	f.waitUntil("the host accounts for its sender", f.connector.getStandbyMonitor().isSettled)
	f.requireNoError(host.Stop("fast"))
	_, err := f.backend.AwaitProgress()
	knownissue.ExpectFailure(t, err)
}

// A stall of the origin delays the host's first reply, so its connection outlasts attributionTimeout.
func TestHostThatIsPromotedBeforeItsFirstReplyLeavesNoUnlistedStandby(t *testing.T) {
	const address = "db-2:5432"
	listUnlisted := func(senderAge time.Duration) []unlistedStandby {
		var set standbySet
		former, promoted := serverIdentity{7, 1, 9}, serverIdentity{7, 2, 40}
		set.recordSenders(&standbyView{
			primary: former, policy: new(standbyPolicy), listing: &senderListing{Senders: walSenders{{ID: 50, Name: "standby", age: senderAge}}},
			reports: map[string]*hostReport{address: {probeResult: probeResult{err: errNoReply}}},
		})
		set.recordSenders(&standbyView{
			primary: promoted, primaryAddress: address, policy: new(standbyPolicy), listing: new(senderListing),
			reports: map[string]*hostReport{address: {probeResult: probeResult{serverIdentity: promoted}}},
		})
		return set.unlisted
	}
	if unlisted := listUnlisted(attributionTimeout); len(unlisted) > 0 {
		t.Fatalf("the unlisted standbys are %v without a stall, expected none", unlisted)
	}
	var symptom error
	if unlisted := listUnlisted(2 * attributionTimeout); len(unlisted) > 0 {
		symptom = fmt.Errorf("the unlisted standbys are %v, expected none", unlisted)
	}
	knownissue.ExpectFailure(t, symptom)
}
