// Package lease extends I5, which holds for a node's identity, across a move of its name to another address.
// Only the marked-stale replies of a former holder that nobody can reach may overlap its successor's replies.
package lease

import (
	"cmp"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

var (
	errNameUnconfirmed = errors.New("the log has not confirmed this node's name")
	errNameInUse       = errors.New(frontend.ReasonNameInUse)
)

// Options configures a Lease.
type Options struct {
	Member           wire.Member
	MaxStaleByFamily map[string]time.Duration
	Logger           *slog.Logger
}

// Lease keeps two processes from giving fresh replies under one name. A replica
// sends its map before a head, so a head shows that the node still had its name
// when it sent the query. The node answers only for a lease from then, and a node
// that takes over a name waits for NameLease, and revokes the former holder's lease.
type Lease struct {
	env        rpc.Env
	options    Options
	isDraining bool

	// The latest map, which may not assign this node's region, and what it says of this node.
	mapLogID          keyspace.LogID
	latestMap         *placement.Map
	isListed, isAlive bool
	handoverEpoch     uint64
	hasBeenListed     bool
	hasFormerHolder   bool

	// listedAt and aliveAt are the latest instants as of which the map listed this node, and as alive.
	listedAt, aliveAt clock.Instant
	witnesses         witnesses
	// longestLease is that of the last map that listed this node, or 0 if it gave none.
	longestLease time.Duration
	revocations  revocations
	earlierLog   earlierLog

	// The remaining fields are clock.Instant values that the hit path reads. hitsEndAt
	// is the end of the lease, or clock.Never once the node has learned anything later.
	hitsEndAt atomic.Int64
	// No other process has answered under this one's name since exclusiveAt, except as the package doc says.
	exclusiveAt atomic.Int64
}

// New returns a lease that is not yet held. Its methods run in the turns of env, unless they say otherwise.
func New(env rpc.Env, options Options) *Lease {
	l := &Lease{env: env, options: options, listedAt: clock.Never, aliveAt: clock.Never, latestMap: new(placement.Map), witnesses: witnesses{confirmedAt: clock.Never}}
	l.revocations.receivedAt, l.revocations.group = clock.Never, rpc.NewLinkGroup(env)
	l.hitsEndAt.Store(int64(clock.Never))
	return l
}

// BeginDrain gives up the longer lease of the families that allow marked-stale replies.
func (l *Lease) BeginDrain() { l.isDraining = true }

// ObserveMap records what next says of this node's name, unless a later map is known.
func (l *Lease) ObserveMap(logID keyspace.LogID, next *placement.Map) {
	own, now := l.options.Member, l.env.Now()
	if logID == l.mapLogID && next.Epoch <= l.latestMap.Epoch {
		return
	}
	hasKeptName := l.isListed && logID == l.mapLogID && next.Epoch == l.latestMap.Epoch+1
	index := next.FindNode(own.Name)
	if logID != l.mapLogID {
		l.earlierLog = earlierLog{lastMap: l.latestMap, reportsEndAt: now.Add(placement.NameLease)}
		l.handoverEpoch = 0
	}
	l.mapLogID, l.latestMap = logID, next
	l.isListed = index != placement.NoNode && next.Nodes[index].RPCAddr == own.RPCAddr
	l.hasBeenListed = l.hasBeenListed || l.isListed
	l.isAlive = l.isListed && next.Nodes[index].IsAlive
	if l.isAlive {
		l.witnesses.aliveMap, l.witnesses.logID, l.witnesses.areNeeded = next, logID, next.NeedsWitness(own)
	}
	l.connectFormerHolders()
	if !l.isListed {
		return
	}
	epoch := next.FindHandover(own)
	hasFormerHolder := next.HasFormerHolder(own)
	switch {
	case epoch > max(l.handoverEpoch, next.ShortLeaseExpiredEpoch):
		l.options.Logger.Warn("this node's name was in use at another address; refusing requests until that lease has ended")
		l.exclusiveAt.Store(int64(now.Add(placement.AddClockDrift(placement.NameLease))))
	case epoch > l.handoverEpoch, epoch == 0 && (l.handoverEpoch != 0 || l.hasFormerHolder && !hasFormerHolder || !l.IsHeld() && !hasKeptName):
		// Without a lease, the maps that the node has missed may hold a whole handover.
		l.exclusiveAt.Store(int64(now.Add(-placement.FormerHolderMargin)))
	}
	if epoch != 0 && epoch <= next.ShortLeaseExpiredEpoch {
		l.exclusiveAt.Store(int64(min(l.GetExclusiveAt(), now.Add(-placement.FormerHolderMargin))))
	}
	l.handoverEpoch, l.longestLease, l.hasFormerHolder = epoch, next.LongestLease, hasFormerHolder
}

// HasBeenListed reports whether any map has given the name to this address.
func (l *Lease) HasBeenListed() bool { return l.hasBeenListed }

// Renew extends the lease with the reply to a head query that was sent at sentAt, from
// a replica that sends each map before a head.
func (l *Lease) Renew(logID keyspace.LogID, sentAt clock.Instant) {
	if !l.isListed || l.mapLogID != logID || sentAt <= l.revocations.receivedAt {
		return
	}
	l.listedAt = max(l.listedAt, sentAt)
	if l.isAlive {
		l.aliveAt = max(l.aliveAt, sentAt)
	}
	if l.IsHeld() {
		l.hitsEndAt.Store(int64(l.listedAt.Add(placement.NameLease)))
	}
}

// IsHeld reports whether the lease covers every family now.
func (l *Lease) IsHeld() bool { return l.isWithin(l.listedAt, placement.NameLease) }

// isWithin reports whether less than duration is known to have passed since start.
func (l *Lease) isWithin(start clock.Instant, duration time.Duration) bool {
	return start >= l.env.GetStepDetector().GetSteppedAt() && l.env.Now().Sub(start) < duration
}

// CanAnswerKey reports whether the lease allows a reply that carries a version of key.
func (l *Lease) CanAnswerKey(key []byte) bool {
	return l.IsHeld() || !l.isDraining && l.isWitnessedWithin(placement.NameLease) && l.isLongLeaseHeld(l.options.MaxStaleByFamily[string(keyspace.GetFamily(key))])
}

// isLongLeaseHeld applies the log's bound too, for which alone the controller waits.
func (l *Lease) isLongLeaseHeld(maxStale time.Duration) bool {
	return l.isWithin(l.aliveAt, min(maxStale, cmp.Or(l.longestLease, maxStale)))
}

// CanAnswerAnyFamilyStale reports whether the lease of a family with marked-stale replies continues.
func (l *Lease) CanAnswerAnyFamilyStale() bool {
	for _, maxStale := range l.options.MaxStaleByFamily {
		if l.isLongLeaseHeld(maxStale) {
			return l.isWitnessedWithin(placement.NameLease)
		}
	}
	return false
}

// CloseExpiredHits precedes every change of an entry. The hit path reads no clock,
// so it could otherwise answer an old request with a version from after the lease.
func (l *Lease) CloseExpiredHits() {
	// The workers call this in parallel, so it stores only a change.
	if !l.IsHeld() && l.hitsEndAt.Load() != int64(clock.Never) {
		l.hitsEndAt.Store(int64(clock.Never))
	}
}

// GetExclusiveAt returns the instant since which no other process has answered under
// this one's name. A version that was current since then is at or past all that it
// returned. It may run outside the turns.
func (l *Lease) GetExclusiveAt() clock.Instant { return clock.Instant(l.exclusiveAt.Load()) }

// IsNameInUse reports whether a fresh answer to a request could predate a former holder's last one.
func (l *Lease) IsNameInUse(receivedAt clock.Instant) bool {
	return freshness.IsFresh(l.GetExclusiveAt(), receivedAt)
}

// Check returns why the node may answer no key under its name, or nil.
func (l *Lease) Check() error {
	switch {
	case !l.IsHeld():
		return errNameUnconfirmed
	case l.IsNameInUse(l.env.Now()):
		return errNameInUse
	default:
		return nil
	}
}

// DiscardUnleasedHits clears the results that the lease does not cover, and
// returns their count. It follows the reads of the entries, outside the turns.
func (l *Lease) DiscardUnleasedHits(receivedAt clock.Instant, results []frontend.Result) (discardedCount int) {
	if receivedAt < clock.Instant(l.hitsEndAt.Load()) && !l.IsNameInUse(receivedAt) {
		return 0
	}
	for index := range results {
		if results[index].Status == frontend.StatusOK {
			results[index] = frontend.Result{}
			discardedCount++
		}
	}
	return discardedCount
}
