package loadgen

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/verify/history"
)

// burstPipelineLength is short enough for a node to run a whole pipeline concurrently.
const burstPipelineLength = 100

// Burst reads key count times at once, spread over every node of its shard in the generator's
// regions. It waits for the replies, and records them as history.ClassBurst. It uses
// RESP connections that it opens in advance, because a Go client would merge the reads.
func (g *Generator) Burst(ctx context.Context, key history.Key, count int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := g.listBurstNodes(key)
	connectionCount := min(count, (count/(burstPipelineLength*len(nodes))+1)*len(nodes))
	var readers sync.WaitGroup
	var scheduled time.Duration
	release := make(chan struct{})
	var dials sync.WaitGroup
	dials.Add(connectionCount)
	for connection := range connectionCount {
		node := nodes[connection%len(nodes)]
		readers.Go(func() {
			session, err := g.OpenSession(ctx, node.Name)
			dials.Done()
			<-release
			var operations []history.Operation
			for index := connection; index < count; index += connectionCount {
				operations = append(operations, g.findRegion(node.Region).newOperation(history.ClassBurst, history.KindGet, key, scheduled))
			}
			if err != nil {
				g.recordUnsent(operations)
				return
			}
			defer session.Close() // This records the reads that timed out.
			_, _ = session.sendOperations(operations, nil).Wait(ctx)
		})
	}
	dials.Wait()
	scheduled = g.history.Now()
	defer time.AfterFunc(g.options.Timeout, cancel).Stop()
	close(release)
	readers.Wait()
}

// OfferClientBurst makes the clients of the main load read key count times at once, as
// history.ClassBurst. Each region offers its share of count. The reads are scheduled for
// at, which must have passed. It does not wait for the replies, and must precede Stop.
func (g *Generator) OfferClientBurst(key history.Key, count int, at time.Time) {
	inFlight := new(atomic.Int64)
	regionCount := int(math.Ceil(float64(count) * g.getLoadShare()))
	for _, r := range g.regions {
		read := r.newOperation(history.ClassBurst, history.KindGet, key, at.Sub(g.history.Start()))
		for index, through := range r.clients {
			for remaining := (regionCount + index) / len(r.clients); remaining > 0; remaining -= burstPipelineLength {
				r.offerCall(through.newCall(read, min(remaining, burstPipelineLength)), inFlight)
			}
		}
	}
}

func (g *Generator) listBurstNodes(key history.Key) (nodes []history.Node) {
	for _, node := range g.options.Nodes {
		if g.findRegion(node.Region) != nil && node.ServesKey(key) && g.options.Part.canReach(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
