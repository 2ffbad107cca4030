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
// Such a standby is a host of url, and answers for itself. No name on the primary ever identifies one.
// It leaves only by becoming the followed primary, or by an operator's statement that it will not be promoted.
type standbySet struct {
	// timeline is that of the primary in the last listing.
	timeline timelineFloor
	// hosts lacks the hosts of url that have never replied. No marker counts while there is one.
	hosts []listedHost
	// listedSenderIDs are the primary's WAL senders that were counted as those of hosts.
	listedSenderIDs []int64
	unlisted        []unlistedStandby
	// newSenders is not stored, so that a host's reconnection takes no write. One that has ended is in unlisted too.
	newSenders []newSender
	// slots are the physical slots in the last listing. One that no recorded sender uses counts as idle.
	slots []physicalSlot
}

type hostRole int

const (
	rolePromotable hostRole = iota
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
	// receiverID is the run's last WAL receiver, 0 or anyReceiverID. Any other one ends a withdrawal.
	receiverID int64
	// These are from when that receiver was first seen: the timeline that it streamed, its senderKey, and the primary's time.
	timeline          uint32
	senderKey         string
	receiverUnixMicro int64
}

// standbyView is what is known about the standbys at one time.
type standbyView struct {
	primary serverIdentity
	// primaryAddress is the host of url at which the origin follows it.
	primaryAddress string
	policy         *standbyPolicy
	listing        *senderListing
	// reports has one for each host of policy, by its address.
	reports map[string]*hostReport
	// recentLSN is a position that the primary had at most missingStandbyDelay ago. A standby that has it has caught up.
	recentLSN pglogrepl.LSN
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
		wire.Int(c, &host.receiverID)
		wire.Int(c, &host.timeline)
		wire.String(c, &host.senderKey)
		wire.Int(c, &host.receiverUnixMicro)
	})
	wire.Slice(c, &set.listedSenderIDs, wire.Int)
	wire.Slice(c, &set.unlisted, func(c *wire.Codec, standby *unlistedStandby) {
		wire.String(c, &standby.name)
		wire.Int(c, &standby.senderID)
		wire.Bool(c, &standby.isWithdrawn)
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
	s.timeline = timelineFloor{view.primary.SystemID, view.primary.Timeline}
	for index := range s.hosts {
		if host := &s.hosts[index]; host.startUnixMicro == view.primary.StartUnixMicro {
			host.role = rolePrimary
		}
	}
	addresses := view.policy.listAddresses()
	for _, address := range addresses {
		s.recordReport(address, view)
	}
	s.removeHosts(func(host listedHost) bool {
		return !slices.Contains(addresses, host.address) && (host.role != rolePromotable || s.hasOtherAddress(&host, addresses))
	})
	s.recordSenders(view)
	s.recordSlots(view.listing)
}

// awaitFormerPrimary makes the hosts of former promotable again if it was a standby, and another promotable one has not streamed its timeline.
// That one may have been promoted first, even to a later timeline, so former may still be the current primary.
func (s *standbySet) awaitFormerPrimary(former serverIdentity) {
	if !slices.ContainsFunc(s.hosts, func(host listedHost) bool {
		return host.role == rolePromotable && host.serverID != 0 && host.timeline < former.Timeline
	}) {
		return
	}
	for index := range s.hosts {
		if host := &s.hosts[index]; host.role == rolePrimary && host.serverID != 0 && host.startUnixMicro == former.StartUnixMicro {
			host.role = rolePromotable
		}
	}
}

// removeHosts has the senders counted again, since a removed host may still be behind one.
func (s *standbySet) removeHosts(isRemoved func(listedHost) bool) {
	if kept := slices.DeleteFunc(slices.Clone(s.hosts), isRemoved); len(kept) < len(s.hosts) {
		s.hosts, s.listedSenderIDs = kept, nil
	}
}

// hasOtherAddress reports whether the run of host is also awaited at another of addresses.
func (s *standbySet) hasOtherAddress(host *listedHost, addresses []string) bool {
	return host.startUnixMicro != 0 && slices.ContainsFunc(s.hosts, func(other listedHost) bool {
		return other.address != host.address && other.role == rolePromotable && other.startUnixMicro == host.startUnixMicro && slices.Contains(addresses, other.address)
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

// hasReceiver reports whether report shows the connection to the primary that h last had.
func (h *listedHost) hasReceiver(report *hostReport) bool {
	return report.StartUnixMicro == h.startUnixMicro && (h.receiverID == anyReceiverID || h.receiverID == report.ReceiverID)
}

func (s *standbySet) recordReport(address string, view *standbyView) {
	report, primary := view.reports[address], view.primary
	host := *cmp.Or(s.findHost(address), &listedHost{address: address})
	if report.err != nil || report.SystemID != primary.SystemID {
		return
	}
	if s.checkRestart(&host, report) != nil {
		if host.role == rolePromotable && !s.hasOtherAddress(&host, view.policy.listAddresses()) {
			return
		}
		host.serverID = 0
	}
	if !report.IsStandby {
		// A standby that has missed promotions takes an earlier timeline at its own, so that does not show which came last.
		isAwaited := s.findHost(address) != nil && host.role == rolePromotable && !s.hasOtherAddress(&host, view.policy.listAddresses())
		if report.serverIdentity == primary || report.Timeline < primary.Timeline && !isAwaited {
			s.setHost(listedHost{address: address, role: rolePrimary, startUnixMicro: report.StartUnixMicro, serverID: host.serverID})
		}
		return
	}
	// A standby that outlived a restore can be ahead of the primary.
	isCaughtUp := report.checkStreaming(primary) == nil && report.FlushedLSN >= view.recentLSN && report.FlushedLSN <= view.listing.FlushedLSN
	switch {
	case host.role == rolePromotable, host.role == roleWithdrawn && host.hasReceiver(report):
	case isCaughtUp:
		host.role = rolePromotable
	default:
		return
	}
	if host.startUnixMicro != report.StartUnixMicro {
		host = listedHost{address: address, startUnixMicro: report.StartUnixMicro, serverID: host.serverID, timeline: host.timeline, senderKey: host.senderKey}
	}
	host.serverID = cmp.Or(cmp.Or(s.findRun(report.StartUnixMicro), &host).serverID, report.StartUnixMicro)
	if report.ReceiverID != 0 && (report.ReceiverID != host.receiverID || report.ReceivedTimeline != host.timeline) {
		host.receiverID, host.timeline = report.ReceiverID, report.ReceivedTimeline
		host.senderKey, host.receiverUnixMicro = getSenderKey(report.SenderName), view.listing.NowUnixMicro
		view.listing.receiverChangedLSN = view.listing.FlushedLSN
	}
	host.aliveUnixMicro = max(host.aliveUnixMicro, report.aliveUnixMicro)
	s.setHost(host)
}

// listProgress returns the requirements of a marker, for a view whose listing recordView has seen.
func (s *standbySet) listProgress(view *standbyView) (requirements []standbyProgress) {
	for _, address := range s.listAddresses(view.policy) {
		if host := s.findHost(address); host == nil || host.role == rolePromotable {
			requirements = append(requirements, s.getHostProgress(address, host, view))
		}
	}
	return append(requirements, s.listSenderProgress(view)...)
}

// listAwaited returns the targets of the recorded standbys that markers wait for.
func (s *standbySet) listAwaited() (targets []string) {
	for _, host := range s.hosts {
		if host.role == rolePromotable {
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

// listAddresses returns the hosts of url, and those that were removed from it while they were promotable.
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

// withdrawAll is called when an operator confirms a history, and so states that the servers of any other are stopped for good.
func (s *standbySet) withdrawAll() {
	for index, host := range s.hosts {
		s.hosts[index] = listedHost{address: host.address, role: roleWithdrawn}
	}
	s.listedSenderIDs, s.unlisted, s.newSenders = nil, nil, nil
}
