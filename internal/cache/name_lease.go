package cache

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

const (
	reasonNameExpired = "the node has not reached the log for too long to answer under its name"
	reasonNameInUse   = frontend.ReasonNameInUse

	// notYetExclusive is past every instant, with room for adding a duration.
	notYetExclusive clock.Instant = math.MaxInt64 / 2
)

var (
	errNameUnconfirmed = errors.New("the log has not confirmed this node's name")
	errNameInUse       = errors.New(reasonNameInUse)
)

// nameLease keeps two processes from answering under one name (I5). A replica
// sends its map before a head, so a head shows that the node still had its name
// when it sent the query. The node answers only for a lease from then, and a node
// that takes over a name waits until the lease of the former holder has ended.
type nameLease struct {
	// The latest map, which may not assign this node's region, and what it says of this node.
	mapLogID          keyspace.LogID
	mapEpoch          uint64
	isListed, isAlive bool
	handoverEpoch     uint64
	// conflict is set while the node waits for its name, which the map gives to another address.
	conflict error

	// listedAt and aliveAt are the latest instants as of which the map listed this node, and as alive.
	listedAt, aliveAt clock.Instant

	// The remaining fields are clock.Instant values that the hit path reads. hitsEndAt
	// is the end of the lease, or clock.Never once the node has learned anything later.
	hitsEndAt atomic.Int64
	// No other process has answered under the name since exclusiveAt or, for the
	// families that allow marked-stale replies, since staleExclusiveAt, which is no earlier.
	exclusiveAt, staleExclusiveAt atomic.Int64
}

func (l *nameLease) reset() {
	l.listedAt, l.aliveAt = clock.Never, clock.Never
	l.hitsEndAt.Store(int64(clock.Never))
}

// checkName returns an error if current gives this node's name to another address.
func (n *Node) checkName(current *placement.Map) error {
	own := n.options.Member
	index := current.FindNode(own.Name)
	if index == placement.NoNode || current.Nodes[index].RPCAddr == own.RPCAddr {
		return nil
	}
	holder := current.Nodes[index]
	return fmt.Errorf("the name %q belongs to the node at %s in region %s: stop that node, or give this one a unique --name", own.Name, holder.RPCAddr, holder.Region)
}

// handleNameConflict stops a displaced node. One that has not started waits,
// because the holder may be its own earlier process.
func (n *Node) handleNameConflict(conflict error) {
	if n.membership.region != nil {
		n.options.OnFatal(conflict)
		return
	}
	if n.name.conflict == nil {
		n.options.Logger.Warn("waiting for this node's name", "cause", conflict)
	}
	n.name.conflict = conflict
}

// observeName records what next says of this node's name, unless a later map is known.
func (n *Node) observeName(logID keyspace.LogID, next *placement.Map) {
	l, own, now := &n.name, n.options.Member, n.env.Now()
	if logID == l.mapLogID && next.Epoch <= l.mapEpoch {
		return
	}
	hasKeptName := l.isListed && logID == l.mapLogID && next.Epoch == l.mapEpoch+1
	index := next.FindNode(own.Name)
	l.mapLogID, l.mapEpoch = logID, next.Epoch
	l.isListed = index != placement.NoNode && next.Nodes[index].RPCAddr == own.RPCAddr
	if l.isAlive = l.isListed && next.Nodes[index].IsAlive; !l.isListed {
		return
	}
	switch epoch := next.FindHandover(own); {
	case epoch != 0 && epoch != l.handoverEpoch:
		n.options.Logger.Warn("this node's name was in use at another address; refusing requests until that lease has ended, which takes up to max_stale for the families that have one")
		l.handoverEpoch = epoch
		l.staleExclusiveAt.Store(int64(notYetExclusive))
		l.exclusiveAt.Store(int64(now.Add(placement.AddClockDrift(placement.NameLease))))
	case epoch == 0 && (l.handoverEpoch != 0 || !n.hasNameLease() && !hasKeptName):
		// Without a lease, the maps that the node has missed may hold a whole handover.
		exclusiveAt := int64(now.Add(-placement.FormerHolderMargin))
		l.handoverEpoch = 0
		l.exclusiveAt.Store(exclusiveAt)
		l.staleExclusiveAt.Store(exclusiveAt)
	}
	if !n.hasNameLease() && n.log.id != 0 {
		n.queryHead()
	}
}

// renewName extends the lease with the source's reply to a head query.
func (n *Node) renewName(queryID freshness.QueryID, sentAt clock.Instant) {
	l, firstQueryID := &n.name, n.log.source.firstLeaseQueryID
	if !l.isListed || l.mapLogID != n.log.id || firstQueryID == 0 || queryID < firstQueryID {
		return
	}
	l.listedAt = max(l.listedAt, sentAt)
	if l.isAlive {
		l.aliveAt = max(l.aliveAt, sentAt)
	}
	if n.hasNameLease() {
		l.hitsEndAt.Store(int64(l.listedAt.Add(placement.NameLease)))
		n.startEarlyRequests()
	}
}

func (n *Node) hasNameLease() bool { return n.env.Now().Sub(n.name.listedAt) < placement.NameLease }

// canAnswerKey reports whether the lease allows a reply that carries a version of key.
func (n *Node) canAnswerKey(key []byte) bool {
	return n.hasNameLease() || !n.isDraining && n.env.Now().Sub(n.name.aliveAt) < n.options.MaxStaleByFamily[string(keyspace.GetFamily(key))]
}

// closeExpiredHits precedes every change of an entry. The hit path reads no clock,
// so it could otherwise answer an old request with a version from after the lease.
func (n *Node) closeExpiredHits() {
	if !n.hasNameLease() {
		n.name.hitsEndAt.Store(int64(clock.Never))
	}
}

// getExclusiveAt returns the instant since which no other process has answered key
// under this name. A version that was current since then is at or past all that it
// returned. It may run outside the turns.
func (n *Node) getExclusiveAt(key []byte) clock.Instant {
	if _, allowsStale := n.options.MaxStaleByFamily[string(keyspace.GetFamily(key))]; allowsStale {
		return clock.Instant(n.name.staleExclusiveAt.Load())
	}
	return clock.Instant(n.name.exclusiveAt.Load())
}

// isNameInUse reports whether a fresh answer to a request could predate a former holder's last one.
func (n *Node) isNameInUse(key []byte, receivedAt clock.Instant) bool {
	return freshness.IsFresh(clock.Instant(n.name.staleExclusiveAt.Load()), receivedAt) && freshness.IsFresh(n.getExclusiveAt(key), receivedAt)
}

// checkNameLease returns why the node may answer no key under its name, or nil.
func (n *Node) checkNameLease() error {
	switch {
	case !n.hasNameLease():
		return errNameUnconfirmed
	case freshness.IsFresh(clock.Instant(n.name.exclusiveAt.Load()), n.env.Now()):
		return errNameInUse
	default:
		return nil
	}
}

// withdrawUnleasedHits clears the results that the lease does not cover, and
// returns their count. It follows the reads of the entries, outside the turns.
func (n *Node) withdrawUnleasedHits(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) (withdrawnCount int) {
	isExpired := receivedAt >= clock.Instant(n.name.hitsEndAt.Load())
	if !isExpired && !freshness.IsFresh(clock.Instant(n.name.staleExclusiveAt.Load()), receivedAt) {
		return 0
	}
	for index := range results {
		if results[index].Status == frontend.StatusOK && (isExpired || n.isNameInUse(keys[index], receivedAt)) {
			results[index] = frontend.Result{}
			withdrawnCount++
		}
	}
	return withdrawnCount
}
