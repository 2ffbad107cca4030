package cache

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

// ErrNameTaken ends the error of a node whose name the map gives to another address.
var ErrNameTaken = errors.New("stop that node, or give this one a unique --name")

// membership is the node's view of the placement map, and its links to the other nodes. It implements fill.Topology.
type membership struct {
	*services
	placement atomic.Pointer[placement.Map]
	// connectPeer opens a link whose messages the node handles.
	connectPeer func(rpc.Address) *fill.Peer
	mapLogID    keyspace.LogID
	self        placement.NodeIndex
	// region is nil until a map assigns this node's region.
	region *placement.Region
	// peers is indexed like the map's nodes. The elements with this node's address are nil.
	peers  []*fill.Peer
	owners routing.Owners[fill.Peer]
	// peerLinks holds the links to the other nodes.
	peerLinks *rpc.LinkGroup
	// hasFollowed is set once the node has acted on a head and a map together.
	hasFollowed bool
	// unansweredHeartbeatCount counts the consecutive heartbeats that went to a
	// replica that supplies heads, while the node had no map of the current log.
	unansweredHeartbeatCount int
	// nameConflict is set while the node waits for its name, which the map gives to another address.
	nameConflict error
	// onLeft is set while the node is leaving.
	onLeft func()
}

// GetPlacement returns the latest map that assigns this node's region, or nil. It may run outside the turns.
func (m *membership) GetPlacement() *placement.Map { return m.placement.Load() }

// hasMapOf reports whether the node's map is from the given log. After a change of log, it serves by the former one's until its region is assigned.
func (m *membership) hasMapOf(logID keyspace.LogID) bool {
	return m.region != nil && m.mapLogID == logID
}

// getOwner returns the owner of a partition in region, or nil if that is this node or none.
func (m *membership) getOwner(region *placement.Region, id keyspace.Partition) *fill.Peer {
	return m.owners.GetInRegion(region, id)
}

// confirmName revokes the former holders' leases, and asks a random witness while the log does not renew this node's.
func (m *membership) confirmName() {
	m.lease.SendRevocations()
	if !m.isStarted || !m.lease.NeedsConfirmation() {
		return
	}
	for _, index := range m.env.Random().Perm(len(m.peers)) {
		if peer := m.peers[index]; peer != nil && m.lease.QueryWitness(m.GetPlacement().Nodes[index].Member, peer.Link) {
			return
		}
	}
}

// connectNodes keeps a link to every other node, so that failover needs no dial.
// In a large fleet most of them connect in the background, or when first needed.
func (m *membership) connectNodes(previous *placement.Map, nodes []placement.Node) {
	previousPeers := m.peers
	unused := make(map[wire.Member]*fill.Peer, len(previousPeers))
	for index, p := range previousPeers {
		unused[previous.Nodes[index].Member] = p
	}
	m.peers = make([]*fill.Peer, len(nodes))
	for _, index := range listDialOrder(nodes, m.options.Member.Region, m.env.Random()) {
		node := nodes[index].Member
		// The map may list a dead node at this node's address.
		if m.peers[index] = unused[node]; m.peers[index] == nil && node.RPCAddr != m.options.Member.RPCAddr {
			m.peers[index] = m.connectPeer(rpc.Address{Region: node.Region, HostPort: node.RPCAddr})
		}
		delete(unused, node)
	}
	for index, p := range previousPeers {
		if unused[previous.Nodes[index].Member] != nil {
			p.Link.Close()
		}
	}
}

// listDialOrder returns the indexes of nodes, first those of ownRegion, to which reads
// are forwarded. The order is otherwise random: nodes that start together would
// else all dial the same node at the same time, and their handshakes would stall it.
func listDialOrder(nodes []placement.Node, ownRegion string, random *rand.Rand) []int {
	var local, remote []int
	for _, index := range random.Perm(len(nodes)) {
		if nodes[index].Region == ownRegion {
			local = append(local, index)
		} else {
			remote = append(remote, index)
		}
	}
	return append(local, remote...)
}

// isAssigned reports whether this node is the owner or the successor of the partition at index.
func (m *membership) isAssigned(index int) bool {
	return m.self != placement.NoNode && (m.region.Owners[index] == m.self || m.region.Successors[index] == m.self)
}

// listOtherOwners yields the other nodes that own partition. The one in this region is the first.
// The other regions take turns at following it, so that they donate equally.
func (m *membership) listOtherOwners(partition keyspace.Partition) iter.Seq2[*placement.Region, *fill.Peer] {
	return func(yield func(*placement.Region, *fill.Peer) bool) {
		regions := m.GetPlacement().Regions
		ownIndex := slices.IndexFunc(regions, func(region placement.Region) bool { return region.Name == m.region.Name })
		for offset := range regions {
			if offset > 0 {
				offset = 1 + (int(partition)+offset-1)%(len(regions)-1)
			}
			region := &regions[(ownIndex+offset)%len(regions)]
			if owner := m.getOwner(region, partition); owner != nil && !yield(region, owner) {
				return
			}
		}
	}
}

// checkName returns an error if current gives this node's name to another address.
func (m *membership) checkName(current *placement.Map) error {
	own := m.options.Member
	index := current.FindNode(own.Name)
	if index == placement.NoNode || current.Nodes[index].RPCAddr == own.RPCAddr {
		return nil
	}
	holder := current.Nodes[index]
	return fmt.Errorf("the name %q belongs to the node at %s in region %s: %w", own.Name, holder.RPCAddr, holder.Region, ErrNameTaken)
}

// handleNameConflict stops a displaced node. One that has never had the name waits,
// because the holder may be its own earlier process.
func (m *membership) handleNameConflict(conflict error) {
	if m.region != nil && m.lease.HasBeenListed() {
		m.options.OnFatal(conflict)
		return
	}
	if m.nameConflict == nil {
		m.options.Logger.Warn("waiting for this node's name", "cause", conflict)
	}
	m.nameConflict = conflict
}

func (m *membership) countOwnedPartitions() (ownedCount int) {
	if m.region != nil && m.self != placement.NoNode {
		for _, owner := range m.region.Owners {
			if owner == m.self {
				ownedCount++
			}
		}
	}
	return ownedCount
}

func (m *membership) hasOtherLiveOwner(id keyspace.Partition) bool {
	current := m.GetPlacement()
	return slices.ContainsFunc(current.Regions, func(region placement.Region) bool {
		return m.getOwner(&region, id) != nil && current.Nodes[region.Owners[id]].IsAlive
	})
}

func (m *membership) GetPeerName(p *fill.Peer) string {
	return m.GetPlacement().Nodes[slices.Index(m.peers, p)].Name
}

func (m *membership) SelectRelay(spread uint64, isUsable func(*fill.Peer) bool) (remote *fill.Peer) {
	peers := m.peers
	for offset := range peers {
		switch p := peers[(spread+uint64(offset))%uint64(len(peers))]; {
		case !isUsable(p):
		case p.Link.GetAddress().Region == m.options.Member.Region:
			return p
		case remote == nil:
			remote = p
		}
	}
	return remote
}

// listPeerLinks yields the node's own region first. Each node starts at its own index, which spreads the pings.
func (m *membership) listPeerLinks(yield func(*rpc.Link) bool) {
	peers := m.peers
	for _, isSameRegion := range []bool{true, false} {
		for offset := range peers {
			p := peers[(int(m.self)+offset)%len(peers)]
			if p != nil && (p.Link.GetAddress().Region == m.options.Member.Region) == isSameRegion && !yield(p.Link) {
				return
			}
		}
	}
}
