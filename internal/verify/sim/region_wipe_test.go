package sim

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/verify/meter"
)

const wipedRegion = 1

// wipeRegion restarts one region empty under load, and returns the other regions' losses while it serves and warms through them.
func (r *overloadRun) wipeRegion(s *simulation) (losses error) {
	load, cpus := r.startCalibratedLoad(s)
	if load == nil {
		return nil
	}
	steadyAt := s.world.GetElapsed()
	s.world.Run(time.Second)
	var nodes []*machine
	for index, m := range s.fleet.caches {
		if m.rank%s.Regions == wipedRegion {
			s.fleet.stopMachine(m)
			m.disk = vfs.NewCrashableMem()
			s.fleet.startMachine(m)
			m.process.CPU = cpus[index]
			nodes = append(nodes, m)
		}
	}
	load.connections[wipedRegion] = connectPipelinedClients(nodes, load.options)
	const duration = 8 * time.Second
	s.world.Run(duration + freshTimeout)
	s.faultsEndAt = 0
	load.stopLoad()
	for start := steadyAt; start <= steadyAt+duration; start += time.Second {
		fmt.Fprintf(&r.report, "%4v: fresh by region", start)
		for region := range s.Regions {
			share := load.getFreshShare(region, start, start+time.Second)
			fmt.Fprintf(&r.report, " %6.2f%%", 100*share)
			if region != wipedRegion && share < 1 {
				losses = errors.Join(losses, fmt.Errorf("I9: %.2f%% of the reads of region %d were fresh from %v, expected all", 100*share, region, start))
			}
		}
		r.report.WriteString("\n")
	}
	return losses
}

// scaleTransferRates returns a source in which a donor's least and first rates are as much lower as a simulated core is slower.
func scaleTransferRates(t *testing.T) map[string]string {
	path, err := filepath.Abs("../../cache/transfer/pacing.go")
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	pattern := regexp.MustCompile(`(?m)^\t(MinRate|initialSendRate) += \d+ << \d+$`)
	if count := len(pattern.FindAll(source, -1)); count != 2 {
		t.Fatalf("%s has %d matches of %v, expected 2", path, count, pattern)
	}
	return map[string]string{path: pattern.ReplaceAllString(string(source), fmt.Sprint("$0 / ", slowdown))}
}

func TestWipedRegionCostsTheOthersNoRead(t *testing.T) {
	runRegionWipes(t, scaleTransferRates(t))
}

// The donors lack the spare capacity for even the least of the unscaled rates.
func TestWipedRegionCostsSlowDonorsNoRead(t *testing.T) {
	runRegionWipes(t, map[string]string{})
}

// runRegionWipes runs each seed in a metered build of this test with sources, unless this is such a build.
func runRegionWipes(t *testing.T, sources map[string]string) {
	skipUnderRace(t)
	runSeed := func(t *testing.T, seed uint64) {
		c, run := planOverload(seed)
		run.trigger, run.utilization, run.sharesCore = overloadTrigger{name: "region wipe"}, 0.8, false
		var losses error
		result := newSimulation(seed, c, nil).execute(func(s *simulation) { losses = run.wipeRegion(s) })
		if losses != nil {
			t.Error(losses)
		}
		t.Logf("%strace hash %016x", &run.report, result.TraceHash)
		if len(result.Violations) > 0 {
			t.Error(result)
		}
	}
	if !meter.IsEnabled {
		runSeed = buildMeteredRunner(t, sources)
	}
	for seed := range min(*overloadSeedCount, 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSeed(t, seed) })
	}
}
