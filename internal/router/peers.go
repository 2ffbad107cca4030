package router

import (
	"slices"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
)

// A process cannot see the stalls of its own host's network, so a gateway is judged by others. Each
// pings the next judgedPeerCount gateways of its region, in the order of their names, and sends each its verdict.
const judgedPeerCount = 3

// JudgePeers returns the gateways that this gateway's router finds to keep stalling. isAccused is
// true if its own judges find that of it. Without capacity for their clients, it accuses none (I9).
func (r *Router) JudgePeers(isAccused, hasCapacity bool) (accused []wire.Member) {
	defer r.unlockMonitor()
	m := r.lockMonitor(clock.Never)
	for _, l := range m.links {
		if l.role != rolePeer {
			continue
		}
		// Of gateways that accuse each other, the first by name stays in use.
		isAccusing := hasCapacity && l.keepsStalling && (!isAccused || l.member.Name > m.gateways.announcement.Member.Name)
		if isAccusing != l.isAccused && l.IsConnected() {
			m.sendControl(l, native.TypeAnnouncement, native.NewVerdict(l.member, isAccusing))
		}
		if l.isAccused = isAccusing; isAccusing {
			accused = append(accused, l.member)
		}
	}
	return accused
}

// linkPeers follows each directory that a gateway's router receives.
func (m *monitor) linkPeers() {
	if m.gateways.announcement == nil {
		return
	}
	own := m.gateways.announcement.Member
	var earlier, later []wire.Member
	for _, listed := range m.gateways.directory {
		switch member := listed.Member; {
		case member.Region != own.Region || member.RESPAddr == own.RESPAddr:
		case member.Name < own.Name:
			earlier = append(earlier, member)
		default:
			later = append(later, member)
		}
	}
	unlinked := slices.Concat(later, earlier)
	unlinked = unlinked[:min(len(unlinked), judgedPeerCount)]
	for _, l := range m.links {
		if l.role != rolePeer || l.duty == dutyRetired {
			continue
		}
		if index := slices.Index(unlinked, l.member); index >= 0 {
			unlinked = slices.Delete(unlinked, index, index+1)
		} else {
			l.duty = dutyRetired
		}
	}
	for _, member := range unlinked {
		m.addLink(rolePeer, member)
	}
}
