package wire

import "example.com/lodestar/internal/keyspace"

// The messages of this file need Version5.

// Eligibility says whether an origin replica can be the active one.
type Eligibility uint8

// The levels of eligibility. A replica at a higher level takes precedence.
const (
	// Ineligible means that the replica lacks records, or that its disk is stalled.
	Ineligible Eligibility = iota
	// EligibleAsFallback means that the replica has every record, but does not follow the database.
	EligibleAsFallback
	Eligible
)

// OriginReplica is what an origin replica reports to the log, which passes it on to the others.
type OriginReplica struct {
	Name        string
	Eligibility Eligibility
	// Rank is 0 for a replica that takes itself for the preferred one, and otherwise follows its config file.
	Rank int
	// Stored is the last sequenced index through which its store is complete.
	Stored keyspace.Index
	// HasResigned means that the run publishes and reads no more. Successor may name the replica that should claim.
	HasResigned bool
	Successor   string
	// ClientCount (Version6) is the number of processes that are connected to it and would use it once it is active.
	// HasClientCount is false after a replica or a log of an earlier release.
	HasClientCount bool
	ClientCount    int
	// PendingEdit (Version7) identifies its config file's settings together with those in force, or is 0 if they are the same.
	PendingEdit uint64
}

// codeClientCount codes the fields that follow all of a message's earlier ones.
func (r *OriginReplica) codeClientCount(c *Codec) {
	Bool(c, &r.HasClientCount)
	Int(c, &r.ClientCount)
}

// Code implements Coder.
func (r *OriginReplica) Code(c *Codec) {
	String(c, &r.Name)
	Int(c, &r.Eligibility)
	Int(c, &r.Rank)
	Int(c, &r.Stored)
	Bool(c, &r.HasResigned)
	String(c, &r.Successor)
}

// CommitRange holds the first and last record of a replicated commit. The log commits all of its records or none.
type CommitRange struct{ First, Last keyspace.Index }

// Code implements Coder.
func (r *CommitRange) Code(c *Codec) {
	Int(c, &r.First)
	Int(c, &r.Last)
}

// IsZero reports whether the records are of no replicated commit.
func (r CommitRange) IsZero() bool { return r == CommitRange{} }

// CommitQuery asks a log replica for the commits that follow After. The reply waits until there is one.
// It replaces the connection's previous query.
type CommitQuery struct {
	After keyspace.Offset
}

// Type implements Message.
func (*CommitQuery) Type() Type { return typeCommitQuery }

// Code implements Coder.
func (m *CommitQuery) Code(c *Codec) { Offset(c, &m.After) }

// CommitPart is the content of one log entry.
type CommitPart struct {
	Epoch  OriginEpoch
	Commit CommitRange
	// Last is the index of the last of Records, a sequence that AppendRecord built.
	Last                keyspace.Index
	Records, Supplement []byte
}

// CommitReply answers the CommitQuery with the same After. Its last part need not end a commit.
type CommitReply struct {
	After keyspace.Index
	// Parts is empty if the next record is trimmed, or of no replicated commit.
	Parts []CommitPart
}

// Type implements Message.
func (*CommitReply) Type() Type { return typeCommitReply }

// Code implements Coder.
func (m *CommitReply) Code(c *Codec) {
	Int(c, &m.After)
	Slice(c, &m.Parts, func(c *Codec, part *CommitPart) {
		Int(c, &part.Epoch)
		part.Commit.Code(c)
		Int(c, &part.Last)
		Bytes(c, &part.Records)
		Bytes(c, &part.Supplement)
	})
}

// RowsQuery asks the active origin replica for a page of its stored rows.
type RowsQuery struct {
	// ID is repeated in the reply.
	ID uint64
	// Position is empty, or the Next of the previous page.
	Position []byte
}

// Type implements Message.
func (*RowsQuery) Type() Type { return typeRowsQuery }

// Code implements Coder.
func (m *RowsQuery) Code(c *Codec) {
	Int(c, &m.ID)
	Bytes(c, &m.Position)
}

// RowsReply answers the RowsQuery with the same ID.
type RowsReply struct {
	ID uint64
	// Reason is empty unless the query was refused.
	Reason string
	// The rows include every record through Applied, and none after Sequenced.
	Applied   keyspace.Offset
	Sequenced keyspace.Index
	// Descriptor and Rows are in the format of the store.
	Descriptor, Rows []byte
	// Next is empty after the last page.
	Next []byte
}

// Type implements Message.
func (*RowsReply) Type() Type { return typeRowsReply }

// Code implements Coder.
func (m *RowsReply) Code(c *Codec) {
	Int(c, &m.ID)
	String(c, &m.Reason)
	Offset(c, &m.Applied)
	Int(c, &m.Sequenced)
	Bytes(c, &m.Descriptor)
	Bytes(c, &m.Rows)
	Bytes(c, &m.Next)
}
