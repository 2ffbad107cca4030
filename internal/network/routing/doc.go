// Package routing holds the rules that every sender of requests follows: the Go client and
// the gateway through package router, and the cache nodes through package rpc.
//
// Owners selects a key's node and the order of failover. Link decides when to dial, when a
// peer has stalled or keeps stalling, and when to give it up. ReplyTimer and HedgeQuota decide
// when a request gets a second attempt. Schedule decides when a batch leaves. They are
// state machines without I/O: time and randomness are arguments, and the caller owns the
// sockets, the timers and the encoding.
package routing

import (
	"math"

	"example.com/lodestar/internal/clock"
)

// Forever is later than any deadline, with room for adding a duration.
const Forever = clock.Instant(math.MaxInt64 / 2)
