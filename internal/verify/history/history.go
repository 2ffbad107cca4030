// Package history records what clients sent and received, and scores it.
// It knows nothing of a fleet's inner state.
package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/keyspace"
)

const (
	shardCount = 32
	// chunkCapacity is the number of operations per allocation.
	chunkCapacity = 4096
)

// Node is a cache node, a gateway or a sidecar, as clients know it.
type Node struct {
	Name, Region string
	// Addr is the host and port of the node's RESP listener.
	Addr                 string
	IsGateway, IsSidecar bool
	// Shard holds the keys that the node serves. The zero value, which a gateway has, holds all.
	Shard keyspace.Shard
}

// ServesKey reports whether key is in the node's shard.
func (n Node) ServesKey(key Key) bool {
	return key.LocateShard(n.Shard.GetCount()) == n.Shard.GetIndex()
}

// CountShards returns the shard count of the fleet that has these nodes.
func CountShards(nodes []Node) keyspace.ShardCount {
	count := keyspace.ShardCount(1)
	for _, node := range nodes {
		count = max(count, node.Shard.GetCount())
	}
	return count
}

// History is an append-only set of operations. It is safe for concurrent use.
type History struct {
	start   time.Time
	nodes   []Node
	regions []string
	nodeIDs map[string]NodeID
	// nodeRegions is indexed by NodeID.
	nodeRegions []RegionID
	shards      [shardCount]shard
	// isSampled and selectors are set by NewSampled.
	isSampled func(*Operation) bool
	selectors []*selector
}

type shard struct {
	mutex  sync.Mutex
	chunks [][]Operation
	// totals counts ClassMain, by RegionID.
	totals []Counts
	// tallies is parallel to History.selectors.
	tallies []Tally
	// runs is scratch memory of Append.
	runs [][]Operation
}

// New returns an empty history of a fleet with these nodes, starting now.
func New(nodes []Node) *History {
	h := &History{
		start:       time.Now(),
		nodes:       slices.Clone(nodes),
		nodeIDs:     make(map[string]NodeID),
		nodeRegions: make([]RegionID, len(nodes)+1),
	}
	for index, node := range nodes {
		if !slices.Contains(h.regions, node.Region) {
			h.regions = append(h.regions, node.Region)
		}
		h.nodeIDs[node.Name] = NodeID(index + 1)
		h.nodeRegions[index+1] = RegionID(slices.Index(h.regions, node.Region))
	}
	for index := range h.shards {
		h.shards[index].totals = make([]Counts, len(h.regions))
	}
	return h
}

// Start returns the instant that operations' times count from.
func (h *History) Start() time.Time { return h.start }

// Now returns the time since Start.
func (h *History) Now() time.Duration { return time.Since(h.start) }

// Regions returns the region names, indexed by RegionID.
func (h *History) Regions() []string { return h.regions }

// NodeCount returns the number of nodes, which is the highest NodeID.
func (h *History) NodeCount() int { return len(h.nodes) }

// GetNodeID returns the ID of the node with this name, or NoNode.
func (h *History) GetNodeID(name string) NodeID { return h.nodeIDs[name] }

// GetNode returns the node with this name, which must exist.
func (h *History) GetNode(name string) Node { return h.nodes[h.nodeIDs[name]-1] }

// Append records finished operations. The keys of a page are appended in one call.
func (h *History) Append(operations ...Operation) {
	s := &h.shards[rand.N(shardCount)]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := len(s.chunks) - 1
	if last < 0 || len(s.chunks[last])+len(operations) > cap(s.chunks[last]) {
		s.chunks = append(s.chunks, make([]Operation, 0, max(chunkCapacity, len(operations))))
		last++
	}
	for index := range operations {
		operation := &operations[index]
		if h.isSampled == nil || h.isSampled(operation) {
			s.chunks[last] = append(s.chunks[last], *operation)
		}
	}
	s.runs = appendRuns(s.runs[:0], operations)
	for _, run := range s.runs {
		if first := &run[0]; first.Class == ClassMain {
			h.countOperation(&s.totals[first.Region], first, int64(len(run)))
		}
	}
	for index, selector := range h.selectors {
		s.tallies[index].addRuns(h, selector, s.runs)
	}
}

// GetChunks returns the operations recorded so far, in no particular order.
// The caller must not modify them.
func (h *History) GetChunks() [][]Operation {
	var chunks [][]Operation
	for index := range h.shards {
		s := &h.shards[index]
		s.mutex.Lock()
		chunks = append(chunks, s.chunks...)
		s.mutex.Unlock()
	}
	return chunks
}

// GetTotals counts the finished ClassMain operations of the clients in these
// regions, or in all if none is named. It does not scan the history: for live
// progress, call it each second and subtract the previous result.
func (h *History) GetTotals(regions ...string) Counts {
	var totals Counts
	for index := range h.shards {
		s := &h.shards[index]
		s.mutex.Lock()
		for region, name := range h.regions {
			if len(regions) == 0 || slices.Contains(regions, name) {
				totals = totals.Add(s.totals[region])
			}
		}
		s.mutex.Unlock()
	}
	return totals
}

// FormatOperation describes an operation on one line.
func (h *History) FormatOperation(o *Operation) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.6fs-%.6fs %v %v", o.Sent.Seconds(), o.Received.Seconds(), o.Kind, o.Key)
	if o.MinVersion != 0 {
		fmt.Fprintf(&text, " min-version=%d", o.MinVersion)
	}
	fmt.Fprintf(&text, " -> %v", o.Outcome)
	if o.HasVersion() {
		fmt.Fprintf(&text, " version=%d", o.Version)
	}
	switch {
	case o.Digest != Absent:
		fmt.Fprintf(&text, " digest=%016x", uint64(o.Digest))
	case o.HasVersion():
		text.WriteString(" absent")
	}
	if o.Source != SourceNone {
		fmt.Fprintf(&text, " source=%v", o.Source)
	}
	if o.Node != NoNode {
		fmt.Fprintf(&text, " node=%s", h.nodes[o.Node-1].Name)
	}
	if o.Connection != 0 {
		fmt.Fprintf(&text, " connection=%d position=%d", o.Connection, o.Position)
	}
	fmt.Fprintf(&text, " client=%s class=%v", h.regions[o.Region], o.Class)
	if o.Client != ClientNone {
		fmt.Fprintf(&text, " kind=%v", o.Client)
	}
	return text.String()
}
