package router

import (
	"slices"

	"example.com/lodestar/internal/format/wire"
)

// maxFirstDialCount bounds a client's first handshakes in progress with the nodes of one dialGroup. Without gateways, thousands
// of clients turn to every node at once. A node's queue of handshakes would then exceed ConnectTimeout, also for the returning gateways (I9).
const maxFirstDialCount = 8

// dialGroup keeps the silent nodes of one shard or region from delaying the dials to another.
type dialGroup struct {
	shard  *shard
	region *region
}

func (l *link) getDialGroup() dialGroup { return dialGroup{l.shard, l.region} }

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
	dialCounts, startingCounts := map[dialGroup]int{}, map[dialGroup]int{}
	for _, l := range m.links {
		if l.role == roleNode && l.isStarting() {
			if startingCounts[l.getDialGroup()]++; !l.isQueued {
				dialCounts[l.getDialGroup()]++
			}
		}
	}
	if slices.ContainsFunc(queued, func(l *link) bool { return startingCounts[l.getDialGroup()] > maxFirstDialCount }) {
		m.config.Random.Shuffle(len(queued), func(i, j int) { queued[i], queued[j] = queued[j], queued[i] })
	}
	for _, l := range queued {
		if dialCounts[l.getDialGroup()] < maxFirstDialCount {
			dialCounts[l.getDialGroup()]++
			l.isQueued = false
			m.dial(l)
		}
	}
}
