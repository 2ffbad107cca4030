package loadgen

import (
	"slices"
	"time"

	"example.com/lodestar/internal/verify/history"
)

// A sampled history keeps one key in sampleDivisor, and all keys of the sampledHottestItems hottest items.
const (
	sampleDivisor       = 80
	sampledHottestItems = 3
	// In a run of more than maxWhollySampledReads, the hottest items' pages are kept only in the first part of each
	// hotSamplePeriod, because one machine checks a key. Consecutive reads stay together, so their order is still checked.
	maxWhollySampledReads = 200e6
	hotSamplePeriod       = 230 * time.Millisecond
)

// Sample makes a Generator check each answer's bytes as it
// arrives, and keep the operations of only some keys. Generators with equal options keep the same keys.
type Sample struct {
	// Keys are kept in addition.
	Keys []history.Key
	// PlannedReadCount is the number of key reads that all generators will offer, or 0 if that is unknown.
	PlannedReadCount float64
}

// newSelector returns a function for history.Sampling.IsSampled.
func (s *Sample) newSelector(hottestItems []uint64) func(*history.Operation) bool {
	keptInterval := time.Duration(float64(hotSamplePeriod) * maxWhollySampledReads / max(s.PlannedReadCount, maxWhollySampledReads))
	return func(o *history.Operation) bool {
		if slices.Contains(hottestItems, o.Key.Item()) {
			return o.PageIndex == 0 || o.Scheduled%hotSamplePeriod < keptInterval
		}
		return (getSampleOrder(o.Key)>>32)%sampleDivisor == 0 || slices.Contains(s.Keys, o.Key)
	}
}

func (g *Generator) createHistory() {
	sample, start := g.options.Sample, time.Now()
	if part := g.options.Part; part != nil {
		start = part.Start
		g.lastWriteID.Store(uint64(part.Start.Unix())<<40 | uint64(part.Index)<<32)
		g.lastConnection.Store(uint64(part.Index) << 24)
	}
	if sample == nil {
		g.history = history.NewSampled(g.options.Nodes, history.Sampling{Start: start, Filters: g.options.TallyFilters})
		return
	}
	var hottestItems []uint64
	for rank := range min(sampledHottestItems, g.sampler.itemCount) {
		hottestItems = append(hottestItems, g.GetItem(rank+1))
	}
	g.history = history.NewSampled(g.options.Nodes, history.Sampling{Start: start, Filters: g.options.TallyFilters, IsSampled: sample.newSelector(hottestItems)})
}
