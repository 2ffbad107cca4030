package admission

import (
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// A connection with more than maxUnsentValueBytes unsent gets only refusals,
	// and one with more than maxUnsentBytes is closed.
	maxUnsentValueBytes = 16 << 20
	maxUnsentBytes      = 20 << 20
)

// refusal is a cause of FetchRefused or FetchDeclined.
type refusal int

const (
	refusalOverBudget refusal = iota
	refusalTimeout
	refusalNoPermits
	refusalOriginUnavailable
	refusalOriginError
	refusalOffset
	refusalSlowConnection
	refusalInvalid
	refusalInvalidKey
	refusalDraining
	refusalWrongShard
	refusalCount
)

// isServerSpecific reports whether another server might accept the fetch.
func (r refusal) isServerSpecific() bool {
	return r == refusalDraining || r == refusalNoPermits || r == refusalOriginUnavailable
}

// refusals gives each cause its metric label, its text and its least mean RetryAfter.
var refusals = [refusalCount]struct {
	label, reason string
	retryAfter    time.Duration
}{
	refusalOverBudget:        {"over_budget", frontend.ReasonOverBudget, 500 * time.Millisecond},
	refusalTimeout:           {"timeout", "origin read did not finish within the timeout", 500 * time.Millisecond},
	refusalNoPermits:         {"no_permits", "admission server has no usable permit yet", 500 * time.Millisecond},
	refusalOriginUnavailable: {"origin_unavailable", "origin is unavailable", time.Second},
	refusalOriginError:       {"origin_error", frontend.ReasonOriginRefused, 500 * time.Millisecond},
	refusalOffset:            {"offset", "origin is behind the required offset or on another log", 500 * time.Millisecond},
	refusalSlowConnection:    {"slow_connection", "too many replies to this node are unsent", 200 * time.Millisecond},
	refusalInvalid:           {"invalid", "fetch mode is not FetchOrigin, or the key exceeds the size limit", time.Second},
	refusalInvalidKey:        {"invalid_key", "origin rejected the read", time.Second},
	refusalDraining:          {"draining", "admission server is shutting down", 500 * time.Millisecond},
	refusalWrongShard:        {"wrong_shard", "the key is outside the admission server's shard", time.Second},
}

// sendResult answers a Fetch with a result. Its age counts from the sending of
// the origin read, which is no later than the read itself (I2).
func (s *Server) sendResult(conn rpc.Conn, id uint64, found *result) {
	if conn.GetBufferedBytes() > maxUnsentValueBytes {
		s.sendRefusal(conn, id, refusalSlowConnection, "")
		return
	}
	s.reply = wire.FetchReply{
		ID: id, Status: wire.FetchHit, IsFromOrigin: true,
		Kind: found.reply.Kind, Version: found.reply.Version, Value: found.reply.Value, Evidence: found.reply.Evidence,
	}
	s.reply.Evidence.Age += s.env.Now().Sub(found.sentAt)
	s.sendReply(conn)
	s.metrics.hits.Inc()
}

// sendRefusal refuses a Fetch. It does not allocate if detail is empty.
func (s *Server) sendRefusal(conn rpc.Conn, id uint64, cause refusal, detail string) {
	if cause == refusalOverBudget && s.permits.activeCount == 0 {
		cause = refusalNoPermits
	}
	s.metrics.refusals[cause].Inc()
	if conn.GetBufferedBytes() > maxUnsentBytes {
		s.closeConnection(conn)
		return
	}
	meanDelay := refusals[cause].retryAfter
	if cause == refusalOverBudget {
		meanDelay = max(meanDelay, s.excess.recordRefusal(s.permits.heldCount)) // All are usable within one window.
	}
	s.reply = wire.FetchReply{
		ID: id, Status: wire.FetchRefused, Reason: refusals[cause].reason,
		RetryAfter: meanDelay/2 + time.Duration(s.env.Random().Int64N(int64(meanDelay))),
	}
	if cause.isServerSpecific() {
		s.reply.Status = wire.FetchDeclined
	}
	if cause == refusalInvalidKey {
		s.reply.RefusalCode = uint8(frontend.RefusalInvalidKey)
	}
	if detail != "" {
		s.reply.Reason += ": " + detail
	}
	s.sendReply(conn)
}

func (s *Server) refuseWaiter(refused *waiter, cause refusal, detail string) {
	s.leases.removeWaiter(refused)
	s.sendRefusal(refused.conn, refused.id, cause, detail)
}

// refuseLease refuses every waiter of a lease that is not in flight, and ends it.
func (s *Server) refuseLease(lease *fillLease, cause refusal, detail string) {
	if cause == refusalOverBudget && lease.queuedAt < s.permits.activeSince {
		cause = refusalNoPermits // It spent its time waiting for the grant.
	}
	for len(lease.waiters) > 0 {
		s.refuseWaiter(lease.waiters[len(lease.waiters)-1], cause, detail)
	}
	if lease.element != nil {
		s.queue.removeLease(lease)
	}
	s.leases.removeLease(lease)
}
