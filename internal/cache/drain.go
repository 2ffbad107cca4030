package cache

import (
	"time"

	"example.com/lodestar/internal/placement"
)

const (
	// announcementTimeout bounds the wait for the map that shows the node as stopped.
	announcementTimeout = 2 * time.Second
	// finalSnapshotTimeout bounds the wait for the last snapshot. A partition that
	// it does not reach keeps its earlier file.
	finalSnapshotTimeout = 3 * time.Second
)

// BeginDrain makes clients move away while the node still answers: it reports
// that it is not ready, and has the controller map its slots to other nodes. It
// keeps its partitions, and saves them for its restart.
func (n *Node) BeginDrain() {
	n.isDraining, n.drainStartedAt = true, n.env.Now()
	n.lease.BeginDrain()
	n.updateReadiness()
	n.sendHeartbeat()
	// Before that, a round would remove every file as unfollowed.
	if n.membership.hasFollowed {
		n.snapshots.RequestRound()
	}
}

// IsDrained reports whether the client connections should close now.
func (n *Node) IsDrained() bool {
	m, elapsed := n.membership, n.env.Now().Sub(n.drainStartedAt)
	isListedAlive := m.region != nil && m.self != placement.NoNode && n.GetPlacement().Nodes[m.self].IsAlive
	isAnnouncing := isListedAlive && n.log.IsSourceSupplyingHeads() && elapsed < announcementTimeout
	return !isAnnouncing && (!n.snapshots.IsWriting() || elapsed >= finalSnapshotTimeout)
}

// SetLeaving is Leave, or cancels it if onLeft is nil. It runs in a turn.
func (n *Node) SetLeaving(onLeft func()) error {
	if n.isDraining && onLeft == nil {
		return errDraining
	}
	n.options.Logger.Info("the operator changed the node's membership", "is_leaving", onLeft != nil)
	n.membership.onLeft = onLeft
	return nil
}
