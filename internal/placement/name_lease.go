package placement

import (
	"fmt"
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
	// FormerHolderMargin is the least time between a former holder's last answer
	// and the first map without it. It exceeds the age of any fresh answer.
	FormerHolderMargin = 4 * time.Second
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

// formerHolder is the controller's view of a FormerHolder.
type formerHolder struct {
	FormerHolder
	// committedAt is clock.Never until the map of Epoch is known to be committed.
	committedAt clock.Instant
	// lease is how long the process may answer from committedAt.
	lease time.Duration
	// witnesses holds the RPC addresses that may still confirm its name.
	witnesses map[string]bool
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
		isExpired := now.Sub(holder.committedAt) > AddClockDrift(holder.lease+FormerHolderMargin)
		c.hasChanges = c.hasChanges || isExpired
		return isExpired
	})
}

func (c *Controller) addFormerHolder(m *member) {
	lease := c.getLongestLease()
	if m.hasStopped {
		lease = NameLease
	}
	c.formerHolders = append(c.formerHolders, &formerHolder{
		FormerHolder: FormerHolder{Name: m.Name, RPCAddr: m.RPCAddr, Epoch: c.epoch + 1}, committedAt: clock.Never, lease: lease,
		witnesses: c.listWitnesses(m),
	})
}

// removeFormerHolder forgets an address that has its name again, and the locked former holders of a locked node's name.
func (c *Controller) removeFormerHolder(returned wire.Member) {
	isLocked := slices.Contains(c.options.LockedNodes, returned.RPCAddr)
	c.formerHolders = slices.DeleteFunc(c.formerHolders, func(holder *formerHolder) bool {
		sharesLock := isLocked && slices.Contains(c.options.LockedNodes, holder.RPCAddr)
		return holder.Name == returned.Name && (sharesLock || holder.RPCAddr == returned.RPCAddr)
	})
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
			holder.lease = min(holder.lease, NameLease)
		}
	}
}

func (c *Controller) getLongestLease() time.Duration { return max(NameLease, c.options.MaxStale) }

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
	isOnlyLock := now.Sub(m.lockChangedAt) > AddClockDrift(c.getLongestLease()+FormerHolderMargin)
	return isOnlyLock && next.ID != 0 && next.ID == m.lock.ID && next.AcquiredAt > m.lock.AcquiredAt
}

// ReleaseName ends the leases of name's former holders, which the operator has stopped.
func (c *Controller) ReleaseName(name string) error {
	err := fmt.Errorf("name is %q, expected one that a former address may still hold", name)
	for _, holder := range c.formerHolders {
		if holder.Name == name {
			holder.committedAt, holder.lease = clock.Never, 0
			err = nil
		}
	}
	return err
}
