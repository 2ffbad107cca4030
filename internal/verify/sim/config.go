package sim

import (
	"math/rand/v2"
	"time"

	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/cache/store"
	fleetconfig "example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
)

const (
	// maxCacheDrift is within the 5% by which freshness.Bound is below 2 s.
	maxCacheDrift = 0.045
	// maxServerDrift applies to every other role. Twice this is within the 1% by
	// which a permit's window exceeds the origin's second.
	maxServerDrift = 0.004
	// A written value has at most smallValueBytes, or exactly largeValueBytes.
	smallValueBytes = 64
	largeValueBytes = 450 << 10
)

var staleFamilies = []string{"catalog"}

// config is the part of a seed that stays fixed during its run. Each seed draws
// its own (swarm testing), because a mix of everything hides the rare paths. The
// fields are exported so that fmt uses their String methods.
type config struct {
	// Shards is 1 if it is omitted. The counts of nodes and servers, and Budget, are those of each shard.
	Shards keyspace.ShardCount
	// Each region has NodesPerRegion cache nodes at the start, and SpareNodes that may join.
	Regions, NodesPerRegion, SpareNodes int
	Gateways, RoutedClients             int
	Replicas, Admissions                int
	Partitions                          keyspace.PartitionCount

	// The first HotItems items of Dataset are written and read, and the others mostly read.
	Dataset  dataset.Dataset
	HotItems int
	// Preload is the fraction of the items in the export that the nodes start
	// from, or negative if they start with empty disks and no existence filters.
	Preload float64

	Budget, InlineLimit        int
	OriginLatency, SlowLatency time.Duration
	SlowShare                  float64

	Retention, FailureGrace time.Duration
	RetentionBytes          int64
	TailBytes               int

	Memory cache.MemoryPlan
	// KeepsMemory makes every stop of a node, in whatever state, leave its store to the next process.
	KeepsMemory bool
	// Workers is each node's count. Several share every batch of records, and wait BatchDelay for a full section.
	Workers                  int
	BatchDelay               time.Duration
	TransferRate             int64
	RequestTimeout, MaxStale time.Duration

	// RegionDelay is the one-way delay between regions. Jitter adds to each message.
	RegionDelay, Jitter, DiskLatency time.Duration
	HasDrift                         bool

	// The rates are per second. The cache nodes, the gateways and the routed clients each get the whole load.
	ReadRate, WriteRate, BurstRate, PipelineRate, SweepRate, FaultRate float64
	// ConditionalWriteRate is 0 in a drawn config.
	ConditionalWriteRate float64
	// GatewayWriteShare scales the gateways' WriteRate. Their own writes raise their floors, which hides other rules.
	GatewayWriteShare float64
	// LargeValueShare is the share of the written values that are large.
	LargeValueShare float64
	// StepDelayShare is the share of a client's steps before which it is descheduled.
	StepDelayShare float64
	// InterleaveShare is the share of a node's clock readings at which the hit
	// path runs in the middle of the turn.
	InterleaveShare float64
	// HasScans makes an operator warm the nodes from the origin throughout.
	HasScans bool
	// HasDiscards makes the origin truncate families.
	HasDiscards bool
	// Database is zero for the simulated origin.
	Database databaseConfig
	// ReusesAddresses adds addressFaultKinds to the faults.
	ReusesAddresses bool
	// Sidecars get the same load as the gateways. No seed draws any.
	Sidecars int
	// Standbys is the number of each origin's further replicas, one to a region from r1.
	Standbys int
	// LogSpares is 1 if each log has a spare.
	LogSpares int
	// HasStalls adds stallFaultKinds to the faults that a seed draws.
	HasStalls bool
	// RequiresGateways makes every routed client use gateways, instead of half of them.
	RequiresGateways bool
	// HasOverloadPhase adds checkOverloadRecovery.
	HasOverloadPhase bool
	// FaultDuration is the length of the phase with load and faults.
	FaultDuration time.Duration
}

func drawConfig(seed uint64) config {
	const millisecond, second = time.Millisecond, time.Second
	r := rand.New(rand.NewPCG(seed, 1))
	c := config{
		Regions: choose(r, 1, 2, 2, 3, 3), NodesPerRegion: choose(r, 1, 2, 2, 3), SpareNodes: choose(r, 0, 1),
		Replicas: choose(r, 1, 2, 3, 3, 3, 3, 3, 3, 3, 5), Admissions: choose(r, 1, 2, 2, 3),
		Partitions: choose[keyspace.PartitionCount](r, 1, 2, 4, 4, 8),

		HotItems: choose(r, 1, 2, 3, 6), Preload: choose(r, -1, -1, 0, 0.5, 1, 1),

		Budget: choose(r, 3, 12, 50, 1000, 40000), InlineLimit: choose(r, 0, 0, smallValueBytes/2, 4096),
		OriginLatency: choose(r, 0, millisecond, 20*millisecond, 150*millisecond),
		SlowLatency:   drawLogUniform(r, 100*millisecond, 4*second).Round(millisecond), SlowShare: choose(r, 0, 0, 0.05, 0.3),

		Retention:      choose(r, 300*millisecond, second, 3*second, 5*second, 15*time.Minute),
		RetentionBytes: choose[int64](r, 0, 0, 0, 2<<10), TailBytes: choose(r, 0, 256),
		FailureGrace: choose(r, 100*millisecond, second, 5*time.Minute),

		TransferRate:   choose[int64](r, 2<<10, 16<<10, 64<<20),
		RequestTimeout: choose(r, 400*millisecond, second, second, 3*second), MaxStale: choose(r, 3*second, 10*time.Minute),

		RegionDelay: choose(r, millisecond, 15*millisecond, 40*millisecond),
		Jitter:      choose(r, 100*time.Microsecond, 2*millisecond, 15*millisecond),
		DiskLatency: choose(r, 200*time.Microsecond, 3*millisecond, 20*millisecond), HasDrift: drawBool(r, 0.5),

		ReadRate: choose(r, 30., 100, 200), WriteRate: choose(r, 2., 10, 20, 50), BurstRate: choose(r, 0., 1, 3),
		PipelineRate: choose(r, 0., 0, 0, 15), SweepRate: choose(r, 0., 10, 30), FaultRate: choose(r, 0.7, 1.5, 3, 6),
		StepDelayShare: choose(r, 0, 0.02, 0.2), InterleaveShare: choose(r, 0, 0.03),
		FaultDuration: choose(r, 4*second, 6*second, 9*second),
	}
	c.Dataset = dataset.Dataset{Items: uint64(c.HotItems + choose(r, 0, 4, 30)), PriceBytes: 8, StockBytes: 8, CatalogBytes: 40}
	c.Memory = planMemory()
	if drawBool(r, 0.1) {
		c.Memory.MaxFillCount, c.Memory.MaxWaiterCount, c.Memory.FilterBytes = 3, 12, choose[int64](r, 0, 128)
	}
	if drawBool(r, 0.05) {
		// A store holds three or four large values, so it evicts constantly, hot keys included.
		c.Dataset.Items, c.Dataset.CatalogBytes, c.LargeValueShare = uint64(c.HotItems+5), largeValueBytes, 0.6
		c.Regions, c.NodesPerRegion, c.InlineLimit = min(c.Regions, 2), min(c.NodesPerRegion, 2), choose(r, 0, keyspace.MaxValueBytes)
		c.TransferRate, c.Budget, c.ReadRate, c.WriteRate = 64<<20, max(c.Budget, 50), 30, 6
		c.PipelineRate, c.BurstRate, c.SweepRate, c.InterleaveShare = 0, 0, min(c.SweepRate, 10), 0
	}
	c.Gateways, c.RoutedClients = choose(r, 0, 0, 1, 2), choose(r, 0, 0, 1, 2)
	c.GatewayWriteShare = choose(r, 0, 0.1, 1)
	c.HasScans = drawBool(r, 0.25)
	c.HasDiscards = drawBool(r, 0.1)
	c.ReusesAddresses = drawBool(r, 0.2)
	c.Workers, c.BatchDelay = choose(r, 1, 1, 2, 3), choose(r, 0, 500*time.Microsecond, 5*millisecond)
	c.HasStalls = drawBool(r, 0.15)
	return c
}

// planMemory returns the smallest plan, with the smallest store.
func planMemory() cache.MemoryPlan {
	plan, err := cache.PlanMemory(fleetconfig.MinCacheMemory)
	requireNoError(err)
	plan.StoreBytes = store.MinMemoryLimit
	return plan
}
