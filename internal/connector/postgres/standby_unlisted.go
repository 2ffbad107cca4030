package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pglogrepl"
)

const (
	// attributionTimeout is how long a sender stays a newSender.
	attributionTimeout = missingStandbyDelay
	// unlistedSeparator is in the target of each unlistedStandby, and in no host's.
	unlistedSeparator = "@"
)

var errUnlistedStandby = errors.New("no host of url accounts for this standby, so add its host to url or its name to unpromotable_standbys")

// unlistedStandby guards against a standby that the config lacks. It is one connection to the primary, which must flush
// each marker. No later connection replaces it, whatever its name, because the primary cannot show that both are of one server.
type unlistedStandby struct {
	name string
	// senderID is 0 for a slot that may have been used while the origin was not listing.
	senderID    int64
	isWithdrawn bool
}

func (u *unlistedStandby) formatTarget() string {
	if u.senderID == 0 {
		return u.name + unlistedSeparator + "slot"
	}
	return fmt.Sprint(u.name, unlistedSeparator, u.senderID)
}

func (u *unlistedStandby) getProgress(view *standbyView) standbyProgress {
	progress := standbyProgress{target: u.formatTarget(), cause: errStandbyDetached}
	if sender := view.listing.Senders.findSender(u.senderID); sender != nil && sender.IsHidden {
		progress.cause = errHiddenSender
	} else if sender != nil {
		progress.acknowledgedLSN, progress.cause = sender.FlushedLSN, errStandbyBehind
	}
	progress.cause = fmt.Errorf("%w; %w", progress.cause, errUnlistedStandby)
	if err := view.describeUnknownUpstream(u.name); err != nil {
		progress.cause = fmt.Errorf("%w; %w", progress.cause, err)
	}
	return progress
}

// detachment is the first of a host's replies without a receiver since the primary's senders changed. Later replies share it.
type detachment struct {
	// senders are those that the primary had before the query was sent.
	senders walSenders
	// laterLSN is 0, or the position of the first listing after the reply. Only readListing uses it.
	laterLSN pglogrepl.LSN
}

// excludesSender reports whether sender streamed both before and after the reply. A host's own sender outlives its receiver briefly.
func (d *detachment) excludesSender(sender walSender) bool {
	return d != nil && d.senders.findSender(sender.ID) != nil && d.laterLSN != 0 && sender.FlushedLSN > d.laterLSN
}

// recordUnobservedSlots is called before recordView, if listing follows a time without listings. An idle slot that is new or has advanced may be
// that of a standby which caught up and was promoted meanwhile. A successor's slots prove nothing, since it may have made one for the former primary.
func (s *standbySet) recordUnobservedSlots(server serverIdentity, listing *senderListing) {
	if s.timeline != (timelineFloor{}) && s.timeline != (timelineFloor{server.SystemID, server.Timeline}) {
		return
	}
	for _, slot := range listing.Slots {
		known := findElement(s.slots, func(known physicalSlot) bool { return known.Name == slot.Name })
		if slot.IsIdle && (known == nil || known.IsIdle && slot.IdleLSN > known.IdleLSN) {
			addOnce(&s.unlisted, unlistedStandby{name: slot.Name})
		}
	}
}

// recordSlots is called after recordSenders. A slot's other clients, such as a backup or a standby that is catching up, leave no record.
func (s *standbySet) recordSlots(listing *senderListing) {
	s.slots = slices.Clone(listing.Slots)
	for index := range s.slots {
		slot := &s.slots[index]
		slot.IsIdle = !slices.ContainsFunc(listing.Senders, func(sender walSender) bool {
			return sender.HasSlot && sender.Name == slot.Name && (slices.Contains(s.listedSenderIDs, sender.ID) || s.findUnlisted(sender) != nil)
		})
	}
}

func (u *unlistedStandby) hasSender(sender walSender) bool {
	return u.senderID == sender.ID || u.senderID == -sender.ProcessID
}

func (s *standbySet) findUnlisted(sender walSender) *unlistedStandby {
	return findElement(s.unlisted, func(standby unlistedStandby) bool { return standby.hasSender(sender) })
}

// recordSenders compares the standbys of each key with the hosts which stream under it. Unless those suffice for all, no new sender is theirs.
func (s *standbySet) recordSenders(view *standbyView) {
	senders := view.listing.Senders.omitNames(view.policy.unpromotable)
	s.listedSenderIDs = slices.DeleteFunc(s.listedSenderIDs, func(id int64) bool { return senders.findSender(id) == nil })
	// All senders of a key are judged by one count, before any is removed from listedSenderIDs.
	doubtful := slices.DeleteFunc(slices.Clone(senders), func(sender walSender) bool {
		return !s.mayHaveLostItsHost(sender, senders.selectKey(getSenderKey(sender.Name)), view)
	})
	for _, sender := range senders {
		sameNameSenders := senders.selectKey(getSenderKey(sender.Name))
		if s.areSendersOfHosts(sameNameSenders, view) {
			addOnce(&s.listedSenderIDs, sender.ID)
		} else if doubtful.findSender(sender.ID) != nil {
			s.listedSenderIDs = slices.DeleteFunc(s.listedSenderIDs, func(id int64) bool { return id == sender.ID })
		}
		if slices.Contains(s.listedSenderIDs, sender.ID) {
			s.unlisted = slices.DeleteFunc(s.unlisted, func(standby unlistedStandby) bool {
				return standby.hasSender(sender) || sender.HasSlot && standby == unlistedStandby{name: sender.Name}
			})
		} else if known := s.findUnlisted(sender); known != nil {
			known.senderID = sender.ID
		} else if !sender.IsCatchingUp {
			if addresses, serverCount := s.listCandidateHosts(sender, view); sender.age > attributionTimeout || len(sameNameSenders) > serverCount {
				s.unlisted = append(s.unlisted, unlistedStandby{name: sender.Name, senderID: sender.ID})
			} else {
				s.recordNewSender(sender, addresses, view)
			}
		}
	}
	s.resolveNewSenders(senders, view)
	s.unlisted = slices.DeleteFunc(s.unlisted, func(standby unlistedStandby) bool {
		return slices.Contains(view.policy.unpromotable, standby.name) || standby.isWithdrawn && senders.findSender(standby.senderID) == nil
	})
}

// areSendersOfHosts reports whether each of senders, which have one key, can have a host of its own. Such a host has that key, has received WAL
// from after the primary's senders last changed, and did not stream before the sender started. Unless it streams from an address of the primary,
// no standby outside url may be attached.
func (s *standbySet) areSendersOfHosts(senders walSenders, view *standbyView) bool {
	key := getSenderKey(senders[0].Name)
	receiverTimes, hasOutsideStandby := map[int64]int64{}, view.hasOutsideStandby(s.listedSenderIDs)
	for address, report := range view.reports {
		host := s.findHost(address)
		if host != nil && host.senderKey == key && host.hasReceiver(report) && view.isCurrent(report) && (!hasOutsideStandby || view.streamsFromPrimary(report)) {
			receiverTimes[report.StartUnixMicro] = host.receiverUnixMicro
		}
	}
	if len(receiverTimes) < len(senders) {
		return false
	}
	latestTimes := slices.Sorted(maps.Values(receiverTimes))[len(receiverTimes)-len(senders):]
	for index, startUnixMicro := range slices.Sorted(slices.Values(senders.listIDs())) {
		if startUnixMicro > latestTimes[index] {
			return false
		}
	}
	return true
}

// listCandidateHosts returns the hosts of url that could be behind sender, or behind another of its key, and how many servers those may be.
func (s *standbySet) listCandidateHosts(sender walSender, view *standbyView) (addresses []string, serverCount int) {
	runs := map[int64]bool{}
	for address, report := range view.reports {
		host := cmp.Or(s.findHost(address), new(listedHost))
		hasOtherKey := host.senderKey != "" && host.senderKey != getSenderKey(sender.Name)
		// Another address of the primary may have moved to a standby since its reply.
		isExcluded := address == view.primaryAddress || hasOtherKey || report.detachment.excludesSender(sender)
		if isExcluded {
			continue
		}
		if addresses = append(addresses, address); report.ReceiverID == 0 || !runs[report.StartUnixMicro] {
			serverCount++
			runs[report.StartUnixMicro] = true
		}
	}
	return addresses, serverCount
}
