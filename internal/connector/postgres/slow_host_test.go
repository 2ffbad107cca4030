package postgres

import (
	"fmt"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/origin/cdc"
)

// listBehindProxy stops the origin, and makes url list the primary and then the returned proxy of server.
func (f *testFleet) listBehindProxy(server *postgrestest.Server) *testProxy {
	f.stopOrigin()
	proxy := f.startProxy()
	proxy.target.Store(server)
	proxyURL, err := url.Parse(f.config.URL)
	f.requireNoError(err)
	f.startProxy()
	f.config.URL = strings.Replace(f.config.URL, "/postgres?", ","+proxyURL.Host+"/postgres?", 1)
	return proxy
}

func (f *testFleet) getPostmasterID(server *postgrestest.Server) (processID int) {
	_, err := fmt.Sscan(f.executeAt(server, "SELECT pg_read_file('postmaster.pid')"), &processID)
	f.requireNoError(err)
	return processID
}

// pausePostmaster delays the logins to server until the returned function is called.
func (f *testFleet) pausePostmaster(server *postgrestest.Server) func() {
	processID := f.getPostmasterID(server)
	f.requireNoError(syscall.Kill(processID, syscall.SIGSTOP))
	return func() { f.requireNoError(syscall.Kill(processID, syscall.SIGCONT)) }
}

// waitUntilMarkersAreTimelyFor returns once each marker, and at least one, has met the timeout of production for duration.
func (f *testFleet) waitUntilMarkersAreTimelyFor(duration time.Duration) {
	f.Helper()
	f.waitUntil(fmt.Sprint("each marker is acknowledged in time for ", duration), func() bool {
		for deadline := time.Now().Add(duration); f.attemptProgress() == nil; {
			if time.Now().After(deadline) {
				return true
			}
		}
		return false
	})
}

// A link that is slower than a marker's timeout is an outage of the standby, until that is withdrawn.
func TestSlowLinkToAStandbyHidesNoPromotion(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{250 * time.Millisecond, 750 * time.Millisecond, 3500 * time.Millisecond, testTimeout} {
		t.Run(delay.String(), func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			standby := f.startStandby()
			proxy := f.listBehindProxy(standby)
			f.startOrigin()
			f.expectValue("price:{1}", "1.00")
			target := f.connector.standbyPolicy.Load().listAddresses()[1]
			f.waitUntilPromotable(target)
			expectProgress := func() { f.waitUntilMarkersAreTimelyFor(cdc.EvidenceTimeout) }
			if proxy.delay.Store(int64(delay)); delay > cdc.EvidenceTimeout {
				f.waitForStatus(target)
				f.withdrawStandby(target)
			} else if 3*delay > cdc.EvidenceTimeout { // A marker takes two round trips, or three if the second query precedes the standby's flush.
				expectProgress = func() { f.waitUntilMarkersAreTimelyFor(0) }
			}
			expectProgress()
			f.stopOrigin()
			f.startOrigin()
			f.expectValue("price:{1}", "1.00")
			expectProgress()
			_, err := f.origin.RestoreStandby(target)
			f.requireNoError(err)
			f.promoteStandby(standby)
			f.expectNoProgress()
			f.stopOrigin()
			f.startOrigin()
			f.expectLastingRefusal()
		})
	}
}

func TestMoveOfAnAddressWithSlowLoginsStopsProgress(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	successor := f.startStandby()
	proxy := f.listBehindProxy(f.server)
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	f.promoteStandby(successor)
	defer f.pausePostmaster(successor)()
	proxy.target.Store(successor)
	f.expectNoProgress()
}

// url lists the successor at an address where nothing listens, as if a network partition separated it from the origin.
func TestUnfencedFormerPrimaryIsRefusedWhileItsSuccessorIsUnreachable(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	successor := f.startStandby()
	proxy := f.listBehindProxy(successor)
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	proxy.disconnectTarget()
	f.promoteStandby(successor)
	for range 2 {
		f.expectNoProgress()
		if entry, err := f.attemptReadAtOrigin("price:{1}"); err == nil {
			t.Fatalf("price:{1} = %q, expected a refusal", entry.Value)
		}
		f.waitForStatus("may have been promoted")
		f.expectRefusal("price:{1}")
		f.stopOrigin()
		f.startOrigin()
	}
}
