package lease

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// maxReportedHolders bounds one heartbeat. Every node sends dozens of samples, which together cover a map of any size.
const maxReportedHolders = 16

// earlierLog is what the node tells a log of the one that it has replaced.
type earlierLog struct {
	lastMap      *placement.Map
	reportsEndAt clock.Instant
}

// SampleEarlierLeases returns the part of a heartbeat to the log logID that describes the log before it.
func (l *Lease) SampleEarlierLeases(logID keyspace.LogID) wire.EarlierLeases {
	lastMap := l.latestMap
	if logID == l.mapLogID {
		lastMap = l.earlierLog.lastMap
	}
	if logID == 0 || logID == l.mapLogID && l.env.Now() >= l.earlierLog.reportsEndAt {
		return wire.EarlierLeases{}
	}
	holders := lastMap.ListHolders()
	l.env.Random().Shuffle(len(holders), func(first, second int) { holders[first], holders[second] = holders[second], holders[first] })
	return wire.EarlierLeases{Holders: holders[:min(len(holders), maxReportedHolders)], LongestLease: lastMap.LongestLease}
}
