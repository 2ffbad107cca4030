package nearcache

import (
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

const (
	// RefreshAge is the time after its arrival from which a read of an entry starts its refresh.
	RefreshAge = 500 * time.Millisecond
	// Lifetime bounds the time for which an entry answers. Its evidence can end that sooner.
	Lifetime = 2 * RefreshAge
	// entryBytes is the size of an Entry's allocation.
	entryBytes = 160
)

// Copy is a version of a key with its evidence (I2).
type Copy struct {
	keyspace.Entry
	// Evidence has the age with which the version arrived.
	Evidence frontend.Evidence
	// ValidAt is when the version was last known to be current.
	ValidAt clock.Instant
}

// MakeCopy returns the copy of a fresh result, with whose key and value it shares memory.
func MakeCopy(key []byte, result *frontend.Result, validAt clock.Instant) Copy {
	kind := keyspace.KindAbsent
	if result.Exists {
		kind = keyspace.KindValue
	}
	return Copy{keyspace.Entry{Key: key, Value: result.Value, Version: result.Version, Kind: kind}, result.Evidence, validAt}
}

// Entry is a Copy in a Cache. The caller must not modify it, and may retain it.
type Entry struct {
	Copy
	expiresAt clock.Instant
	// refreshAt is at most expiresAt.
	refreshAt atomic.Int64
	// isRefreshed is true if the entry has replaced an unexpired one of its key.
	isRefreshed bool
	inlineKey   [31]byte
}

func newEntry(now clock.Instant, candidate *Copy, isRefreshed bool) *Entry {
	e := &Entry{Copy: *candidate, isRefreshed: isRefreshed}
	e.Key = append(e.inlineKey[:0], candidate.Key...)
	e.expiresAt = min(now.Add(Lifetime), candidate.ValidAt.Add(clock.FreshnessBound))
	e.refreshAt.Store(int64(min(now.Add(RefreshAge), e.expiresAt)))
	return e
}

func (c *Copy) countBytes() int64 { return int64(entryBytes + len(c.Key) + len(c.Value)) }

// CanAnswer reports whether e is fresh for a read (I4). steppedAt is the last step of the wall clock before it.
func (e *Entry) CanAnswer(receivedAt, steppedAt clock.Instant) bool {
	return receivedAt < e.expiresAt && e.ValidAt >= steppedAt
}

// IsRefreshDue reports whether a read should call ClaimRefresh. A hit path, which cannot start a refresh, passes such a read on.
func (e *Entry) IsRefreshDue(receivedAt clock.Instant) bool {
	return int64(receivedAt) >= e.refreshAt.Load()
}

// ClaimRefresh reports whether the caller must read the key again. That is true for one caller at most.
func (e *Entry) ClaimRefresh(receivedAt clock.Instant) bool {
	refreshAt := e.refreshAt.Load()
	return int64(receivedAt) >= refreshAt && refreshAt < int64(e.expiresAt) && e.refreshAt.CompareAndSwap(refreshAt, int64(e.expiresAt))
}

// GetEvidence returns the evidence for a read. The age never falls (I2).
func (e *Entry) GetEvidence(receivedAt clock.Instant) frontend.Evidence {
	evidence := e.Evidence
	evidence.Age = max(evidence.Age, receivedAt.Sub(e.ValidAt))
	return evidence
}

// SetResult makes result, which is otherwise zero, the answer to a read.
func (e *Entry) SetResult(receivedAt clock.Instant, result *frontend.Result) {
	result.Status, result.Exists, result.Version, result.Value = frontend.StatusOK, e.Kind == keyspace.KindValue, e.Version, e.Value
	result.Evidence = e.GetEvidence(receivedAt)
}
