package changelog

import (
	"slices"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// Timers, in ticks of tickInterval. Each origin replica reports every 100 ms.
const (
	// failoverTicks is the silence of the active origin replica after which a standby may claim. It leaves
	// the successor time to answer a head query before the cache nodes' proofs expire.
	failoverTicks = 20
	// reconnectTicks replaces it after a closed connection, which a running origin opens again sooner.
	reconnectTicks = 8
	// redialTicks is added after the log replica's own start, which the origins notice at different times.
	redialTicks = 20
	// liveReportTicks is the age below which a report shows that its sender runs.
	liveReportTicks = 12
)

// originRoster is what one log replica has heard from the origin's replicas. It only times
// failovers and trims. Any claim that passes its compare-and-swap is safe (I10).
type originRoster struct {
	members []*rosterMember
	holder  holderState
	// isOriginSingle is set while the last report of an epoch's holder was that of an origin without standbys.
	isOriginSingle bool
}

type rosterMember struct {
	wire.OriginReplica
	silentTicks int
}

func (m *rosterMember) isLive() bool { return m.silentTicks < liveReportTicks }

// holderState applies to one epoch.
type holderState struct {
	// silentTicks counts from the holder's last message, or from its resignation.
	silentTicks int
	hasResigned bool
	successor   string
	// isVacancyAnnounced is set from a leader's announcement until the vacancy ends.
	isVacancyAnnounced bool
}

func (o *originRoster) recordReport(report wire.OriginReplica, runID uint64, state *storage.OriginState) {
	isHolder := runID == state.RunID
	if isHolder {
		o.isOriginSingle = report.Name == ""
	}
	if report.Name == "" {
		if isHolder {
			o.members = nil
		}
		return
	}
	if isHolder && report.HasResigned && !o.holder.hasResigned {
		o.holder = holderState{hasResigned: true, successor: report.Successor}
	}
	index := o.findMember(report.Name)
	if index < 0 {
		index, o.members = len(o.members), append(o.members, new(rosterMember))
	}
	*o.members[index] = rosterMember{OriginReplica: report}
}

func (o *originRoster) recordHolderContact() {
	if !o.holder.hasResigned {
		o.holder.silentTicks = 0
	}
}

func (o *originRoster) recordClose(name string, isHolder bool) {
	if index := o.findMember(name); index >= 0 {
		o.members[index].silentTicks = liveReportTicks
	}
	if isHolder && !o.holder.hasResigned {
		o.holder.silentTicks = max(o.holder.silentTicks, failoverTicks-reconnectTicks)
	}
}

func (o *originRoster) findMember(name string) int {
	return slices.IndexFunc(o.members, func(m *rosterMember) bool { return m.Name == name })
}

// handleTick counts the holder's silence only while some origin is heard. Otherwise the fault is more likely this replica's.
func (o *originRoster) handleTick() {
	for _, m := range o.members {
		m.silentTicks++
	}
	if slices.ContainsFunc(o.members, (*rosterMember).isLive) {
		o.holder.silentTicks++
	}
}

// getSuccessor returns the replica that the holder has named, for as long as the others should wait for it.
func (o *originRoster) getSuccessor() string {
	if o.holder.silentTicks >= failoverTicks {
		return ""
	}
	return o.holder.successor
}

func (o *originRoster) listLiveReplicas() (reports []wire.OriginReplica) {
	for _, m := range o.members {
		if m.isLive() {
			reports = append(reports, m.OriginReplica)
		}
	}
	return reports
}

// findNeededPosition returns the earliest position of a replica that can still follow the log, or nil.
// A silent one counts only while fewer than two stores have the next record. The roster starts empty at each
// restart, so until it has two eligible replicas that can follow the log, an unknown one may be at trimPoint.
func (o *originRoster) findNeededPosition(trimPoint keyspace.Index, state *storage.OriginState) (position *keyspace.Index) {
	followerCount := 0
	for _, m := range o.members {
		if m.Stored < trimPoint {
			continue
		}
		if m.Eligibility != wire.Ineligible { // A replica that is copying rows follows the log too.
			followerCount++
		}
		aheadCount := 0
		for _, other := range o.members {
			if other.Stored > m.Stored && other.Eligibility != wire.Ineligible {
				aheadCount++
			}
		}
		if (m.isLive() || aheadCount < 2) && (position == nil || m.Stored < *position) {
			position = new(m.Stored)
		}
	}
	if followerCount < 2 && state.HasCommits && !o.isOriginSingle {
		return &trimPoint
	}
	return position
}

// isVacant reports whether this replica would propose the claim of an origin replica.
func (r *Replica) isVacant() bool {
	holder := &r.roster.holder
	return r.isServingLeader() && (r.storage.Applied.Origin.Epoch == 0 || holder.hasResigned || holder.silentTicks >= failoverTicks)
}

// announceVacancy saves the standbys the wait for their next queries.
func (r *Replica) announceVacancy() {
	wasAnnounced := r.roster.holder.isVacancyAnnounced
	if r.roster.holder.isVacancyAnnounced = r.isVacant(); wasAnnounced || !r.isVacant() {
		return
	}
	for _, c := range r.publishers {
		if c.isOriginReplica() {
			r.sendEpochReply(c, c.originSentAt, true)
		}
	}
}
