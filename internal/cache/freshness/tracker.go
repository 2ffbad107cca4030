// Package freshness enforces I4: a partition is proved as of the instant at
// which a head query was sent, once it has been applied through that head.
package freshness

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

// Bound is the 2 s staleness bound less a margin for clock drift.
const Bound = clock.FreshnessBound

// IsFresh reports whether a version that was current at validAt may answer a
// read that was received at receivedAt.
func IsFresh(validAt, receivedAt clock.Instant) bool { return receivedAt.Sub(validAt) < Bound }

// queryCapacity is how many queries the tracker remembers. At the highest query
// rate, the oldest is past Bound.
const queryCapacity = 512

// QueryID identifies a head query. IDs rise from 1 in the order of sending.
type QueryID = uint64

type query struct {
	sentAt          clock.Instant
	head            keyspace.Index
	laggingFamilies []string
	isAnswered      bool
}

// Tracker turns head queries and their replies into proofs. The zero value is ready.
type Tracker struct {
	queries [queryCapacity]query
	lastID  QueryID
}

// StartQuery records a query. now is read before the query is sent.
func (t *Tracker) StartQuery(now clock.Instant) QueryID {
	t.lastID++
	t.queries[t.lastID%queryCapacity] = query{sentAt: now}
	return t.lastID
}

// GetLastID returns the ID of the latest query.
func (t *Tracker) GetLastID() QueryID { return t.lastID }

// GetSentAt returns when a query was sent, or false if it is not remembered.
func (t *Tracker) GetSentAt(id QueryID) (clock.Instant, bool) {
	if id == 0 || id > t.lastID || t.lastID-id >= queryCapacity {
		return clock.Never, false
	}
	return t.queries[id%queryCapacity].sentAt, true
}

// HandleHead records the first reply to a query that GetSentAt remembers.
func (t *Tracker) HandleHead(id QueryID, head keyspace.Index, laggingFamilies []string) {
	if q := &t.queries[id%queryCapacity]; !q.isAnswered {
		q.head, q.laggingFamilies, q.isAnswered = head, laggingFamilies, true
	}
}

// ForgetHeads discards every reply, because heads of another log prove nothing.
func (t *Tracker) ForgetHeads() {
	for index := range t.queries {
		t.queries[index].isAnswered = false
	}
}

// Proofs holds the latest instants as of which a partition was current, or clock.Never.
type Proofs struct {
	Complete clock.Instant
	// Partial does not hold for LaggingFamilies.
	Partial         clock.Instant
	LaggingFamilies []string
}

// GetProofs returns the proofs of a partition that is applied through applied.
func (t *Tracker) GetProofs(applied keyspace.Index) Proofs {
	proofs := Proofs{Complete: clock.Never, Partial: clock.Never}
	for id := t.lastID; id > 0 && t.lastID-id < queryCapacity && proofs.Complete == clock.Never; id-- {
		switch q := &t.queries[id%queryCapacity]; {
		case !q.isAnswered || q.head > applied:
		case len(q.laggingFamilies) == 0:
			proofs.Complete = q.sentAt
		case proofs.Partial == clock.Never:
			proofs.Partial, proofs.LaggingFamilies = q.sentAt, q.laggingFamilies
		}
	}
	return proofs
}
