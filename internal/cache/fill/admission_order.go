package fill

import (
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// SetAdmissionGroups sets the order in which misses try the admission servers. groups must hold each index of Options.Admissions once.
func (m *Manager) SetAdmissionGroups(groups [][]int) { m.admissionGroups = groups }

// countAdmissions returns the length of a key's order. A node that reaches no active origin replica omits the
// standbys in other regions: they would only decline, whereas a relay through another node may succeed.
func (m *Manager) countAdmissions() int {
	if m.options.Origin.GetState() != rpc.LinkUp {
		return len(m.admissionGroups[0])
	}
	return len(m.options.Admissions)
}

// selectAdmission returns the server at position in a key's cyclic order. The key's hash rotates each group.
func (m *Manager) selectAdmission(hash keyspace.Hash, position int) *Peer {
	position %= m.countAdmissions()
	groups := m.admissionGroups
	for position >= len(groups[0]) {
		position, groups = position-len(groups[0]), groups[1:]
	}
	count := uint64(len(groups[0]))
	return m.options.Admissions[groups[0][(uint64(hash)%count+uint64(position))%count]]
}
