package sim

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/lodestar/internal/connector/memory"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

// databaseConfig describes a database that applications also write directly. The origin is then package cdc on the memory connector.
type databaseConfig struct {
	// Latency bounds the one-way delay between the origin and the database.
	Latency time.Duration
	// DescheduleShare is the share of a task's waits after which it is descheduled for up to 50 ms.
	DescheduleShare  float64
	MaxStreamedBytes int
	Limits           cdc.Limits
	// TransactionRate is per second.
	TransactionRate float64
	// The shares are those of the transactions that change many keys, and of the commits that are invisible for a while.
	LargeShare, InvisibleShare float64
}

// withDatabase puts the fleet of c in front of a database.
func (c config) withDatabase(seed uint64) config {
	const millisecond = time.Millisecond
	r := rand.New(rand.NewPCG(seed, 2))
	c.Database = databaseConfig{
		Latency: choose(r, 200*time.Microsecond, 3*millisecond, 30*millisecond), DescheduleShare: choose(r, 0, 0.01, 0.1),
		MaxStreamedBytes: choose(r, 0, 1, smallValueBytes/2), Limits: cdc.DefaultLimits,
		TransactionRate: choose(r, 3., 20, 60), LargeShare: choose(r, 0, 0.03, 0.1), InvisibleShare: choose(r, 0, 0.05, 0.3),
	}
	limits := &c.Database.Limits
	limits.SpillBytes, limits.BacklogStepChanges = choose(r, limits.SpillBytes, 1<<10, 1<<10), choose(r, 1, 1, 4)
	limits.BacklogWindowBytes = choose(r, 1, 1, limits.BacklogWindowBytes)
	limits.PruneInterval, limits.MinTombstoneCount = choose(r, limits.PruneInterval, 100*millisecond, 500*millisecond), 0
	limits.MaxValueBytes = choose(r, limits.MaxValueBytes, 0)
	// There is no offline export of a database, and its own latency replaces that of the simulated origin.
	c.Preload, c.HasDiscards, c.OriginLatency, c.SlowShare, c.HasOverloadPhase = -1, false, 0, 0, false
	return c
}

func (c *config) hasDatabase() bool { return c.Database != databaseConfig{} }

// createDatabase gives s a database with its part of the data set, and its origin a disk.
func (f *fleet) createDatabase(s *shard) {
	s.database = memory.NewDatabase(dataset.Families[:]...)
	s.database.OnChange, s.database.OnRead = f.recorder.recordRowChange, func(rowCount int) { f.recorder.recordDatabaseRead(s, rowCount) }
	load := s.database.Begin()
	for _, key := range f.listFamilyKeys(s, "") {
		if value, isBase := f.Dataset.AppendValue([]byte{}, key.Append(nil)); isBase {
			requireNoError(load.Set(key.String(), value))
		}
	}
	load.Commit()
	requireNoError(memory.Create(s.origin.disk, dataDirectory))
}

// startDatabaseOrigin also returns a function that frees the origin after the run.
func (f *fleet) startDatabaseOrigin(p *process, env rpc.Env, options host.Options) (_ *host.Host, release func()) {
	s, scheduler := p.machine.shard, p.NewScheduler()
	getShortDelay := scheduler.GetResumeDelay
	scheduler.GetResumeDelay = func() time.Duration {
		if f.isInjectingFaults() && drawBool(f.random, f.Database.DescheduleShare) {
			return drawLogUniform(f.random, time.Millisecond, 50*time.Millisecond)
		}
		return getShortDelay()
	}
	connector := memory.NewConnector(s.database, memory.Options{
		Scheduler: scheduler, ReadClock: p.Now, MaxStreamedBytes: f.Database.MaxStreamedBytes,
		GetLatency: func() time.Duration { return drawUniform(f.random, f.Database.Latency+s.extraDatabaseLatency) },
	})
	store, err := rowstore.Open(options.FS, options.Directory, memory.StoreKind, options.GetStoreOptions())
	requireNoError(err)
	ctx, stop := context.WithCancel(context.Background())
	started, err := cdc.Start(ctx, scheduler.WrapEnv(env), store, cdc.Options{
		Options: options, Scheduler: scheduler, Connector: connector, DatabaseName: "the database", MetricPrefix: "lodestar_memory_", Limits: f.Database.Limits,
	})
	requireNoError(err)
	// At one change for each round trip to the log, the backlog would outlast recoveryTimeout.
	rpc.Repeat(env, pollInterval, func() {
		started.GetBackend().ChangeLimits(func(l *cdc.Limits) {
			if l.BacklogStepChanges = cdc.DefaultLimits.BacklogStepChanges; f.isInjectingFaults() {
				l.BacklogStepChanges = f.Database.Limits.BacklogStepChanges
			}
		})
	})
	return started.Host, func() {
		stop()
		scheduler.Finish(func() {}) // As rpc.Loop.Close does, it waits for a change of the role.
		scheduler.Finish(func() { _ = started.Close() })
	}
}
