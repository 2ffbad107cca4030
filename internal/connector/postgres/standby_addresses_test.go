package postgres

import (
	"slices"
	"testing"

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

// The silent address could have moved to the standby, so the origin cannot call that unlisted at once.
func TestSilentSecondAddressHidesNoBriefStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.listSecondAddress().disconnectTarget()
	f.expectValue("price:{1}", "1.00")
	unlisted := f.startUnawaitedStandby()
	f.waitUntilListed(1)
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
	proxy.target.Store(restored)
	f.expectNoProgress()
	f.waitForStatus(errSeveralPrimaries.Error())
}

func TestSilentSecondAddressRefusesItsMarkerAndThenCountsAsDown(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	restored := f.startBaseBackup()
	proxy := f.listSecondAddress()
	resume := f.pausePostmaster(restored)
	defer resume()
	proxy.target.Store(restored)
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

func TestNewSenderMustFlushAndOutlastsItsEndUnlessAHostLostAConnection(t *testing.T) {
	const address = "db-2:5432"
	primary := serverIdentity{7, 1, 9}
	buildStandbyReport := func(receiverID int64, name string) *hostReport {
		return &hostReport{probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 11}}, IsStandby: true, ReceiverID: receiverID, SenderName: name}
	}
	silent, successor := &hostReport{probeResult: probeResult{err: errNoReply}}, serverIdentity{7, 2, 11}
	for name, test := range map[string]struct {
		laterReport   *hostReport
		laterPrimary  serverIdentity
		isWithdrawn   bool
		expectedCount int
	}{
		"no reply":                 {silent, primary, false, 1},
		"withdrawal":               {silent, primary, true, 0},
		"same receiver":            {buildStandbyReport(41, "shared"), primary, false, 1},
		"receiver of another name": {buildStandbyReport(42, "other"), primary, false, 1},
		"next receiver":            {buildStandbyReport(42, "shared"), primary, false, 0},
		"no receiver":              {buildStandbyReport(0, ""), primary, false, 0},
		"the primary":              {&hostReport{probeResult: probeResult{serverIdentity: primary}}, primary, false, 1},
		"its successor":            {&hostReport{probeResult: probeResult{serverIdentity: successor}}, successor, false, 0},
	} {
		var set standbySet
		policy := &standbyPolicy{hosts: []endpoint{{host: "db-2", port: 5432}}}
		recordSenders := func(primary serverIdentity, report *hostReport, senders ...walSender) []standbyProgress {
			view := &standbyView{primary: primary, policy: policy, listing: &senderListing{Senders: senders}, reports: map[string]*hostReport{address: report}}
			set.recordSenders(view)
			return set.listSenderProgress(view)
		}
		if progress := recordSenders(primary, buildStandbyReport(41, "shared"), walSender{ID: 50, Name: "shared", FlushedLSN: 200}); len(progress) != 1 || progress[0].acknowledgedLSN != 200 || len(set.unlisted) > 0 {
			t.Fatalf("the requirements are %+v with the unlisted standbys %v, expected only the new sender's position 200", progress, set.unlisted)
		}
		if recordSenders(primary, silent); !slices.Equal(set.listAwaited(), []string{"shared@50"}) {
			t.Fatalf("the stored standbys are %q after the sender's end, expected shared@50", set.listAwaited())
		}
		if err := set.setWithdrawn(address, test.isWithdrawn, policy); err != nil {
			t.Fatal(err)
		}
		if progress := recordSenders(test.laterPrimary, test.laterReport); len(progress) != test.expectedCount {
			t.Errorf("%s: the requirements are %+v, expected %d", name, progress, test.expectedCount)
		}
	}
}
