package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/history"
)

const (
	scaleRegionCount = 3
	scaleReadRate    = 2000
	// MaxScaleNodes bounds the node count of RunScale. Memory grows with its square.
	MaxScaleNodes      = 2000
	scalePhaseDuration = 5 * time.Second
	// backgroundDialRate is the dials per second with which a node connects to the nodes that it does not yet need.
	backgroundDialRate = 20
)

// ScaleReport describes the control traffic of one large fleet.
type ScaleReport struct {
	*Result
	NodeCount int
	// ReadyAfter is the time from the start until every role was ready.
	ReadyAfter time.Duration
	// SettledAfter is the time from the start of the churn to the end of its phase or last handover.
	SettledAfter time.Duration
	// MapBytes is the size of the encoded placement map.
	MapBytes int
	// MinOwned and MaxOwned bound the partitions that one node owns.
	MinOwned, MaxOwned int
	// The phases run in this order, and only Load has clients. In Outage a region's
	// nodes are dead, and in Restart they return empty. In Churn one node fails for
	// good and another joins.
	Idle, Outage, Restart, Churn, Load ScalePhase
}

// ScalePhase is the traffic of one phase, in the whole fleet.
type ScalePhase struct {
	// Traffic is indexed by message type.
	Traffic   []Traffic
	DialCount int
	MapCount  uint64
}

// RunScale starts a fleet of at least nodeCount cache nodes in three regions with
// the reference fleet's partition count, measures its traffic, and checks it
// as Run does. A rate per node that is out of bounds is a violation.
func RunScale(seed uint64, nodeCount int) (*ScaleReport, error) {
	if nodeCount < 2*scaleRegionCount || nodeCount > MaxScaleNodes {
		return nil, fmt.Errorf("node count is %d, expected %d to %d", nodeCount, 2*scaleRegionCount, MaxScaleNodes)
	}
	c := config{
		Regions: scaleRegionCount, NodesPerRegion: (nodeCount + scaleRegionCount - 1) / scaleRegionCount, SpareNodes: 1,
		Replicas: 3, Admissions: 2, Partitions: 4096,
		Dataset: dataset.Dataset{Items: 10_000, PriceBytes: 32, StockBytes: 16, CatalogBytes: 256}, HotItems: 4, Preload: -1,
		Budget: 40_000, InlineLimit: 4096, OriginLatency: time.Millisecond, FailureGrace: time.Second,
		Memory: planMemory(), TransferRate: 64 << 20, RequestTimeout: time.Second, MaxStale: 10 * time.Minute,
		RegionDelay: 25 * time.Millisecond, Jitter: 200 * time.Microsecond, DiskLatency: time.Millisecond,
		ReadRate: scaleReadRate, WriteRate: 200, FaultDuration: scalePhaseDuration,
	}
	c.Memory.StoreBytes = 16 << 20
	report := &ScaleReport{NodeCount: c.Regions * c.NodesPerRegion}
	report.Result = newSimulation(seed, c, nil).execute(report.measureFleet)
	return report, nil
}

func (r *ScaleReport) measureFleet(s *simulation) {
	s.world.Run(pollInterval)
	if !s.recovery.awaitStage("roles are not ready", 0, s.recovery.listUnreadyRoles) {
		return
	}
	r.ReadyAfter = s.world.GetElapsed()
	if !s.recovery.awaitStage("nodes are cold", time.Minute, s.recovery.listColdNodes) {
		return
	}
	s.world.Run(scalePhaseDuration + time.Duration(r.NodeCount)*time.Second/backgroundDialRate) // every link connects and becomes idle
	observed := s.fleet.caches[0].process.node
	layout := observed.GetPlacement()
	ownedCounts := make([]int, len(layout.Nodes))
	for _, region := range layout.Regions {
		for _, owner := range region.Owners {
			ownedCounts[owner]++
		}
	}
	r.MapBytes, r.MinOwned, r.MaxOwned = len(wire.Append(nil, layout)), slices.Min(ownedCounts), slices.Max(ownedCounts)

	runPhase := func() ScalePhase {
		traffic, dialCount, epoch := s.network.traffic, s.world.DialCount, observed.GetPlacement().Epoch
		s.world.Run(scalePhaseDuration)
		for index, total := range s.network.traffic {
			traffic[index] = Traffic{total.MessageType, total.Messages - traffic[index].Messages, total.ByteCount - traffic[index].ByteCount}
		}
		return ScalePhase{Traffic: traffic[:], DialCount: s.world.DialCount - dialCount, MapCount: observed.GetPlacement().Epoch - epoch}
	}
	r.Idle = runPhase()
	for _, m := range s.fleet.caches[:r.NodeCount] {
		if m.address.Region == s.fleet.caches[1].address.Region {
			s.faults.injectEmptyDisk(fault{target: m, duration: scalePhaseDuration + time.Millisecond})
		}
	}
	r.Outage, r.Restart = runPhase(), runPhase()
	s.faultsEndAt = s.world.GetElapsed() + 2*scalePhaseDuration
	s.faults.recordFault("join", s.faults.injectJoin(fault{}))
	s.faults.recordFault("permanent failure", s.faults.injectPermanentFailure(fault{target: s.fleet.caches[1]}))
	churnStartedAt := s.world.GetElapsed()
	r.Churn = runPhase()
	// The maps of a handover that outlasts the churn would be attributed to the load.
	if !s.recovery.awaitStage("partitions are moving", 0, s.listMovingRegions) {
		return
	}
	r.SettledAfter = s.world.GetElapsed() - churnStartedAt
	s.clients.startLoad()
	r.Load = runPhase()
	s.world.Run(s.RequestTimeout) // checkRates counts the reads that have finished
	r.checkRates(s)

	// The history must also cover changes of the map. This phase is not reported.
	s.faultsEndAt = s.world.GetElapsed() + scalePhaseDuration
	s.clients.startLoad()
	s.faults.recordFault("join", s.faults.injectJoin(fault{}))
	s.faults.recordFault("permanent failure", s.faults.injectPermanentFailure(fault{target: s.fleet.caches[2]}))
	if runPhase().MapCount == 0 {
		s.addViolation("maps during churn under load = 0, expected at least 1")
	}
}

// listMovingRegions lists each running node's regions in which a partition has a successor.
func (s *simulation) listMovingRegions() (problems []string) {
	for _, m := range filter(s.fleet.caches, (*machine).isRunning) {
		for _, region := range m.process.node.GetPlacement().Regions {
			if slices.ContainsFunc(region.Successors, func(successor placement.NodeIndex) bool { return successor != placement.NoNode }) {
				problems = append(problems, fmt.Sprintf("%v has a map with a successor in region %s", m, region.Name))
			}
		}
	}
	return problems
}

// getRate returns count per node and second.
func (r *ScaleReport) getRate(count int64) float64 {
	return float64(count) / scalePhaseDuration.Seconds() / float64(r.NodeCount)
}

func (r *ScaleReport) checkRates(s *simulation) {
	getIdleRate := func(message wire.Message) float64 { return r.getRate(r.Idle.Traffic[message.Type()].Messages) }
	nodeCount := float64(r.NodeCount)
	// A node pings its log replica once a second, and its idle links in turn. The log replicas and the origin ping each other.
	maxPingRate := 2.5 + max(min(nodeCount/4, 16), nodeCount/10+1) + 400/nodeCount
	// Beside a burst and the background dials, a node that starts or gets a map dials the live owners of its partitions.
	ownersPerRegion := min(float64(r.MaxOwned), nodeCount/scaleRegionCount)
	maxDialRate := backgroundDialRate + (20+2*ownersPerRegion)/scalePhaseDuration.Seconds()
	// A STRICT read adds at most one head query, and so does a MINVERSION read that memory cannot answer.
	strictCount := len(filter(s.recorder.finished, func(o history.Operation) bool { return o.Kind == history.KindStrictGet || o.MinVersion != 0 }))
	for _, bound := range []struct {
		name                   string
		rate, minRate, maxRate float64
	}{
		{"idle heartbeats", getIdleRate(&wire.Heartbeat{}), 3.95, 4.05},
		{"idle head queries", getIdleRate(&wire.HeadQuery{}), 9.95, 10.05},
		{"head queries under load", r.getRate(r.Load.Traffic[new(wire.HeadQuery).Type()].Messages), 10, 10.05 + r.getRate(int64(strictCount))},
		{"heartbeats under load", r.getRate(r.Load.Traffic[new(wire.Heartbeat).Type()].Messages), 3.95, 4.05},
		{"idle head replies", getIdleRate(&wire.HeadReply{}), 9.95, 10.05},
		{"idle pings", getIdleRate(&wire.Ping{}), nodeCount / 11, maxPingRate},
		{"idle placement maps", getIdleRate(&wire.Placement{}), 0, 0},
		{"idle dials", r.getRate(int64(r.Idle.DialCount)), 0, 0},
		{"dials in the outage", r.getRate(int64(r.Outage.DialCount)), 1, maxDialRate * (scaleRegionCount - 1) / scaleRegionCount},
		{"dials in the restart", r.getRate(int64(r.Restart.DialCount)), 0.5, maxDialRate},
		{"placement maps in the outage", r.getRate(r.Outage.Traffic[new(wire.Placement).Type()].Messages), 0.1, 0.3},
		{"placement maps in the restart", r.getRate(r.Restart.Traffic[new(wire.Placement).Type()].Messages), 0.2, 0.7},
	} {
		if bound.rate < bound.minRate || bound.rate > bound.maxRate {
			s.addViolation(fmt.Sprintf("%s per node and second = %.2f, expected %.2f to %.2f", bound.name, bound.rate, bound.minRate, bound.maxRate))
		}
	}
}

// String returns the figures, followed by the checks' result.
func (r *ScaleReport) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d cache nodes: ready after %v, %d to %d partitions per node, map of %d bytes, %d maps during churn\n",
		r.NodeCount, r.ReadyAfter, r.MinOwned, r.MaxOwned, r.MapBytes, r.Churn.MapCount)
	fmt.Fprintf(&text, "%-20s %10s %10s %10s %10s %10s\n", "per node and second", "idle", "outage", "restart", "churn", "load")
	writeRow := func(name string, getCount func(*ScalePhase) int64) {
		row, total := fmt.Sprintf("%-20s", name), int64(0)
		for _, phase := range []*ScalePhase{&r.Idle, &r.Outage, &r.Restart, &r.Churn, &r.Load} {
			row, total = row+fmt.Sprintf(" %10.2f", r.getRate(getCount(phase))), total+getCount(phase)
		}
		if total > 0 {
			text.WriteString(row + "\n")
		}
	}
	writeRow("dials", func(phase *ScalePhase) int64 { return int64(phase.DialCount) })
	for index, traffic := range r.Load.Traffic {
		writeRow(traffic.MessageType, func(phase *ScalePhase) int64 { return phase.Traffic[index].Messages })
	}
	return text.String() + r.Result.String()
}
