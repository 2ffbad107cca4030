package status

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
)

func TestHeadlineNamesAReplicaWithAPendingEdit(t *testing.T) {
	fleet := NewFleet(time.UnixMilli(0), []Process{
		{Member: Member{Name: "origin", Role: pki.RoleOrigin, Region: "r0"}, State: StateReady, Origin: &Origin{Budget: 100}},
		{Member: Member{Name: "origin-1", Role: pki.RoleOrigin, Region: "r0"}, State: StateReady, Origin: &Origin{IsStandby: true, HasPendingEdit: true}},
		{Member: Member{Name: "cache", Role: pki.RoleCache, Region: "r0"}, State: StateReady},
	})
	h := BuildHeadline(fleet, new(Traffic))
	if h.Health != HealthGood || !strings.Contains(strings.Join(h.Causes, " "), "config file of origin-1 are not in force") {
		t.Fatalf("headline = %+v, expected a healthy fleet and a warning about origin-1", h)
	}
}
