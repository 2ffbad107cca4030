package sim

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
	"example.com/lodestar/internal/verify/testsize"
)

// runSingleStalls kills the nodes of wipedRegion, and later stalls each host once, for 500 ms. Their stalls start spacing apart.
func runSingleStalls(t *testing.T, spacing time.Duration, selectHosts func(f *fleet) []*machine) *stallTally {
	t.Helper()
	const failoverTime, longestStall = time.Second, 500 * time.Millisecond
	r := &stallRun{stallCase: &stallCase{wipesRegion: true, stacksFaults: true}, simulation: newStallSimulation(1, 2), runningAt: map[*machine]map[int64]bool{}}
	result := r.execute(func(*simulation) {
		if !r.awaitWarmFleet() {
			return
		}
		r.layout, r.faultsEndAt = r.fleet.caches[0].process.node.GetPlacement(), r.world.GetElapsed()+3*failoverTime
		for _, m := range filter(r.fleet.caches, r.isWiped) {
			r.faults.injectEmptyDisk(fault{target: m, duration: 3 * failoverTime})
		}
		r.world.Run(failoverTime)
		r.stallsStartAt = r.world.GetElapsed()
		r.repeatDuringFaults(stallPageRate, r.offerPage)
		for index, m := range selectHosts(r.fleet) {
			r.runningAt[m] = map[int64]bool{}
			r.world.Schedule(failoverTime+time.Duration(index)*spacing, func() { r.faults.pauseProcess(fault{target: m, duration: longestStall}) })
		}
		r.recordRunningHosts()
	})
	if len(result.Violations) > 0 || r.readCount == 0 || len(r.misses) > 0 {
		t.Fatalf("readCount = %d, expected reads, and none late before the stalls:\n%s\n%v", r.readCount, strings.Join(r.misses, "\n"), result)
	}
	return &r.stallTally
}

func TestReadsStayFreshWhileTwoStallsOverlap(t *testing.T) {
	skipUnderRace(t)
	testsize.SkipIfShort(t)
	for _, test := range []struct {
		name         string
		spacing      time.Duration
		selectHosts  func(f *fleet) []*machine
		isKnownIssue bool
	}{
		{"only a donor", 0, func(f *fleet) []*machine { return f.caches[:1] }, false},
		{"only a gateway", 0, func(f *fleet) []*machine { return f.gateways[wipedRegion:][:1] }, false},
		{"both remaining copies", 0, func(f *fleet) []*machine { return []*machine{f.caches[0], f.caches[2]} }, true},
		{"a gateway and then a donor", 100 * time.Millisecond, func(f *fleet) []*machine { return []*machine{f.gateways[wipedRegion], f.caches[0]} }, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			if symptom := runSingleStalls(t, test.spacing, test.selectHosts).checkFreshShare(); test.isKnownIssue {
				knownissue.ExpectFailure(t, symptom)
			} else if symptom != nil {
				t.Error(symptom)
			}
		})
	}
}
