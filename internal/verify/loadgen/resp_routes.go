package loadgen

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

// The first two delays are the defaults of ioredis.
const (
	// reconnectDelay is multiplied by the number of the attempt.
	reconnectDelay = 50 * time.Millisecond
	// failoverDelay precedes a cluster client's resend, and follows each refresh of its slot map.
	failoverDelay = 100 * time.Millisecond
	// pingInterval is how often a failover client probes a node that is down.
	pingInterval = 20 * time.Millisecond
)

// respRoutes is how one kind of respClient selects a node. It is safe for concurrent use.
type respRoutes interface {
	// discoverNodes runs first, and returns the nodes to connect to in advance.
	discoverNodes() ([]history.NodeID, error)
	selectNode(key history.Key) history.NodeID
	// handleFailure follows the end of any connection to node. It does not block.
	handleFailure(node history.NodeID)
	getResendDelay(resendCount int) time.Duration
}

func (c *respClient) newRoutes(kind history.ClientKind, index int) respRoutes {
	switch kind {
	case history.ClientCluster:
		return &clusterRoutes{client: c}
	case history.ClientFailover:
		return &failoverRoutes{client: c, isDown: make([]atomic.Bool, c.history.NodeCount()+1)}
	case history.ClientSidecar:
		sidecars := c.listSidecars()
		return &standaloneRoutes{nodes: []history.NodeID{sidecars[index%len(sidecars)]}}
	default:
		routes := &standaloneRoutes{nodes: c.listEntryNodes(c.name)}
		routes.current.Store(int64(index % len(routes.nodes)))
		return routes
	}
}

// standaloneRoutes uses one host name that resolves to all the entry nodes of its region.
// It stays on one of them until a connection fails.
type standaloneRoutes struct {
	nodes []history.NodeID
	// current is an index into nodes.
	current atomic.Int64
}

func (r *standaloneRoutes) discoverNodes() ([]history.NodeID, error) {
	return []history.NodeID{r.selectNode(0)}, nil
}

func (r *standaloneRoutes) selectNode(history.Key) history.NodeID { return r.nodes[r.current.Load()] }

func (r *standaloneRoutes) handleFailure(node history.NodeID) {
	if count := int64(len(r.nodes)); count > 1 {
		failed := int64(slices.Index(r.nodes, node))
		r.current.CompareAndSwap(failed, (failed+1+rand.N(count-1))%count)
	}
}

func (*standaloneRoutes) getResendDelay(resendCount int) time.Duration {
	return time.Duration(resendCount) * reconnectDelay
}

// clusterRoutes sends a command to the node that has its first key's slot, and
// refreshes the slot map only after a connection fails.
type clusterRoutes struct {
	client       *respClient
	slots        atomic.Pointer[slotMap]
	isRefreshing atomic.Bool
}

func (r *clusterRoutes) discoverNodes() ([]history.NodeID, error) {
	slots, err := r.client.fetchSlots(r.client.name)
	if err == nil {
		r.slots.Store(&slots)
	}
	return slots.listNodes(), err
}

func (r *clusterRoutes) selectNode(key history.Key) history.NodeID {
	return r.slots.Load().findNode(key)
}

func (r *clusterRoutes) handleFailure(history.NodeID) {
	if r.isRefreshing.Swap(true) {
		return
	}
	r.client.goroutines.Go(func() {
		_, _ = r.discoverNodes() // The next failure repeats it.
		_ = clock.Sleep(r.client.lifetime, failoverDelay)
		r.isRefreshing.Store(false)
	})
}

func (*clusterRoutes) getResendDelay(int) time.Duration { return failoverDelay }

// failoverRoutes is an application with a cluster client for each region. It uses the next
// region for a node that is down, and returns as soon as that node answers a PING.
type failoverRoutes struct {
	client *respClient
	// slotMaps starts with that of the client's region.
	slotMaps []slotMap
	// isDown is indexed by NodeID.
	isDown []atomic.Bool
}

func (r *failoverRoutes) discoverNodes() (nodes []history.NodeID, err error) {
	regions := r.client.history.Regions()
	for distance := range regions {
		slots, err := r.client.fetchSlots(regions[(int(r.client.id)+distance)%len(regions)])
		if err != nil {
			return nil, err
		}
		r.slotMaps, nodes = append(r.slotMaps, slots), append(nodes, slots.listNodes()...)
	}
	return nodes, nil
}

func (r *failoverRoutes) selectNode(key history.Key) history.NodeID {
	for _, slots := range r.slotMaps {
		if node := slots.findNode(key); !r.isDown[node].Load() {
			return node
		}
	}
	return r.slotMaps[0].findNode(key)
}

func (r *failoverRoutes) handleFailure(node history.NodeID) {
	if r.isDown[node].Swap(true) {
		return
	}
	r.client.goroutines.Go(func() {
		for clock.Sleep(r.client.lifetime, pingInterval) == nil {
			if r.client.ping(connectionKey{node: node}) == nil {
				r.isDown[node].Store(false)
				return
			}
		}
	})
}

func (*failoverRoutes) getResendDelay(resendCount int) time.Duration {
	return time.Duration(resendCount-1) * reconnectDelay
}

// slotMap holds consecutive slot ranges that cover all slots.
type slotMap []slotRange

type slotRange struct {
	last keyspace.Slot
	node history.NodeID
}

func (m slotMap) findNode(key history.Key) history.NodeID {
	var buffer [32]byte
	slot := keyspace.GetSlot(key.Append(buffer[:0]))
	return m[sort.Search(len(m), func(index int) bool { return m[index].last >= slot })].node
}

func (m slotMap) listNodes() (nodes []history.NodeID) {
	for _, slots := range m {
		nodes = append(nodes, slots.node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// fetchSlots asks the entry nodes of a region for CLUSTER SLOTS, in random order, until one answers.
func (c *respClient) fetchSlots(regionName string) (slots slotMap, err error) {
	nodes := c.listEntryNodes(regionName)
	for _, index := range rand.Perm(len(nodes)) {
		err = c.runQuery(connectionKey{node: nodes[index]}, func(reader *replyReader) (err error) {
			slots, err = reader.readSlots(c.nodesByAddress)
			return err
		}, "CLUSTER", "SLOTS")
		if err == nil {
			return slots, nil
		}
	}
	return nil, fmt.Errorf("CLUSTER SLOTS in region %s: %w", regionName, err)
}
