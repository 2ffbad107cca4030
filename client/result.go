package client

import (
	"time"

	"example.com/lodestar/internal/frontend"
)

// Source says where the answering node found a value.
type Source uint8

// The sources.
const (
	// SourceLocal means the node's memory, without waiting for another process.
	SourceLocal = Source(frontend.SourceLocal)
	// SourcePeer means another cache node.
	SourcePeer = Source(frontend.SourcePeer)
	// SourceOrigin means a read of the origin.
	SourceOrigin = Source(frontend.SourceOrigin)
)

// String returns "local", "peer" or "origin".
func (s Source) String() string { return frontend.Source(s).String() }

// Result is the answer to a read of one key.
type Result struct {
	// Value is nil if the key does not exist. The caller owns it. Small values
	// share allocations of 4 KiB, so clone one that is to be kept for long.
	Value []byte
	// Version rises with each write of the key. It is 0 for a key that was never written, until its family has a gap.
	Version uint64
	// Node is the identity of the cache node or gateway that answered: NAME@HOST:RPC_PORT#INSTANCE.
	// A key's version never falls under one identity. It is empty if the near cache answered.
	Node   string
	Exists bool
	// IsStale marks a reply that may be older than the staleness bound. It
	// requires AllowStale.
	IsStale bool
	Source  Source
}

// KeyResult is the outcome for one key of an MGet.
type KeyResult struct {
	Result
	// Err is nil if the key was answered.
	Err error
	// ReceivedAt is when the node's answer or refusal arrived. It is the zero
	// time if none did.
	ReceivedAt time.Time
}

// WriteResult is the acknowledgement of a Set or Delete.
type WriteResult struct {
	Version uint64
	// Node is the identity of the gateway or cache node that acknowledged the write.
	Node string
	// Existed is true if a Delete removed a value.
	Existed bool
}
