package postgres

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// These checks catch a config that lacks a standby. Only a host's own reply accounts for a sender of the primary, so one that is
// silent accounts for no new one. Names only rule a host out. No requirement on a host depends on these checks.

// unlistedSeparator is in the target of each unlistedStandby, and in no host's.
const unlistedSeparator = "@"

// classShutdown has the codes of a server that stops, or has not yet started.
const classShutdown = "57P0"

var errUnlistedStandby = errors.New("no host of url accounts for this standby, so add its host to url or its name to unpromotable_standbys")

// unlistedStandby is one connection to the primary, which must flush each marker. No later connection replaces it, whatever its name.
type unlistedStandby struct {
	name string
	// startUnixMicro is 0 if the sender was hidden, and processID if the record is from format 5.
	startUnixMicro, processID int64
	// isSlot is set for a slot that may have been used while the origin was not listing. It meets no marker, and has the start of its primary.
	isSlot, isWithdrawn bool
	// needsWithdrawal is set if format 5 had no host for it. A host of its name may cascade from it, so no count ends the record.
	needsWithdrawal bool
}

// formatTarget returns a name that no standby of another primary has.
func (u *unlistedStandby) formatTarget() string {
	if u.isSlot {
		return fmt.Sprintf("%s%sslot-%d", u.name, unlistedSeparator, u.startUnixMicro)
	}
	return fmt.Sprintf("%s%s%d-%d", u.name, unlistedSeparator, u.startUnixMicro, u.processID)
}

func (u *unlistedStandby) hasSender(sender walSender) bool {
	if u.processID == 0 {
		return !u.isSlot && u.name == sender.Name && u.startUnixMicro == sender.StartUnixMicro
	}
	return u.processID == sender.ProcessID && (u.startUnixMicro == sender.StartUnixMicro || u.name == sender.Name && (u.startUnixMicro == 0 || sender.IsHidden))
}

// listUnlistedProgress returns the requirements of a marker on the senders that no host accounts for.
func (s *standbySet) listUnlistedProgress(listing *senderListing) (requirements []standbyProgress) {
	for _, standby := range s.unlisted {
		if standby.isWithdrawn {
			continue
		}
		progress := standbyProgress{target: standby.formatTarget(), cause: errStandbyDetached}
		if sender := findElement(listing.Senders, standby.hasSender); sender != nil && sender.IsHidden {
			progress.cause = errHiddenSender
		} else if sender != nil {
			progress.acknowledgedLSN, progress.cause = sender.FlushedLSN, errStandbyBehind
		}
		progress.cause = fmt.Errorf("%w; %w", progress.cause, errUnlistedStandby)
		requirements = append(requirements, progress)
	}
	return requirements
}

// processRun identifies a WAL sender by its own start, and a WAL receiver by that of its server.
type processRun struct{ startUnixMicro, processID int64 }

func (s walSender) getRun() processRun { return processRun{s.StartUnixMicro, s.ProcessID} }

func (r *hostReport) getReceiverRun() processRun { return processRun{r.StartUnixMicro, r.ReceiverID} }

// connectionGroup has senders of the primary, and the receivers that hosts of url reported at a time when it had no other sender that
// could be theirs. A receiver connects only once, so this still holds while a host is silent.
type connectionGroup struct {
	senders []processRun
	// receivers is keyed by the hosts' addresses.
	receivers map[string]processRun
	// isDirect is unset if a host may cascade from the standby of one of senders, which would then outlast its receiver.
	isDirect bool
}

type confirmedConnections []connectionGroup

func (c confirmedConnections) hasSender(sender walSender) bool {
	return slices.ContainsFunc(c, func(group connectionGroup) bool { return slices.Contains(group.senders, sender.getRun()) })
}

func (c confirmedConnections) hasReceiver(report *hostReport) bool {
	return slices.ContainsFunc(c, func(group connectionGroup) bool {
		return slices.Contains(slices.Collect(maps.Values(group.receivers)), report.getReceiverRun())
	})
}

// hasEnded reports whether the primary has none of the senders of group, or one of them may have outlasted a host's receiver.
func (v *standbyView) hasEnded(group connectionGroup) bool {
	for address, receiver := range group.receivers {
		report := v.reports[address]
		if !group.isDirect && (report == nil || report.err == nil && report.getReceiverRun() != receiver || hasCode(report.err, classShutdown)) {
			return true
		}
	}
	return !slices.ContainsFunc(v.listing.Senders, func(sender walSender) bool { return slices.Contains(group.senders, sender.getRun()) })
}

// senderCapacity is how many unconfirmed senders of the primary the hosts of url account for under one key.
type senderCapacity struct {
	// receivers has those that may have one of the senders, by their hosts' addresses.
	receivers map[string]processRun
	// directCount is that of the servers that stream from an address of the primary.
	// indirectCount is that of the servers that stream from an unknown address, less the senders that hosts have for them.
	directCount, indirectCount int
	// pendingCount is that of the hosts whose query has not ended since the senders or receivers changed.
	pendingCount int
	// hasLaggingSender is set if a sender lacks what one of the servers has, so that it may be of a standby which has been promoted.
	hasLaggingSender bool
}

func (v *standbyView) getSenderCapacity(key string, senders walSenders) (capacity senderCapacity) {
	runs, cascadingCount := map[int64]bool{}, 0
	capacity.receivers = map[string]processRun{}
	for address, report := range v.reports {
		switch {
		case address == v.primaryAddress:
			continue
		case report.askedLSN <= v.stableLSN:
			capacity.pendingCount++
			continue
		case !report.isStandbyOf(v.primary), runs[report.StartUnixMicro]:
			continue
		}
		runs[report.StartUnixMicro] = true
		cascadingCount += len(report.Senders.selectKey(key))
		if report.ReceiverID == 0 || getSenderKey(report.SenderName) != key || v.confirmed.hasReceiver(report) {
			continue
		}
		switch kind := v.classifyUpstream(report); {
		case kind == upstreamPrimary:
			capacity.directCount++
		case kind == upstreamUnknown && v.checkUpstream(report) == nil:
			capacity.indirectCount++
		case kind == upstreamHost:
			cascadingCount--
			continue
		default:
			continue
		}
		capacity.receivers[address] = report.getReceiverRun()
		isBehind := func(sender walSender) bool { return sender.FlushedLSN < min(report.FlushedLSN, report.askedLSN) }
		capacity.hasLaggingSender = capacity.hasLaggingSender || report.checkStreaming(v.primary) != nil || slices.ContainsFunc(senders, isBehind)
	}
	capacity.indirectCount = max(0, capacity.indirectCount-max(0, cascadingCount))
	return capacity
}

// recordSenders records the senders of each key that has more of them than hosts account for. A connection that lasts until they do loses its record.
func (s *standbySet) recordSenders(view *standbyView) {
	senders := view.listing.Senders.omitNames(view.policy.unpromotable)
	view.confirmed = slices.DeleteFunc(view.confirmed, view.hasEnded)
	for _, sender := range senders {
		isAccounted, isSurplus := true, false
		if !view.confirmed.hasSender(sender) {
			key := getSenderKey(sender.Name)
			isAccounted, isSurplus = view.countSenders(key, slices.DeleteFunc(senders.selectKey(key), view.confirmed.hasSender))
		}
		hasSender := func(standby unlistedStandby) bool { return standby.hasSender(sender) }
		switch known := findElement(s.unlisted, hasSender); {
		case known == nil:
			if isSurplus && view.isLive(sender) {
				s.unlisted = append(s.unlisted, unlistedStandby{name: sender.Name, startUnixMicro: sender.StartUnixMicro, processID: sender.ProcessID})
			}
		case (known.isWithdrawn || !known.needsWithdrawal) && isAccounted:
			s.unlisted = slices.DeleteFunc(s.unlisted, hasSender)
		case known.startUnixMicro == 0 || known.processID == 0:
			known.startUnixMicro, known.processID = sender.StartUnixMicro, sender.ProcessID
		}
	}
	s.unlisted = slices.DeleteFunc(s.unlisted, func(standby unlistedStandby) bool {
		return slices.Contains(view.policy.unpromotable, standby.name) || standby.isWithdrawn && !slices.ContainsFunc(senders, standby.hasSender)
	})
}

// isLive reports whether sender has streamed while all of the listing's were attached. No two such senders are of one server.
func (v *standbyView) isLive(sender walSender) bool {
	return v.listing.FlushedLSN > v.stableLSN && (sender.FlushedLSN > v.stableLSN || sender.IsHidden)
}

// countSenders compares senders, which are the unconfirmed ones of key, with the replies of the hosts, and confirms them if it can.
// Neither result is set while a reply or a flush is outstanding.
func (v *standbyView) countSenders(key string, senders walSenders) (isAccounted, isSurplus bool) {
	capacity := v.getSenderCapacity(key, senders)
	hostCount := capacity.directCount + capacity.indirectCount
	if len(senders) > hostCount || capacity.hasLaggingSender {
		live := slices.DeleteFunc(slices.Clone(senders), func(sender walSender) bool { return !v.isLive(sender) })
		return false, len(live) > hostCount+capacity.pendingCount
	}
	if len(senders) == hostCount {
		group := connectionGroup{receivers: capacity.receivers, isDirect: capacity.directCount == len(capacity.receivers)}
		for _, sender := range senders {
			group.senders = append(group.senders, sender.getRun())
		}
		v.confirmed = append(v.confirmed, group)
	}
	return true, false
}

// selectUnlistedSlots returns those of slots that are neither unpromotable nor named by a host, unless the hosts that have never streamed
// suffice for them. It counts only the hosts that canOwnSlot accepts.
func (s *standbySet) selectUnlistedSlots(slots []physicalSlot, view *standbyView, canOwnSlot func(*listedHost) bool) []physicalSlot {
	slots = slices.DeleteFunc(slices.Clone(slots), func(slot physicalSlot) bool {
		isOfHost := func(host listedHost) bool { return canOwnSlot(&host) && host.senderKey == getSenderKey(slot.Name) }
		return slices.Contains(view.policy.unpromotable, slot.Name) || slices.ContainsFunc(s.hosts, isOfHost)
	})
	unnamed := slices.DeleteFunc(view.policy.listAddresses(), func(address string) bool {
		host := s.findHost(address)
		return address == view.primaryAddress || host != nil && (!canOwnSlot(host) || host.senderKey != "" || host.startUnixMicro == view.primary.StartUnixMicro)
	})
	if len(slots) <= len(unnamed) {
		return nil
	}
	return slots
}

// recordUnobservedSlots is called before recordView, if the listing follows a time without listings. An idle slot that is new or has been used may be
// that of a standby which caught up and was promoted meanwhile. A successor's slots prove nothing, since it may have made one for the former primary.
func (s *standbySet) recordUnobservedSlots(view *standbyView) {
	if s.timeline != (timelineFloor{}) && s.timeline != (timelineFloor{view.primary.SystemID, view.primary.Timeline}) {
		return
	}
	var used []physicalSlot
	for _, slot := range view.listing.Slots {
		known := findElement(s.slots, func(known physicalSlot) bool { return known.Name == slot.Name })
		if !slot.IsIdle || known != nil && known.IsIdle && slot.IdleLSN <= known.IdleLSN {
			continue
		}
		for index := range s.hosts { // It has connected since its withdrawal.
			if host := &s.hosts[index]; host.role == roleWithdrawn && known != nil && known.IsIdle && host.senderKey == getSenderKey(slot.Name) {
				host.role, host.withdrawnUnixMicro = roleJoining, 0
			}
		}
		// A record of its last connection already needs a withdrawal.
		if !slices.ContainsFunc(s.unlisted, func(standby unlistedStandby) bool { return standby.name == slot.Name && !standby.isWithdrawn }) {
			used = append(used, slot)
		}
	}
	// No marker waits for a former primary, so a slot of its own that has been used needs a record like any other.
	canOwnSlot := func(host *listedHost) bool {
		return host.isAwaited() || host.role == roleWithdrawn && host.senderKey != ""
	}
	for _, slot := range s.selectUnlistedSlots(used, view, canOwnSlot) {
		s.unlisted = append(s.unlisted, unlistedStandby{name: slot.Name, startUnixMicro: view.primary.StartUnixMicro, isSlot: true})
	}
}

// checkSenderSurplus counts only the hosts that stream, and also their own senders. So it also finds a standby that cascades from a host.
func (v *standbyView) checkSenderSurplus() error {
	senders, hostCount, runs := slices.Clone(v.listing.Senders), 0, map[int64]bool{v.primary.StartUnixMicro: true}
	for _, report := range v.reports {
		if report.checkStreaming(v.primary) == nil && !runs[report.StartUnixMicro] {
			senders, hostCount, runs[report.StartUnixMicro] = append(senders, report.Senders...), hostCount+1, true
		}
	}
	live := slices.DeleteFunc(senders.omitNames(v.policy.unpromotable), func(sender walSender) bool { return sender.FlushedLSN <= v.stableLSN })
	if len(live) <= hostCount || !v.isCounted() {
		return nil
	}
	return fmt.Errorf("the count of streaming standbys is %d, expected at most the %d of url that reply and stream; their names are %q: %s", len(live), hostCount, live.listNames(), classificationHint)
}

// listWarnings describes what the primary has although no marker waits for it as a host of url.
func (s *standbySet) listWarnings(view *standbyView) (warnings []string) {
	var names []string
	for _, standby := range s.unlisted {
		if standby.needsWithdrawal && !standby.isWithdrawn {
			warnings = append(warnings, fmt.Sprintf("the standby %q was outside url before the upgrade: add its host to url, and then run: lodestar standby withdraw %q", standby.name, standby.formatTarget()))
		} else {
			addOnce(&names, standby.name)
		}
	}
	for _, slot := range s.selectUnlistedSlots(view.listing.Slots, view, func(*listedHost) bool { return true }) {
		addOnce(&names, slot.Name)
	}
	for _, name := range names {
		warnings = append(warnings, fmt.Sprintf("the standby or physical slot %q is in neither url nor unpromotable_standbys, and must not be promoted", name))
	}
	if err := view.checkSenderSurplus(); err != nil {
		warnings = append(warnings, err.Error())
	}
	for _, host := range s.hosts {
		report := view.reports[host.address]
		if report == nil || report.checkStreaming(view.primary) != nil {
			continue
		}
		if host.role == roleWithdrawn {
			warnings = append(warnings, fmt.Sprintf("the standby %s streams but is withdrawn, and must not be promoted", host.address))
		}
		if err := view.checkUpstream(report); err != nil {
			warnings = append(warnings, err.Error())
		}
	}
	return warnings
}
