package cache

import (
	"slices"
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

const (
	// logWaitDuration is how long a proved entry that is behind a required index
	// waits for the log before the fill asks other nodes.
	logWaitDuration = 50 * time.Millisecond
	// roundInterval separates the rounds of a fill that found no usable source.
	roundInterval = 20 * time.Millisecond
	// roundsPerRead bounds the further rounds that a lasting load can cause.
	roundsPerRead = 0.1
	// similarRoundTrip is the difference within which peers count as equally near.
	similarRoundTrip = 10 * time.Millisecond
	// urgentReadCount is the number of waiting reads from which a fill asks all
	// regions at once, and its fetches wait for no batch.
	urgentReadCount = 32
)

// route is the progress of a fill's current round. A round asks the region's
// owner, then the owners in other regions, then admission.
type route struct {
	startAt clock.Instant
	asked   []*peer
	// sawBusy keeps the round from reaching admission: a peer may hold the key.
	sawBusy bool
	// shedReason, if set, ends the round with a refusal instead: that peer has no room for more rounds.
	shedReason string
	// sawRestoring is as sawBusy, unless sawWarmMiss shows that the key is new
	// to the fleet. Otherwise one restart would refuse every miss of its partitions.
	sawRestoring, sawWarmMiss bool
	// admissionPosition is the number of admission servers to skip, in the key's order.
	admissionPosition int
	// isAdmitted is set once the round has passed the node's missLimit.
	isAdmitted bool
}

// recordLookup notes an owner's answer to a lookup.
func (r *route) recordLookup(status wire.FetchStatus) {
	r.sawBusy = r.sawBusy || status == wire.FetchBusy
	r.sawRestoring = r.sawRestoring || status == wire.FetchRestoring
	r.sawWarmMiss = r.sawWarmMiss || status == wire.FetchWarmMiss || status == wire.FetchRefillMiss
}

// stepKind is what a fill does next.
type stepKind uint8

const (
	stepForward stepKind = iota
	stepLookUpNearest
	stepLookUpAll
	stepFetchFromOrigin
	stepRestartRound
	stepRefuse
)

// step has a target if it sends a fetch, and otherwise a reason.
type step struct {
	kind   stepKind
	target *peer
	reason string
	// position is that of an admission server in the key's order.
	position int
}

// The reasons for another round.
const (
	reasonMayBeResident = "this node may hold the key, but cannot yet prove it fresh"
	reasonOwnerBusy     = "an owner may hold the key, and is busy, restoring or briefly silent"
	reasonServerSilent  = "the key's admission server is briefly silent, and may hold its fill lease"
)

// advanceFill takes the next step of f, if it has one. It is called after every
// event that concerns f, and on each tick.
func (n *Node) advanceFill(f *fill) {
	if f.isFinished || n.isAwaitingFetch(f) {
		return
	}
	now, p := n.env.Now(), f.partition
	local, isResident := n.observeLocal(p, f.hash, f.key)
	if isResident && len(f.waiters) > 0 {
		n.answerWaiters(f, &answer{observation: local})
	}
	if len(f.waiters) == 0 && (!f.isRefresh || now >= f.demand.lastDeadline) {
		n.finishFill(f)
		return
	}
	isProved := freshness.IsFresh(p.getProof(), now)
	if isResident && isProved && now.Sub(f.startedAt) < logWaitDuration {
		n.wakeFillBy(f, f.startedAt.Add(logWaitDuration))
		if !f.isBehindLog {
			f.isBehindLog = true
			n.reads.fillsBehindLog = append(n.reads.fillsBehindLog, f)
		}
		return
	}
	if now < f.route.startAt {
		n.wakeFillBy(f, f.route.startAt)
		return
	}
	n.dialOwners(f)
	for isTaken := false; !isTaken; {
		isTaken = n.takeStep(f, n.planStep(f, isResident))
	}
}

// takeStep reports false if it skipped every target of next as throttled.
func (n *Node) takeStep(f *fill, next step) bool {
	switch next.kind {
	case stepForward:
		// An owner that is slow has not failed, so its load does not move to other regions (I9).
		if !n.queryOwner(f, next.target, wire.FetchForward) {
			n.refuseFill(f, n.makeRefusal(f.route.shedReason, 0), nil)
		}
	case stepLookUpNearest:
		return n.queryOwner(f, next.target, wire.FetchLookup)
	case stepLookUpAll:
		return n.queryRemainingOwners(f)
	case stepFetchFromOrigin:
		if !n.refuseExcessFetch(f) {
			n.metrics.originFetches.Inc()
			n.sendFetch(f, next.target, wire.FetchOrigin)
		}
	case stepRestartRound:
		if n.reads.rounds.TakeRetry(n.env.Now()) {
			n.restartRoute(f, roundInterval)
		} else {
			n.refuseFill(f, n.makeRefusal(next.reason, 0), nil)
		}
	case stepRefuse:
		n.refuseFill(f, n.makeRefusal(next.reason, 0), nil)
	}
	return true
}

// queryOwner sends a fetch to owner unless that is throttled, and reports whether it did.
func (n *Node) queryOwner(f *fill, owner *peer, mode wire.FetchMode) bool {
	if reason := n.throttleFetch(f, owner, mode); reason != "" {
		f.route.shedReason = reason
		f.route.asked = append(f.route.asked, owner)
		return false
	}
	n.sendFetch(f, owner, mode)
	return true
}

func (n *Node) queryRemainingOwners(f *fill) (hasSent bool) {
	for owner := n.findNearestOwner(f); owner != nil; owner = n.findNearestOwner(f) {
		hasSent = n.queryOwner(f, owner, wire.FetchLookup) || hasSent
	}
	return hasSent
}

// restartRoute starts a new round of f after delay.
func (n *Node) restartRoute(f *fill, delay time.Duration) {
	f.route = route{startAt: n.env.Now().Add(delay)}
	n.wakeFillBy(f, f.route.startAt)
}

// isAwaitingFetch reports whether f has a fetch on a responsive link. A fetch on
// a stalled link stays in flight, and the fill hedges by moving on.
func (n *Node) isAwaitingFetch(f *fill) bool {
	for _, pending := range f.fetches {
		isOverdue := n.env.Now().Sub(pending.sentAt) >= n.getFetchTimeout(pending)
		if pending.peer.isUp() && !isOverdue && (pending.Mode != wire.FetchForward || !f.demand.isForwarded) {
			return true
		}
	}
	return false
}

// hasSlowOwner reports whether a cache node that is alive has not yet answered f.
func (f *fill) hasSlowOwner() bool {
	return slices.ContainsFunc(f.fetches, func(pending *fetch) bool { return pending.Mode == wire.FetchLookup && pending.peer.isUp() })
}

// expediteFill applies urgentReadCount to the step that f has already taken.
func (n *Node) expediteFill(f *fill) {
	isLookingUp := false
	for _, pending := range f.fetches {
		if isLookingUp = pending.Mode == wire.FetchLookup; !pending.isInFlight() {
			pending.peer.link.SendBatch()
		}
	}
	if isLookingUp {
		n.queryRemainingOwners(f)
	}
}

// planStep chooses the next step of a fill that memory cannot answer. It changes
// nothing, so that ExplainKey can call it too.
func (n *Node) planStep(f *fill, isResident bool) step {
	p := f.partition
	switch owner := n.getOwner(n.membership.region, p); {
	case f.demand.isForwarded:
	case f.canQueryPeer(owner):
		return step{kind: stepForward, target: owner}
	case n.isSilentFromOverload(owner):
		return step{kind: stepRefuse, reason: reasonOverloaded}
	}
	// A key that a warm, proved partition lacks is probably in no cache, so all
	// regions are asked at once. Any other key is probably in the nearest.
	isComplete := p.isWarm && freshness.IsFresh(p.getProof(), n.env.Now())
	if nearest := n.findNearestOwner(f); nearest != nil && (isComplete || f.demand.isUrgent()) {
		return step{kind: stepLookUpAll, target: nearest}
	} else if nearest != nil {
		return step{kind: stepLookUpNearest, target: nearest}
	}
	isNewKey := isComplete || f.route.sawWarmMiss
	mayHoldKey := isResident || p.isRestoring() && !isNewKey && n.shouldAwaitRestore(f)
	switch {
	case mayHoldKey && !n.log.HasRecentHead():
		return step{kind: stepRefuse, reason: reasonNoHead}
	case f.route.shedReason != "":
		return step{kind: stepRefuse, reason: f.route.shedReason}
	case mayHoldKey:
		return step{kind: stepRestartRound, reason: reasonMayBeResident}
	case n.hasOwner(p, n.isSilentFromOverload):
		return step{kind: stepRefuse, reason: reasonOverloaded}
	case f.route.sawBusy || f.route.sawRestoring && !isNewKey || f.hasSlowOwner() || n.shouldAwaitStalledOwner(f):
		return step{kind: stepRestartRound, reason: reasonOwnerBusy}
	default:
		return n.planOriginFetch(f)
	}
}

// shouldAwaitRestore reports whether f should wait for its partition's snapshot instead
// of spending budget. A fleet of one region has no other copy to answer from, so
// each restart would refuse the node's keys for as long as the snapshots take to load.
func (n *Node) shouldAwaitRestore(f *fill) bool {
	return len(n.GetPlacement().Regions) > 1 || f.partition.state != stateLoading || n.env.Now().Sub(f.startedAt) < n.options.RequestTimeout/4
}

// bypassOwner continues f with the other regions after its region's owner has refused
// it for lack of a head, and reports whether it did. It does so once, so that a key
// that no other region holds still gets the owner's refusal or marked-stale value.
func (n *Node) bypassOwner(f *fill) bool {
	if f.hasBypassedOwner || !n.log.HasRecentHead() || n.findNearestOwner(f) == nil {
		return false
	}
	f.hasBypassedOwner, f.route.sawBusy = true, true
	return true
}

// canQueryPeer reports whether candidate is responsive and has not been asked in this round.
func (f *fill) canQueryPeer(candidate *peer) bool {
	return candidate != nil && candidate.isUp() && !slices.Contains(f.route.asked, candidate)
}

// findNearestOwner returns the nearest owner that this round has not asked, or nil.
func (n *Node) findNearestOwner(f *fill) (nearest *peer) {
	regions := n.GetPlacement().Regions
	for position := range regions {
		// The rotation spreads the load over regions that are equally near.
		owner := n.getOwner(&regions[(position+int(f.partition.id))%len(regions)], f.partition)
		if f.canQueryPeer(owner) && (nearest == nil || owner.link.GetRoundTrip()+similarRoundTrip < nearest.link.GetRoundTrip()) {
			nearest = owner
		}
	}
	return nearest
}

// shouldAwaitStalledOwner reports whether an owner that may hold the key of f is briefly
// stalled. An urgent fill of a key that is new to the fleet does not wait: the fills
// of the other nodes are what stalls the owner, and their rounds would keep it so.
func (n *Node) shouldAwaitStalledOwner(f *fill) bool {
	if f.demand.isUrgent() && f.route.sawWarmMiss {
		return false
	}
	return n.hasOwner(f.partition, (*peer).isBrieflyStalled)
}

// dialOwners connects the owners that f is about to need, ahead of the queue of dials.
func (n *Node) dialOwners(f *fill) {
	if !f.demand.isForwarded && f.canQueryPeer(n.getOwner(n.membership.region, f.partition)) {
		return
	}
	regions := n.GetPlacement().Regions
	for index := range regions {
		if owner := n.getOwner(&regions[index], f.partition); owner != nil {
			owner.link.DialNow()
		}
	}
}

// hasOwner reports whether another node that owns p satisfies condition.
func (n *Node) hasOwner(p *partition, condition func(*peer) bool) bool {
	regions := n.GetPlacement().Regions
	for index := range regions {
		if owner := n.getOwner(&regions[index], p); owner != nil && condition(owner) {
			return true
		}
	}
	return false
}

// planOriginFetch chooses the key's admission server, or the next responsive one.
// The first is also the last, because it may be ready by the time that the others
// have declined, as in a rolling restart.
func (n *Node) planOriginFetch(f *fill) step {
	servers := n.reads.admissions
	for position := f.route.admissionPosition; position <= len(servers); position++ {
		if server := servers[(uint64(f.hash)%uint64(len(servers))+uint64(position))%uint64(len(servers))]; server.isUp() {
			return step{kind: stepFetchFromOrigin, target: server, position: position}
		} else if server.isBrieflyStalled() {
			// It may hold the key's fill lease, which the next server would duplicate.
			return step{kind: stepRestartRound, reason: reasonServerSilent}
		}
	}
	return step{kind: stepRefuse, reason: reasonNoAdmission}
}

// skipAdmission moves the round of f past a server that has declined it, and
// reports whether another remains.
func (n *Node) skipAdmission(f *fill, declining *peer) bool {
	if current := n.planOriginFetch(f); current.target == declining {
		f.route.admissionPosition = current.position + 1
	}
	if n.planOriginFetch(f).kind != stepRefuse {
		return true
	}
	f.route.admissionPosition = 0
	return false
}
