package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/knownissue"
	"example.com/lodestar/internal/verify/testsize"
)

var (
	firstStallSeed = flag.Uint64("first-stall-seed", 1, "first seed of the tests of stalls under load")
	stallSeedCount = flag.Uint64("stall-seeds", 1, "number of seeds of the tests of stalls under load")
)

const (
	// stallPageRate is the pages per second of all clients.
	stallPageRate  = 300
	warmUpDuration = 3 * time.Second
	stallDuration  = 12 * time.Second
	// detectionTime is that within which every process that keeps stalling has lost its traffic. Most have after 2 s.
	detectionTime = routing.StallMemory
	maxHedgeShare = 0.05
	maxLateShare  = 0.00001
)

// stallCase is a warm fleet in which some hosts start to stall under load.
type stallCase struct {
	name           string
	nodesPerRegion int
	// wipesRegion kills the nodes of wipedRegion as the stalls start, and restarts them empty after half of stallDuration.
	wipesRegion bool
	// stacksFaults is true if one read can meet two stalls in a row, which takes more than freshTimeout.
	stacksFaults bool
	selectHosts  func(s *simulation) []*machine
}

var stallCases = []stallCase{
	{"no stall", 4, true, false, func(*simulation) []*machine { return nil }},
	{"a gateway of the wiped region", 4, true, false, func(s *simulation) []*machine { return s.fleet.gateways[wipedRegion:][:1] }},
	{"a node of each donor region", 4, true, false, func(s *simulation) []*machine { return []*machine{s.fleet.caches[3], s.fleet.caches[8]} }},
	{"a tenth of all", 10, false, true, drawTenthOfServers},
	{"a tenth of all and a wiped region", 10, true, true, drawTenthOfServers},
}

func drawTenthOfServers(s *simulation) (hosts []*machine) {
	for _, machines := range [][]*machine{s.fleet.caches, s.fleet.gateways} {
		for _, index := range s.random.Perm(len(machines))[:(len(machines)+9)/10] {
			hosts = append(hosts, machines[index])
		}
	}
	return hosts
}

// stallTally counts the reads of one run. A late read has the first count that applies.
type stallTally struct {
	readCount int
	// unavoidableCount: every copy of the key was stalled for as long as an answer could have been in time.
	unavoidableCount int
	// exposedCount: every copy was on a host that stalls.
	exposedCount int
	// earlyCount: it started within detectionTime of the first stall.
	earlyCount int
	misses     []string
}

// checkFreshShare applies the target to all reads, with no exemption.
func (t *stallTally) checkFreshShare() error {
	if lateCount := t.unavoidableCount + t.exposedCount + t.earlyCount + len(t.misses); float64(lateCount) > maxLateShare*float64(t.readCount) {
		return fmt.Errorf("%d of %d reads were late, expected a share of at most %v", lateCount, t.readCount, maxLateShare)
	}
	return nil
}

// stallRun is one seed of a stallCase.
type stallRun struct {
	*stallCase
	*simulation
	stallTally
	layout        *placement.Map
	stallsStartAt time.Duration
	// runningAt holds, for each host that stalls, the milliseconds in which it ran.
	runningAt map[*machine]map[int64]bool
}

func newStallSimulation(seed uint64, nodesPerRegion int) *simulation {
	options := config{
		Regions: 3, NodesPerRegion: nodesPerRegion, Gateways: 9, RoutedClients: 45, RequiresGateways: true,
		Replicas: 3, Admissions: 2, Partitions: 128, Preload: 1, HotItems: 4,
		Dataset: dataset.Dataset{Items: 20_000, PriceBytes: 8, StockBytes: 8, CatalogBytes: 40},
		Budget:  40_000, InlineLimit: 4096, OriginLatency: time.Millisecond, FailureGrace: 5 * time.Minute,
		Memory: planMemory(), TransferRate: 64 << 20, RequestTimeout: time.Second, MaxStale: 10 * time.Minute,
		RegionDelay: 30 * time.Millisecond, Jitter: 200 * time.Microsecond, DiskLatency: time.Millisecond,
	}
	options.Memory.StoreBytes = 16 << 20
	return newSimulation(seed, options, nil)
}

// awaitWarmFleet reports whether the fleet is warm, and its clients have found the gateways.
func (s *simulation) awaitWarmFleet() bool {
	s.world.Run(pollInterval)
	isWarm := s.recovery.awaitStage("roles are not ready", 0, s.recovery.listUnreadyRoles) && s.recovery.awaitStage("nodes are cold", 0, s.recovery.listColdNodes)
	s.world.Run(warmUpDuration)
	s.keys.focusKey = s.keys.hotKeys[0]
	return isWarm
}

func (c *stallCase) runSeed(seed uint64) (*Result, stallTally) {
	run := &stallRun{stallCase: c, simulation: newStallSimulation(seed, c.nodesPerRegion), runningAt: map[*machine]map[int64]bool{}}
	result := run.execute(func(*simulation) { run.runLoad() })
	return result, run.stallTally
}

func (r *stallRun) runLoad() {
	if !r.awaitWarmFleet() {
		return
	}
	r.stallsStartAt, r.layout = r.world.GetElapsed()+warmUpDuration, r.fleet.caches[0].process.node.GetPlacement()
	r.faultsEndAt = r.stallsStartAt + stallDuration
	r.repeatDuringFaults(stallPageRate, r.offerPage)
	r.world.Run(warmUpDuration)
	for _, m := range r.selectHosts(r.simulation) {
		r.runningAt[m] = map[int64]bool{}
		r.faults.recordFault("host stalls", r.faults.injectHostStalls(fault{target: m}))
	}
	for _, m := range filter(r.fleet.caches, r.isWiped) {
		r.faults.injectEmptyDisk(fault{target: m, duration: stallDuration / 2})
	}
	r.recordRunningHosts()
}

// recordRunningHosts runs until every read has ended.
func (r *stallRun) recordRunningHosts() {
	for r.world.GetElapsed() < r.faultsEndAt+r.RequestTimeout {
		r.world.Run(time.Millisecond)
		for m, times := range r.runningAt {
			times[r.world.GetElapsed().Milliseconds()] = m.isRunning() && m.process.pauseCount == 0
		}
	}
}

func (r *stallRun) isWiped(m *machine) bool { return r.wipesRegion && m.rank%r.Regions == wipedRegion }

func (r *stallRun) offerPage() {
	page, client, offeredAt := r.drawPage(), choose(r.random, r.fleet.routedClients...), r.world.GetElapsed()
	for _, read := range page {
		read.onFinish = func(o *history.Operation) {
			if r.readCount++; o.Outcome != history.OutcomeOK || o.Received-offeredAt > freshTimeout {
				r.countLateRead(read, client, offeredAt)
			}
		}
	}
	client.process.client.startCalls(page...)
}

func (r *stallRun) countLateRead(read *call, client *machine, offeredAt time.Duration) {
	partition := r.layout.PartitionCount.LocateKey(read.request.Key)
	copies := filter(r.fleet.caches, func(m *machine) bool {
		return !r.isWiped(m) && r.layout.FindRegion(m.address.Region).Owners[partition] == r.layout.FindNode(m.name)
	})
	couldAnswer := func(m *machine) bool {
		var delay time.Duration
		if m.address.Region != client.address.Region {
			delay = r.RegionDelay
		}
		for at := offeredAt + delay; at < offeredAt+freshTimeout-delay; at += time.Millisecond {
			if r.runningAt[m] == nil || r.runningAt[m][at.Milliseconds()] {
				return true
			}
		}
		return false
	}
	switch {
	case !slices.ContainsFunc(copies, couldAnswer):
		r.unavoidableCount++
	case !slices.ContainsFunc(copies, func(m *machine) bool { return r.runningAt[m] == nil }):
		r.exposedCount++
	case r.stacksFaults && offeredAt > r.stallsStartAt && offeredAt < r.stallsStartAt+detectionTime:
		r.earlyCount++
	default:
		r.misses = append(r.misses, r.recorder.formatOperation(&read.Operation))
	}
}

func TestReadsStayFreshWhileHostsStall(t *testing.T) {
	skipUnderRace(t)
	testsize.SkipIfShort(t)
	for _, c := range stallCases {
		for seed := *firstStallSeed; seed < *firstStallSeed+*stallSeedCount; seed++ {
			t.Run(fmt.Sprint(c.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				result, tally := c.runSeed(seed)
				hedgeCount := result.Counters["router: hedge"]
				t.Logf("%d reads; late: %d unavoidable, %d exposed, %d early, %d other; %d hedges, %d resends",
					tally.readCount, tally.unavoidableCount, tally.exposedCount, tally.earlyCount, len(tally.misses), hedgeCount, result.Counters["router: resend"])
				if len(result.Violations) > 0 || tally.readCount == 0 || len(tally.misses) > 0 {
					t.Errorf("late reads of keys with a copy on a steady host, expected none:\n%s\n%v", strings.Join(tally.misses, "\n"), result)
				}
				knownissue.ExpectIntermittentFailure(t, tally.checkFreshShare())
				if float64(hedgeCount) > maxHedgeShare*float64(tally.readCount) {
					t.Errorf("hedgeCount = %d, expected at most %v of %d reads", hedgeCount, maxHedgeShare, tally.readCount)
				}
			})
		}
	}
}
