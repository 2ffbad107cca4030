package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/format/wire"
)

var (
	errHostMoved   = errors.New("its address now leads to another server, which cannot be a restart of the former one")
	errHostRemoved = errors.New("it was removed from url without a withdrawal")
)

// standbySet lists the servers that may be promoted, each of which must acknowledge every marker. It does no I/O.
//
// Those are the hosts of url, and each answers for itself. One leaves only by replying as the followed primary, or by an operator's
// statement that it will not be promoted. What the primary shows can add a requirement, and never meets or removes that of a host.
type standbySet struct {
	// timeline is that of the primary in the last listing.
	timeline timelineFloor
	// hosts lacks the hosts of url that have never replied. No marker counts while there is one.
	hosts    []listedHost
	unlisted []unlistedStandby
	// slots are the physical slots in the last listing.
	slots []physicalSlot
}

type hostRole int

const (
	// roleJoining is awaited like rolePromotable, but may lack commits that the origin has served.
	roleJoining hostRole = iota
	rolePromotable
	roleWithdrawn
	// rolePrimary is also that of a former primary, until it has caught up as a standby.
	rolePrimary
)

// listedHost is what a host of url last said about itself.
type listedHost struct {
	address string
	role    hostRole
	// startUnixMicro identifies the run of its server, which several addresses can share. That still ran at aliveUnixMicro.
	startUnixMicro, aliveUnixMicro int64
	// serverID is the start of the server's first run as a standby, and outlasts restarts. It is 0 if the host has been no standby.
	serverID int64
	// timeline is the last that it streamed while it was awaited, and writableTimeline the latest on which it was no standby.
	timeline, writableTimeline uint32
	// primaryTimeline is that of the last followed primary beside which it replied as a standby. Its own promotion is later than that one's.
	primaryTimeline uint32
	// senderKey is that of its last WAL receiver, or "".
	senderKey string
	// withdrawnUnixMicro is on the origin's clock. A WAL receiver that starts later ends the withdrawal.
	withdrawnUnixMicro int64
}

func (h *listedHost) isAwaited() bool { return h.role == roleJoining || h.role == rolePromotable }

// standbyView is what is known about the standbys at one time.
type standbyView struct {
	primary serverIdentity
	// primaryAddress is the host of url at which the origin follows it.
	primaryAddress string
	policy         *standbyPolicy
	listing        *senderListing
	// reports has one for each host of policy, by its address.
	reports map[string]*hostReport
	// recent is a position that the primary had at most missingStandbyDelay ago.
	recent positionSample
	// stableLSN is the position of the first listing that had the senders of listing, and the receivers of reports.
	stableLSN pglogrepl.LSN
	// confirmed is carried from one view to the next, and recordSenders updates it.
	confirmed confirmedConnections
}

type positionSample struct {
	lsn       pglogrepl.LSN
	unixMicro int64
}

// isCaughtUp reports whether the standby of report can be awaited without a refusal. It has all that was acknowledged, or its
// receiver has worked off the backlog and lags little.
func (v *standbyView) isCaughtUp(report *hostReport) bool {
	// A standby that outlived a restore can be ahead of the primary.
	if report.checkStreaming(v.primary) != nil || report.FlushedLSN < v.recent.lsn || report.FlushedLSN > v.listing.FlushedLSN {
		return false
	}
	return report.askedLSN != 0 && report.FlushedLSN >= report.askedLSN || v.recent.unixMicro >= report.receiverUnixMicro
}

// standbyProgress is how far one requirement of a marker is met.
type standbyProgress struct {
	// target is what the command that withdraws the standby takes.
	target          string
	acknowledgedLSN pglogrepl.LSN
	// cause says why acknowledgedLSN is not higher.
	cause error
}

func codeStandbySet(c *wire.Codec, set *standbySet) {
	codeTimelineFloor(c, &set.timeline)
	wire.Slice(c, &set.hosts, func(c *wire.Codec, host *listedHost) {
		wire.String(c, &host.address)
		wire.Int(c, &host.role)
		wire.Int(c, &host.startUnixMicro)
		wire.Int(c, &host.aliveUnixMicro)
		wire.Int(c, &host.serverID)
		wire.Int(c, &host.timeline)
		wire.Int(c, &host.writableTimeline)
		wire.Int(c, &host.primaryTimeline)
		wire.String(c, &host.senderKey)
		wire.Int(c, &host.withdrawnUnixMicro)
	})
	wire.Slice(c, &set.unlisted, func(c *wire.Codec, standby *unlistedStandby) {
		wire.String(c, &standby.name)
		wire.Int(c, &standby.startUnixMicro)
		wire.Int(c, &standby.processID)
		wire.Bool(c, &standby.isSlot)
		wire.Bool(c, &standby.isWithdrawn)
		wire.Bool(c, &standby.needsWithdrawal)
	})
	wire.Slice(c, &set.slots, codePhysicalSlot)
}

func codePhysicalSlot(c *wire.Codec, slot *physicalSlot) {
	wire.String(c, &slot.Name)
	wire.Bool(c, &slot.IsIdle)
	wire.Int(c, &slot.IdleLSN)
}

func (s *standbySet) findHost(address string) *listedHost {
	return findElement(s.hosts, func(host listedHost) bool { return host.address == address })
}

func (s *standbySet) setHost(host listedHost) {
	if stored := s.findHost(host.address); stored != nil {
		*stored = host
	} else {
		s.hosts = append(s.hosts, host)
	}
}

// recordView is called for each listing of the server that the origin follows. The reports in view precede that listing.
func (s *standbySet) recordView(view *standbyView) {
	s.timeline, s.slots = timelineFloor{view.primary.SystemID, view.primary.Timeline}, view.listing.Slots
	s.recordPrimary(view.primary)
	addresses := view.policy.listAddresses()
	for _, address := range addresses {
		s.recordReport(address, view)
	}
	s.hosts = slices.DeleteFunc(slices.Clone(s.hosts), func(host listedHost) bool {
		return !slices.Contains(addresses, host.address) && (!host.isAwaited() || s.hasOtherAddress(&host, addresses))
	})
	s.recordSenders(view)
}

// recordPrimary exempts the hosts that last replied from the run of the followed primary.
func (s *standbySet) recordPrimary(primary serverIdentity) {
	for index := range s.hosts {
		if host := &s.hosts[index]; host.startUnixMicro == primary.StartUnixMicro {
			host.role, host.writableTimeline = rolePrimary, primary.Timeline
		}
	}
}

// awaitFormerPrimary awaits the hosts of former again if it was a standby, and another awaited one has not replied as a standby beside it.
// That one may have been promoted first, even to a later timeline, so former may still be the current primary.
func (s *standbySet) awaitFormerPrimary(former serverIdentity) {
	if !slices.ContainsFunc(s.hosts, func(host listedHost) bool {
		return host.isAwaited() && host.serverID != 0 && host.primaryTimeline < former.Timeline
	}) {
		return
	}
	for index := range s.hosts {
		if host := &s.hosts[index]; host.role == rolePrimary && host.serverID != 0 && host.startUnixMicro == former.StartUnixMicro {
			host.role = roleJoining
		}
	}
}

// recordWritable awaits the host of other if that was promoted since the origin last saw it. A standby that has missed promotions
// takes an earlier timeline than that of primary at its own, so the numbers do not show which came last.
func (s *standbySet) recordWritable(primary serverIdentity, other *probeResult) {
	if !other.IsWritable || other.serverIdentity == primary || other.SystemID != primary.SystemID || other.Timeline > primary.Timeline {
		return // A later timeline supersedes primary for good.
	}
	address := other.endpoint.formatHost()
	if host := *cmp.Or(s.findHost(address), &listedHost{address: address}); other.Timeline > max(host.timeline, host.writableTimeline) {
		if host.writableTimeline = other.Timeline; !host.isAwaited() {
			host.role, host.withdrawnUnixMicro = roleJoining, 0
		}
		s.setHost(host)
	}
}

// hasOtherAddress reports whether the run of host is also awaited at another of addresses.
func (s *standbySet) hasOtherAddress(host *listedHost, addresses []string) bool {
	return host.startUnixMicro != 0 && slices.ContainsFunc(s.hosts, func(other listedHost) bool {
		return other.address != host.address && other.isAwaited() && other.startUnixMicro == host.startUnixMicro && slices.Contains(addresses, other.address)
	})
}

// checkRestart returns nil unless report is from a run that cannot be that of host or its restart. That is one which ran beside it,
// a primary that lacks the later timeline which its promotion would have started, or the restart of another host's server.
func (s *standbySet) checkRestart(host *listedHost, report *hostReport) error {
	if report.err != nil || report.StartUnixMicro == host.startUnixMicro {
		return nil
	}
	if report.StartUnixMicro < host.aliveUnixMicro || !report.IsStandby && report.Timeline <= host.timeline {
		return errHostMoved
	}
	if other := s.findRun(report.StartUnixMicro); other != nil && host.serverID != 0 && other.serverID != host.serverID {
		return fmt.Errorf("its address and %s now lead to one server, but had two, and the other one may have been promoted", other.address)
	}
	return nil
}

// findRun returns a host that has that run, and has been a standby.
func (s *standbySet) findRun(startUnixMicro int64) *listedHost {
	return findElement(s.hosts, func(host listedHost) bool { return host.startUnixMicro == startUnixMicro && host.serverID != 0 })
}

// recordLastReport is called once the address of last no longer replies from that run.
func (s *standbySet) recordLastReport(last *hostReport) {
	if host := s.findHost(last.endpoint.formatHost()); last.err == nil && host != nil && host.startUnixMicro == last.StartUnixMicro {
		host.aliveUnixMicro = max(host.aliveUnixMicro, last.NowUnixMicro)
	}
}

func (s *standbySet) recordReport(address string, view *standbyView) {
	report, primary := view.reports[address], view.primary
	if report.err != nil || report.SystemID != primary.SystemID {
		return
	}
	host := *cmp.Or(s.findHost(address), &listedHost{address: address})
	if s.checkRestart(&host, report) != nil {
		if host.isAwaited() && !s.hasOtherAddress(&host, view.policy.listAddresses()) {
			return
		}
		host.serverID = 0
	}
	if !report.IsStandby {
		if report.serverIdentity == primary {
			s.setHost(listedHost{
				address: address, role: rolePrimary, startUnixMicro: report.StartUnixMicro, serverID: host.serverID, writableTimeline: primary.Timeline, senderKey: host.senderKey,
			})
		}
		return
	}
	if !host.isAwaited() && view.isCaughtUp(report) && report.receiverUnixMicro >= host.withdrawnUnixMicro {
		host.role, host.withdrawnUnixMicro = roleJoining, 0
	} else if host.role == rolePrimary && host.withdrawnUnixMicro != 0 {
		host.role = roleWithdrawn
	}
	if report.ReceiverID != 0 {
		host.senderKey = getSenderKey(report.SenderName)
	}
	if host.isAwaited() {
		host.serverID = cmp.Or(cmp.Or(s.findRun(report.StartUnixMicro), &host).serverID, report.StartUnixMicro)
		if host.startUnixMicro != report.StartUnixMicro {
			host.startUnixMicro, host.aliveUnixMicro = report.StartUnixMicro, 0
		}
		host.primaryTimeline = primary.Timeline
		host.timeline, host.aliveUnixMicro = cmp.Or(report.ReceivedTimeline, host.timeline), max(host.aliveUnixMicro, report.aliveUnixMicro)
	}
	s.setHost(host)
}

// listProgress returns the requirements of a marker, for a view whose listing recordView has seen.
func (s *standbySet) listProgress(view *standbyView) (requirements []standbyProgress) {
	for _, address := range s.listAddresses(view.policy) {
		if host := s.findHost(address); host == nil || host.isAwaited() {
			requirements = append(requirements, s.getHostProgress(address, host, view))
		}
	}
	return append(requirements, s.listUnlistedProgress(view.listing)...)
}

// recordProgress makes each joining host promotable that has servedLSN. No commit after that may be served without requirements.
func (s *standbySet) recordProgress(requirements []standbyProgress, servedLSN pglogrepl.LSN) {
	for _, progress := range requirements {
		if host := s.findHost(progress.target); host != nil && progress.acknowledgedLSN >= servedLSN {
			host.role = rolePromotable
		}
	}
}

// listAwaited returns the targets of the recorded standbys that markers wait for.
func (s *standbySet) listAwaited() (targets []string) {
	for _, host := range s.hosts {
		if host.isAwaited() {
			targets = append(targets, host.address)
		}
	}
	for _, standby := range s.unlisted {
		if !standby.isWithdrawn {
			targets = append(targets, standby.formatTarget())
		}
	}
	return targets
}

// listAddresses returns the hosts of url, and those that were removed from it while they were awaited.
func (s *standbySet) listAddresses(policy *standbyPolicy) []string {
	addresses := policy.listAddresses()
	for _, host := range s.hosts {
		addOnce(&addresses, host.address)
	}
	return addresses
}

// getHostProgress takes a nil host for one that has no record.
func (s *standbySet) getHostProgress(address string, host *listedHost, view *standbyView) standbyProgress {
	progress, report := standbyProgress{target: address}, view.reports[address]
	switch {
	case report == nil:
		progress.cause = errHostRemoved
	case host != nil:
		progress.cause = cmp.Or(s.checkRestart(host, report), report.checkStreaming(view.primary))
	default:
		progress.cause = report.checkStreaming(view.primary)
	}
	if progress.cause == nil && host != nil && host.startUnixMicro == report.StartUnixMicro {
		// askedLSN makes the reply later than the marker, even if the server's position is from another history.
		progress.acknowledgedLSN = min(report.FlushedLSN, report.askedLSN)
	}
	progress.cause = cmp.Or(progress.cause, errStandbyBehind)
	return progress
}

// dropExemptions is called for a set that may be an old copy. Each withdrawal may have ended since, and each primary become a standby.
func (s *standbySet) dropExemptions() {
	s.hosts = slices.DeleteFunc(s.hosts, func(host listedHost) bool { return !host.isAwaited() })
	for index := range s.hosts {
		s.hosts[index].role = roleJoining
	}
	s.unlisted = slices.DeleteFunc(s.unlisted, func(standby unlistedStandby) bool { return standby.isWithdrawn })
}

// withdrawAll is called when an operator confirms a history, and so states that the servers of any other are stopped for good.
func (s *standbySet) withdrawAll() {
	for index, host := range s.hosts {
		s.hosts[index] = listedHost{address: host.address, role: roleWithdrawn, senderKey: host.senderKey}
	}
	s.unlisted = nil
}
