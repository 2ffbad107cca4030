package changelog

import (
	"slices"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// maxListedGateways bounds a gatewayList that no operator reads.
const maxListedGateways = 4096

// gatewayList is soft state from which the status, and so monitoring, finds the
// gateways. A gateway that stops or dies stays listed for a while, so that it shows as down,
// unless it has announced that it is leaving. One that has died is then lost.
type gatewayList struct {
	// entries is ordered by heartbeatAt.
	entries []listedGateway
}

type listedGateway struct {
	status.Member
	heartbeatAt clock.Instant
	isStopping  bool
}

func (l *gatewayList) recordHeartbeat(now clock.Instant, heartbeat *wire.GatewayHeartbeat) {
	sender := &heartbeat.Member
	if heartbeat.IsLeaving {
		l.removeMembers([]string{sender.Name})
		return
	}
	member := status.Member{Name: sender.Name, Role: pki.RoleGateway, Region: sender.Region, HTTPAddr: sender.HTTPAddr}
	index := slices.IndexFunc(l.entries, func(entry listedGateway) bool { return entry.HTTPAddr == member.HTTPAddr })
	if index < 0 && heartbeat.IsStopping {
		return // It has been replaced or removed.
	}
	if index < 0 {
		index = l.findReplacedEntry(member)
	}
	if index >= 0 {
		l.entries = slices.Delete(l.entries, index, index+1)
	}
	l.entries = append(l.entries, listedGateway{member, now, heartbeat.IsStopping})
	l.entries = l.entries[max(len(l.entries)-maxListedGateways, 0):]
}

// findReplacedEntry returns the index of the stopped gateway that has added's name, or else of its region's last one, or -1.
func (l *gatewayList) findReplacedEntry(added status.Member) int {
	replacedIndex := -1
	for index, entry := range l.entries {
		if entry.isStopping && entry.Name == added.Name {
			return index
		} else if entry.isStopping && entry.Region == added.Region {
			replacedIndex = index
		}
	}
	return replacedIndex
}

// removeMembers forgets the named gateways. One that still runs returns with its next heartbeat.
func (l *gatewayList) removeMembers(names []string) {
	l.entries = slices.DeleteFunc(l.entries, func(entry listedGateway) bool { return slices.Contains(names, entry.Name) })
}

// listMembers returns the gateways that have sent a heartbeat since oldest.
func (l *gatewayList) listMembers(oldest clock.Instant) (members []status.Member) {
	for _, entry := range l.entries {
		if entry.heartbeatAt >= oldest {
			members = append(members, entry.Member)
		}
	}
	return members
}

// listLostMembers returns the names' last holders that have been silent since before oldest, and announced no stop.
func (l *gatewayList) listLostMembers(oldest clock.Instant) (members []status.Member) {
	lastIndexes := map[string]int{}
	for index, entry := range l.entries {
		lastIndexes[entry.Name] = index
	}
	for index, entry := range l.entries {
		if entry.heartbeatAt < oldest && !entry.isStopping && lastIndexes[entry.Name] == index {
			members = append(members, entry.Member)
		}
	}
	return members
}
