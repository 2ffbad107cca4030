package loadgen

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

const (
	// MaxPartCount bounds Part.Count, so that parts have distinct write and connection IDs.
	MaxPartCount = 1 << 8
	// The history of a part keeps one key in sampleDivisor, and all keys of the
	// sampledHottestItems hottest items.
	sampleDivisor       = 80
	sampledHottestItems = 3
	// maxSeedCount bounds the nodes that a part's client asks for the placement map.
	maxSeedCount = 4
)

// Part makes a Generator one of several that share a load, usually on different
// machines. It has clients in one region, offers 1/Count of each rate, checks the
// bytes of every reply, and keeps the operations of only a sample of the keys. All
// parts sample the same keys.
type Part struct {
	Index, Count int
	Region       string
	// Start is the instant from which the history counts. It is the same for all
	// parts of a run, and at least a second later for the next run on the fleet.
	Start time.Time
	// Filters select the operations of each history.Tally.
	Filters []history.Filter
	// SampledKeys are sampled in addition.
	SampledKeys []history.Key
}

func (p *Part) validate(nodes []history.Node) error {
	if p.Index < 0 || p.Index >= p.Count || p.Count > MaxPartCount {
		return fmt.Errorf("part index is %d of %d, expected from 0 and below a count of at most %d", p.Index, p.Count, MaxPartCount)
	}
	if !slices.ContainsFunc(nodes, func(node history.Node) bool { return node.Region == p.Region }) {
		return fmt.Errorf("region of part %d is %q, expected the region of a cache node", p.Index, p.Region)
	}
	return nil
}

// startPart creates the sampled history.
func (g *Generator) startPart(part *Part) {
	var hottestItems []uint64
	for rank := range min(sampledHottestItems, g.sampler.itemCount) {
		hottestItems = append(hottestItems, g.GetItem(rank+1))
	}
	g.history = history.NewSampled(g.options.Nodes, history.Sampling{Start: part.Start, Filters: part.Filters, IsSampled: func(key history.Key) bool {
		return (getSampleOrder(key)>>32)%sampleDivisor == 0 || slices.Contains(hottestItems, key.Item()) || slices.Contains(part.SampledKeys, key)
	}})
	g.lastWriteID.Store(uint64(part.Start.Unix())<<40 | uint64(part.Index)<<32)
	g.lastConnection.Store(uint64(part.Index) << 24)
}

// getLoadShare returns the share of each rate that one region's clients offer.
func (g *Generator) getLoadShare() float64 {
	if part := g.options.Part; part != nil {
		return 1 / float64(part.Count)
	}
	return 1 / float64(len(g.regions))
}

// WriteMarker writes a key that no load uses, outside the history, and returns its
// version. An origin that draws all versions from one counter, as the simulated
// one does, has given every earlier write a lower version.
func (g *Generator) WriteMarker(ctx context.Context) (keyspace.Version, error) {
	result, err := g.regions[0].client.Set(ctx, "verify:marker", nil)
	return keyspace.Version(result.Version), err
}
