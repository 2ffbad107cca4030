package status

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
)

func newReadyFleet(origin Process) *Fleet {
	origin.Member = Member{Name: "origin", Role: pki.RoleOrigin, Region: "r0"}
	return NewFleet(time.UnixMilli(0), []Process{origin, {Member: Member{Name: "running", Role: pki.RoleCache, Region: "r0"}, State: StateReady}})
}

func expectHeadline(t *testing.T, fleet *Fleet, expectedHealth Health, expectedCauses string) {
	t.Helper()
	headline := BuildHeadline(fleet, new(Traffic))
	if causes := strings.Join(headline.Causes, " "); causes != expectedCauses || headline.Health != expectedHealth {
		t.Errorf("causes = %q with health %d, expected %q with %d", causes, headline.Health, expectedCauses, expectedHealth)
	}
}

func TestHeadlineDoesNotCallAllProcessesReadyBesideALostNode(t *testing.T) {
	fleet := newReadyFleet(Process{State: StateReady, Origin: &Origin{Budget: 100}})
	fleet.LostNodes = []Member{{Name: "lost", Role: pki.RoleCache, Region: "r0"}}
	expectHeadline(t, fleet, HealthImpaired, "The fleet has lost 1 cache node. 3 processes: 2 ready, 1 unreachable.")
}

func TestHeadlineNamesALostGateway(t *testing.T) {
	fleet := newReadyFleet(Process{State: StateReady, Origin: &Origin{Budget: 100}})
	fleet.LostGateways = []Member{{Name: "lost", Role: pki.RoleGateway, Region: "r0"}}
	expectHeadline(t, fleet, HealthImpaired, "The fleet has lost 1 gateway. 3 processes: 2 ready, 1 unreachable.")
}

func TestHeadlineOfAnIdleFleetSaysWhatAStoppedOriginRefuses(t *testing.T) {
	fleet := newReadyFleet(Process{State: StateUnreachable, Reason: "connection refused"})
	expectHeadline(t, fleet, HealthFailing, "origin is unreachable: connection refused. No origin is active, so writes and misses fail. 2 processes: 1 ready, 1 unreachable.")
}
