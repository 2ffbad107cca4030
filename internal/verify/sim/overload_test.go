package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/meter"
	"example.com/lodestar/internal/verify/overlay"
	"example.com/lodestar/internal/verify/testsize"
)

var overloadSeedCount = flag.Uint64("overload-seeds", 16, "number of seeds of TestOverloadEndsWithItsTrigger")

const (
	// statementCost includes the cache misses and allocations of an average statement.
	statementCost   = 3 * time.Nanosecond * slowdown
	itemsPerPage    = 8
	writesPerSecond = 20
	// replayedSeed runs twice in a metered test that logs its trace hash.
	replayedSeed = 7
)

var traceHashPattern = regexp.MustCompile(`trace hash \w+`)

// overloadTrigger is a fault that ends after duration.
type overloadTrigger struct {
	name     string
	duration time.Duration
	inject   func(s *simulation, load *pageLoad, duration time.Duration)
}

var overloadTriggers = []overloadTrigger{
	{"log pause", 4 * time.Second, func(s *simulation, _ *pageLoad, duration time.Duration) {
		s.pauseAll(s.fleet.replicas, duration)
	}},
	{"fivefold spike", 3 * time.Second, func(_ *simulation, l *pageLoad, duration time.Duration) { l.multiplyRates(l.pageRates, 5, duration) }},
	{"node pause", 3 * time.Second, func(s *simulation, _ *pageLoad, duration time.Duration) { s.pauseAll(s.fleet.caches, duration) }},
	{"tenfold spike in one region", 3 * time.Second, func(_ *simulation, l *pageLoad, duration time.Duration) {
		l.multiplyRates(l.pageRates[:1], 10, duration)
	}},
}

func (s *simulation) pauseAll(machines []*machine, duration time.Duration) {
	for _, m := range machines {
		s.faults.pauseProcess(fault{target: m, duration: duration})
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
	c, run := planOverload(seed)
	result = newSimulation(seed, c, nil).execute(run.applyTrigger)
	return result, run.report.String()
}

func planOverload(seed uint64) (config, *overloadRun) {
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
	return c, run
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

// drawItem returns a hot item for a tenth of the reads.
func (s *simulation) drawItem() uint64 {
	if drawBool(s.random, 0.1) {
		return uint64(s.random.IntN(s.HotItems))
	}
	return s.random.Uint64N(s.Dataset.Items)
}

func (s *simulation) drawPage() (reads []*call) {
	for range itemsPerPage {
		item := s.drawItem()
		for family := range dataset.Families {
			reads = append(reads, newRead(history.NewKey(family, item)))
		}
	}
	return reads
}

// startLoad offers pages, with each region as one group, and a few writes.
func (r *overloadRun) startLoad(s *simulation) *pageLoad {
	regions := make([][]*machine, s.Regions)
	for _, m := range s.fleet.caches {
		regions[m.rank%s.Regions] = append(regions[m.rank%s.Regions], m)
	}
	load := startPageLoad(s.environment, regions, pageOptions{connectionsPerNode: r.connectionsPerNode, keyCost: realKeyCost * slowdown, drawPage: s.drawPage})
	s.repeatDuringFaults(writesPerSecond, func() {
		n, write := s.clients.chooseServer(s.fleet.caches), s.clients.drawWrite(history.NewKey(0, s.drawItem()))
		n.process.CPU.Enqueue(func() { n.startCall(write) })
	})
	return load
}

// startCalibratedLoad returns a nil load if the fleet does not become warm.
func (r *overloadRun) startCalibratedLoad(s *simulation) (*pageLoad, []*rpctest.CPU) {
	s.world.Run(pollInterval)
	if !s.recovery.awaitStage("roles are not ready", 0, s.recovery.listUnreadyRoles) || !s.recovery.awaitStage("nodes are cold", 0, s.recovery.listColdNodes) {
		return nil, nil
	}
	s.world.Run(time.Second - s.world.GetElapsed()%time.Second)
	cpus := r.attachCPUs(s)
	s.faultsEndAt, s.keys.focusKey = time.Hour, s.keys.hotKeys[0]
	load := r.startLoad(s)
	for range 4 {
		scaleRates(load.pageRates, r.utilization/measureUtilization(s.world, cpus, time.Second))
	}
	fmt.Fprintf(&r.report, "%s at %.0f%% of %d cores, %d nodes with %d connections each, %.0f keys/s, catalog of %d bytes\n", r.trigger.name, 100*r.utilization,
		len(cpus), len(s.fleet.caches), r.connectionsPerNode, load.pageRates[0]*float64(s.Regions*itemsPerPage*len(dataset.Families)), s.Dataset.CatalogBytes)
	return load, cpus
}

func (r *overloadRun) applyTrigger(s *simulation) {
	load, cpus := r.startCalibratedLoad(s)
	if load == nil {
		return
	}
	steadyAt := s.world.GetElapsed()
	triggerAt := steadyAt + time.Second
	recoveredAt := triggerAt + freshTimeout + r.trigger.duration + maxRecoveryTime
	endsAt := recoveredAt + 2*time.Second
	s.world.Schedule(triggerAt+freshTimeout-steadyAt, func() {
		s.faults.recordFault(r.trigger.name, r.trigger.duration.String())
		r.trigger.inject(s, load, r.trigger.duration)
	})
	var utilizations []float64
	for s.world.GetElapsed() < endsAt {
		utilizations = append(utilizations, measureUtilization(s.world, cpus, time.Second))
	}
	s.world.Run(2 * freshTimeout)
	s.faultsEndAt = 0
	load.stopLoad()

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
		runSeed = buildMeteredRunner(t, map[string]string{})
	}
	for seed := range *overloadSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSeed(t, seed) })
	}
}

// buildMeteredRunner builds the tests with the meter, and with sources in place of the files at their paths.
func buildMeteredRunner(t *testing.T, sources map[string]string) func(*testing.T, uint64) {
	testsize.SkipIfShort(t)
	overlay.AddMeter(t, "../..", sources)
	executablePath, testName := overlay.BuildTests(t, ".", sources), t.Name()
	return func(t *testing.T, seed uint64) {
		t.Parallel()
		runSeed := func() ([]byte, error) {
			return exec.CommandContext(t.Context(), executablePath, "-test.v", fmt.Sprintf("-test.run=^%s$/^%d$", testName, seed), fmt.Sprint("-overload-seeds=", seed+1)).CombinedOutput()
		}
		output, err := runSeed()
		if expected := traceHashPattern.FindString(string(output)); expected != "" && seed == replayedSeed {
			if replay, err := runSeed(); traceHashPattern.FindString(string(replay)) != expected {
				t.Errorf("a replay has %s and error %v, expected %s", traceHashPattern.Find(replay), err, expected)
			}
		}
		t.Logf("%s", output)
		if err != nil {
			t.Error(err)
		}
	}
}
