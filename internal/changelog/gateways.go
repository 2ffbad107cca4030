package changelog

import (
	"slices"

	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/security/pki"
)

// maxListedGateways bounds a gatewayList that no operator reads.
const maxListedGateways = 4096

// gatewayList is soft state from which the status, and so monitoring, finds the
// gateways. A gateway that dies stays listed for a while, so that it shows as down.
type gatewayList struct {
	// entries is ordered by heartbeatAt.
	entries []listedGateway
}

type listedGateway struct {
	status.Member
	heartbeatAt clock.Instant
}

func (l *gatewayList) recordHeartbeat(now clock.Instant, heartbeat *wire.GatewayHeartbeat) {
	sender := &heartbeat.Member
	l.entries = slices.DeleteFunc(l.entries, func(entry listedGateway) bool { return entry.HTTPAddr == sender.HTTPAddr })
	if heartbeat.IsStopping {
		return
	}
	member := status.Member{Name: sender.Name, Role: pki.RoleGateway, Region: sender.Region, HTTPAddr: sender.HTTPAddr}
	l.entries = append(l.entries, listedGateway{member, now})
	l.entries = l.entries[max(len(l.entries)-maxListedGateways, 0):]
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
