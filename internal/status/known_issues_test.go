package status

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestHeadlineDoesNotCallAllProcessesReadyBesideALostNode(t *testing.T) {
	fleet := NewFleet(time.UnixMilli(0), []Process{
		{Member: Member{Name: "origin", Role: pki.RoleOrigin, Region: "r0"}, State: StateReady},
		{Member: Member{Name: "running", Role: pki.RoleCache, Region: "r0"}, State: StateReady},
	})
	fleet.LostNodes = []Member{{Name: "lost", Role: pki.RoleCache, Region: "r0"}}
	var symptom error
	if causes := BuildHeadline(fleet, new(Traffic)).Causes; slices.Contains(causes, "All 2 processes are ready.") {
		symptom = fmt.Errorf("causes = %q, expected no claim that all processes are ready", causes)
	}
	knownissue.ExpectFailure(t, symptom)
}
