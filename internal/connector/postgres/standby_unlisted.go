package postgres

import (
	"errors"
	"fmt"
	"slices"
)

// These checks catch a config that lacks a standby. They never say which server is behind a sender or a slot: they only count
// more of those than the hosts of url can have. So they can miss a standby, and no requirement on a host depends on them.

// unlistedSeparator is in the target of each unlistedStandby, and in no host's.
const unlistedSeparator = "@"

// codeCannotConnectNow is the reply of a rewound or cloned server, which streams before its recovery is consistent.
const codeCannotConnectNow = "57P03"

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

// recordSenders records the senders of each key that has more of them than hosts. A connection that lasts until hosts suffice for its key loses its record.
func (s *standbySet) recordSenders(view *standbyView) {
	senders := view.listing.Senders.omitNames(view.policy.unpromotable)
	// Each of these has streamed while all of them were attached, so no two are of one server.
	live := slices.DeleteFunc(slices.Clone(senders), func(sender walSender) bool {
		return view.listing.FlushedLSN <= view.stableLSN || sender.FlushedLSN <= view.stableLSN && !sender.IsHidden
	})
	for _, sender := range senders {
		key, hasSender := getSenderKey(sender.Name), func(standby unlistedStandby) bool { return standby.hasSender(sender) }
		switch known := findElement(s.unlisted, hasSender); {
		case known == nil:
			if slices.Contains(live, sender) && len(live.selectKey(key)) > s.countPossibleHosts(key, view) {
				s.unlisted = append(s.unlisted, unlistedStandby{name: sender.Name, startUnixMicro: sender.StartUnixMicro, processID: sender.ProcessID})
			}
		case (known.isWithdrawn || !known.needsWithdrawal) && view.hasHostForEachSender(key):
			s.unlisted = slices.DeleteFunc(s.unlisted, hasSender)
		case known.startUnixMicro == 0 || known.processID == 0:
			known.startUnixMicro, known.processID = sender.StartUnixMicro, sender.ProcessID
		}
	}
	s.unlisted = slices.DeleteFunc(s.unlisted, func(standby unlistedStandby) bool {
		return slices.Contains(view.policy.unpromotable, standby.name) || standby.isWithdrawn && !slices.ContainsFunc(senders, standby.hasSender)
	})
}

// hasHostForEachSender reports whether as many servers of url stream under key as it has senders, on the primary and on those servers.
// Each of the primary's must have flushed what those have, so that none can be of a standby which has been promoted.
func (v *standbyView) hasHostForEachSender(key string) bool {
	direct := v.listing.Senders.selectKey(key)
	surplus, runs := len(direct), map[int64]bool{}
	for _, report := range v.reports {
		if report.checkStreaming(v.primary) != nil || runs[report.StartUnixMicro] {
			continue
		}
		runs[report.StartUnixMicro], surplus = true, surplus+len(report.Senders.selectKey(key))
		isBehind := func(sender walSender) bool { return sender.FlushedLSN < min(report.FlushedLSN, report.askedLSN) }
		if getSenderKey(report.SenderName) == key && report.askedLSN != 0 && !slices.ContainsFunc(direct, isBehind) {
			surplus--
		}
	}
	return surplus <= 0
}

// countPossibleHosts returns how many servers of url may have streamed under key since view.stableLSN.
// One that does not stream can have only its last key, unless it has none and stops the markers itself, or replies that it is starting.
func (s *standbySet) countPossibleHosts(key string, view *standbyView) (count int) {
	runs := map[int64]bool{}
	for address, report := range view.reports {
		host, isCurrent := s.findHost(address), report.askedLSN > view.stableLSN
		switch {
		case address == view.primaryAddress, isCurrent && report.serverIdentity == view.primary:
		case isCurrent && report.ReceiverID != 0:
			if getSenderKey(report.SenderName) == key {
				runs[report.StartUnixMicro] = true
			}
		case !isCurrent, hasCode(report.err, codeCannotConnectNow), host == nil, host.senderKey == "" && host.isAwaited(), host.senderKey == key:
			count++
		}
	}
	return count + len(runs)
}

// selectUnlistedSlots returns those of slots that are neither unpromotable nor a host's, unless the hosts that have never streamed suffice for them.
func (s *standbySet) selectUnlistedSlots(slots []physicalSlot, view *standbyView) []physicalSlot {
	slots = slices.DeleteFunc(slices.Clone(slots), func(slot physicalSlot) bool {
		isOfHost := func(host listedHost) bool { return host.senderKey == getSenderKey(slot.Name) }
		return slices.Contains(view.policy.unpromotable, slot.Name) || slices.ContainsFunc(s.hosts, isOfHost)
	})
	unnamed := slices.DeleteFunc(view.policy.listAddresses(), func(address string) bool {
		host := s.findHost(address)
		return address == view.primaryAddress || host != nil && (host.senderKey != "" || host.startUnixMicro == view.primary.StartUnixMicro)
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
	for _, slot := range s.selectUnlistedSlots(used, view) {
		s.unlisted = append(s.unlisted, unlistedStandby{name: slot.Name, startUnixMicro: view.primary.StartUnixMicro, isSlot: true})
	}
}

// checkSenderSurplus counts only the hosts that stream, and also their own senders. So it finds a standby that a silent or cascading host hides from recordSenders.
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
	for _, slot := range s.selectUnlistedSlots(view.listing.Slots, view) {
		addOnce(&names, slot.Name)
	}
	for _, name := range names {
		warnings = append(warnings, fmt.Sprintf("the standby or physical slot %q is in neither url nor unpromotable_standbys, and must not be promoted", name))
	}
	if err := view.checkSenderSurplus(); err != nil {
		warnings = append(warnings, err.Error())
	}
	for _, host := range s.hosts {
		if report := view.reports[host.address]; host.role == roleWithdrawn && report != nil && report.checkStreaming(view.primary) == nil {
			warnings = append(warnings, fmt.Sprintf("the standby %s streams but is withdrawn, and must not be promoted", host.address))
		}
	}
	return warnings
}
