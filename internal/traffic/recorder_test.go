package traffic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/status"
)

var (
	hit     = frontend.Result{Status: frontend.StatusOK, Exists: true}
	absence = frontend.Result{Status: frontend.StatusOK, Source: frontend.SourceOrigin}
	refusal = frontend.Result{Status: frontend.StatusRefused}
)

func TestLowRatesAreExact(t *testing.T) {
	t.Parallel()
	r := NewRecorder([]string{"stock"})
	price := []byte("price:1")
	r.RecordHits([][]byte{price, price, price, []byte("unanswered:1")}, []frontend.Result{hit, {}, hit})
	for _, result := range []frontend.Result{
		absence, refusal, {Status: frontend.StatusOK, Source: frontend.SourcePeer}, {Status: frontend.StatusOK, IsStale: true}, {Status: frontend.StatusInvalid},
	} {
		r.RecordRead(price, &result)
	}
	r.RecordRead([]byte("stock:1"), &refusal)
	r.RecordUnparsedRefusals(7)
	r.Rotate(Window)
	counts := r.CountByFamily()
	if len(counts) != 3 || counts["price"] != (status.Reads{Local: 2, Peer: 1, Origin: 1, Stale: 1, Refused: 1}) ||
		counts["stock"] != (status.Reads{Refused: 1}) || counts[status.OtherFamilies] != (status.Reads{Refused: 7}) {
		t.Errorf("counts = %+v, expected each read once", counts)
	}
	if hot := r.GetHotKeys(); len(hot) != 1 || string(hot[0].Key) != "price:1" || hot[0].ReadsPerSecond != 3 || hot[0].MissesPerSecond != 0.5 || hot[0].RefusalsPerSecond != 0.5 {
		t.Errorf("hot keys = %+v, expected price:1 with 3 reads, 0.5 misses and 0.5 refusals a second", hot)
	}
	if r.Rotate(Window); len(r.GetHotKeys()) != 0 {
		t.Errorf("hot keys after an idle window = %+v, expected none", r.GetHotKeys())
	}
}

func TestLabelsAreBoundedAndComeOnlyFromValues(t *testing.T) {
	t.Parallel()
	r := NewRecorder(nil)
	r.RecordRead([]byte("absent:1"), &absence)
	r.RecordRead([]byte("refused:1"), &refusal)
	for _, key := range []string{"", "nocolon", ":other:1", "a@example.com:cart", "\xff:1", strings.Repeat("f", 65) + ":1"} {
		r.RecordRead([]byte(key), &hit)
	}
	if counts := r.CountByFamily(); len(counts) != 1 || counts[status.OtherFamilies].CountAll() != 8 {
		t.Errorf("counts = %+v, expected 8 reads of other families", counts)
	}
	for index := range 1000 {
		r.RecordRead(fmt.Appendf(nil, "f%d:1", index), &hit)
	}
	if count, expected := testutil.CollectAndCount(r, "lodestar_family_reads_total"), (maxFamilyCount+1)*int(outcomeCount); count != expected {
		t.Errorf("series count = %d, expected %d", count, expected)
	}
}

// Each page has the same family at each index, to which a fixed stride would be blind.
func TestHighRatesAreEstimatedFromFewSamples(t *testing.T) {
	t.Parallel()
	const goroutineCount, pageCount, pageKeyCount, refusalCount = 4, 20_000, 8, 100
	r := NewRecorder([]string{"price"})
	readPages := func() {
		keys, results := make([][]byte, pageKeyCount), make([]frontend.Result, pageKeyCount)
		for range pageCount {
			for index := range keys {
				keys[index], results[index] = fmt.Appendf(keys[index][:0], "catalog:%d", rand.Uint32()), hit
			}
			keys[0], keys[1] = append(keys[0][:0], "price:hot"...), fmt.Appendf(keys[1][:0], "price:%d", rand.IntN(2))
			r.RecordHits(keys, results)
		}
	}
	const readCount = goroutineCount * pageCount * pageKeyCount
	for window := range 2 {
		var group sync.WaitGroup
		for range goroutineCount {
			group.Go(readPages)
		}
		for range refusalCount {
			r.RecordRead([]byte("price:refused"), &refusal)
		}
		group.Wait()
		// The first window starts with an interval of 1.
		if sampleCount, limit := r.windowSamples[outcomeLocal], uint64(4-3*window)*windowSampleCount; sampleCount > limit {
			t.Errorf("window %d has %d samples, expected at most %d", window, sampleCount, limit)
		}
		r.Rotate(Window)
	}
	expectEstimate := func(name string, estimate, expected float64) {
		if math.Abs(estimate/expected-1) > 0.35 { // That is over 6 standard deviations.
			t.Errorf("%s = %.0f, expected about %.0f", name, estimate, expected)
		}
	}
	counts, hot := r.CountByFamily(), r.GetHotKeys()
	expectEstimate("hits of price", float64(counts["price"].Local), 2*readCount/4)
	expectEstimate("hits of catalog", float64(counts["catalog"].Local), 2*readCount*3/4)
	if counts["price"].Refused != 2*refusalCount {
		t.Errorf("refusals = %d, expected exactly %d", counts["price"].Refused, 2*refusalCount)
	}
	if len(hot) < 3 || string(hot[0].Key) != "price:hot" || !strings.HasPrefix(string(hot[len(hot)-1].Key), "price:") {
		t.Fatalf("hot keys = %+v, expected price:hot first, and no key that was read once", hot)
	}
	expectEstimate("rate of the hottest key", hot[0].ReadsPerSecond, readCount/pageKeyCount/Window.Seconds())
}

func TestSamplesAllocateNothing(t *testing.T) {
	r, keys, results := NewRecorder(nil), [][]byte{[]byte("price:1")}, []frontend.Result{hit}
	if count := testing.AllocsPerRun(100, func() { r.RecordHits(keys, results) }); count != 0 {
		t.Errorf("allocations = %v, expected 0", count)
	}
}

func BenchmarkRecordHits(b *testing.B) {
	for _, keyCount := range []int{1, 24, 96} {
		b.Run(fmt.Sprint(keyCount, " keys"), func(b *testing.B) {
			r, keys, results := NewRecorder(nil), make([][]byte, keyCount), make([]frontend.Result, keyCount)
			for index := range keys {
				keys[index], results[index] = fmt.Appendf(nil, "price:{%d}", index), hit
			}
			for b.Loop() {
				r.RecordHits(keys, results)
			}
		})
	}
}
