package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/placement"
)

// addressFaultKinds are the faults of an orchestrator, which gives a stopped process's address to another.
var addressFaultKinds = []faultKind{
	{"exchange of addresses", 1, cacheRole, (*faultInjector).injectAddressExchange},
	{"replacement at the same address", 1, cacheRole, (*faultInjector).injectReplacementAtAddress},
}

// exchangeAddresses stops the target and another node of its region and shard, and swaps their addresses.
// It returns that node, or nil if none has isSpare.
func (i *faultInjector) exchangeAddresses(target *machine, isSpare bool) *machine {
	others := filter(target.shard.caches, func(m *machine) bool {
		return m != target && m.address.Region == target.address.Region && m.isSpare == isSpare
	})
	if target.isSpare || len(others) == 0 {
		return nil
	}
	other := choose(i.random, others...)
	target.formerAddresses, other.formerAddresses = append(target.formerAddresses, target.address), append(other.formerAddresses, other.address)
	target.address, other.address = other.address, target.address
	for _, m := range []*machine{target, other} {
		i.fleet.stopMachine(m)
		m.movedAt = i.world.GetElapsed()
		i.fleet.machinesByAddress[m.address.HostPort] = m
	}
	return other
}

// injectAddressExchange restarts two nodes, each under its name at the other's address.
func (i *faultInjector) injectAddressExchange(f fault) string {
	other := i.exchangeAddresses(f.target, false)
	if other == nil {
		return ""
	}
	i.fleet.restartMachine(f.target, f.duration)
	i.fleet.restartMachine(other, drawUniform(i.random, f.duration))
	return fmt.Sprintf("%v and %v", f.target, other)
}

// injectReplacementAtAddress kills the target for good, and starts a spare under its own name at that address.
func (i *faultInjector) injectReplacementAtAddress(f fault) string {
	spare := i.exchangeAddresses(f.target, true)
	if spare == nil {
		return ""
	}
	f.target.isSpare, spare.isSpare = true, false
	i.fleet.restartMachine(spare, drawUniform(i.random, f.duration))
	return fmt.Sprintf("%v by %v", f.target, spare)
}

// isDisplacedAfterReturn reports an exit that is correct: a node that returns to an address can get the maps in
// which its name left that address, and cannot tell itself from the process that lost the name then.
// Those maps are excused for one NameLease from the move, which also outlasts the phase with faults.
func (m *machine) isDisplacedAfterReturn(elapsed time.Duration, cause error) bool {
	return errors.Is(cause, cache.ErrNameTaken) && slices.Contains(m.formerAddresses, m.address) && elapsed-m.movedAt <= placement.AddClockDrift(placement.NameLease)
}
