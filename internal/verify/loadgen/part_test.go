package loadgen

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/client"
	"example.com/lodestar/internal/verify/history"
)

func newPartOptions(index int, filters ...history.Filter) Options {
	options := testOptions
	options.Dataset.Items = 1_000_000
	options.Part = &Part{Index: index, Regions: []string{"r0", "r1", "r1", "r2"}, Start: time.Now()}
	options.Sample, options.TallyFilters = new(Sample), filters
	return options
}

func TestPartTalliesAllAndKeepsASample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGenerator(t, newPartOptions(2, history.Filter{From: time.Now(), Regions: []string{"r1"}}), &fakeFleet{readLatency: 7 * time.Millisecond})
		offerLoad(t, g, Mix{ReadRate: 600_000, WriteRate: 6000}, 2*time.Second)
		g.Stop()
		score := g.History().GetTallies()[0].GetScore()
		if reads := score.Counts[history.Reads]; math.Abs(float64(reads)-200_000) > 8000 || score.Counts != g.History().GetTotals() || score.Pages*24 != reads {
			t.Fatalf("tally has %v in %d pages, expected about 200,000 reads and the totals %v", score.Counts, score.Pages, g.History().GetTotals())
		}
		if score.PageP50 < 7*time.Millisecond || score.PageP99 > 9*time.Millisecond {
			t.Errorf("page latencies = %v and %v, expected 7 to 9 ms", score.PageP50, score.PageP99)
		}
		if check := g.GetReplyCheck(); check != (ReplyCheck{CheckedCount: score.Counts[history.Reads]}) {
			t.Errorf("reply check = %+v, expected %d right replies", check, score.Counts[history.Reads])
		}
		keptCounts := map[history.Key]int{}
		g.History().Visit(history.Filter{}, func(operation *history.Operation) { keptCounts[operation.Key]++ })
		// About 95,000 distinct keys are drawn, and the hottest has a 46th of the operations.
		if hottest := keptCounts[history.NewKey(0, g.GetItem(1))]; len(keptCounts) < 950 || len(keptCounts) > 1500 || hottest < 4000 {
			t.Errorf("the sample has %d keys and %d operations of the hottest, expected about 1,200 and 4,400", len(keptCounts), hottest)
		}
	})
}

func TestPartFindsWrongBytes(t *testing.T) {
	key, otherKey := history.NewKey(0, 0), history.NewKey(0, 1)
	written := appendWrittenValue(nil, key, 5, 32)
	base, _ := testOptions.Dataset.AppendValue(nil, key.Append(nil))
	for name, test := range map[string]struct {
		result  client.Result
		isWrong bool
	}{
		"base value":            {client.Result{Version: 1, Value: base, Exists: true}, false},
		"written value":         {client.Result{Version: 9, Value: written, Exists: true}, false},
		"write at version 1":    {client.Result{Version: 1, Value: written, Exists: true}, true},
		"base value at a write": {client.Result{Version: 9, Value: base, Exists: true}, true},
		"another key's write":   {client.Result{Version: 9, Value: appendWrittenValue(nil, otherKey, 5, 32), Exists: true}, true},
		"truncated":             {client.Result{Version: 9, Value: written[:24], Exists: true}, true},
		"truncated to its ID":   {client.Result{Version: 9, Value: written[:8], Exists: true}, true},
		"absent at version 0":   {client.Result{}, true},
		"absent with no delete": {client.Result{Version: 9}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			fleet := new(fakeFleet)
			fleet.entries.Store(key.String(), test.result)
			g := startGenerator(t, newPartOptions(0), fleet)
			offerLoad(t, g, Mix{ReadRate: 400, HotReadShare: 1}, time.Second)
			g.Stop()
			check := g.GetReplyCheck()
			if check.CheckedCount == 0 || (check.WrongCount == check.CheckedCount) != test.isWrong || (check.FirstWrong != "") != test.isWrong {
				t.Errorf("%s: reply check = %+v, expected wrong = %v", name, check, test.isWrong)
			}
		})
	}
}

func TestPartsWriteDistinctValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := startGenerator(t, newPartOptions(0), new(fakeFleet)), startGenerator(t, newPartOptions(1), new(fakeFleet))
		if value := first.newValue(0, 0); string(value) == string(second.newValue(0, 0)) {
			t.Fatalf("two parts wrote the value %x", value)
		}
	})
}
