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
	// hasUnknownSuccessor is set while one of the members may be the primary itself.
	hasUnknownSuccessor bool
	members             []standbyMember
	// hosts lacks the hosts of url that the origin has never identified. No marker counts while there is one.
	hosts []listedHost
	// slots are the names of the physical slots in the last listing.
	slots []string
}

// standbyMember stands for the standbys that have one name on the primary.
type standbyMember struct {
	name string
	// count is the number of those standbys, or 0 if the name is withdrawn.
	count int
	// senderIDs are the name's WAL senders in the last listing. Any other one ends a withdrawal.
	senderIDs []int64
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
}

func codeStandbySet(c *wire.Codec, set *standbySet) {
	codeTimelineFloor(c, &set.timeline)
	wire.Bool(c, &set.hasUnknownSuccessor)
	wire.Slice(c, &set.members, func(c *wire.Codec, member *standbyMember) {
		wire.String(c, &member.name)
		wire.Int(c, &member.count)
		wire.Slice(c, &member.senderIDs, wire.Int)
	})
	wire.Slice(c, &set.hosts, func(c *wire.Codec, host *listedHost) {
		wire.String(c, &host.address)
		wire.String(c, &host.name)
		wire.Bool(c, &host.isPromotable)
		wire.Slice(c, &host.senderIDs, wire.Int)
	})
	wire.Slice(c, &set.slots, wire.String)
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
	member.count--
	for index := range s.hosts {
		if host := &s.hosts[index]; host.name == name {
			host.isPromotable, host.senderIDs = host.isPromotable && member.count > 0, nil
		}
	}
}

// recordPrimary is called for the server that the origin follows, which is behind the host address.
func (s *standbySet) recordPrimary(server serverIdentity, address string) {
	if current := (timelineFloor{server.SystemID, server.Timeline}); current != s.timeline {
		host := s.findHost(address)
		isPromoted := current.systemID == s.timeline.systemID && current.timeline > s.timeline.timeline
		isKnown := isPromoted && host != nil && host.isPromotable
		s.hasUnknownSuccessor, s.timeline = isPromoted && !isKnown, current
		if isKnown {
			s.decrementMember(host.name)
		}
	}
	s.setHost(listedHost{address: address})
}

// recordUnobservedSlots is called before recordPrimary, if listing follows a time without listings. A new idle slot may be that of a standby
// which caught up and was promoted meanwhile. A successor's slots prove nothing, since it may have made one for the former primary.
func (s *standbySet) recordUnobservedSlots(server serverIdentity, listing *senderListing) {
	if s.timeline != (timelineFloor{}) && s.timeline != (timelineFloor{server.SystemID, server.Timeline}) {
		return
	}
	for _, name := range listing.listIdleSlots() {
		if !slices.Contains(s.slots, name) && s.findMember(name) == nil {
			s.members = append(s.members, standbyMember{name: name, count: 1})
		}
	}
}

// recordListing adds the standbys that have caught up, and forgets what policy no longer names.
func (s *standbySet) recordListing(listing *senderListing, policy *standbyPolicy) {
	s.hosts = slices.DeleteFunc(s.hosts, func(host listedHost) bool { return !slices.Contains(policy.hosts, host.address) })
	s.slots = nil
	for _, slot := range listing.Slots {
		s.slots = append(s.slots, slot.Name)
	}
	for _, name := range slices.Concat(policy.promotable, listing.listNames()) {
		if s.findMember(name) == nil {
			s.members = append(s.members, standbyMember{name: name, count: 1})
			s.removeFormerName(name, listing)
		}
	}
	s.members = slices.DeleteFunc(s.members, func(member standbyMember) bool { return slices.Contains(policy.unpromotable, member.name) })
	for index := range s.members {
		member := &s.members[index]
		senders := listing.selectSenders(member.name)
		if member.count > 0 || !senders.isSubsetOf(member.senderIDs) {
			member.count = max(member.count, 1, senders.countLive())
		}
		member.senderIDs = senders.listIDs()
	}
	s.removeSuccessor()
	s.members = slices.DeleteFunc(s.members, func(member standbyMember) bool {
		return member.count == 0 && len(member.senderIDs) == 0 && !slices.Contains(policy.promotable, member.name)
	})
}

// removeFormerName takes a new slot's sender for the detached standby that had its application_name. A host of url reports its new name itself.
func (s *standbySet) removeFormerName(slot string, listing *senderListing) {
	for _, sender := range listing.selectSenders(slot) {
		name := sender.ApplicationName
		if former := s.findMember(name); sender.HasSlot && former != nil && former.count > max(len(listing.selectSenders(name)), len(s.listHosts(name))) {
			s.decrementMember(name)
		}
	}
}

// removeSuccessor removes the promoted member once every other one has attached to it. Until then, a second may have been promoted.
func (s *standbySet) removeSuccessor() {
	var detached []string
	for _, member := range s.members {
		detached = append(detached, slices.Repeat([]string{member.name}, max(member.count-len(member.senderIDs), 0))...)
	}
	if s.hasUnknownSuccessor && len(detached) == 1 {
		s.decrementMember(detached[0])
	}
	s.hasUnknownSuccessor = s.hasUnknownSuccessor && len(detached) > 1
}

// recordStandbyHost is called if the host address has shown that it streams under name, which has senderIDs.
func (s *standbySet) recordStandbyHost(address, name string, senderIDs []int64) {
	member, previous := s.findMember(name), s.findHost(address)
	if member == nil {
		return
	}
	if previous != nil && previous.isPromotable && previous.name != name {
		s.decrementMember(previous.name)
	}
	s.setHost(listedHost{address: address, name: name, isPromotable: member.count > 0, senderIDs: senderIDs})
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
