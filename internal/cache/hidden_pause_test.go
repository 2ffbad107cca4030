package cache

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/knownissue"
	"example.com/lodestar/internal/verify/testsize"
)

// suspendNodes replaces both keys while every node is suspended, and resumes the nodes without the log.
// Their wall clocks count the suspension.
func (f *testFleet) suspendNodes(duration time.Duration, isCountedByClock bool) {
	for name, node := range f.nodes {
		node.process.Pause()
		f.backend.withoutRecords, f.backend.withoutHeads = append(f.backend.withoutRecords, name), append(f.backend.withoutHeads, name)
	}
	f.write(priceKey)
	f.write(catalogKey)
	f.run(duration + time.Millisecond)
	for _, name := range slices.Sorted(maps.Keys(f.nodes)) {
		process := f.nodes[name].process
		if !isCountedByClock {
			process.StepClock(-duration)
			process.StepWallClock(duration)
		}
		process.DelayTimers(duration)
		process.Resume()
	}
}

func TestPauseThatAnyClockCountsEndsAllEvidence(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for name, check := range map[string]func(owner, other *testNode, suspend func()){
		"proof": func(owner, _ *testNode, suspend func()) {
			suspend()
			owner.get(priceKey).expectNotReplaced()
		},
		"hot copy": func(_, other *testNode, suspend func()) {
			other.startHotReads().expectValue(1, false)
			suspend()
			other.get(priceKey).expectNotReplaced()
		},
		"max_stale": func(owner, _ *testNode, suspend func()) {
			suspend()
			owner.get(catalogKey).expectStatus(frontend.StatusRefused)
		},
		"lease": func(owner, _ *testNode, suspend func()) {
			suspend()
			owner.setPrice().expectStatus(frontend.StatusRefused)
		},
	} {
		for clockName, isCountedByClock := range map[string]bool{"boot clock": true, "wall clock": false} {
			t.Run(name+"/"+clockName, func(t *testing.T) {
				f := startFleetWithProduct(t, 1)
				check(f.nodes["r0-0"], f.nodes["r0-1"], func() { f.suspendNodes(time.Hour, isCountedByClock) })
			})
		}
	}
}

// Heads renew the leases, but the records that would renew the proofs do not arrive.
func TestRenewedLeaseDoesNotRestoreEvidenceFromBeforeAWallClockStep(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	owner, other := f.nodes["r0-0"], f.nodes["r0-1"]
	other.startHotReads().expectValue(1, false)
	f.suspendNodes(time.Hour, false)
	f.backend.withoutHeads = nil
	f.waitUntil(time.Second, "both nodes hold their leases", func() bool { return owner.lease.IsHeld() && other.lease.IsHeld() })
	f.run(200 * time.Millisecond)
	for index, read := range []*call{owner.get(priceKey), other.get(priceKey), owner.get(catalogKey), other.get(catalogKey)} {
		if result := read.wait(); result.Status == frontend.StatusOK && result.Version == 1 {
			t.Errorf("read %d returned version 1 an hour after it was replaced, expected version 2 or a refusal", index)
		}
	}
}

func TestWallClockStepFailsNoRequestOfAHealthyFleet(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		f.nodes["r0-0"].process.StepWallClock(step)
		f.nodes["r0-1"].process.StepWallClock(step)
		for _, read := range []*call{f.nodes["r0-0"].get(priceKey), f.nodes["r0-1"].get(priceKey)} {
			read.expectValue(1, false)
		}
	}
	f.expectOriginReads(0)
}

// The node is cut off from the log as it resumes, and both of its clocks have omitted the pause. This pins
// an assumption of docs/concepts/guarantees.md, and the limits that it states.
func TestPauseHiddenFromAllClocksKeepsTheProofUntilItExpires(t *testing.T) {
	const pauseDuration = 5 * time.Second
	f := startFleetWithProduct(t, 1)
	owner := f.nodes["r0-0"]
	owner.process.Pause()
	f.backend.withoutRecords, f.backend.withoutHeads = []string{"r0-0"}, []string{"r0-0"}
	f.write(priceKey)
	f.run(pauseDuration)
	owner.process.StepClock(-pauseDuration)
	owner.process.DelayTimers(pauseDuration)
	owner.process.Resume()
	read := owner.get(priceKey)
	var symptom error
	if result := read.wait(); result.Status == frontend.StatusOK && result.Version < 2 {
		symptom = fmt.Errorf("version is %d, %v after version 2", result.Version, pauseDuration)
	}
	knownissue.ExpectFailure(t, symptom)
	read.expectValue(1, false)
	strict := owner.getPriceStrictly()
	f.run(1900 * time.Millisecond)
	strict.expectNotReplaced()
	owner.get(priceKey).expectNotReplaced()
}
