package postgres

import (
	"errors"
	"fmt"
	"slices"

	"example.com/lodestar/internal/format/wire"
)

var errUnknownStandby = errors.New("no such promotable standby")

// standbySet lists the standbys that may be promoted, each of which must acknowledge every marker. It does no I/O.
//
// A standby joins once it has caught up. It leaves only by its promotion, or by an operator's statement that it will not be promoted.
type standbySet struct {
	// timeline is that of the primary to which the members were last attached.
	timeline timelineFloor
	// successorNames are the members that have not attached since a promotion, while one of them may be the primary itself.
	successorNames []string
	members        []standbyMember
	// hosts lacks the hosts of url that the origin has never identified. No marker counts while there is one.
	hosts []listedHost
	// slots are the physical slots in the last listing.
	slots []physicalSlot
}

// standbyMember stands for the standbys that have one name on the primary.
type standbyMember struct {
	name string
	// count is the number of those standbys, or 0 if the name is withdrawn.
	count int
	// senderIDs are the name's WAL senders in the last listing. Any other one ends a withdrawal.
	senderIDs []int64
	// clientAddresses are those from which standbys outside url have connected under a default name. Each counts as one standby.
	clientAddresses []string
}

// listedHost is what a host of url has said about itself. A name alone does not show which server is behind a WAL sender.
type listedHost struct {
	address string
	// name is empty if the host has not been a standby since it was the primary.
	name string
	// isPromotable is not set for the primary, a former primary and a withdrawn standby.
	isPromotable bool
	// senderIDs are the name's WAL senders at the time. The host must identify itself again if the name gets another.
	senderIDs []int64
	// startUnixMicro identifies the server that replied. An address can lead to several, and several addresses to one.
	startUnixMicro int64
}

func codeStandbySet(c *wire.Codec, set *standbySet) {
	codeTimelineFloor(c, &set.timeline)
	wire.Slice(c, &set.successorNames, wire.String)
	wire.Slice(c, &set.members, func(c *wire.Codec, member *standbyMember) {
		wire.String(c, &member.name)
		wire.Int(c, &member.count)
		wire.Slice(c, &member.senderIDs, wire.Int)
		wire.Slice(c, &member.clientAddresses, wire.String)
	})
	wire.Slice(c, &set.hosts, func(c *wire.Codec, host *listedHost) {
		wire.String(c, &host.address)
		wire.String(c, &host.name)
		wire.Bool(c, &host.isPromotable)
		wire.Slice(c, &host.senderIDs, wire.Int)
		wire.Int(c, &host.startUnixMicro)
	})
	wire.Slice(c, &set.slots, func(c *wire.Codec, slot *physicalSlot) {
		wire.String(c, &slot.Name)
		wire.Bool(c, &slot.IsIdle)
		wire.Int(c, &slot.IdleLSN)
	})
}

func (s *standbySet) findMember(name string) *standbyMember {
	if index := slices.IndexFunc(s.members, func(member standbyMember) bool { return member.name == name }); index >= 0 {
		return &s.members[index]
	}
	return nil
}

func (s *standbySet) findHost(address string) *listedHost {
	if index := slices.IndexFunc(s.hosts, func(host listedHost) bool { return host.address == address }); index >= 0 {
		return &s.hosts[index]
	}
	return nil
}

// listHosts returns the addresses of the promotable hosts that have name.
func (s *standbySet) listHosts(name string) (addresses []string) {
	for _, host := range s.hosts {
		if host.isPromotable && host.name == name {
			addresses = append(addresses, host.address)
		}
	}
	return addresses
}

// isUnlisted reports whether the hosts of url do not account for all of member's standbys.
func (s *standbySet) isUnlisted(member standbyMember) bool {
	return member.count > len(s.listHosts(member.name))
}

func (s *standbySet) setHost(host listedHost) {
	if stored := s.findHost(host.address); stored != nil {
		*stored = host
	} else {
		s.hosts = append(s.hosts, host)
	}
}

// decrementMember removes one of the standbys that have name.
func (s *standbySet) decrementMember(name string) {
	member := s.findMember(name)
	if member == nil || member.count == 0 {
		return
	}
	member.count, member.clientAddresses = member.count-1, nil
	for index := range s.hosts {
		if host := &s.hosts[index]; host.name == name && host.isPromotable {
			host.isPromotable, host.senderIDs = member.count > 0, nil
		}
	}
}

// recordPrimary is called for the server that the origin follows, which is behind the host address.
func (s *standbySet) recordPrimary(server serverIdentity, address string) {
	if current := (timelineFloor{server.SystemID, server.Timeline}); current != s.timeline {
		isPromoted := current.systemID == s.timeline.systemID && current.timeline > s.timeline.timeline
		s.successorNames, s.timeline = nil, current
		index := slices.IndexFunc(s.hosts, func(host listedHost) bool { return host.startUnixMicro == server.StartUnixMicro })
		switch {
		case !isPromoted:
		case index < 0:
			for _, member := range s.members {
				s.successorNames = append(s.successorNames, member.name)
			}
		case s.hosts[index].isPromotable:
			s.decrementMember(s.hosts[index].name)
		}
		for index := range s.members {
			s.members[index].clientAddresses = nil // Another primary may be reached by another route.
		}
	}
	s.setHost(listedHost{address: address})
}

// recordUnobservedSlots is called before recordPrimary, if listing follows a time without listings. An idle slot that is new or has advanced may be
// that of a standby which caught up and was promoted meanwhile. A successor's slots prove nothing, since it may have made one for the former primary.
func (s *standbySet) recordUnobservedSlots(server serverIdentity, listing *senderListing) {
	if s.timeline != (timelineFloor{}) && s.timeline != (timelineFloor{server.SystemID, server.Timeline}) {
		return
	}
	for _, slot := range listing.Slots {
		index := slices.IndexFunc(s.slots, func(known physicalSlot) bool { return known.Name == slot.Name })
		if slot.IsIdle && (index < 0 || s.slots[index].IsIdle && slot.IdleLSN > s.slots[index].IdleLSN) {
			member := s.addMember(slot.Name)
			member.count = max(member.count, 1)
		}
	}
}

// addMember returns the member that has name, which is a new one of one standby if there was none.
func (s *standbySet) addMember(name string) *standbyMember {
	if s.findMember(name) == nil {
		s.members = append(s.members, standbyMember{name: name, count: 1})
	}
	return s.findMember(name)
}

// recordListing adds the standbys that have caught up, and forgets what policy no longer names.
func (s *standbySet) recordListing(listing *senderListing, policy *standbyPolicy) {
	s.hosts = slices.DeleteFunc(s.hosts, func(host listedHost) bool { return !slices.Contains(policy.hosts, host.address) })
	s.slots = listing.Slots
	for _, name := range slices.Concat(policy.promotable, listing.listNames()) {
		if s.findMember(name) == nil && !slices.Contains(policy.unpromotable, name) {
			s.addMember(name)
			s.removeFormerName(name, listing)
		}
	}
	for _, sender := range listing.Senders {
		if sender.IsHidden { // It may have caught up, so its promotion must not end the refusal.
			member := s.addMember(sender.Name)
			member.count = max(member.count, 1)
		}
	}
	s.members = slices.DeleteFunc(s.members, func(member standbyMember) bool { return slices.Contains(policy.unpromotable, member.name) })
	for index := range s.members {
		s.recordSenders(&s.members[index], listing.selectSenders(s.members[index].name))
	}
	s.removeSuccessor()
	s.members = slices.DeleteFunc(s.members, func(member standbyMember) bool {
		return member.count == 0 && len(member.senderIDs) == 0 && !slices.Contains(policy.promotable, member.name)
	})
}

func (s *standbySet) recordSenders(member *standbyMember, senders walSenders) {
	if member.count > 0 || !senders.isSubsetOf(member.senderIDs) {
		member.count = max(member.count, 1, senders.countLive())
	}
	member.senderIDs = senders.listIDs()
	if !s.isUnlisted(*member) {
		member.clientAddresses = nil // Its hosts identify themselves.
		return
	}
	for _, sender := range senders {
		// A sender that has flushed nothing since a later one joined may be one that a standby has abandoned.
		if sender.HasDefaultName && !sender.HasSlot && (sender.FlushedLSN > senders.getJoinedLSN() || sender.firstSeenLSN == senders.getJoinedLSN()) {
			addOnce(&member.clientAddresses, sender.ClientAddress)
		}
	}
	member.count = max(member.count, len(member.clientAddresses))
}

// removeFormerName takes a new slot's sender for the detached standby outside url that had its application_name and, if that is a default, its address.
func (s *standbySet) removeFormerName(slot string, listing *senderListing) {
	for _, sender := range listing.selectSenders(slot) {
		former := s.findMember(sender.ApplicationName)
		isDetached := sender.HasSlot && former != nil && s.isUnlisted(*former) && former.count > len(listing.selectSenders(former.name))
		if isDetached && (!sender.HasDefaultName || slices.Contains(former.clientAddresses, sender.ClientAddress)) {
			s.decrementMember(former.name)
		}
	}
}

// removeSuccessor removes the promoted member once every other one has attached to it. Until then, a second may have been promoted.
// A member that is another host of url stays, because the new primary need not have been a member: it may be the former primary.
func (s *standbySet) removeSuccessor() {
	s.successorNames = slices.DeleteFunc(s.successorNames, func(name string) bool {
		member := s.findMember(name)
		return member == nil || len(member.senderIDs) >= member.count
	})
	if len(s.successorNames) != 1 {
		return
	}
	if member := s.findMember(s.successorNames[0]); member.count == len(member.senderIDs)+1 && s.isUnlisted(*member) {
		s.decrementMember(member.name)
		s.successorNames = nil
	}
}

// recordStandbyHost is called if the server behind host has shown that it streams under the name that host has.
func (s *standbySet) recordStandbyHost(host listedHost) {
	member, previous := s.findMember(host.name), s.findHost(host.address)
	if member == nil {
		return
	}
	// Only the same server can show that its former name is unused. The address may have led to another standby.
	if previous != nil && previous.isPromotable && previous.name != host.name && previous.startUnixMicro == host.startUnixMicro {
		s.decrementMember(previous.name)
	}
	isWithdrawn := previous != nil && !previous.isPromotable && slices.Equal(previous.senderIDs, host.senderIDs)
	host.isPromotable = member.count > 0 && (!isWithdrawn || s.isUnlisted(*member))
	s.setHost(host)
	// Each server needs a sender of its own. One that cascades has none, and must not be taken for its upstream standby.
	var servers []int64
	for _, other := range s.hosts {
		if other.isPromotable && other.name == host.name && slices.Equal(other.senderIDs, host.senderIDs) {
			servers = append(servers, other.startUnixMicro)
		}
	}
	member.count = max(member.count, len(slices.Compact(slices.Sorted(slices.Values(servers)))))
}

// withdrawStandby removes the standby that has the name or the host address target. hosts are those of url.
func (s *standbySet) withdrawStandby(target string, hosts []string) error {
	name, host := target, s.findHost(target)
	if slices.Contains(hosts, target) {
		if host == nil {
			s.setHost(listedHost{address: target})
		}
		if host == nil || !host.isPromotable {
			return nil
		}
		name = host.name
	}
	member := s.findMember(name)
	switch {
	case member == nil && host == nil && !slices.ContainsFunc(s.hosts, func(host listedHost) bool { return host.name == name && name != "" }):
		return fmt.Errorf("%w, or it is already withdrawn and detached: %q", errUnknownStandby, target)
	case member == nil:
	case member.count > 1 && len(member.senderIDs) >= member.count:
		return fmt.Errorf("%d attached standbys have the name %q, so one could acknowledge for another: give each its own slot or application_name, or stop the one to withdraw first", member.count, name)
	case member.count > 1 && host == nil && len(s.listHosts(name)) >= member.count:
		return fmt.Errorf("%d standbys have the name %q, expected one of the hosts %q", member.count, name, s.listHosts(name))
	case member.count == 1 && host != nil:
		member.senderIDs = host.senderIDs // A later one may be that of another standby.
	}
	if host != nil {
		host.isPromotable = false
	}
	s.decrementMember(name)
	return nil
}

// restoreStandby ends the withdrawal of a standby that is still attached. Any other joins by itself when it has caught up.
func (s *standbySet) restoreStandby(target string) error {
	name := target
	if host := s.findHost(target); host != nil {
		name = host.name
	}
	member := s.findMember(name)
	if member == nil || len(member.senderIDs) == 0 {
		return fmt.Errorf("%w is attached: %q", errUnknownStandby, target)
	}
	member.count = max(member.count, 1)
	return nil
}

// withdrawAll is called when an operator confirms a history, and so states that the servers of any other are stopped for good.
func (s *standbySet) withdrawAll() {
	for index := range s.members {
		s.members[index].count, s.members[index].senderIDs = 0, nil
	}
	for index := range s.hosts {
		s.hosts[index] = listedHost{address: s.hosts[index].address}
	}
}
