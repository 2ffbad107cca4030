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
)

// Sample makes a Generator check each answer's bytes as it
// arrives, and keep the operations of only some keys. Generators with equal options keep the same keys.
type Sample struct {
	// Keys are kept in addition.
	Keys []history.Key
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
	g.history = history.NewSampled(g.options.Nodes, history.Sampling{Start: start, Filters: g.options.TallyFilters, IsSampled: func(key history.Key) bool {
		return (getSampleOrder(key)>>32)%sampleDivisor == 0 || slices.Contains(hottestItems, key.Item()) || slices.Contains(sample.Keys, key)
	}})
}
