package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
)

// replacementWindow is how long an added node offsets the later failure of another.
// After that it counts as capacity that the region needs.
const replacementWindow = time.Hour

func (r *regionState) countMembers(isCounted func(*member) bool) (count int) {
	for _, m := range r.members {
		if isCounted(m) {
			count++
		}
	}
	return count
}

// hasMassFailure reports whether more than a third of the owners are dead.
func (r *regionState) hasMassFailure() bool {
	aliveCount := r.countMembers(func(m *member) bool { return m.IsAlive && m.ownedCount > 0 })
	return isMassFailure(aliveCount, r.countMembers(func(m *member) bool { return m.ownedCount > 0 }))
}

// hasUnreplacedMassFailure compares all live nodes with the region's size before its recent additions.
func (r *regionState) hasUnreplacedMassFailure() bool {
	earlierCount := r.countMembers(func(m *member) bool {
		return m.ownedCount > 0 && (!m.IsAlive || m.addedAt == clock.Never)
	})
	return isMassFailure(r.countMembers(func(m *member) bool { return m.IsAlive }), earlierCount)
}

func isMassFailure(aliveCount, expectedCount int) bool { return 3*aliveCount < 2*expectedCount }

// removeReplacedMembers removes one dead node for each node that was added after
// it died, largest owner first. Its partitions then move without the failure grace.
func (c *Controller) removeReplacedMembers(region *regionState) {
	dead := slices.DeleteFunc(slices.Clone(region.members), func(m *member) bool { return m.IsAlive })
	slices.SortStableFunc(dead, func(first, second *member) int { return cmp.Compare(second.ownedCount, first.ownedCount) })
	for _, replaced := range dead {
		candidates := slices.DeleteFunc(region.listReceivers(), func(m *member) bool { return m.addedAt <= replaced.aliveAt })
		if len(candidates) > 0 {
			earliest := slices.MinFunc(candidates, func(first, second *member) int { return cmp.Compare(first.addedAt, second.addedAt) })
			earliest.addedAt = clock.Never
			c.removeMember(replaced)
		}
	}
}

// markSilentMembers lets the next controller finish a replacement, although a map has no times.
func (c *Controller) markSilentMembers(region *regionState) {
	addedAt := clock.Never
	for _, m := range region.members {
		addedAt = max(addedAt, m.addedAt)
	}
	for _, m := range region.members {
		if isSilent := m.aliveAt < addedAt; isSilent != m.isSilent {
			m.isSilent, c.hasChanges = isSilent, true
		}
	}
}

// RemoveNodes removes the named nodes, or none if one is alive. Their partitions
// move at once. It ignores a name that it does not know.
func (c *Controller) RemoveNodes(names []string) error {
	for _, name := range names {
		if m := c.members[name]; m != nil && m.IsAlive {
			return fmt.Errorf("node %q is alive, expected a dead one: drain or stop it first", name)
		}
	}
	for _, name := range names {
		if m := c.members[name]; m != nil {
			c.removeMember(m)
		}
	}
	return nil
}
