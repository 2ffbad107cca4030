package admission

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/verify/testsize"
)

func checkRange(t *testing.T, name string, actual, least, most float64) {
	t.Helper()
	t.Logf("%s = %.4f", name, actual)
	if !(actual >= least && actual <= most) {
		t.Errorf("%s = %.4f, expected %v to %v", name, actual, least, most)
	}
}

// getFractionContaining returns the fraction of keys that contain text.
func getFractionContaining(keys []string, text string) float64 {
	count := 0
	for _, key := range keys {
		if strings.Contains(key, text) {
			count++
		}
	}
	return float64(count) / float64(len(keys))
}

// latencies collects the latencies of a client's replies.
type latencies struct{ hits, refusals []time.Duration }

func recordLatencies(client *testClient) *latencies {
	recorded := new(latencies)
	client.onReply = func(answered *request) {
		if answered.getLatency() > answered.Timeout {
			client.fleet.tb.Fatalf("reply took %v, expected at most %v", answered.getLatency(), answered.Timeout)
		}
		if answered.reply.Status == wire.FetchHit {
			recorded.hits = append(recorded.hits, answered.getLatency())
		} else {
			recorded.refusals = append(recorded.refusals, answered.getLatency())
		}
	}
	return recorded
}

func getP99Milliseconds(samples []time.Duration) float64 {
	slices.Sort(samples)
	return samples[(len(samples)-1)*99/100].Seconds() * 1000
}

func TestOverloadUsesTheBudget(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct {
		budget             int
		load, slowFraction float64
		duration           time.Duration
	}{
		{100, 5, 0, 10 * time.Second},
		{100, 5, 0.3, 10 * time.Second},
		{1200, 1.2, 0, 5 * time.Second},
		{1200, 5, 0.3, 5 * time.Second},
		{40000, 1.2, 0.1, time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			f := startTestFleet(t, test.budget)
			f.getLatency = func() time.Duration {
				if f.world.Random().Float64() < test.slowFraction {
					return 60 * time.Millisecond
				}
				return time.Millisecond
			}
			client := f.startClient("r0")
			client.offerUniqueKeys(test.load*float64(test.budget), 2*time.Second+test.duration, "price", false)
			f.world.Run(2 * time.Second)
			recorded := recordLatencies(client)
			f.world.Run(test.duration)
			checkRange(t, "utilization", f.getUtilization(test.duration), 0.95, 1)
			checkRange(t, "budget fraction in the busiest 100 ms", float64(f.getPeakReadCount(100*time.Millisecond))/float64(f.budget), 0.09, 0.17)
			checkRange(t, "hit p99 in ms", getP99Milliseconds(recorded.hits), 0, 300)
			checkRange(t, "refusal p99 in ms", getP99Milliseconds(recorded.refusals), 0, 1)
			f.world.Run(3 * time.Second)
			checkRange(t, "unanswered fetches", float64(len(client.pending)), 0, 0)
			f.checkIdle()
		})
	}
}

// The miss limit of the nodes offers about twice the budget. Few leases are then
// displaced, although those of higher demand take nearly every permit.
func TestOvertakenLeaseIsRefusedEarly(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const budget, duration = 1200, 20 * time.Second
	f := startTestFleet(t, budget)
	client := f.startClient("r0")
	client.offerLoad(2*budget, 2*time.Second+duration, func() {
		client.sendFetch(wire.Fetch{Key: fmt.Append(nil, "price:", client.lastID), WaiterCount: 1 + f.world.Random().Uint32N(8)})
	})
	f.world.Run(2 * time.Second)
	recorded := recordLatencies(client)
	f.world.Run(duration)
	checkRange(t, "utilization", f.getUtilization(duration), 0.97, 1)
	checkRange(t, "slowest reply in ms", slices.Max(append(recorded.hits, recorded.refusals...)).Seconds()*1000, 0, 300)
}

func TestLoadBelowBudgetIsNotRefused(t *testing.T) {
	f := startTestFleet(t, 1200)
	client := f.startClient("r0")
	recorded := recordLatencies(client)
	client.offerUniqueKeys(0.9*1200, 10*time.Second, "price", false)
	f.world.Run(11 * time.Second)
	checkRange(t, "refusals", float64(len(recorded.refusals)), 0, 0)
	checkRange(t, "hit p99 in ms", getP99Milliseconds(recorded.hits), 0, 100)
}

func TestRegionsAreEqualAndFamiliesWeighted(t *testing.T) {
	f := startTestFleet(t, 1200)
	busy, quiet := f.startClient("r1"), f.startClient("r2")
	for _, family := range []string{"price", "stock", "catalog"} {
		busy.offerUniqueKeys(4000, 4*time.Second, family, false)
	}
	quiet.offerUniqueKeys(1000, 4*time.Second, "catalog", false)
	f.world.Run(4 * time.Second)
	keys := f.listRecentReads(3 * time.Second)
	for text, expected := range map[string]float64{":r2:": 0.5, "price:r1:": 2.0 / 9, "stock:r1:": 2.0 / 9, "catalog:r1:": 0.5 / 9} {
		checkRange(t, "fraction of "+text, getFractionContaining(keys, text), expected*0.95, expected*1.05)
	}
}

func TestLowPriorityUsesSparePermitsOnly(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct{ normalLoad, leastFraction, mostFraction, maxMilliseconds float64 }{
		{0.05, 0.93, 0.97, 2}, {0.5, 0.45, 0.52, 15}, {0.9, 0.04, 0.11, 150}, {3, 0.04, 0.055, 1000},
	} {
		t.Run(fmt.Sprint("normalLoad=", test.normalLoad), func(t *testing.T) {
			t.Parallel()
			f := startTestFleet(t, 1200)
			crawler, client := f.startClient("r0"), f.startClient("r0")
			crawler.offerUniqueKeys(10*1200, 6*time.Second, "price:absent", true)
			f.world.Run(1500 * time.Millisecond)
			recorded := recordLatencies(client)
			client.offerUniqueKeys(test.normalLoad*1200, 4500*time.Millisecond, "price", false)
			f.world.Run(4500 * time.Millisecond)
			checkRange(t, "utilization", f.getUtilization(4*time.Second), 0.95, 1)
			checkRange(t, "low-priority fraction", getFractionContaining(f.listRecentReads(4*time.Second), "absent"), test.leastFraction, test.mostFraction)
			checkRange(t, "normal p99 in ms", getP99Milliseconds(recorded.hits), 0, test.maxMilliseconds)
			if test.normalLoad < 1 {
				checkRange(t, "normal refusals", float64(len(recorded.refusals)), 0, 0)
			}
		})
	}
}

func TestNormalWaiterPromotesLowPriorityLease(t *testing.T) {
	f := startTestFleet(t, 1200)
	client := f.startClient("r0")
	for item := range 500 {
		client.sendFetch(wire.Fetch{Key: fmt.Append(nil, item), IsLowPriority: true})
	}
	promoted := client.fetchKey("499")
	f.world.Run(time.Second)
	f.checkHit(promoted, localRoundTrip)
}

func TestRefusedRequestsAccumulateDemand(t *testing.T) {
	f := startTestFleet(t, 100)
	client := f.startClient("r0")
	client.offerLoad(2000, 3*time.Second, func() { client.sendFetch(wire.Fetch{Key: fmt.Append(nil, client.lastID), WaiterCount: 3}) })
	f.world.Run(2 * time.Second)
	for attempt := 1; attempt <= 4; attempt++ {
		repeated := client.fetchKey("repeated")
		if f.world.Run(150 * time.Millisecond); attempt < 3 {
			f.checkRefusal(repeated, refusalOverBudget, localRoundTrip)
		} else if attempt == 4 {
			f.checkHit(repeated, 100*time.Millisecond)
		}
	}
}

func TestDemandDecays(t *testing.T) {
	sketch := flow.NewSketch(demandBlockCount)
	sketch.AddReads(1<<63, 1000)
	sketch.DecayBlocks(decayedBlocksPerTick * int(2*demandHalfLife/tickInterval))
	if demand := sketch.AddReads(1<<63, 0); demand != 250 {
		t.Fatalf("demand = %d, expected 250", demand)
	}
	if level := getDemandLevel(sketch.AddReads(1<<63, math.MaxUint32)); level >= levelCount || level <= getDemandLevel(1<<15) {
		t.Fatalf("level = %d for the largest demand, expected the highest level below %d", level, levelCount)
	}
}

// runColdStart offers Zipf 0.99 reads to an empty fleet that keeps what it gets.
// It returns the hit ratio at the end, and that of the same number of hottest keys.
func runColdStart(tb testing.TB, budget, itemCount int, rate float64, duration time.Duration) (hitRatio, optimum float64) {
	cumulative := make([]float64, itemCount+1)
	for rank := 1; rank <= itemCount; rank++ {
		cumulative[rank] = cumulative[rank-1] + math.Pow(float64(rank), -0.99)
	}
	total := cumulative[itemCount]
	f := startTestFleet(tb, budget)
	families := []string{"price", "stock", "catalog"}
	clients := []*testClient{f.startClient("r0"), f.startClient("r1"), f.startClient("r2")}
	residentRanks := map[string]int{}
	for _, client := range clients {
		client.offerLoad(rate/3, duration, func() {
			rank := sort.SearchFloat64s(cumulative, f.world.Random().Float64()*total)
			if key := fmt.Sprintf("%s:%d", families[f.world.Random().IntN(3)], rank); residentRanks[key] == 0 {
				client.fetchKey(key)
			}
		})
		client.onReply = func(answered *request) {
			if key := string(answered.Key); answered.reply.Status == wire.FetchHit && residentRanks[key] == 0 {
				var rank int
				if _, err := fmt.Sscan(key[strings.IndexByte(key, ':')+1:], &rank); err != nil {
					tb.Fatal(err)
				}
				residentRanks[key] = rank
				hitRatio += (cumulative[rank] - cumulative[rank-1]) / total / 3
			}
		}
	}
	f.world.Run(duration)
	tb.Logf("utilization = %.4f, distinct keys = %d of %d reads", f.getUtilization(duration), len(residentRanks), len(f.readKeys))
	return hitRatio, cumulative[int(float64(budget)*duration.Seconds())/3] / total
}

func TestHottestKeysAreReadFirst(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	hitRatio, optimum := runColdStart(t, 200, 100_000, 30_000, 5*time.Second)
	checkRange(t, "hit ratio relative to the optimum", hitRatio/optimum, 0.93, 1)
}

// BenchmarkColdStart runs the baseline's load against empty caches, on virtual time.
func BenchmarkColdStart(b *testing.B) {
	for _, duration := range []time.Duration{5 * time.Second, 30 * time.Second} {
		b.Run(duration.String(), func(b *testing.B) {
			for b.Loop() {
				hitRatio, optimum := runColdStart(b, 1200, 1_000_000, 180_000, duration)
				b.ReportMetric(hitRatio, "hit-ratio")
				b.ReportMetric(optimum, "optimum")
			}
		})
	}
}
