package history

import (
	"time"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/keyspace"
)

// Kind is what a client asked for.
type Kind uint8

// The kinds of operation.
const (
	KindGet Kind = iota
	KindStrictGet
	KindSet
	KindDelete
)

func (k Kind) String() string { return [...]string{"get", "strict-get", "set", "delete"}[k] }

// IsWrite reports whether k is KindSet or KindDelete.
func (k Kind) IsWrite() bool { return k >= KindSet }

// Outcome is how an operation ended.
type Outcome uint8

// The outcomes.
const (
	// OutcomeUnsent means that the operation was offered but never sent.
	OutcomeUnsent Outcome = iota
	// OutcomeOK is a fresh answer to a read, or an acknowledged write.
	OutcomeOK
	// OutcomeStale is a marked-stale answer.
	OutcomeStale
	// OutcomeRefused is a retry-after. A refused write must not apply.
	OutcomeRefused
	// OutcomeInvalid is an ERR reply, as for a MINVERSION that does not exist.
	OutcomeInvalid
	// OutcomeUnknown is a timeout, a lost connection or an UNKNOWN reply. Such a
	// write may apply, once, at any later time.
	OutcomeUnknown
	// OutcomeCommitted is a write that the origin's database committed directly. It has no version.
	OutcomeCommitted
)

func (o Outcome) String() string {
	return [...]string{"unsent", "ok", "stale", "refused", "invalid", "unknown", "committed"}[o]
}

// Source is where a node says that a read's value came from.
type Source uint8

// The sources.
const (
	SourceNone Source = iota
	SourceLocal
	SourcePeer
	SourceOrigin
)

var sourceNames = [...]string{"none", "local", "peer", "origin"}

func (s Source) String() string { return sourceNames[s] }

// ParseSource returns the source with this name, or SourceNone.
func ParseSource(name string) Source {
	for source, sourceName := range sourceNames {
		if name == sourceName {
			return Source(source)
		}
	}
	return SourceNone
}

// Class is the part of the workload that issued an operation.
type Class uint8

// The traffic classes.
const (
	// ClassMain is the pages and writes of the main job, hot key included.
	ClassMain Class = iota
	// ClassRetry repeats a refused operation. It is not offered load.
	ClassRetry
	// ClassCrawler reads keys that never exist.
	ClassCrawler
	// ClassChurn creates, deletes and reads a few keys outside the base data set.
	ClassChurn
	// ClassRESP is background traffic on pipelined RESP connections.
	ClassRESP
	// ClassBurst is simultaneous reads of one key.
	ClassBurst
	// ClassProbe is single operations aimed at one node.
	ClassProbe
	// ClassReadBack reads written keys with STRICT after the load.
	ClassReadBack
)

// ClassNames holds the name of each Class.
var ClassNames = [...]string{"main", "retry", "crawler", "churn", "resp", "burst", "probe", "read-back"}

func (c Class) String() string { return ClassNames[c] }

// ClientKind is the kind of application process that issued an operation.
type ClientKind uint8

// The kinds of client.
const (
	// ClientNone is a connection of the checker's own, or a database session.
	ClientNone ClientKind = iota
	// ClientNative is the Go client.
	ClientNative
	// ClientStandalone is a RESP client with one address.
	ClientStandalone
	// ClientCluster is a RESP client that follows CLUSTER SLOTS.
	ClientCluster
	// ClientFailover is a cluster client for each region, with failover between them.
	ClientFailover
	// ClientSidecar is a standalone client of one sidecar, which it never leaves.
	ClientSidecar
)

// ClientKindNames holds the name of each ClientKind.
var ClientKindNames = [...]string{"none", "native", "standalone", "cluster", "failover", "sidecar"}

func (k ClientKind) String() string { return ClientKindNames[k] }

// Digest identifies a value's bytes.
type Digest uint64

// Absent is the digest of a delete, and of a read that found no value.
const Absent Digest = 0

// DigestValue returns the digest of value, which is never Absent.
func DigestValue(value []byte) Digest { return Digest(xxh3.Hash(value) | 1) }

// NodeID is 1 plus a node's index in the list given to New.
type NodeID uint16

// NoNode means that no node replied.
const NoNode NodeID = 0

// RegionID is a region's index in History.Regions.
type RegionID uint8

// Operation is one request for one key, and its reply. It has no pointers, so
// the garbage collector does not scan a history.
//
// Times count from the start of the history. Sent is read before the request
// leaves and Received after the reply arrives, so scheduling delay in the client
// can only make two operations look concurrent, never ordered.
type Operation struct {
	Scheduled, Sent, Received time.Duration

	Key Key
	// Version is the version in the reply.
	Version keyspace.Version
	// MinVersion is a read's MINVERSION argument, or 0.
	MinVersion keyspace.Version
	// Digest is that of the value that a write sent, or that a read returned.
	Digest Digest

	// Connection identifies a connection with ordered replies, or is 0.
	Connection uint32
	// Position is the operation's index on Connection.
	Position uint32

	Node NodeID
	// Region is the client's region.
	Region  RegionID
	Client  ClientKind
	Class   Class
	Kind    Kind
	Outcome Outcome
	Source  Source
	// PageIndex is 1 plus the key's index in its page, or 0 outside a page.
	PageIndex uint8
}

// HasVersion reports whether the reply carried a version.
func (o *Operation) HasVersion() bool { return o.Outcome == OutcomeOK || o.Outcome == OutcomeStale }

// Latency returns the time from the scheduled send to the reply.
func (o *Operation) Latency() time.Duration { return o.Received - o.Scheduled }
