package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/meter"
	"example.com/lodestar/internal/verify/overlay"
)

var overloadSeedCount = flag.Uint64("overload-seeds", 16, "number of seeds of TestOverloadEndsWithItsTrigger")

const (
	// slowdown is the factor by which a simulated core is slower than a real one, so
	// that a seed saturates it with fewer reads.
	slowdown = 50
	// statementCost includes the cache misses and allocations of an average statement.
	statementCost = 3 * time.Nanosecond * slowdown
	// protocolCostPerKey is that of parsing a key and formatting its reply.
	protocolCostPerKey = 100 * time.Nanosecond * slowdown

	// From maxRecoveryTime after a trigger's end, minFreshShare of the reads must be served (I9).
	maxRecoveryTime = 3 * time.Second
	minFreshShare   = 0.999
)

var systemCosts = rpctest.Costs{Task: 500 * time.Nanosecond * slowdown, SocketCall: 2 * time.Microsecond * slowdown, Kibibyte: 300 * time.Nanosecond * slowdown}

// overloadTrigger is a fault that ends after duration.
type overloadTrigger struct {
	name     string
	duration time.Duration
	inject   func(load *pageLoad, duration time.Duration)
}

var overloadTriggers = []overloadTrigger{
	{"log pause", 4 * time.Second, func(l *pageLoad, duration time.Duration) {
		l.simulation.pauseAll(l.simulation.fleet.replicas, duration)
	}},
	{"fivefold spike", 3 * time.Second, func(l *pageLoad, duration time.Duration) { l.multiplyRates(l.pageRates, 5, duration) }},
	{"node pause", 3 * time.Second, func(l *pageLoad, duration time.Duration) { l.simulation.pauseAll(l.simulation.fleet.caches, duration) }},
	{"tenfold spike in one region", 3 * time.Second, func(l *pageLoad, duration time.Duration) { l.multiplyRates(l.pageRates[:1], 10, duration) }},
}

func (s *simulation) pauseAll(machines []*machine, duration time.Duration) {
	for _, m := range machines {
		s.faults.pauseProcess(fault{target: m, duration: duration})
	}
}

func (l *pageLoad) multiplyRates(rates []float64, factor float64, duration time.Duration) {
	original := slices.Clone(rates)
	scaleRates(rates, factor)
	l.simulation.world.Schedule(duration, func() { copy(rates, original) })
}

func scaleRates(rates []float64, factor float64) {
	for index := range rates {
		rates[index] *= factor
	}
}

// overloadRun is one seed: a warm fleet with finite CPUs, a steady load and one trigger.
type overloadRun struct {
	trigger overloadTrigger
	// utilization is the share of the busiest core that the steady load uses.
	utilization float64
	// sharesCore is true if all cache nodes run on one core.
	sharesCore         bool
	connectionsPerNode int
	report             strings.Builder
}

// runOverload runs one seed. Consecutive seeds cycle through the triggers, and then through the fleet sizes.
func runOverload(seed uint64) (result *Result, report string) {
	random := rand.New(rand.NewPCG(seed, 2))
	triggerCount := uint64(len(overloadTriggers))
	c := config{
		Regions: 3, NodesPerRegion: 1 + int(seed/triggerCount%2), Replicas: 3, Admissions: 2, Partitions: 16, Preload: 1, HotItems: 4,
		Dataset: dataset.Dataset{Items: 5000, PriceBytes: 32, StockBytes: 16, CatalogBytes: choose(random, 256, 256, 4096)},
		Budget:  40_000 / slowdown, InlineLimit: 4096, OriginLatency: time.Millisecond, FailureGrace: 5 * time.Minute,
		Memory: planMemory(), TransferRate: 64 << 20, RequestTimeout: time.Second, MaxStale: 10 * time.Minute,
		RegionDelay: 15 * time.Millisecond, Jitter: 200 * time.Microsecond, DiskLatency: time.Millisecond,
	}
	c.Memory.StoreBytes = 48 << 20
	run := &overloadRun{
		trigger: overloadTriggers[seed%triggerCount], utilization: choose(random, 0.5, 0.65, 0.8),
		sharesCore: c.NodesPerRegion > 1 && drawBool(random, 0.5), connectionsPerNode: choose(random, 16, 256),
	}
	result = newSimulation(seed, c, nil).execute(run.applyTrigger)
	return result, run.report.String()
}

// attachCPUs gives the running cache nodes finite CPUs.
func (r *overloadRun) attachCPUs(s *simulation) (cpus []*rpctest.CPU) {
	getCodeTime := func() time.Duration { return time.Duration(meter.StatementCount) * statementCost }
	for _, m := range s.fleet.caches {
		if len(cpus) == 0 || !r.sharesCore {
			cpus = append(cpus, s.world.NewCPU(systemCosts, getCodeTime))
		}
		m.process.CPU = cpus[len(cpus)-1]
	}
	return cpus
}

// measureUtilization runs the world for duration, and returns the utilization of the busiest core.
func measureUtilization(world *rpctest.World, cpus []*rpctest.CPU, duration time.Duration) float64 {
	busyTimes := make([]time.Duration, len(cpus))
	for index, cpu := range cpus {
		busyTimes[index] = -cpu.GetBusyTime()
	}
	world.Run(duration)
	for index, cpu := range cpus {
		busyTimes[index] += cpu.GetBusyTime()
	}
	return slices.Max(busyTimes).Seconds() / duration.Seconds()
}

func (r *overloadRun) applyTrigger(s *simulation) {
	s.world.Run(pollInterval)
	if !s.recovery.awaitStage("roles are not ready", 0, s.recovery.listUnreadyRoles) || !s.recovery.awaitStage("nodes are cold", 0, s.recovery.listColdNodes) {
		return
	}
	s.world.Run(time.Second - s.world.GetElapsed()%time.Second)
	cpus := r.attachCPUs(s)
	s.faultsEndAt, s.keys.focusKey = time.Hour, s.keys.hotKeys[0]
	load := startPageLoad(s, 20, connectPipelinedClients(s, r.connectionsPerNode))
	for range 4 {
		scaleRates(load.pageRates, r.utilization/measureUtilization(s.world, cpus, time.Second))
	}
	fmt.Fprintf(&r.report, "%s at %.0f%% of %d cores, %d nodes with %d connections each, %.0f keys/s, catalog of %d bytes\n", r.trigger.name, 100*r.utilization,
		len(cpus), len(s.fleet.caches), r.connectionsPerNode, load.pageRates[0]*float64(s.Regions*itemsPerPage*len(dataset.Families)), s.Dataset.CatalogBytes)

	steadyAt := s.world.GetElapsed()
	triggerAt := steadyAt + time.Second
	recoveredAt := triggerAt + freshTimeout + r.trigger.duration + maxRecoveryTime
	endsAt := recoveredAt + 2*time.Second
	s.world.Schedule(triggerAt+freshTimeout-steadyAt, func() {
		s.faults.recordFault(r.trigger.name, r.trigger.duration.String())
		r.trigger.inject(load, r.trigger.duration)
	})
	var utilizations []float64
	for s.world.GetElapsed() < endsAt {
		utilizations = append(utilizations, measureUtilization(s.world, cpus, time.Second))
	}
	s.world.Run(2 * freshTimeout)
	s.faultsEndAt = 0

	for index, utilization := range utilizations {
		start := steadyAt + time.Duration(index)*time.Second
		fmt.Fprintf(&r.report, "%4v: busiest core %3.0f%%, fresh by region", start, 100*utilization)
		for region := range s.Regions {
			fmt.Fprintf(&r.report, " %6.2f%%", 100*load.getFreshShare(region, start, start+time.Second))
		}
		r.report.WriteString("\n")
	}
	load.checkFreshShare("before the trigger", steadyAt, triggerAt)
	load.checkFreshShare(fmt.Sprintf("from %v after the trigger's end", maxRecoveryTime), recoveredAt, endsAt)
}

func (l *pageLoad) checkFreshShare(description string, start, end time.Duration) {
	for region := range l.samples {
		if share := l.getFreshShare(region, start, end); share < minFreshShare {
			l.simulation.addViolation(fmt.Sprintf("I9: %.2f%% of the reads of region %d were fresh within %v %s, expected at least %.1f%%",
				100*share, region, freshTimeout, description, 100*minFreshShare))
		}
	}
}

// In an ordinary build, this test runs each of its seeds in a metered build of itself.
func TestOverloadEndsWithItsTrigger(t *testing.T) {
	skipUnderRace(t)
	runSeed := func(t *testing.T, seed uint64) {
		result, report := runOverload(seed)
		t.Logf("trace hash %016x: %s", result.TraceHash, report)
		if len(result.Violations) > 0 {
			t.Error(result)
		}
	}
	if !meter.IsEnabled {
		runSeed = buildMeteredRunner(t)
	}
	for seed := range *overloadSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSeed(t, seed) })
	}
}

func buildMeteredRunner(t *testing.T) func(*testing.T, uint64) {
	sources := map[string]string{}
	overlay.AddMeter(t, "../..", sources)
	executablePath, testName := overlay.BuildTests(t, ".", sources), t.Name()
	return func(t *testing.T, seed uint64) {
		t.Parallel()
		command := exec.CommandContext(t.Context(), executablePath, "-test.v", fmt.Sprintf("-test.run=^%s$/^%d$", testName, seed), fmt.Sprint("-overload-seeds=", seed+1))
		output, err := command.CombinedOutput()
		t.Logf("%s", output)
		if err != nil {
			t.Error(err)
		}
	}
}
