package postgres

import (
	"slices"

	"example.com/lodestar/internal/format/wire"
)

// decodeNamedStandbys reads the set in format 5 of the lineage, which counted the standbys of each name.
// Each becomes an unlisted one, unless it was the only one of its name and a host of url had that name.
func decodeNamedStandbys(c *wire.Codec, set *standbySet) {
	type namedStandbys struct {
		name      string
		count     int
		senderIDs []int64
	}
	var members []namedStandbys
	codeTimelineFloor(c, &set.timeline)
	wire.Slice(c, new([]string), wire.String)
	wire.Slice(c, &members, func(c *wire.Codec, member *namedStandbys) {
		wire.String(c, &member.name)
		wire.Int(c, &member.count)
		wire.Slice(c, &member.senderIDs, wire.Int)
		wire.Slice(c, new([]string), wire.String)
	})
	runsByName := map[string][]int64{}
	wire.Slice(c, &set.hosts, func(c *wire.Codec, host *listedHost) {
		var name string
		var isPromotable bool
		wire.String(c, &host.address)
		wire.String(c, &name)
		wire.Bool(c, &isPromotable)
		wire.Slice(c, new([]int64), wire.Int)
		wire.Int(c, &host.startUnixMicro)
		if name != "" {
			host.senderKey = getSenderKey(name)
		}
		switch host.aliveUnixMicro = host.startUnixMicro; {
		case isPromotable:
			host.role, host.serverID, host.timeline = roleJoining, host.startUnixMicro, set.timeline.timeline
			host.primaryTimeline = host.timeline
			runs := runsByName[name]
			addOnce(&runs, host.startUnixMicro)
			runsByName[name] = runs
		case name == "":
			host.role, host.writableTimeline = rolePrimary, set.timeline.timeline
		default:
			host.role = roleWithdrawn
		}
	})
	wire.Slice(c, &set.slots, codePhysicalSlot)
	for _, member := range members {
		hostCount := len(runsByName[member.name])
		if member.count == 1 && hostCount == 1 {
			continue
		}
		// A standby without a sender gets a small ID, which no sender has.
		senderIDs := slices.Clone(member.senderIDs)
		for len(senderIDs) < member.count {
			senderIDs = append(senderIDs, int64(len(senderIDs)+1))
		}
		for _, id := range senderIDs {
			set.unlisted = append(set.unlisted, unlistedStandby{name: member.name, startUnixMicro: id, isWithdrawn: member.count == 0, needsWithdrawal: member.count > hostCount})
		}
	}
}
