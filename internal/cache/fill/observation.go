package fill

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// Observation is one version of a key with its evidence (I2), in the current
// log and on this node's clock.
type Observation struct {
	keyspace.Entry
	Hash      keyspace.Hash
	WrittenAt keyspace.Index
	AsOf      keyspace.Index
	// ValidAt is when the version was last known to be current, or clock.Never.
	ValidAt clock.Instant
	// MinAge is the age that another node's clock measured, or 0.
	MinAge time.Duration
	Source frontend.Source
	// IsReplayed marks a snapshot entry or a log record: every later record of
	// the key is still to be applied.
	IsReplayed bool
}

// GetAge returns the age of o for a request that was received at receivedAt. It
// never subtracts this node's time from another's: the drift of both clocks would
// stay in the smaller result, and could exceed the margin of freshness.Bound (I2).
func (o *Observation) GetAge(receivedAt clock.Instant) time.Duration {
	return max(receivedAt.Sub(o.ValidAt), o.MinAge)
}

// Answer is an observation on its way to waiters. Clients may retain a value, so
// it is copied once for all of them.
type Answer struct {
	Observation
	IsValueOwned bool
}

// GetOwnedValue returns the value, which it copies once.
func (a *Answer) GetOwnedValue() []byte {
	if !a.IsValueOwned {
		a.Value, a.IsValueOwned = bytes.Clone(a.Value), true
	}
	return a.Value
}

// MakeResult returns the fresh result of a read that was received at receivedAt.
func (a *Answer) MakeResult(logID keyspace.LogID, receivedAt clock.Instant) frontend.Result {
	return frontend.Result{
		Status: frontend.StatusOK, Source: a.Source, Exists: a.Kind == keyspace.KindValue,
		Version: a.Version, Value: a.GetOwnedValue(),
		Evidence: frontend.Evidence{LogID: logID, WrittenAt: a.WrittenAt, AsOf: a.AsOf, Age: a.GetAge(receivedAt)},
	}
}
