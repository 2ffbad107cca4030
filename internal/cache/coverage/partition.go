// Package coverage tracks how far the log covers each partition of a cache node. A
// proof covers an entry only if every later record was applied to it (I4).
package coverage

import (
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/cache/logconsumer"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

// State is a partition's step in its lifecycle.
type State uint8

const (
	// StateUnfollowed means that the node holds no entry and receives no record.
	StateUnfollowed State = iota
	// StateLoading means that a snapshot is being read. Entries are hidden.
	StateLoading
	// StateReplaying means that records are applied. Entries are hidden until HiddenUntil.
	StateReplaying
	// StateVisible means that records are applied, and proofs cover every entry.
	StateVisible
)

// Partition is the node's state for one partition, followed or not.
type Partition struct {
	// proof is the clock.Instant as of which the entries were current. It is
	// clock.Never unless the state is StateVisible.
	proof atomic.Int64
	// partialProof is nil unless it is later than proof.
	partialProof atomic.Pointer[freshness.PartialProof]
	// Every entry is current through AsOf, and was written at or before WrittenAt. Both are keyspace.Index values.
	AsOf, WrittenAt atomic.Uint64

	ID    keyspace.Partition
	state State
	// Epoch rises whenever coverage ends or starts: at a gap or a change of owner.
	Epoch uint64
	// Floor is at or past the record of every version that the node has seen, except those in AheadVersions,
	// for which AheadFloor is. Use GetFloor, which combines both with the applied index.
	Floor, AheadFloor keyspace.Index
	// Start is the index through which the partition needs no record from the
	// current subscription.
	Start keyspace.Index
	// RestoreThrough is the last index whose record may create a hidden entry.
	RestoreThrough keyspace.Index
	HiddenUntil    keyspace.Index
	// RestoresWhileServing is true if the node already served other partitions when this one's restore began.
	RestoresWhileServing bool

	// HeldFrom, unless 0, is the first record that a fill holds back.
	HeldFrom keyspace.Index
	// IsWarm is true once a complete snapshot or transfer has been installed.
	IsWarm bool

	log *logconsumer.Consumer
	// Adjacent partitions have different workers, which write to them with each entry.
	_ cpu.CacheLinePad
}

// NewPartitions returns count unfollowed partitions, whose records come from log.
func NewPartitions(count keyspace.PartitionCount, log *logconsumer.Consumer) []Partition {
	partitions := make([]Partition, count)
	for index := range partitions {
		p := &partitions[index]
		p.ID, p.log = keyspace.Partition(index), log
		p.proof.Store(int64(clock.Never))
	}
	return partitions
}

// nextStates lists the states that may follow each.
var nextStates = [...][]State{
	StateUnfollowed: {StateLoading, StateReplaying, StateVisible},
	StateLoading:    {StateUnfollowed, StateReplaying},
	StateReplaying:  {StateUnfollowed, StateVisible},
	StateVisible:    {StateUnfollowed},
}

// SetState is the one transition function. An unfollowed partition has no proof and is not warm.
func (p *Partition) SetState(next State) {
	if !slices.Contains(nextStates[p.state], next) {
		panic(fmt.Sprintf("partition %d changes from state %d to %d, expected one of %v", p.ID, p.state, next, nextStates[p.state]))
	}
	p.state = next
	if next == StateUnfollowed {
		p.EndProof()
		p.IsWarm = false
	}
}

// GetState returns the state.
func (p *Partition) GetState() State { return p.state }

// GetProof returns the instant as of which the entries of all families were current. It may run outside the turns.
func (p *Partition) GetProof() clock.Instant { return clock.Instant(p.proof.Load()) }

// GetKeyProof is GetProof for the family of key alone. It does not fall until EndProof.
func (p *Partition) GetKeyProof(key []byte) clock.Instant {
	if partial := p.partialProof.Load(); partial != nil {
		return max(partial.GetKeyProof(key), p.GetProof())
	}
	return p.GetProof()
}

// IsFamilyLagging reports whether key lacks a fresh proof at now only because the origin is behind for its family.
func (p *Partition) IsFamilyLagging(key []byte, now clock.Instant) bool {
	partial := p.partialProof.Load()
	return partial != nil && freshness.IsFresh(partial.At, now) && !freshness.IsFresh(p.GetKeyProof(key), now)
}

// RaiseProof publishes proof for all families, unless a later one is published.
func (p *Partition) RaiseProof(proof clock.Instant) {
	if proof > p.GetProof() {
		p.proof.Store(int64(proof))
	}
	if partial := p.partialProof.Load(); partial != nil && partial.At <= proof {
		p.partialProof.Store(nil)
	}
}

// RaisePartialProof is RaiseProof for all but laggingFamilies.
func (p *Partition) RaisePartialProof(proof clock.Instant, laggingFamilies []string) {
	if previous := p.partialProof.Load(); proof > p.GetProof() && (previous == nil || proof > previous.At) {
		p.partialProof.Store(freshness.NewPartialProof(proof, laggingFamilies, previous))
	}
}

// EndProof stops the hit path from reading the partition.
func (p *Partition) EndProof() {
	p.partialProof.Store(nil)
	p.proof.Store(int64(clock.Never))
}

// IsSubscribed reports whether records are applied.
func (p *Partition) IsSubscribed() bool { return p.state >= StateReplaying }

// IsRestoring reports whether the partition has hidden entries.
func (p *Partition) IsRestoring() bool { return p.state == StateLoading || p.state == StateReplaying }

// GetApplied returns the index through which every resident entry is current.
func (p *Partition) GetApplied() keyspace.Index {
	if !p.IsSubscribed() {
		return 0
	}
	return max(p.Start, p.log.GetThrough())
}

// GetCompleteThrough returns the index through which no record is held back.
func (p *Partition) GetCompleteThrough() keyspace.Index {
	if p.HeldFrom != 0 {
		return p.HeldFrom - 1
	}
	return p.GetApplied()
}

// GetFloor returns the least as_of that a new fill may install (I3).
func (p *Partition) GetFloor() keyspace.Index { return max(p.Floor, p.AheadFloor, p.GetApplied()) }

// RegisterFence returns a fence at the current floor. An observation that had no
// fence in flight, such as an acknowledgement, is checked against one made on arrival.
func (p *Partition) RegisterFence() fence.Fence {
	return fence.Fence{Floor: p.GetFloor(), Epoch: p.Epoch}
}
