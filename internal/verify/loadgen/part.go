package loadgen

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

// MaxPartCount bounds the generators of a load, so that parts have distinct write and connection IDs.
const MaxPartCount = 1 << 8

// Part makes a Generator one of several that share a load, usually on different
// machines. Each region gets an equal share of the load, and its generators divide that
// and its clients evenly.
type Part struct {
	// Regions holds the region of every generator, and Index selects this one.
	Regions []string
	Index   int
	// Host is this generator's machine. It reaches only the sidecars whose Addr names that host, over loopback.
	Host string
	// Start is the instant from which the history counts. It is the same for all
	// parts of a run, and at least a second later for the next run on the fleet.
	Start time.Time
}

func (p *Part) validate(nodes []history.Node) error {
	if p.Index < 0 || p.Index >= len(p.Regions) || len(p.Regions) > MaxPartCount {
		return fmt.Errorf("part index is %d of %d, expected from 0 and below a count of at most %d", p.Index, len(p.Regions), MaxPartCount)
	}
	generatorRegions := slices.Compact(slices.Sorted(slices.Values(p.Regions)))
	if nodeRegions := slices.Sorted(slices.Values(history.New(nodes).Regions())); !slices.Equal(generatorRegions, nodeRegions) {
		return fmt.Errorf("the generators are in the regions %v, expected those of the nodes, %v", generatorRegions, nodeRegions)
	}
	return nil
}

// canReach is false for the sidecar of another machine. p may be nil.
func (p *Part) canReach(node history.Node) bool {
	host, _, _ := net.SplitHostPort(node.Addr)
	return p == nil || !node.IsSidecar || host == p.Host
}

// locateInRegion returns the index of p among the generators of its region, and their count. p may be nil.
func (p *Part) locateInRegion() (index, generatorCount int) {
	if p == nil {
		return 0, 1
	}
	for other, region := range p.Regions {
		if other == p.Index {
			index = generatorCount
		}
		if region == p.Regions[p.Index] {
			generatorCount++
		}
	}
	return index, generatorCount
}

// getLoadShare returns the share of each rate that one of the generator's regions offers.
func (g *Generator) getLoadShare() float64 {
	_, generatorCount := g.options.Part.locateInRegion()
	return 1 / float64(len(g.history.Regions())*generatorCount)
}

// WriteMarkers writes a key that no load uses to each shard, outside the history, and returns the
// versions by shard. An origin that draws all versions from one counter, as the simulated
// one does, has given every earlier write a lower version.
func (g *Generator) WriteMarkers(ctx context.Context) ([]keyspace.Version, error) {
	shardCount := history.CountShards(g.options.Nodes)
	versions := make([]keyspace.Version, shardCount)
	var group errgroup.Group
	for shard := range versions {
		key := "verify:marker"
		for suffix := 0; shardCount.LocateKey([]byte(key)) != shard; suffix++ {
			key = fmt.Sprint("verify:marker-", suffix)
		}
		group.Go(func() error {
			result, err := g.regions[0].crawler.client.Set(ctx, key, nil)
			versions[shard] = keyspace.Version(result.Version)
			return err
		})
	}
	return versions, group.Wait()
}
