package history

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"time"
)

// Filter selects operations. The zero Filter selects all of ClassMain.
type Filter struct {
	// From and To bound the scheduled time: From <= scheduled < To. A zero time
	// is no bound.
	From, To time.Time
	// Regions are the clients' regions. Empty means all.
	Regions []string
	// Nodes are the nodes that replied. Empty means any. An operation that no node answered
	// is selected if its client is in the region of one of them, because it may have been theirs.
	Nodes []string
	// Clients are the kinds of client. Empty means all.
	Clients []ClientKind
	// Classes are the traffic classes. Empty means ClassMain.
	Classes []Class
	// MatchKey selects keys. It is called concurrently. Nil means all.
	MatchKey func(Key) bool
}

// selector is a Filter, resolved against one History.
type selector struct {
	from, to time.Duration
	// regions, nodes and classes are indexed by RegionID, NodeID and Class.
	regions, nodes []bool
	classes        [len(ClassNames)]bool
	clients        [len(ClientKindNames)]bool
	// regionsOfNodes is indexed by RegionID.
	regionsOfNodes []bool
	matchKey       func(Key) bool
}

func (h *History) newSelector(filter Filter) *selector {
	s := &selector{to: math.MaxInt64, matchKey: filter.MatchKey, nodes: []bool{len(filter.Nodes) == 0}}
	if !filter.From.IsZero() {
		s.from = filter.From.Sub(h.start)
	}
	if !filter.To.IsZero() {
		s.to = filter.To.Sub(h.start)
	}
	for _, region := range h.regions {
		s.regions = append(s.regions, len(filter.Regions) == 0 || slices.Contains(filter.Regions, region))
	}
	for _, node := range h.nodes {
		s.nodes = append(s.nodes, len(filter.Nodes) == 0 || slices.Contains(filter.Nodes, node.Name))
	}
	s.regionsOfNodes = make([]bool, len(h.regions))
	for _, name := range filter.Nodes {
		s.regionsOfNodes[h.nodeRegions[h.GetNodeID(name)]] = true
	}
	for kind := range s.clients {
		s.clients[kind] = len(filter.Clients) == 0 || slices.Contains(filter.Clients, ClientKind(kind))
	}
	s.classes[ClassMain] = len(filter.Classes) == 0
	for _, class := range filter.Classes {
		s.classes[class] = true
	}
	return s
}

// countMatches returns how many operations of run, which differ only by key, are selected.
func (s *selector) countMatches(run []Operation) (count int64) {
	o := &run[0]
	isSelected := o.Scheduled >= s.from && o.Scheduled < s.to && s.classes[o.Class] && s.regions[o.Region] &&
		s.clients[o.Client] && (s.nodes[o.Node] || o.Node == NoNode && s.regionsOfNodes[o.Region])
	if !isSelected {
		return 0
	}
	if s.matchKey == nil {
		return int64(len(run))
	}
	for index := range run {
		if s.matchKey(run[index].Key) {
			count++
		}
	}
	return count
}

// Visit calls visit for each operation that filter selects, in no particular order.
func (h *History) Visit(filter Filter, visit func(*Operation)) {
	selector := h.newSelector(filter)
	for _, chunk := range h.GetChunks() {
		for index := range chunk {
			if selector.countMatches(chunk[index:index+1]) > 0 {
				visit(&chunk[index])
			}
		}
	}
}

// ScanChunks divides chunks among one goroutine per core, each with its own zero
// State, and returns the states.
func ScanChunks[State any](chunks [][]Operation, scan func(state *State, chunk []Operation)) []*State {
	states := make([]*State, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range states {
		states[worker] = new(State)
		workers.Go(func() {
			for index := worker; index < len(chunks); index += len(states) {
				scan(states[worker], chunks[index])
			}
		})
	}
	workers.Wait()
	return states
}
