package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
)

// originHandler counts the reads that an origin refuses for lack of a confirmed epoch, once its shard has two origins.
type originHandler struct {
	*host.Host
	shard *shard
	// unconfirmedReads has the count of each millisecond of the audit.
	unconfirmedReads map[int64]int64
}

// HandleMessage implements rpc.Handler.
func (h *originHandler) HandleMessage(conn rpc.Conn, message wire.Message) {
	h.Host.HandleMessage(conn, message)
	if _, isRead := message.(*wire.OriginRead); isRead && h.shard.formerOrigin != nil && h.CheckConfirmed() != nil {
		counts := h.Audit.GetReport(0).ReadsPerMS
		h.unconfirmedReads[counts[len(counts)-1][0]]++
	}
}

// getSharedAudit omits those reads from the counts, because the checker sums both origins' and they reach no store.
// RejectedTotal still judges all reads of this origin against the budget.
func (h *originHandler) getSharedAudit() host.AuditReport {
	report := h.Audit.GetReport(0)
	for index, count := range report.ReadsPerMS {
		report.ReadsPerMS[index][1] -= h.unconfirmedReads[count[0]]
		report.ReadsTotal -= h.unconfirmedReads[count[0]]
	}
	return report
}

// isSupersededByCopy reports an exit that is correct once a shard has two origins (I10).
func (s *shard) isSupersededByCopy(cause error) bool {
	return s != nil && s.formerOrigin != nil && (errors.Is(cause, origin.ErrSuperseded) || errors.Is(cause, origin.ErrBehindLog))
}

// injectSecondOrigin pauses the origin or cuts it from the log, and starts another on a copy of its disk, at a new address.
// Only the processes that start afterwards use that address, so the former origin keeps getting writes and reads.
func (i *faultInjector) injectSecondOrigin(s *shard) {
	former := s.origin
	f := fault{target: former, duration: i.limitToFaultPhase(2*time.Second + drawUniform(i.random, 4*time.Second))}
	isolation := "a pause"
	if drawBool(i.random, 0.7) || !i.pauseProcess(f) {
		isolation = "a cut from the log"
		i.cutFromReplicas(s, f.duration)
	}
	i.startOriginCopy(s)
	moved := filter(slices.Concat(s.admissions, s.caches, i.fleet.gateways), func(*machine) bool { return drawBool(i.random, 0.5) })
	for _, m := range moved {
		i.fleet.restartMachine(m, 0)
	}
	i.recordFault("second origin", fmt.Sprintf("%v for %v, after %s of %v (%v)", s.origin, moved, isolation, former, f.duration))
}

func (i *faultInjector) cutFromReplicas(s *shard, duration time.Duration) {
	i.network.impairNetwork(&impairment{senders: []*machine{s.origin}, receivers: s.replicas}, duration)
	i.network.impairNetwork(&impairment{senders: s.replicas, receivers: []*machine{s.origin}}, duration)
}

// startOriginCopy makes a new machine, with a copy of the origin's disk, the configured origin.
func (i *faultInjector) startOriginCopy(s *shard) {
	copied := i.fleet.addMachine(roleOrigin, s, 1, 0)
	copied.disk = cloneSyncedData(s.origin.disk)
	i.fleet.swapOrigins(s, copied)
	i.fleet.startMachine(copied)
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
