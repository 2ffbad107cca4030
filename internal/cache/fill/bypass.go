package fill

import (
	"bytes"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/format/wire"
)

// canBypassOwner reports whether a node has refused a forward because it is cut off from the log
// or from admission, and this node is not, or after its stall deadline. That node then counts as unreachable for the round.
func (m *Manager) canBypassOwner(sent *fetch, reply *wire.FetchReply) bool {
	if sent.Mode != wire.FetchForward || reply.Status != wire.FetchRefused {
		return false
	}
	isPastStallDeadline := m.env.Now() >= sent.stallDeadline || !m.isResponsive(sent.fill, sent.peer)
	return isPastStallDeadline || reply.Reason == ReasonNoHead && m.log.HasRecentHead() || reply.Reason == ReasonNoAdmission && m.planOriginFetch(sent.fill).kind != stepRefuse
}

// keepStaleEntry keeps the entry of a refusal, if it has one, for a marked-stale reply.
func (f *Fill) keepStaleEntry(fetched *Observation) {
	if fetched != nil {
		f.staleEntry = new(*fetched)
		f.staleEntry.Value = bytes.Clone(fetched.Value)
	}
}

// getStaleEntry returns the entry of keepStaleEntry, or nil if the node knows it to be replaced.
func (m *Manager) getStaleEntry(f *Fill) *Observation {
	o := f.staleEntry
	if o == nil || f.held != nil || f.Fence.Check(o.Version, o.AsOf) != fence.Admitted || o.Version < m.options.Store.GetVersionFloor(f.key) {
		return nil
	}
	return o
}

// planRelay returns the step of a fill that can reach no admission server. Once per round, another
// node fetches the key instead. A forwarded fill is refused, because its sender can bypass this node.
func (m *Manager) planRelay(f *Fill) step {
	if !f.demand.isForwarded && !f.route.hasRelayed {
		if relay := m.selectRelay(f); relay != nil {
			return step{kind: stepRelay, target: relay}
		}
	}
	return step{kind: stepRefuse, reason: ReasonNoAdmission}
}

// selectRelay prefers a node of another region if admission is in another too: the whole region may lack the path to it.
func (m *Manager) selectRelay(f *Fill) *Peer {
	isRemote := func(p *Peer) bool { return p.Link.GetAddress().Region != m.options.Region }
	spread := uint64(f.hash) + uint64(f.startedAt)
	if isRemote(m.selectAdmission(f.hash, 0)) {
		if relay := m.options.Topology.SelectRelay(spread, func(p *Peer) bool { return p != nil && m.isResponsive(f, p) && isRemote(p) }); relay != nil {
			return relay
		}
	}
	return m.options.Topology.SelectRelay(spread, func(p *Peer) bool { return m.canQueryPeer(f, p) })
}
