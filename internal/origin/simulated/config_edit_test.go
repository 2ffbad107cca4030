package simulated

import (
	"testing"
	"time"
)

// mockConfig never applies its edit.
type mockConfig struct {
	edit       uint64
	applyCount int
}

func (c *mockConfig) GetPendingEdit() uint64 { return c.edit }

func (c *mockConfig) ApplyEdit(uint64) error {
	c.applyCount++
	return nil
}

func TestEditAppliesOnlyOnceEveryReplicaReportsIt(t *testing.T) {
	t.Parallel()
	first, _ := newRaftHarness(t)
	replicas, configs := addStandbys(first), []*mockConfig{{edit: 7}, {edit: 7}, {edit: 9}}
	for index, h := range replicas {
		h.options.Config = configs[index]
	}
	expectState := func(step string, isUnanimous bool) {
		t.Helper()
		first.world.Run(2 * time.Second)
		// The standby is unready for as long as the active replica has not applied a unanimous edit.
		if err := replicas[1].origin.CheckAvailable(); (configs[0].applyCount > 0) != isUnanimous || (err != nil) != isUnanimous || configs[1].applyCount > 0 {
			t.Fatalf("%s: the apply counts are %d and %d, and the standby's error is %v, expected isUnanimous %t", step, configs[0].applyCount, configs[1].applyCount, err, isUnanimous)
		}
	}
	first.startOrigin()
	first.waitUntilActive(15 * time.Second)
	replicas[1].startOrigin()
	replicas[1].waitUntilAvailable()
	expectState("one replica is down", false)
	replicas[2].startOrigin()
	expectState("one replica has another edit", false)
	configs[2].edit = 7
	expectState("all have one edit", true)
}
