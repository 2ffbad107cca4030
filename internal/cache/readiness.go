package cache

import (
	"errors"
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/network/rpc"
)

// maxAcceptDelay bounds the time for which a node without a log keeps its client port closed.
const maxAcceptDelay = 3 * time.Second

// The reasons for which a node is not ready.
var (
	errDraining    = errors.New("the node is shutting down")
	errNoHead      = errors.New("no log replica has supplied a recent head")
	errNoProgress  = errors.New("the log is reachable but supplies no head: the origin or its database is down, or the log has no leader")
	errNoPlacement = errors.New("this region has no placement yet")
	errConnecting  = errors.New("the node is connecting to its peers")
	errRestoring   = errors.New("the node is restoring its snapshot")
)

// CheckReady returns why the node is not ready, or nil. It runs in a turn.
func (n *Node) CheckReady() error {
	switch {
	case n.isDraining:
		return errDraining
	case n.membership.nameConflict != nil:
		return n.membership.nameConflict
	case n.isDatabaseSilent():
		return errNoProgress
	case !n.log.HasRecentHead():
		return errNoHead
	case n.membership.region == nil:
		return errNoPlacement
	case n.lease.Check() != nil:
		return n.lease.Check()
	case !n.isStarted:
		return errConnecting
	case n.restorer.isAwaitingRestore():
		return errRestoring
	default:
		return nil
	}
}

// updateReadiness starts the node when it can, and publishes its readiness.
func (n *Node) updateReadiness() {
	if !n.isStarted && n.membership.hasFollowed && n.lease.IsHeld() && !n.hasStartingLink() {
		n.isStarted = true
		n.startEarlyRequests()
	}
	err := n.CheckReady()
	if err == nil && !n.isReady.Load() {
		n.warmer.publishWarmingPartitions() // Clients would otherwise take a node that is cold for warm.
	}
	if isReady := err == nil; n.isReady.Swap(isReady) != isReady {
		n.options.Logger.Info("readiness changed", "is_ready", isReady, "cause", err)
	}
}

func (n *Node) hasStartingLink() bool {
	isStarting := n.writes.origin.GetState() == rpc.LinkStarting
	for _, peers := range [][]*fill.Peer{n.admissions, n.membership.peers} {
		for _, p := range peers {
			isStarting = isStarting || p != nil && p.Link.GetState() == rpc.LinkStarting
		}
	}
	return isStarting
}

// acceptClients opens the client port. That precedes the first heartbeat, after which the other nodes'
// slot maps send clients here. Until the node has a log, its clients are better off with a refused connection.
func (n *Node) acceptClients() {
	if open := n.options.OpenClientPort; open != nil {
		n.options.OpenClientPort = nil
		open()
	}
}

// isDatabaseSilent reports whether heads are missing although most log replicas answer
// pings, in a log whose heads also need the progress of the origin's database.
func (n *Node) isDatabaseSilent() bool {
	return !n.log.HasRecentHead() && n.log.GetID().NeedsProgress() && n.log.IsQuorumReachable()
}

// CheckServing is CheckReady for load balancers. A silent database affects every node
// alike, so a node stays in rotation for as long as it can give marked-stale replies.
func (n *Node) CheckServing() error {
	err := n.CheckReady()
	if errors.Is(err, errNoProgress) && n.isStarted && n.lease.CanAnswerAnyFamilyStale() {
		return nil
	}
	return err
}
