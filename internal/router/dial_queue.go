package router

import (
	"slices"

	"example.com/lodestar/internal/format/wire"
)

// maxFirstDialCount bounds a client's first handshakes in progress with the nodes of one region. Without gateways, thousands
// of clients turn to every node at once. A node's queue of handshakes would then exceed ConnectTimeout, also for the returning gateways (I9).
const maxFirstDialCount = 8

// addNodeLink leaves the dial to dialQueuedNodes if the router is one of the many that use gateways.
func (m *monitor) addNodeLink(s *shard, member wire.Member) *link {
	l := m.addUndialedLink(roleNode, member)
	l.shard, l.region = s, m.getRegion(member.Region)
	if l.isQueued = m.config.UsesGateways; !l.isQueued {
		m.dial(l)
	}
	return l
}

// dialQueuedNodes starts the first dials that are due. If some must wait, it draws them, so that clients start with different nodes.
func (m *monitor) dialQueuedNodes() {
	var queued []*link
	for _, l := range m.links {
		if l.isQueued && l.duty != dutyRetired && !m.isClosed {
			queued = append(queued, l)
		}
	}
	if queued == nil {
		return
	}
	dialCounts, startingCounts := map[*region]int{}, map[*region]int{}
	for _, l := range m.links {
		if l.role == roleNode && l.isStarting() {
			if startingCounts[l.region]++; !l.isQueued {
				dialCounts[l.region]++
			}
		}
	}
	if slices.ContainsFunc(queued, func(l *link) bool { return startingCounts[l.region] > maxFirstDialCount }) {
		m.config.Random.Shuffle(len(queued), func(i, j int) { queued[i], queued[j] = queued[j], queued[i] })
	}
	for _, l := range queued {
		if dialCounts[l.region] < maxFirstDialCount {
			dialCounts[l.region]++
			l.isQueued = false
			m.dial(l)
		}
	}
}
