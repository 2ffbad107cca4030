package scenario

import (
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/localcluster"
)

// The bounds on the duration of a chaos run. The history stays in memory, at about 1.5 GB per hour.
const (
	minChaosDuration = 5 * time.Second
	maxChaosDuration = 4 * time.Hour
)

// chaosGatewayClients are the clients of each region that has gateways.
const chaosGatewayClients = "native=4,standalone=2,cluster=2"

// missRecoveryChecks apply to a seed whose values do not fit in memory, or whose origin's every tenth reply outlasts the request timeout.
const missRecoveryChecks = `recovery_checks = ["fresh_at_any_latency >= 80%", "acknowledged >= 99%"]`

//go:embed chaos.toml
var chaosFile []byte

// postgresChaosWriteFactor multiplies the write rate of a chaos run on PostgreSQL, so that the SQL
// writes outnumber those of the RESP pipelines.
const postgresChaosWriteFactor = 4

// AdaptChaosToPostgres multiplies the write rate of a scenario from GenerateChaos. Without inline values, each write
// can cost an origin read. If those exceed the budget, no fleet could meet the recovery checks, so the budget
// rises by the added writes once the last round has ended.
func (s *Scenario) AdaptChaosToPostgres() {
	addedRate := (postgresChaosWriteFactor - 1) * s.Load.WriteRate
	s.Load.WriteRate += addedRate
	if s.Fleet.LogInlineLimit == 0 && s.Load.WriteRate > float64(s.Fleet.OriginBudget) {
		raise := newStep("raise_budget")
		raise.Count = int(addedRate)
		s.Steps = append(s.Steps, raise)
	}
}

// GenerateChaos returns a scenario whose fleet, load and faults depend only on its
// arguments. duration is the sum of the steps' delays; waits for recovery add to it.
// size decides only whether the bound on memory applies.
func GenerateChaos(seed uint64, duration time.Duration, size Size, gatewaysPerRegion, shardCount, originReplicaCount int) (*Scenario, error) {
	if duration < minChaosDuration || duration > maxChaosDuration {
		return nil, fmt.Errorf("--duration is %v, expected %v to %v", duration, minChaosDuration, maxChaosDuration)
	}
	if err := keyspace.ShardCount(shardCount).Validate(); err != nil {
		return nil, err
	}
	s := &Scenario{Name: fmt.Sprintf("chaos seed %d", seed), Size: size, TimeScale: 1, LoadScale: 1, Fleet: localcluster.NewConfig()}
	if err := errors.Join(s.applyLayer(layer{"defaults.toml", defaultsFile}), s.applyLayer(layer{"chaos.toml", chaosFile})); err != nil {
		return nil, err
	}
	s.Seed, s.SpareNodes = seed, slices.Repeat(s.Fleet.GetRegionNames(), shardCount)
	s.Fleet.BasePort, s.Fleet.NetworkFaults = 0, true
	s.Fleet.GatewaysPerRegion, s.Fleet.OriginReplicas = gatewaysPerRegion, originReplicaCount
	if err := s.Fleet.Check(); err != nil {
		return nil, err
	}
	if gatewaysPerRegion != 0 {
		if err := s.Clients.UnmarshalText([]byte(chaosGatewayClients)); err != nil {
			return nil, err
		}
	}
	random := rand.New(rand.NewPCG(seed, 0))
	if err := s.drawSettings(random); err != nil {
		return nil, err
	}
	s.SetShardCount(shardCount)
	s.Steps = planChaos(random, s.Fleet.ListMembers(s.SpareNodes), len(s.SpareNodes), duration)
	s.addSurges(random)
	s.Description += " " + s.describeSettings()
	return s, s.Check()
}

// drawSettings varies the settings that decide which paths a fault reaches.
func (s *Scenario) drawSettings(random *rand.Rand) error {
	fleet := &s.Fleet
	fleet.Items = choose[uint64](random, 16, 100, 1000)
	fleet.Partitions = choose(random, 4, 16, 64)
	fleet.Preload = choose(random, 0, 0.5, 1)
	fleet.RegionRTT.Duration = choose(random, 0, 20*time.Millisecond, 60*time.Millisecond)
	fleet.OriginBudget = choose(random, 500, 2000)
	fleet.OriginSlowShare = choose(random, 0, 0.1)
	fleet.OriginSlowLatency.Duration = choose(random, 300*time.Millisecond, 3*time.Second)
	fleet.LogInlineLimit = choose[config.ByteSize](random, 0, 4<<10, 4<<10)
	fleet.LogRetention.Duration = choose(random, time.Second, 5*time.Second, 15*time.Minute)
	fleet.FailureGrace.Duration = choose(random, time.Second, 5*time.Minute)
	fleet.TransferRate = choose[config.ByteSize](random, 256<<10, 64<<20)
	s.Load.LargeKeyShare = choose(random, 0, 0.3)
	isEvicting := random.IntN(4) == 0
	if isEvicting {
		fleet.Items, fleet.CacheMemory, fleet.TransferRate, fleet.OriginBudget = 1000, config.MinCacheMemory, 8<<20, 2000
		fleet.ValueSizes = config.ValueSizes{Price: 4000, Stock: 12_000, Catalog: 32_000}
	}
	if isEvicting || fleet.OriginSlowShare > 0 && fleet.OriginSlowLatency.Duration > time.Second {
		return s.applyLayer(layer{"chaos with misses", []byte(missRecoveryChecks)})
	}
	return nil
}

// addSurges puts thousands of pipelined commands in flight just before some
// faults. On a small node they exhaust the client buffers, so replies are read again.
func (s *Scenario) addSurges(random *rand.Rand) {
	s.Fleet.CacheMemory = min(s.Fleet.CacheMemory, choose[config.ByteSize](random, config.MinCacheMemory, 256<<20))
	var steps []Step
	for _, step := range s.Steps {
		if slices.Contains([]string{"kill", "pause", "cut"}, step.Do.name) && random.IntN(12) == 0 {
			surge := newStep("surge")
			surge.Load.RESPRate, surge.Interval.Duration = 200_000, 50*time.Millisecond
			surge.After, step.After = step.After, surge.After
			steps = append(steps, surge)
		}
		steps = append(steps, step)
	}
	s.Steps = steps
}

func (s *Scenario) describeSettings() string {
	fleet := &s.Fleet
	return fmt.Sprintf("Before overrides: partitions %d, preload %v, origin budget %d, slow share %v at %v, inline limit %d, "+
		"retention %v, failure grace %v, transfer rate %d, cache memory %d, value sizes %v, large key share %v.",
		fleet.Partitions, fleet.Preload, fleet.OriginBudget, fleet.OriginSlowShare, fleet.OriginSlowLatency, fleet.LogInlineLimit,
		fleet.LogRetention, fleet.FailureGrace, fleet.TransferRate, fleet.CacheMemory, fleet.ValueSizes, s.Load.LargeKeyShare)
}

// choose returns one of choices. Repeating a choice raises its probability.
func choose[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
