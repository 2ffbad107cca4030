package fill

import (
	"slices"
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/routing"
)

const (
	// LogWaitDuration is how long a proved entry that is behind a required index
	// waits for the log before the fill asks other nodes.
	LogWaitDuration = 50 * time.Millisecond
	// roundInterval separates the rounds of a fill that found no usable source.
	roundInterval = 20 * time.Millisecond
	// roundsPerRead bounds the further rounds that a lasting load can cause.
	roundsPerRead = 0.1
	// lastLookupMargin is how long past its round trip a lookup of a key that is new to the fleet is awaited.
	lastLookupMargin = routing.StallMargin / 2
	// UrgentReadCount is the number of waiting reads from which a fill asks all
	// regions at once, and its fetches wait for no batch.
	UrgentReadCount = 32
)

// route is the progress of a fill's current round. A round asks the region's
// owner, then the owners in other regions, then admission.
type route struct {
	startAt        clock.Instant
	asked          []*Peer
	possibleHolder possibleHolder
	absence        absence
	// admissionPosition is the number of admission servers to skip, in the key's order.
	admissionPosition int
	// isAdmitted is set once the round has passed the node's missLimit.
	isAdmitted bool
	hasRelayed bool
}

// possibleHolder is the strongest sign in a round that an owner may hold the key, or 0.
type possibleHolder uint8

const (
	// holderRestoring keeps the round from reaching admission, unless the key is new to
	// the fleet. Otherwise one restart would refuse every miss of its partitions.
	holderRestoring possibleHolder = iota + 1
	// holderBusy always does.
	holderBusy
	// holderOverloaded also ends the round with a refusal: that owner has no room for more rounds.
	holderOverloaded
)

// absence is the strongest sign in a round that the key is new to the fleet.
type absence uint8

const (
	absenceUnknown absence = iota
	// absentFromRefill is the miss of a warm owner that is refilling from the origin.
	absentFromRefill
	absentFromCompleteCopy
)

// recordLookup notes an owner's answer to a lookup.
func (r *route) recordLookup(status wire.FetchStatus) {
	switch status {
	case wire.FetchBusy:
		r.possibleHolder = max(r.possibleHolder, holderBusy)
	case wire.FetchRestoring:
		r.possibleHolder = max(r.possibleHolder, holderRestoring)
	case wire.FetchWarmMiss:
		r.absence = absentFromCompleteCopy
	case wire.FetchRefillMiss:
		r.absence = max(r.absence, absentFromRefill)
	default:
	}
}

// stepKind is what a fill does next.
type stepKind uint8

const (
	stepForward stepKind = iota
	stepLookUpNearest
	stepLookUpAll
	stepFetchFromOrigin
	stepRelay
	stepRestartRound
	stepRefuse
)

// step has a target if it sends a fetch, and otherwise a reason.
type step struct {
	kind   stepKind
	target *Peer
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
func (m *Manager) advanceFill(f *Fill) {
	if f.state == stateFinished || m.isAwaitingFetch(f) {
		return
	}
	now, p := m.env.Now(), f.partition
	local, isResident := m.observeForFill(f)
	if isResident && len(f.waiters) > 0 {
		m.answerWaiters(f, &Answer{Observation: local})
	}
	if len(f.waiters) == 0 && (!f.isRefresh || now >= f.demand.lastDeadline) {
		m.finishFill(f)
		return
	}
	isProved := freshness.IsFresh(p.GetKeyProof(f.key), now)
	if isResident && isProved && now.Sub(f.startedAt) < LogWaitDuration {
		m.wakeFillBy(f, f.startedAt.Add(LogWaitDuration))
		m.setState(f, stateAwaitingLog)
		return
	}
	if f.state == stateAwaitingRound && now < f.route.startAt {
		m.wakeFillBy(f, f.route.startAt)
		return
	}
	m.dialOwners(f)
	for isTaken := false; !isTaken; {
		isTaken = m.takeStep(f, m.planStep(f, isResident))
	}
}

// takeStep reports false if it skipped every target of next as throttled.
func (m *Manager) takeStep(f *Fill, next step) bool {
	switch next.kind {
	case stepForward, stepRelay:
		f.route.hasRelayed = next.kind == stepRelay
		// An owner that is slow has not failed, so its load does not move to other regions (I9).
		if !m.queryOwner(f, next.target, wire.FetchForward) {
			m.refuseFill(f, m.options.Responder.MakeRefusal(ReasonOverloaded, 0), nil)
		}
	case stepLookUpNearest:
		return m.queryOwner(f, next.target, wire.FetchLookup)
	case stepLookUpAll:
		return m.queryRemainingOwners(f)
	case stepFetchFromOrigin:
		if !m.refuseExcessFetch(f) {
			m.options.Metrics.OriginFetches.Inc()
			m.sendFetch(f, next.target, wire.FetchOrigin)
		}
	case stepRestartRound:
		if !f.isOnlyRewarm() && m.rounds.TakeRetry(m.env.Now()) {
			m.restartRoute(f, roundInterval)
		} else {
			m.refuseFill(f, m.options.Responder.MakeRefusal(next.reason, 0), nil)
		}
	case stepRefuse:
		m.refuseFill(f, m.options.Responder.MakeRefusal(next.reason, 0), nil)
	}
	return true
}

// queryOwner sends a fetch to owner unless that is throttled, and reports whether it did.
func (m *Manager) queryOwner(f *Fill, owner *Peer, mode wire.FetchMode) bool {
	if m.throttleFetch(owner) {
		f.route.possibleHolder = holderOverloaded
		f.route.asked = append(f.route.asked, owner)
		return false
	}
	m.sendFetch(f, owner, mode)
	return true
}

func (m *Manager) queryRemainingOwners(f *Fill) (hasSent bool) {
	for owner := m.findNearestOwner(f); owner != nil; owner = m.findNearestOwner(f) {
		hasSent = m.queryOwner(f, owner, wire.FetchLookup) || hasSent
	}
	return hasSent
}

// restartRoute starts a new round of f after delay.
func (m *Manager) restartRoute(f *Fill, delay time.Duration) {
	m.setState(f, stateAwaitingRound)
	f.route = route{startAt: m.env.Now().Add(delay)}
	m.wakeFillBy(f, f.route.startAt)
}

// isAwaitingFetch reports whether f has a fetch on a responsive link. A fetch on
// a stalled link stays in flight, and the fill hedges by moving on.
func (m *Manager) isAwaitingFetch(f *Fill) bool {
	for _, pending := range f.fetches {
		dueAt := pending.sentAt.Add(m.getFetchTimeout(pending))
		if pending.Mode == wire.FetchLookup && m.isNewToFleet(f) {
			dueAt = pending.sentAt.Add(pending.peer.Link.GetRoundTrip() + lastLookupMargin)
			if m.env.Now() < dueAt {
				m.wakeFillBy(f, dueAt)
			}
		}
		if pending.Mode != wire.FetchOrigin {
			if !m.isResponsive(f, pending.peer) {
				continue
			}
			m.wakeAtStallDeadline(pending)
		} else if len(f.waiters) > 0 && (m.canForward(f) || pending.isRewarm) {
			continue // The owner has returned, and may hold the key; or another fetch must raise the priority of its fill lease.
		}
		isOverdue := m.env.Now() >= dueAt
		if pending.peer.isUp() && !isOverdue && (pending.Mode != wire.FetchForward || !f.demand.isForwarded) {
			return true
		}
	}
	return false
}

// isNewToFleet reports whether two complete copies of the partition, this node's and another
// region's, lack the key of f. A further owner that is slow, as one that is warming is,
// then hardly ever holds it, and waiting for that owner would make every such read late.
func (m *Manager) isNewToFleet(f *Fill) bool {
	p := f.partition
	return f.route.absence == absentFromCompleteCopy && p.IsWarm && !m.IsRefilling(p.ID) && freshness.IsFresh(p.GetKeyProof(f.key), m.env.Now())
}

// hasSlowOwner reports whether a cache node that is alive has not yet answered f.
func (m *Manager) hasSlowOwner(f *Fill) bool {
	return slices.ContainsFunc(f.fetches, func(pending *fetch) bool { return pending.Mode == wire.FetchLookup && m.isResponsive(f, pending.peer) })
}

// expediteFill applies UrgentReadCount to the step that f has already taken.
func (m *Manager) expediteFill(f *Fill) {
	isLookingUp := false
	for _, pending := range f.fetches {
		if isLookingUp = pending.Mode == wire.FetchLookup; !pending.isInFlight() {
			pending.peer.Link.SendBatch()
		}
	}
	if isLookingUp {
		m.queryRemainingOwners(f)
	}
}

// planStep chooses the next step of a fill that memory cannot answer. It changes
// nothing, so that ExplainKey can call it too.
func (m *Manager) planStep(f *Fill, isResident bool) step {
	p := f.partition
	switch owner := m.options.Owners.GetLocal(p.ID); {
	case isResident && p.IsFamilyLagging(f.key, m.env.Now()):
		// No peer has a proof either, and waiting reads would displace those of other families.
		return step{kind: stepRefuse, reason: ReasonFamilyLagging}
	case f.demand.isForwarded:
	case m.canQueryPeer(f, owner):
		return step{kind: stepForward, target: owner}
	case m.isSilentFromOverload(owner):
		return step{kind: stepRefuse, reason: ReasonOverloaded}
	}
	// A key that a warm, proved partition lacks is probably in no cache, so all
	// regions are asked at once. Any other key is probably in the nearest.
	isComplete := p.IsWarm && freshness.IsFresh(p.GetKeyProof(f.key), m.env.Now())
	if nearest := m.findNearestOwner(f); nearest != nil && (isComplete || f.demand.isUrgent()) {
		return step{kind: stepLookUpAll, target: nearest}
	} else if nearest != nil {
		return step{kind: stepLookUpNearest, target: nearest}
	}
	isNewKey := isComplete || f.route.absence != absenceUnknown
	mayHoldKey := isResident || p.IsRestoring() && !isNewKey && m.shouldAwaitRestore(f)
	switch {
	case mayHoldKey && !m.log.HasRecentHead():
		return step{kind: stepRefuse, reason: ReasonNoHead}
	case f.route.possibleHolder == holderOverloaded:
		return step{kind: stepRefuse, reason: ReasonOverloaded}
	case mayHoldKey:
		return step{kind: stepRestartRound, reason: reasonMayBeResident}
	case m.hasOwner(p, m.isSilentFromOverload):
		return step{kind: stepRefuse, reason: ReasonOverloaded}
	case f.route.possibleHolder == holderBusy, f.route.possibleHolder == holderRestoring && !isNewKey,
		!m.isNewToFleet(f) && (m.hasSlowOwner(f) || m.shouldAwaitStalledOwner(f)):
		return step{kind: stepRestartRound, reason: reasonOwnerBusy}
	}
	if next := m.planOriginFetch(f); next.kind != stepRefuse {
		return next
	}
	return m.planRelay(f)
}

// shouldAwaitRestore reports whether f should wait for its partition's snapshot instead
// of spending budget. A fleet of one region has no other copy to answer from, so
// each restart would refuse the node's keys for as long as the load and the replay take.
func (m *Manager) shouldAwaitRestore(f *Fill) bool {
	return len(m.options.Topology.GetPlacement().Regions) > 1 || m.env.Now().Sub(f.startedAt) < m.options.RequestTimeout/4
}

// canQueryPeer reports whether candidate is responsive and has not been asked in this round.
func (m *Manager) canQueryPeer(f *Fill, candidate *Peer) bool {
	return candidate != nil && m.isResponsive(f, candidate) && !slices.Contains(f.route.asked, candidate)
}

// canForward reports whether the next step of f can be a forward to the region's owner.
func (m *Manager) canForward(f *Fill) bool {
	return !f.demand.isForwarded && m.canQueryPeer(f, m.options.Owners.GetLocal(f.partition.ID))
}

// findNearestOwner returns the nearest owner that this round has not asked, or nil.
func (m *Manager) findNearestOwner(f *Fill) *Peer {
	return m.options.Owners.SelectNearest(f.partition.ID, int(f.partition.ID), func(owner *Peer) routing.Route {
		return routing.Route{IsUsable: m.canQueryPeer(f, owner), IsBusy: m.env.Now() < owner.overloadedUntil || owner.Link.KeepsStalling(), RoundTrip: owner.Link.GetRoundTrip()}
	})
}

// shouldAwaitStalledOwner reports whether an owner that may hold the key of f is briefly
// stalled. An urgent fill of a key that is new to the fleet does not wait: the fills
// of the other nodes are what stalls the owner, and their rounds would keep it so.
func (m *Manager) shouldAwaitStalledOwner(f *Fill) bool {
	if f.demand.isUrgent() && f.route.absence != absenceUnknown {
		return false
	}
	return m.hasOwner(f.partition, func(owner *Peer) bool { return owner.isBrieflyStalled() && m.env.Now() < m.getStallDeadline(f, owner) })
}

// dialOwners connects the owners that f is about to need, ahead of the queue of dials.
func (m *Manager) dialOwners(f *Fill) {
	if m.canForward(f) {
		return
	}
	for owner := range m.options.Owners.ListAll(f.partition.ID) {
		owner.Link.DialNow()
	}
}

// hasOwner reports whether another node that owns p satisfies condition.
func (m *Manager) hasOwner(p *partition, condition func(*Peer) bool) bool {
	for owner := range m.options.Owners.ListAll(p.ID) {
		if condition(owner) {
			return true
		}
	}
	return false
}

// planOriginFetch chooses the key's admission server, or the next responsive one.
// The first is also the last, because it may be ready by the time that the others
// have declined, as in a rolling restart.
func (m *Manager) planOriginFetch(f *Fill) step {
	for position := f.route.admissionPosition; position <= m.countAdmissions(); position++ {
		if server := m.selectAdmission(f.hash, position); server.isUp() {
			return step{kind: stepFetchFromOrigin, target: server, position: position}
		} else if server.isBrieflyStalled() {
			// It may hold the key's fill lease, which the next server would duplicate.
			return step{kind: stepRestartRound, reason: reasonServerSilent}
		}
	}
	return step{kind: stepRefuse, reason: ReasonNoAdmission}
}

// skipAdmission moves the round of f past a server that has declined it, and
// reports whether another remains.
func (m *Manager) skipAdmission(f *Fill, declining *Peer) bool {
	if current := m.planOriginFetch(f); current.target == declining {
		f.route.admissionPosition = current.position + 1
	}
	if m.planOriginFetch(f).kind != stepRefuse {
		return true
	}
	f.route.admissionPosition = 0
	return false
}
