package config

import (
	"strings"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.com/lodestar/internal/security/pki"
)

func TestMemoryDefaultsToAShareOfTheCgroupLimit(t *testing.T) {
	withoutLimit := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	configured := &Fleet{Cache: Cache{Memory: 100 << 20}, Gateway: Gateway{Memory: 200 << 20}}
	for name, test := range map[string]struct {
		fleet                          *Fleet
		readLimit                      memlimit.Provider
		expectedCache, expectedGateway int64
	}{
		"limit":      {NewFleet(""), memlimit.Limit(1000 << 20), 900 << 20, 900 << 20},
		"no limit":   {NewFleet(""), withoutLimit, 256 << 20, 1 << 30},
		"huge limit": {NewFleet(""), memlimit.Limit(1 << 60), MaxCacheMemory, MaxCacheMemory},
		"setting":    {configured, memlimit.Limit(1000 << 20), 100 << 20, 200 << 20},
	} {
		for role, expected := range map[pki.Role]int64{pki.RoleCache: test.expectedCache, pki.RoleGateway: test.expectedGateway} {
			if actual, err := test.fleet.resolveMemory(role, test.readLimit); actual != expected || err != nil {
				t.Errorf("%s: memory of %s is %d (%v), expected %d", name, role, actual, err, expected)
			}
		}
	}
	const expected = "gateway.memory is 90MiB, which is 90% of the cgroup's memory limit, expected at least 96MiB"
	if _, err := NewFleet("").resolveMemory(pki.RoleGateway, memlimit.Limit(100<<20)); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

func TestServerIsFoundByItsHost(t *testing.T) {
	fleet := &Fleet{Log: Log{Replicas: []Server{{Host: "shared.example"}, {Host: "shared.example"}, {Host: "pod-0.log.example"}}}}
	if process, err := fleet.FindServer(pki.RoleLog, "Pod-0.log.example"); err != nil || process.Name != "log-2" {
		t.Errorf("FindServer returned %q and %v, expected log-2", process.Name, err)
	}
	if process, err := fleet.FindServer(pki.RoleLog, "shared.example"); err == nil {
		t.Errorf("FindServer returned %q for the host of two replicas, expected an error", process.Name)
	}
}
