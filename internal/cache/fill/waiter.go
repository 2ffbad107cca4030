package fill

import (
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// Waiter is one read that has not been answered: a client's request, or a Fetch
// from another node.
type Waiter struct {
	ReceivedAt, Deadline clock.Instant
	// MinValidAt is the last step of the wall clock before the read. Earlier evidence has an unknown age.
	MinValidAt clock.Instant
	// Required is the least as_of that may answer the read.
	Required      keyspace.Index
	IsLowPriority bool

	Request *frontend.Request

	Conn      rpc.Conn
	FetchID   uint64
	ReadCount uint32 // the reads that a Fetch stands for
}

// CanAccept reports whether o is a fresh answer for this read. Each waiter is
// judged by its own start time (I4).
func (w *Waiter) CanAccept(o *Observation) bool {
	return o.AsOf >= w.Required && o.ValidAt >= w.MinValidAt && o.GetAge(w.ReceivedAt) < freshness.Bound
}
