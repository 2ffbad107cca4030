package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/origin"
)

// isSupersededByCopy reports an exit that is correct once a shard has two origins (I10).
func (s *shard) isSupersededByCopy(cause error) bool {
	return s != nil && s.formerOrigin != nil && (errors.Is(cause, origin.ErrSuperseded) || errors.Is(cause, origin.ErrBehindLog))
}

// injectSecondOrigin pauses the origin or cuts it from the log, and starts another on a copy of its disk, at a new address.
// Only the processes that start afterwards use that address, so the former origin keeps getting writes and reads.
func (i *faultInjector) injectSecondOrigin(s *shard) {
	former, copied := s.origin, i.fleet.addMachine(roleOrigin, s, 1, 0)
	f := fault{target: former, duration: i.limitToFaultPhase(2*time.Second + drawUniform(i.random, 4*time.Second))}
	isolation := "a pause"
	if drawBool(i.random, 0.7) || !i.pauseProcess(f) {
		isolation = "a cut from the log"
		i.network.impairNetwork(&impairment{senders: []*machine{former}, receivers: s.replicas}, f.duration)
		i.network.impairNetwork(&impairment{senders: s.replicas, receivers: []*machine{former}}, f.duration)
	}
	copied.disk = cloneSyncedData(former.disk)
	i.fleet.swapOrigins(s, copied)
	i.fleet.startMachine(copied)
	moved := filter(slices.Concat(s.admissions, s.caches, i.fleet.gateways), func(*machine) bool { return drawBool(i.random, 0.5) })
	for _, m := range moved {
		i.fleet.restartMachine(m, 0)
	}
	i.recordFault("second origin", fmt.Sprintf("%v for %v, after %s of %v (%v)", copied, moved, isolation, former, f.duration))
}

func (f *fleet) swapOrigins(s *shard, configured *machine) {
	s.origin, s.formerOrigin, f.origins[s.GetIndex()] = configured, s.origin, configured
}

// keepCurrentOrigin stops the origin whose disk lacks records of the log, and points every process at the other.
func (i *faultInjector) keepCurrentOrigin(s *shard) {
	const startTimeout = 10 * time.Second
	for range 2 {
		s.origin.isSpare, s.formerOrigin.isSpare = false, true
		i.fleet.stopMachine(s.formerOrigin)
		i.fleet.restartMachine(s.origin, 0)
		if i.waitUntil(startTimeout, pollInterval, s.origin.isReady) {
			break
		}
		i.count("origin: the copy was refused")
		i.fleet.swapOrigins(s, s.formerOrigin)
	}
	for _, m := range slices.Concat(s.admissions, s.caches, i.fleet.gateways) {
		i.fleet.restartMachine(m, 0)
	}
}
