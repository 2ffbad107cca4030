package placement

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

const (
	// NameLease is how long a process may answer under a name after the log last
	// showed that it held the name. For a family that allows marked-stale replies,
	// a process that was listed as alive and is not stopping has max_stale, if longer (witness.go).
	NameLease = 9 * time.Second
	// MaxLease bounds every lease, whatever max_stale is, so that a new log can wait out those of a lost one.
	MaxLease = 24 * time.Hour
	// FormerHolderMargin is the least time between a former holder's last answer
	// and the first map without it. It exceeds the age of any fresh answer.
	FormerHolderMargin = 4 * time.Second
	// unknownAddress, without a name, is the FormerHolder that stands for all holders under a replaced log.
	unknownAddress = "*"
)

// AddClockDrift returns a duration that outlasts lease on another machine's clock.
func AddClockDrift(lease time.Duration) time.Duration { return lease + lease/8 }

// FormerHolder is an address that has lost its name, or left the map with it. A
// process there may not know that, and answers until its lease ends (I5).
type FormerHolder struct {
	Name, RPCAddr string
	// Epoch is that of the first map in which the address does not have the name.
	Epoch uint64
}

func codeFormerHolder(c *wire.Codec, holder *FormerHolder) {
	wire.String(c, &holder.Name)
	wire.String(c, &holder.RPCAddr)
	wire.Int(c, &holder.Epoch)
}

// HasUnknownHolders reports whether a process at any address may answer under any name, with a lease of a replaced log.
func (m *Map) HasUnknownHolders() bool {
	return slices.ContainsFunc(m.FormerHolders, FormerHolder.isUnknown)
}

func (h FormerHolder) isUnknown() bool { return h.Name == "" && h.RPCAddr == unknownAddress }

// ListHolders returns the address of each node and of each known former holder.
func (m *Map) ListHolders() (holders []wire.NameHolder) {
	for _, node := range m.Nodes {
		holders = append(holders, node.GetHolder())
	}
	for _, holder := range m.FormerHolders {
		if !holder.isUnknown() {
			holders = append(holders, wire.NameHolder{Name: holder.Name, RPCAddr: holder.RPCAddr})
		}
	}
	return holders
}

// FindHandover returns the epoch in which the last former holder of own's name at
// another address lost it, or 0 if there is none.
func (m *Map) FindHandover(own wire.Member) (epoch uint64) {
	for _, holder := range m.FormerHolders {
		if holder.Name == own.Name && holder.RPCAddr != own.RPCAddr {
			epoch = max(epoch, holder.Epoch)
		}
	}
	return epoch
}

// HasFormerHolder reports whether a process at another address may hold a lease of member's name.
func (m *Map) HasFormerHolder(member wire.Member) bool {
	return m.FindHandover(member) != 0 || m.HasUnknownHolders()
}

// formerHolder is the controller's view of a FormerHolder.
type formerHolder struct {
	FormerHolder
	// committedAt is clock.Never until the map of Epoch is known to be committed.
	committedAt clock.Instant
	// hasShortLease means that the process may answer for NameLease from committedAt, instead of the longest lease.
	hasShortLease bool
	// witnesses holds the RPC addresses that may still confirm its name.
	witnesses map[string]bool
}

// ListContestedNames returns, in order, the names that a second process waits for.
func (c *Controller) ListContestedNames(now clock.Instant) (names []string) {
	for name, m := range c.members {
		if m.contestedUntil > now {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// HandleCommit records that the map of epoch is committed, from which moment no
// replica renews the leases that it ends. Call it before each Tick.
func (c *Controller) HandleCommit(now clock.Instant, epoch uint64) {
	c.formerHolders = slices.DeleteFunc(c.formerHolders, func(holder *formerHolder) bool {
		if holder.Epoch > epoch {
			return false
		}
		if holder.committedAt == clock.Never {
			holder.committedAt = now
		}
		// The process that restarts under a moved name cannot know how long ago the name moved.
		if holder.Epoch > c.shortLeaseExpiredEpoch && c.members[holder.Name] != nil && now.Sub(holder.committedAt) > AddClockDrift(NameLease+FormerHolderMargin) {
			c.shortLeaseExpiredEpoch, c.hasChanges = holder.Epoch, true
		}
		lease := c.longestLease
		if holder.hasShortLease {
			lease = NameLease
		} else if holder.isUnknown() {
			lease = MaxLease
		}
		isExpired := now.Sub(holder.committedAt) > AddClockDrift(lease+FormerHolderMargin)
		c.hasChanges = c.hasChanges || isExpired
		return isExpired
	})
}

func (c *Controller) appendFormerHolder(holder wire.NameHolder) *formerHolder {
	added := &formerHolder{FormerHolder: FormerHolder{Name: holder.Name, RPCAddr: holder.RPCAddr, Epoch: c.epoch + 1}, committedAt: clock.Never}
	c.formerHolders, c.hasChanges = append(c.formerHolders, added), true
	return added
}

func (c *Controller) addFormerHolder(m *member) {
	holder := c.appendFormerHolder(m.GetHolder())
	holder.hasShortLease, holder.witnesses = m.hasStopped, c.listWitnesses(m)
}

// removeFormerHolder forgets the former holders that returned excludes.
func (c *Controller) removeFormerHolder(returned wire.Member) {
	c.formerHolders = slices.DeleteFunc(c.formerHolders, func(holder *formerHolder) bool {
		return holder.Name == returned.Name && c.areAddressesExclusive(holder.RPCAddr, returned.RPCAddr)
	})
}

// areAddressesExclusive reports whether a port or a lock keeps processes with one name from running at both.
func (c *Controller) areAddressesExclusive(first, second string) bool {
	return first == second || slices.Contains(c.options.LockedNodes, first) && slices.Contains(c.options.LockedNodes, second)
}

// raiseLongestLease never lowers it, because a lease may outlast the configuration that granted it.
func (c *Controller) raiseLongestLease(lease time.Duration) {
	if lease = min(lease, MaxLease); lease > c.longestLease {
		c.longestLease, c.hasChanges = lease, true
	}
}

// recordEarlierLeases lists the holders under a replaced log, for as long as their leases may last.
func (c *Controller) recordEarlierLeases(now clock.Instant, earlier *wire.EarlierLeases) {
	mayHoldLease := func(holder *formerHolder) bool {
		return holder.isUnknown() && (holder.committedAt == clock.Never || now.Sub(holder.committedAt) < max(earlier.LongestLease, c.longestLease))
	}
	if len(earlier.Holders) == 0 || !slices.ContainsFunc(c.formerHolders, mayHoldLease) {
		return
	}
	c.raiseLongestLease(earlier.LongestLease)
	for _, holder := range earlier.Holders {
		m := c.members[holder.Name]
		isListed := slices.ContainsFunc(c.formerHolders, func(other *formerHolder) bool { return other.Name == holder.Name && other.RPCAddr == holder.RPCAddr })
		if holder.Name != "" && !isListed && (m == nil || !c.areAddressesExclusive(holder.RPCAddr, m.RPCAddr)) {
			c.appendFormerHolder(holder)
		}
	}
}

// recordStop shortens a stopping process's lease to NameLease. Its heartbeat counts
// only if it follows the last map that listed the address as alive; an earlier one
// may have been delayed while another process started at that address.
func (c *Controller) recordStop(heartbeat *wire.Heartbeat) {
	sender := heartbeat.Member
	if m := c.members[sender.Name]; m != nil && m.RPCAddr == sender.RPCAddr && !m.IsAlive && heartbeat.MapEpoch > m.aliveEpoch {
		m.hasStopped = true
	}
	for _, holder := range c.formerHolders {
		if holder.Name == sender.Name && holder.RPCAddr == sender.RPCAddr && heartbeat.MapEpoch >= holder.Epoch {
			holder.hasShortLease = true
		}
	}
}

func (m *member) recordLock(now clock.Instant, lock wire.DirectoryLock) {
	if m.hasReported && lock.ID != m.lock.ID {
		m.lockChangedAt = now
	}
	if lock.ID != m.lock.ID || lock.AcquiredAt > m.lock.AcquiredAt {
		m.lock = lock
	}
	m.hasReported = true
}

// hasPassedLock reports whether the sender of next has acquired the lock that every
// process at m's address held. All of them have then exited, and their leases are void.
func (c *Controller) hasPassedLock(now clock.Instant, m *member, next wire.DirectoryLock) bool {
	isOnlyLock := now.Sub(m.lockChangedAt) > AddClockDrift(c.longestLease+FormerHolderMargin)
	return isOnlyLock && next.ID != 0 && next.ID == m.lock.ID && next.AcquiredAt > m.lock.AcquiredAt
}
