package placement

import (
	"slices"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

// A node that has lost the log keeps its max_stale lease only while a witness confirms its name
// every NameLease. Its witnesses are the other live nodes of the last map that listed it as alive.
// Once they all know that the name has moved, its successor need not wait for max_stale.

// NeedsWitness reports whether node's region has another live node. A node that is alone keeps
// the whole lease, because a region that is cut off must serve marked-stale replies.
func (m *Map) NeedsWitness(node wire.Member) bool {
	return slices.ContainsFunc(m.Nodes, func(other Node) bool { return other.IsAlive && other.Region == node.Region && other.Name != node.Name })
}

// IsAlive reports whether the map lists member as alive.
func (m *Map) IsAlive(member wire.Member) bool {
	return slices.Contains(m.Nodes, Node{Member: member, IsAlive: true})
}

func (c *Controller) recordUnwitnessedNodes(built *Map) {
	for _, node := range built.Nodes {
		if node.IsAlive && !built.NeedsWitness(node.Member) {
			c.members[node.Name].unwitnessedEpoch = built.Epoch
		}
	}
}

// listWitnesses returns every RPC address that can confirm the name of m's process,
// or nil if that set is unknown or the process may need none.
func (c *Controller) listWitnesses(m *member) map[string]bool {
	if m.reportedAliveEpoch <= max(m.unwitnessedEpoch, c.departedAliveEpoch) {
		return nil
	}
	witnesses := map[string]bool{}
	for _, other := range c.members {
		if other != m && other.aliveEpoch >= m.reportedAliveEpoch {
			witnesses[other.RPCAddr] = true
		}
	}
	return witnesses
}

// recordWitness shortens the lease of each former holder whose last witness has now seen it lose its name.
func (c *Controller) recordWitness(now clock.Instant, heartbeat *wire.Heartbeat) {
	for _, holder := range c.formerHolders {
		if !holder.witnesses[heartbeat.Member.RPCAddr] || heartbeat.AliveEpoch < holder.Epoch {
			continue
		}
		delete(holder.witnesses, heartbeat.Member.RPCAddr)
		if len(holder.witnesses) == 0 && !holder.hasShortLease {
			holder.committedAt, holder.hasShortLease = now, true
		}
	}
}
