// Package lease enforces I5 across processes: no two answer under one node name at once.
package lease

import (
	"errors"
	"log/slog"
	"math"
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

const (

	// notYetExclusive is past every instant, with room for adding a duration.
	notYetExclusive clock.Instant = math.MaxInt64 / 2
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

// Lease keeps two processes from answering under one name (I5). A replica
// sends its map before a head, so a head shows that the node still had its name
// when it sent the query. The node answers only for a lease from then, and a node
// that takes over a name waits until the lease of the former holder has ended.
type Lease struct {
	env        rpc.Env
	options    Options
	isDraining bool

	// The latest map, which may not assign this node's region, and what it says of this node.
	mapLogID          keyspace.LogID
	latestMap         *placement.Map
	isListed, isAlive bool
	handoverEpoch     uint64

	// listedAt and aliveAt are the latest instants as of which the map listed this node, and as alive.
	listedAt, aliveAt clock.Instant
	witnesses         witnesses

	// The remaining fields are clock.Instant values that the hit path reads. hitsEndAt
	// is the end of the lease, or clock.Never once the node has learned anything later.
	hitsEndAt atomic.Int64
	// No other process has answered under the name since exclusiveAt or, for the
	// families that allow marked-stale replies, since staleExclusiveAt, which is no earlier.
	exclusiveAt, staleExclusiveAt atomic.Int64
}

// New returns a lease that is not yet held. Its methods run in the turns of env, unless they say otherwise.
func New(env rpc.Env, options Options) *Lease {
	l := &Lease{env: env, options: options, listedAt: clock.Never, aliveAt: clock.Never, latestMap: new(placement.Map), witnesses: witnesses{confirmedAt: clock.Never}}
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
	l.mapLogID, l.latestMap = logID, next
	l.isListed = index != placement.NoNode && next.Nodes[index].RPCAddr == own.RPCAddr
	l.isAlive = l.isListed && next.Nodes[index].IsAlive
	if l.isAlive {
		l.witnesses.aliveMap, l.witnesses.logID, l.witnesses.areNeeded = next, logID, next.NeedsWitness(own)
	}
	if !l.isListed {
		return
	}
	switch epoch := next.FindHandover(own); {
	case epoch != 0 && epoch != l.handoverEpoch:
		l.options.Logger.Warn("this node's name was in use at another address; refusing requests until that lease has ended, which takes up to max_stale for the families that have one")
		l.handoverEpoch = epoch
		l.staleExclusiveAt.Store(int64(notYetExclusive))
		l.exclusiveAt.Store(int64(now.Add(placement.AddClockDrift(placement.NameLease))))
	case epoch == 0 && (l.handoverEpoch != 0 || !l.IsHeld() && !hasKeptName):
		// Without a lease, the maps that the node has missed may hold a whole handover.
		exclusiveAt := int64(now.Add(-placement.FormerHolderMargin))
		l.handoverEpoch = 0
		l.exclusiveAt.Store(exclusiveAt)
		l.staleExclusiveAt.Store(exclusiveAt)
	}
}

// Renew extends the lease with the reply to a head query that was sent at sentAt, from
// a replica that sends each map before a head.
func (l *Lease) Renew(logID keyspace.LogID, sentAt clock.Instant) {
	if !l.isListed || l.mapLogID != logID {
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
func (l *Lease) IsHeld() bool { return l.env.Now().Sub(l.listedAt) < placement.NameLease }

// CanAnswerKey reports whether the lease allows a reply that carries a version of key.
func (l *Lease) CanAnswerKey(key []byte) bool {
	return l.IsHeld() || !l.isDraining && l.isWitnessedWithin(placement.NameLease) && l.env.Now().Sub(l.aliveAt) < l.options.MaxStaleByFamily[string(keyspace.GetFamily(key))]
}

// CanAnswerAnyFamilyStale reports whether the lease of a family with marked-stale replies continues.
func (l *Lease) CanAnswerAnyFamilyStale() bool {
	for _, maxStale := range l.options.MaxStaleByFamily {
		if l.env.Now().Sub(l.aliveAt) < maxStale {
			return l.isWitnessedWithin(placement.NameLease)
		}
	}
	return false
}

// CloseExpiredHits precedes every change of an entry. The hit path reads no clock,
// so it could otherwise answer an old request with a version from after the lease.
func (l *Lease) CloseExpiredHits() {
	if !l.IsHeld() {
		l.hitsEndAt.Store(int64(clock.Never))
	}
}

// GetExclusiveAt returns the instant since which no other process has answered key
// under this name. A version that was current since then is at or past all that it
// returned. It may run outside the turns.
func (l *Lease) GetExclusiveAt(key []byte) clock.Instant {
	if _, allowsStale := l.options.MaxStaleByFamily[string(keyspace.GetFamily(key))]; allowsStale {
		return clock.Instant(l.staleExclusiveAt.Load())
	}
	return clock.Instant(l.exclusiveAt.Load())
}

// IsNameInUse reports whether a fresh answer to a request could predate a former holder's last one.
func (l *Lease) IsNameInUse(key []byte, receivedAt clock.Instant) bool {
	return freshness.IsFresh(clock.Instant(l.staleExclusiveAt.Load()), receivedAt) && freshness.IsFresh(l.GetExclusiveAt(key), receivedAt)
}

// Check returns why the node may answer no key under its name, or nil.
func (l *Lease) Check() error {
	switch {
	case !l.IsHeld():
		return errNameUnconfirmed
	case freshness.IsFresh(clock.Instant(l.exclusiveAt.Load()), l.env.Now()):
		return errNameInUse
	default:
		return nil
	}
}

// DiscardUnleasedHits clears the results that the lease does not cover, and
// returns their count. It follows the reads of the entries, outside the turns.
func (l *Lease) DiscardUnleasedHits(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) (discardedCount int) {
	isExpired := receivedAt >= clock.Instant(l.hitsEndAt.Load())
	if !isExpired && !freshness.IsFresh(clock.Instant(l.staleExclusiveAt.Load()), receivedAt) {
		return 0
	}
	for index := range results {
		if results[index].Status == frontend.StatusOK && (isExpired || l.IsNameInUse(keys[index], receivedAt)) {
			results[index] = frontend.Result{}
			discardedCount++
		}
	}
	return discardedCount
}
