package cache

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	// unassignedHeartbeatCount is how many heartbeats show that the log has no map
	// of the node's region: a replica answers each with its map, if it has one.
	unassignedHeartbeatCount = 4
	// writeIntervalPerNode spaces each node's batches of writes, so that the origin
	// receives at most 8,000 per second from a fleet of any size.
	writeIntervalPerNode = 125 * time.Microsecond
)

// ErrNameTaken ends the error of a node whose name the map gives to another address.
var ErrNameTaken = errors.New("stop that node, or give this one a unique --name")

// membership is the node's view of the placement map.
type membership struct {
	mapLogID keyspace.LogID
	self     placement.NodeIndex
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

// Leave asks the controller to move this node's partitions to other nodes, and
// calls onLeft, in turns, while the map shows that it owns none.
func (n *Node) Leave(onLeft func()) { n.env.Do(func() { n.membership.onLeft = onLeft }) }

// getOwner returns the owner of a partition in region, or nil if that is this node or none.
func (n *Node) getOwner(region *placement.Region, id keyspace.Partition) *fill.Peer {
	return n.membership.owners.GetInRegion(region, id)
}

func (n *Node) sendHeartbeat() {
	m := &n.membership
	heartbeat := wire.Heartbeat{Member: n.options.Member, IsLeaving: m.onLeft != nil, IsStopping: n.isDraining, Lock: n.options.DirectoryLock}
	heartbeat.AliveEpoch, heartbeat.EarlierLeases = n.lease.GetAliveEpoch(n.log.GetID()), n.lease.SampleEarlierLeases(n.log.GetID())
	hasMap := m.region != nil && m.mapLogID == n.log.GetID()
	if hasMap {
		heartbeat.MapEpoch = n.GetPlacement().Epoch
		for index := range n.partitions {
			p := &n.partitions[index]
			canTakeOver := p.IsWarm || n.isWarming(p) && n.recipient.GetTransfer(p.ID).HasNoWarmDonor()
			if canTakeOver && p.GetState() == coverage.StateVisible && m.region.Successors[index] == m.self {
				heartbeat.WarmPartitions = append(heartbeat.WarmPartitions, p.ID)
			}
		}
	}
	n.log.SendHeartbeat(&heartbeat)
	if m.unansweredHeartbeatCount++; hasMap || !n.log.IsSourceSupplyingHeads() {
		m.unansweredHeartbeatCount = 0
	}
	// A node that has only failed to receive the map may own partitions in it.
	isUnassigned := m.unansweredHeartbeatCount > unassignedHeartbeatCount
	if m.onLeft != nil && (isUnassigned || hasMap && (m.self == placement.NoNode || !slices.Contains(m.region.Owners, m.self))) {
		m.onLeft()
	}
}

// confirmName revokes the former holders' leases, and asks a random witness while the log does not renew this node's.
func (n *Node) confirmName() {
	n.lease.SendRevocations()
	if !n.isStarted || !n.lease.NeedsConfirmation() {
		return
	}
	for _, index := range n.env.Random().Perm(len(n.membership.peers)) {
		if peer := n.membership.peers[index]; peer != nil && n.lease.QueryWitness(n.GetPlacement().Nodes[index].Member, peer.Link) {
			return
		}
	}
}

func (n *Node) handlePlacement(message *wire.Placement) {
	m, next := &n.membership, new(placement.Map)
	if err := wire.Decode(message.Map, next); err != nil {
		n.options.Logger.Error("a log replica sent a malformed placement map", "error", err)
		return
	}
	if next.PartitionCount != n.options.PartitionCount {
		n.options.OnFatal(fmt.Errorf("partition count is %d on this node and %d in the log", n.options.PartitionCount, next.PartitionCount))
		return
	}
	if next.Shard != n.options.Shard {
		n.options.OnFatal(fmt.Errorf("this node is configured for %v, and its log replicas serve %v", n.options.Shard, next.Shard))
		return
	}
	if m.region != nil && message.LogID == m.mapLogID && next.Epoch <= n.GetPlacement().Epoch {
		return
	}
	n.lease.ObserveMap(message.LogID, next)
	if !n.lease.IsHeld() && n.log.GetID() != 0 {
		n.log.QueryHead()
	}
	if conflict := n.checkName(next); conflict != nil {
		n.handleNameConflict(conflict)
		return
	}
	n.membership.nameConflict = nil
	region := next.FindRegion(n.options.Member.Region)
	if region == nil {
		return
	}
	m.mapLogID, m.region, m.self = message.LogID, region, next.FindNode(n.options.Member.Name)
	previous := n.placement.Swap(next)
	n.origin.SetMinBatchInterval(time.Duration(len(next.Nodes)) * writeIntervalPerNode)
	n.connectNodes(previous, next.Nodes)
	m.owners = routing.NewOwners(next, region.Name, m.peers)
	n.connectOtherOwners(next)
	n.followPlacement()
	if n.isDraining {
		n.sendHeartbeat() // With the epoch that lists the node as dead, it shortens the name's lease.
	}
}

// connectNodes keeps a link to every other node, so that failover needs no dial.
// In a large fleet most of them connect in the background, or when first needed.
func (n *Node) connectNodes(previous *placement.Map, nodes []placement.Node) {
	m := &n.membership
	previousPeers := m.peers
	unused := make(map[wire.Member]*fill.Peer, len(previousPeers))
	for index, p := range previousPeers {
		unused[previous.Nodes[index].Member] = p
	}
	m.peers = make([]*fill.Peer, len(nodes))
	for _, index := range listDialOrder(nodes, n.options.Member.Region, n.env.Random()) {
		node := nodes[index].Member
		// The map may list a dead node at this node's address.
		if m.peers[index] = unused[node]; m.peers[index] == nil && node.RPCAddr != n.options.Member.RPCAddr {
			m.peers[index] = n.connectPeer(rpc.Address{Region: node.Region, HostPort: node.RPCAddr})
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

// connectOtherOwners dials the live nodes that hold this node's partitions, which
// are its donors and answer its misses.
func (n *Node) connectOtherOwners(current *placement.Map) {
	for index := range n.partitions {
		if !n.membership.isAssigned(index) {
			continue
		}
		for _, region := range current.Regions {
			if owner := n.getOwner(&region, keyspace.Partition(index)); owner != nil && current.Nodes[region.Owners[index]].IsAlive {
				owner.Link.DialNow()
			}
		}
	}
}

// followPlacement follows the partitions of which this node is the owner or the
// successor, and drops the others. It restores each from the files that it had at its start.
func (n *Node) followPlacement() {
	m := &n.membership
	if m.region == nil || n.log.GetID() == 0 {
		return
	}
	isChanged, needsLoad, isServing := false, !m.hasFollowed, n.servesAnyPartition()
	for index := range n.partitions {
		p := &n.partitions[index]
		isAssigned := m.isAssigned(index)
		if isAssigned && p.GetState() == coverage.StateUnfollowed {
			state := coverage.StateVisible
			if n.snapshots.MayHaveUnusedFiles(p.ID) {
				state, needsLoad, p.RestoresWhileServing = coverage.StateLoading, true, isServing
			}
			n.followPartition(p, state)
			isChanged = true
		} else if !isAssigned && p.GetState() != coverage.StateUnfollowed {
			n.dropPartition(p)
			isChanged = true
		}
	}
	if isChanged && m.hasFollowed {
		n.subscribe()
	}
	if m.hasFollowed = true; needsLoad {
		n.snapshots.Load(diskHost{n}, n.startReplay)
		n.scheduleTick()
	}
}

// checkName returns an error if current gives this node's name to another address.
func (n *Node) checkName(current *placement.Map) error {
	own := n.options.Member
	index := current.FindNode(own.Name)
	if index == placement.NoNode || current.Nodes[index].RPCAddr == own.RPCAddr {
		return nil
	}
	holder := current.Nodes[index]
	return fmt.Errorf("the name %q belongs to the node at %s in region %s: %w", own.Name, holder.RPCAddr, holder.Region, ErrNameTaken)
}

// handleNameConflict stops a displaced node. One that has never had the name waits,
// because the holder may be its own earlier process.
func (n *Node) handleNameConflict(conflict error) {
	if n.membership.region != nil && n.lease.HasBeenListed() {
		n.options.OnFatal(conflict)
		return
	}
	if n.membership.nameConflict == nil {
		n.options.Logger.Warn("waiting for this node's name", "cause", conflict)
	}
	n.membership.nameConflict = conflict
}

func (n *Node) connectPeer(address rpc.Address) *fill.Peer {
	p, group := new(fill.Peer), n.membership.peerLinks
	if slices.Contains(n.options.Admissions, address) {
		group = rpc.NewLinkGroup(n.env) // The links of a group share one batch interval.
	}
	p.Link = group.NewLink(address, rpc.LinkCallbacks{
		OnMessage: func(message wire.Message) {
			switch message := message.(type) {
			case *wire.FetchReply:
				n.fills.HandleReply(message)
			case *wire.NameConfirmation:
				n.lease.HandleConfirmation(message)
			case *wire.TransferChunk:
				n.recipient.HandleChunk(message)
			}
		},
		ReceiveBudget: n.receiveBudget,
		OnDisconnect: func() {
			n.fills.AbandonFetches(p)
			n.recipient.AbandonRequests(p.Link)
		},
	})
	return p
}
