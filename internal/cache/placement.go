package cache

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/format/wire"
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

// Leave asks the controller to move this node's partitions to other nodes, and
// calls onLeft, in turns, while the map shows that it owns none.
func (n *Node) Leave(onLeft func()) { n.env.Do(func() { n.membership.onLeft = onLeft }) }

func (n *Node) sendHeartbeat() {
	m := n.membership
	heartbeat := wire.Heartbeat{Member: n.options.Member, IsLeaving: m.onLeft != nil, IsStopping: n.isDraining, Lock: n.options.DirectoryLock}
	heartbeat.AliveEpoch, heartbeat.EarlierLeases = n.lease.GetAliveEpoch(n.log.GetID()), n.lease.SampleEarlierLeases(n.log.GetID())
	hasMap := m.hasMapOf(n.log.GetID())
	if hasMap {
		heartbeat.MapEpoch = n.GetPlacement().Epoch
		for index := range n.partitions.byID {
			p := &n.partitions.byID[index]
			canTakeOver := p.IsWarm || n.partitions.isWarming(p) && n.warmer.recipient.GetTransfer(p.ID).HasNoWarmDonor()
			if canTakeOver && p.GetState() == coverage.StateVisible && m.region.Successors[index] == m.self {
				heartbeat.WarmPartitions = append(heartbeat.WarmPartitions, p.ID)
			}
		}
	}
	if n.log.IsSourceConnected() {
		n.acceptClients()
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

func (n *Node) handlePlacement(message *wire.Placement) {
	m, next := n.membership, new(placement.Map)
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
	if m.hasMapOf(message.LogID) && next.Epoch <= n.GetPlacement().Epoch {
		return
	}
	n.lease.ObserveMap(message.LogID, next)
	if !n.lease.IsHeld() && n.log.GetID() != 0 {
		n.log.QueryHead()
	}
	if conflict := m.checkName(next); conflict != nil {
		m.handleNameConflict(conflict)
		return
	}
	m.nameConflict = nil
	region := next.FindRegion(n.options.Member.Region)
	if region == nil {
		return
	}
	m.mapLogID, m.region, m.self = message.LogID, region, next.FindNode(n.options.Member.Name)
	previous := m.placement.Swap(next)
	n.writes.origin.SetMinBatchInterval(time.Duration(len(next.Nodes)) * writeIntervalPerNode)
	m.connectNodes(previous, next.Nodes)
	m.owners = routing.NewOwners(next, region.Name, m.peers)
	n.warmer.dialDonors()
	n.followPlacement()
	if n.isDraining {
		n.sendHeartbeat() // With the epoch that lists the node as dead, it shortens the name's lease.
	}
}

// followPlacement follows the partitions of which this node is the owner or the
// successor, and drops the others. It restores each from the files that it had at its start.
func (n *Node) followPlacement() {
	m := n.membership
	if m.region == nil || n.log.GetID() == 0 {
		return
	}
	isChanged, needsLoad, isServing := false, !m.hasFollowed, n.restorer.servesAnyPartition()
	for index := range n.partitions.byID {
		p := &n.partitions.byID[index]
		isAssigned := m.isAssigned(index)
		if isAssigned && p.GetState() == coverage.StateUnfollowed {
			state := coverage.StateVisible
			if n.snapshots.MayHaveUnusedFiles(p.ID) {
				state, needsLoad, p.RestoresWhileServing = coverage.StateLoading, true, isServing
			}
			n.partitions.followPartition(p, state)
			isChanged = true
		} else if !isAssigned && p.GetState() != coverage.StateUnfollowed {
			n.partitions.dropPartition(p)
			isChanged = true
		}
	}
	n.adoptPartitions()
	if isChanged && m.hasFollowed {
		n.partitions.subscribe()
	}
	if m.hasFollowed = true; needsLoad {
		n.snapshots.Load(n.restorer, n.startReplay)
		n.scheduleTick()
	}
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
				n.warmer.recipient.HandleChunk(message)
			}
		},
		ReceiveLimit: n.receiveLimit,
		OnDisconnect: func() {
			n.fills.AbandonFetches(p)
			n.warmer.recipient.AbandonRequests(p.Link)
		},
	})
	return p
}

// startReplay subscribes the loaded partitions from their snapshots' offsets.
func (n *Node) startReplay() {
	// Partitions that were gained during the load keep their position.
	for index := range n.partitions.byID {
		if p := &n.partitions.byID[index]; p.IsSubscribed() {
			p.Start = p.GetApplied()
		}
	}
	n.log.ResetThrough()
	for index := range n.partitions.byID {
		if p := &n.partitions.byID[index]; p.GetState() == coverage.StateLoading {
			p.SetState(coverage.StateReplaying)
			p.RestoreThrough, p.HiddenUntil = p.Floor, p.Floor
		}
	}
	n.partitions.subscribe()
	n.updateReadiness()
	n.snapshots.Start()
}
