package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/testsize"
)

// failoverOutages holds the time from a fault until the last operation of each kind that failed, or waited longer than a healthy one.
type failoverOutages struct {
	hits, writes, misses time.Duration
	// failedWriteCount and failedReadCount count the refused and unknown operations.
	failedWriteCount, failedReadCount int
}

// measureFailover runs inject at 60 ms between regions, under load from the two regions without the first origin replica.
func measureFailover(t *testing.T, seed uint64, duration time.Duration, inject func(*simulation, *shard)) failoverOutages {
	return measureFailoverWithDelay(t, seed, 30*time.Millisecond, duration, inject)
}

// measureFailoverWithDelay takes the one-way delay between regions.
func measureFailoverWithDelay(t *testing.T, seed uint64, regionDelay, duration time.Duration, inject func(*simulation, *shard)) (outages failoverOutages) {
	const itemCount, preloadedCount, slowDuration = 1_000_000, 100, 500 * time.Millisecond
	c := config{
		Regions: 3, NodesPerRegion: 1, Replicas: 3, Admissions: 3, Standbys: 2, Partitions: 4, Preload: 1. * preloadedCount / itemCount, HotItems: 2,
		Dataset: dataset.Dataset{Items: itemCount, PriceBytes: 8, StockBytes: 8, CatalogBytes: 8},
		Budget:  400, InlineLimit: 4096, OriginLatency: time.Millisecond, FailureGrace: time.Minute,
		Memory: planMemory(), TransferRate: 64 << 20, RequestTimeout: time.Second, MaxStale: time.Minute,
		RegionDelay: regionDelay, Jitter: time.Millisecond, DiskLatency: time.Millisecond,
	}
	result := newSimulation(seed, c, openTrace(t)).execute(func(s *simulation) {
		s.world.Run(pollInterval)
		s.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(s.fleet.machines) && len(s.recovery.listColdNodes()) == 0 })
		s.faultsEndAt, s.keys.focusKey = time.Hour, s.keys.hotKeys[0]
		faultAt := s.world.GetElapsed() + 3*time.Second + drawUniform(s.random, pollInterval)
		repeatCall := func(outage *time.Duration, newCall func() *call) {
			s.repeatDuringFaults(50, func() {
				next := newCall()
				next.onFinish = func(o *history.Operation) {
					if o.Outcome != history.OutcomeOK && o.Received > faultAt {
						if o.Kind.IsWrite() {
							outages.failedWriteCount++
						} else {
							outages.failedReadCount++
						}
						*outage = max(*outage, o.Sent-faultAt, 1)
					} else if o.Received-o.Sent > slowDuration {
						*outage = max(*outage, o.Received-faultAt)
					}
				}
				choose(s.random, s.fleet.caches[1:]...).process.server.startCall(next)
			})
		}
		repeatCall(&outages.hits, func() *call { return newRead(history.NewKey(0, 10+s.random.Uint64N(preloadedCount-10))) })
		repeatCall(&outages.misses, func() *call { return newRead(history.NewKey(0, preloadedCount+s.random.Uint64N(itemCount/2))) })
		repeatCall(&outages.writes, func() *call { return s.clients.drawWrite(s.keys.chooseHotKey()) })
		s.world.Run(faultAt - s.world.GetElapsed())
		inject(s, s.fleet.shards[0])
		s.world.Run(duration)
		s.faultsEndAt = 0
		s.world.Run(s.RequestTimeout)
	})
	if len(result.Violations) > 0 || result.Counters["metric: lodestar_log_gaps_total"] > 0 {
		t.Errorf("expected no violation and no gap: %v", result)
	}
	t.Logf("seed %d: outages of hits %v, writes %v, misses %v; %d failed writes, %d failed reads", seed, outages.hits, outages.writes, outages.misses, outages.failedWriteCount, outages.failedReadCount)
	return outages
}

func TestFailoverResumesWritesAndMisses(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	const duration = 6 * time.Second
	for name, test := range map[string]struct {
		inject    func(*faultInjector, fault) string
		maxOutage time.Duration
	}{
		"kill":   {(*faultInjector).injectKill, 3 * time.Second},
		"wipe":   {func(i *faultInjector, f fault) string { f.duration = 0; return i.wipeOrigin(f) }, 3 * time.Second},
		"pause":  {(*faultInjector).injectPause, 3 * time.Second},
		"cut":    {(*faultInjector).injectReplicaCut, 3 * time.Second},
		"region": {(*faultInjector).injectRegionLoss, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(2) {
				outages := measureFailover(t, seed, duration, func(s *simulation, shard *shard) {
					test.inject(s.faults, fault{target: shard.origin, duration: duration - time.Second})
				})
				if outages.hits > 0 || max(outages.writes, outages.misses) > test.maxOutage {
					t.Errorf("outages are %+v, expected none of hits, and at most %v of the others", outages, test.maxOutage)
				}
			}
		})
	}
}

func (i *faultInjector) wipeOrigin(f fault) string {
	defer func() { f.target.disk = vfs.NewCrashableMem() }()
	return i.injectKill(f)
}

func TestPlannedHandoversFailNoHitOrWrite(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	expectActive := func(t *testing.T, shard *shard, rank int) {
		t.Helper()
		if active := slices.Index(shard.listOrigins(), shard.findActiveOrigin()); active != rank {
			t.Errorf("the active replica is %d, expected %d", active, rank)
		}
	}
	for name, inject := range map[string]func(*testing.T, *simulation, *shard){
		"SIGTERM and return": func(t *testing.T, s *simulation, shard *shard) {
			s.restartCleanly(shard.origin, 2*time.Second)
			expectActive(t, shard, 1)
			s.world.Run(12 * time.Second)
			expectActive(t, shard, 0)
		},
		"promotion, which lasts": func(t *testing.T, s *simulation, shard *shard) {
			p, replyCount := shard.origin.process, 0
			p.Do(func() {
				p.originServer.Promote(shard.standbys[1].name, func(err error) {
					if replyCount++; err != nil {
						t.Errorf("Promote = %v, expected nil", err)
					}
				})
			})
			if s.world.Run(14 * time.Second); replyCount != 1 {
				t.Errorf("Promote replied %d times, expected once", replyCount)
			}
			expectActive(t, shard, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(2) {
				if outages := measureFailover(t, seed, 3*time.Second, func(s *simulation, shard *shard) { inject(t, s, shard) }); outages.hits > 0 || outages.failedWriteCount > 0 {
					t.Errorf("outages are %+v, expected no failed hit or write", outages)
				}
			}
		})
	}
}
