package loadgen

import (
	"context"
	"maps"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/client"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

var testOptions = Options{
	Nodes:   []history.Node{{Name: "r0", Region: "r0"}, {Name: "r1", Region: "r1"}, {Name: "r2", Region: "r2"}},
	Dataset: dataset.Dataset{Items: 1000, PriceBytes: 32, StockBytes: 16, CatalogBytes: 256},
	Seed:    1,
}

// fakeFleet is a linearizable store with one node per region, named as the region.
type fakeFleet struct {
	dataset                   dataset.Dataset
	readLatency, writeLatency time.Duration
	isRefusing, losesWrites   atomic.Bool
	// entries maps a key to its client.Result.
	entries     sync.Map
	writeMutex  sync.Mutex
	lastVersion uint64
}

type fakeClient struct {
	*fakeFleet
	node string
}

func (c fakeClient) getRefusal() error {
	if c.isRefusing.Load() {
		return &client.RefusedError{Node: c.node, RetryAfter: 100 * time.Millisecond}
	}
	return nil
}

func (c fakeClient) MGet(_ context.Context, keys []string, _ ...client.ReadOption) ([]client.KeyResult, error) {
	results := make([]client.KeyResult, len(keys))
	for index, key := range keys {
		result := &results[index]
		if written, isWritten := c.entries.Load(key); isWritten {
			result.Result = written.(client.Result)
		} else if result.Value, result.Exists = c.dataset.AppendValue(nil, []byte(key)); result.Exists {
			result.Version = 1
		}
		result.Node, result.Err = c.node, c.getRefusal()
	}
	// The first key's reply does not wait for the others.
	results[0].ReceivedAt = time.Now()
	time.Sleep(c.readLatency)
	return results, results[0].Err
}

func (c fakeClient) Set(_ context.Context, key string, value []byte) (client.WriteResult, error) {
	defer time.Sleep(c.writeLatency)
	if err := c.getRefusal(); err != nil {
		return client.WriteResult{}, err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.lastVersion++
	if !c.losesWrites.Load() {
		c.entries.Store(key, client.Result{Value: value, Version: c.lastVersion, Exists: value != nil})
	}
	return client.WriteResult{Version: c.lastVersion, Node: c.node}, nil
}

func (c fakeClient) Delete(ctx context.Context, key string) (client.WriteResult, error) {
	return c.Set(ctx, key, nil)
}

func (fakeClient) Close() error { return nil }

func startGenerator(t testing.TB, options Options, fleet *fakeFleet) *Generator {
	t.Helper()
	fleet.dataset, fleet.lastVersion = options.Dataset, 1
	options.Connect = func(_ context.Context, options client.Options) (Client, error) {
		return fakeClient{fleet, options.Region}, nil
	}
	g, err := New(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = g.Close() }) // Tests of protocol errors check the result themselves.
	return g
}

func offerLoad(t testing.TB, g *Generator, mix Mix, duration time.Duration) {
	t.Helper()
	if err := g.SetMix(mix); err != nil {
		t.Fatal(err)
	}
	time.Sleep(duration)
}

func checkHistory(g *Generator) checker.Report {
	return checker.Check(g.History(), checker.Options{Dataset: g.options.Dataset, Audits: []checker.Audit{{}}})
}

func getCounts(g *Generator, class history.Class) history.Counts {
	return g.History().Score(history.Filter{Classes: []history.Class{class}}).Counts
}

func expectNear(t *testing.T, name string, actual int64, expected float64) {
	t.Helper()
	if math.Abs(float64(actual)/expected-1) > 0.1 {
		t.Errorf("%s is %d, expected within 10%% of %v", name, actual, expected)
	}
}

func TestEveryStreamIsOfferedAtItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGenerator(t, testOptions, &fakeFleet{readLatency: time.Second, writeLatency: time.Second})
		offerLoad(t, g, Mix{
			ReadRate: 12000, WriteRate: 500, HotKey: "stock:{5000}", HotReadShare: 0.1, HotWriteRate: 300,
			CrawlerRate: 6000, ChurnReadRate: 400, ChurnWriteRate: 300,
		}, 3*time.Second)
		offerLoad(t, g, Mix{WriteRate: 5000}, time.Second)
		g.Stop()

		main := g.History().Score(history.Filter{})
		hot := g.History().Score(history.Filter{MatchKey: func(key history.Key) bool { return key == history.NewKey(1, 5000) }})
		expectNear(t, "read count", main.Counts[history.Reads], 36000)
		expectNear(t, "page count", main.Pages, 36000*0.9/24)
		expectNear(t, "write count", main.Counts[history.Acknowledged], 1500+900+5000)
		expectNear(t, "write count of one region", g.History().GetTotals("r1")[history.Writes], (1500+900+5000)/3.0)
		expectNear(t, "hot read count", hot.Counts[history.Reads], 3600)
		expectNear(t, "hot write count", hot.Counts[history.Writes], 900)
		expectNear(t, "crawler read count", getCounts(g, history.ClassCrawler)[history.Reads], 18000)
		expectNear(t, "churn read count", getCounts(g, history.ClassChurn)[history.Reads], 1200)
		expectNear(t, "churn write count", getCounts(g, history.ClassChurn)[history.Writes], 900)
		if fresh := main.Counts[history.Fresh]; fresh != main.Pages+hot.Counts[history.Reads] {
			t.Errorf("fresh count is %d, expected only the first key of each call", fresh)
		}
		g.History().Visit(history.Filter{Classes: []history.Class{history.ClassCrawler}}, func(o *history.Operation) {
			if o.Version != 0 {
				t.Fatalf("crawled key %v exists", o.Key)
			}
		})
		if report := checkHistory(g); !report.Holds() {
			t.Error(report)
		}
	})
}

func TestSeedDeterminesKeys(t *testing.T) {
	getKeyCounts := func(seed uint64) map[history.Key]int {
		counts := make(map[history.Key]int)
		synctest.Test(t, func(t *testing.T) {
			options := testOptions
			options.Seed = seed
			g := startGenerator(t, options, &fakeFleet{})
			time.Sleep(tickInterval / 2) // The mix changes between two ticks.
			offerLoad(t, g, Mix{ReadRate: 24000, WriteRate: 1000}, 100*time.Millisecond)
			g.Stop()
			g.History().Visit(history.Filter{}, func(o *history.Operation) { counts[o.Key]++ })
		})
		return counts
	}
	if first := getKeyCounts(1); !maps.Equal(first, getKeyCounts(1)) || maps.Equal(first, getKeyCounts(2)) {
		t.Error("expected equal keys for equal seeds only")
	}
}

func TestStalledWritesAreUnsentAndDoNotBlockReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := testOptions
		options.MaxInFlight = 10
		g := startGenerator(t, options, &fakeFleet{writeLatency: time.Minute})
		offerLoad(t, g, Mix{ReadRate: 2400, WriteRate: 1000}, time.Second)
		g.Stop()
		counts := g.History().GetTotals()
		expectNear(t, "offered write count", counts[history.Writes], 1000)
		if counts[history.Acknowledged] != 30 || counts.GetShare(history.Fresh) != 1 {
			t.Errorf("%d writes were sent and the fresh share is %v, expected 30 and 1", counts[history.Acknowledged], counts.GetShare(history.Fresh))
		}
	})
}

func TestRetriesAreBoundedAndNotOffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := &fakeFleet{}
		fleet.isRefusing.Store(true)
		g := startGenerator(t, testOptions, fleet)
		offerLoad(t, g, Mix{ReadRate: 2400, WriteRate: 100, MaxRetries: 2}, time.Second)
		offerLoad(t, g, Mix{MaxRetries: 2}, time.Second)
		g.Stop()
		offered, retried := getCounts(g, history.ClassMain), getCounts(g, history.ClassRetry)
		if offered[history.Refused] == 0 || offered[history.RefusedWrites] == 0 || retried != offered.Add(offered) {
			t.Errorf("retry counts are %v, expected twice the refused counts %v", retried, offered)
		}
		g.History().Visit(history.Filter{Classes: []history.Class{history.ClassRetry}}, func(o *history.Operation) {
			if o.Sent < max(o.Scheduled, 100*time.Millisecond) {
				t.Fatalf("retry %s ignores retry-after", g.History().FormatOperation(o))
			}
		})
	})
}

func TestReadBackFindsLostWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := &fakeFleet{writeLatency: time.Millisecond}
		g := startGenerator(t, testOptions, fleet)
		offerLoad(t, g, Mix{WriteRate: 2000}, time.Second)
		fleet.losesWrites.Store(true)
		time.Sleep(10 * time.Millisecond)
		g.Stop()
		time.Sleep(time.Millisecond)
		if report := checkHistory(g); !report.Holds() {
			t.Fatalf("before the read-back:\n%v", report)
		}

		fleet.isRefusing.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if result := g.ReadBack(ctx, 100); result.SampledKeys != 100 || result.ReadKeys != 0 {
			t.Errorf("refused read-back is %+v, expected 100 sampled keys and none read", result)
		}
		time.AfterFunc(time.Second, func() { fleet.isRefusing.Store(false) })
		if result := g.ReadBack(t.Context(), 0); result.WrittenKeys <= readBackBatchKeys || result.ReadKeys != result.WrittenKeys {
			t.Errorf("read-back is %+v, expected every written key read", result)
		}
		if report := checkHistory(g); report.Verdicts[checker.Durability].Holds() {
			t.Errorf("lost writes were not found:\n%v", report)
		}
	})
}

func TestValuesAreUniqueAndSized(t *testing.T) {
	g := startGenerator(t, testOptions, &fakeFleet{})
	offerLoad(t, g, Mix{LargeKeyShare: 0.25}, 0)
	sizeCounts, values := make(map[int]int64), make(map[string]bool)
	for item := range uint64(4000) {
		value := g.newValue(history.NewKey(1, item), 0)
		sizeCounts[len(value)]++
		values[string(value[:writeIDBytes])] = true
	}
	expectNear(t, "large value count", sizeCounts[defaultLargeValueBytes], 1000)
	if sizeCounts[16]+sizeCounts[defaultLargeValueBytes] != 4000 || len(values) != 4000 {
		t.Errorf("sizes are %v with %d distinct values, expected 4000 of 16 or %d bytes", sizeCounts, len(values), defaultLargeValueBytes)
	}
}

func TestMixValidation(t *testing.T) {
	for expected, mix := range map[string]Mix{
		"read_rate is -1":       {ReadRate: -1},
		"write_rate is NaN":     {WriteRate: math.NaN()},
		"hot_read_share is 1.5": {HotReadShare: 1.5},
		`hot_key: key is "x"`:   {HotKey: "x"},
	} {
		if err := mix.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate = %v, expected %q", err, expected)
		}
	}
}

// BenchmarkPeakLoad offers the heaviest scenario's load to a fake fleet with a
// write latency of 150 ms. Each iteration is one second.
func BenchmarkPeakLoad(b *testing.B) {
	options := testOptions
	options.Dataset.Items = 1_000_000
	fleet := &fakeFleet{readLatency: time.Millisecond, writeLatency: 150 * time.Millisecond}
	fleet.losesWrites.Store(true) // Storing them would measure the fake.
	g := startGenerator(b, options, fleet)
	for b.Loop() {
		offerLoad(b, g, Mix{ReadRate: 180_000, WriteRate: 145_000}, time.Second)
	}
	g.Stop()
	score := g.History().Score(history.Filter{})
	b.ReportMetric(float64(score.Counts[history.Fresh])/b.Elapsed().Seconds(), "fresh/s")
	b.ReportMetric(float64(score.Counts[history.Acknowledged])/b.Elapsed().Seconds(), "acknowledged/s")
	b.ReportMetric(100*score.GetShare(history.Fresh), "fresh-%")
	b.ReportMetric(score.P999.Seconds()*1000, "p99.9-ms")
	b.ReportMetric(score.MaxSendDelay.Seconds()*1000, "max-send-delay-ms")
}

func TestTurnoverDeletesEachNewKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGenerator(t, testOptions, &fakeFleet{})
		offerLoad(t, g, Mix{TurnoverRate: 1000}, time.Second)
		offerLoad(t, g, Mix{}, 2*time.Second)
		g.Stop()
		sentAt := map[history.Key][history.KindDelete + 1]time.Duration{}
		g.History().Visit(history.Filter{Classes: []history.Class{history.ClassChurn}}, func(o *history.Operation) {
			times := sentAt[o.Key]
			times[o.Kind] = o.Sent
			sentAt[o.Key] = times
		})
		expectNear(t, "key count", int64(len(sentAt)), 1000)
		for key, times := range sentAt {
			if lifetime := times[history.KindDelete] - times[history.KindSet]; lifetime.Round(10*time.Millisecond) != time.Second {
				t.Fatalf("%v was deleted %v after its set, expected 1s", key, lifetime)
			}
		}
	})
}

func TestSchedulersOfALargeLoadOfferItsRateAtDistinctTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := testOptions
		options.PlannedMix = Mix{WriteRate: 10 * maxSchedulerRate}
		g := startGenerator(t, options, &fakeFleet{})
		offerLoad(t, g, Mix{WriteRate: 6000}, time.Second)
		g.Stop()
		scheduledTimes := map[time.Duration]bool{}
		g.History().Visit(history.Filter{}, func(o *history.Operation) { scheduledTimes[o.Scheduled] = true })
		expectNear(t, "write count", g.History().GetTotals()[history.Writes], 6000)
		expectNear(t, "count of distinct times", int64(len(scheduledTimes)), 6000)
	})
}
