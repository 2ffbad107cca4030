package wire

import "example.com/lodestar/internal/keyspace"

// StartupQuery is a HeadQuery whose reply need not cover the origin's progress.
// An origin reports no progress until that reply has matched its outbox.
type StartupQuery struct{}

// Type implements Message.
func (*StartupQuery) Type() Type { return typeStartupQuery }

// Code implements Coder.
func (*StartupQuery) Code(*Codec) {}

// ProgressQuery is sent by a replica of a log that needs progress, on each
// connection that has carried a Publish. An origin that cannot follow its
// database does not answer.
type ProgressQuery struct {
	// ID counts the replica's queries, from 1.
	ID uint64
}

// Type implements Message.
func (*ProgressQuery) Type() Type { return typeProgressQuery }

// Code implements Coder.
func (m *ProgressQuery) Code(c *Codec) {
	Int(c, &m.ID)
}

// ProgressReply answers the ProgressQuery with the same ID and all earlier ones.
type ProgressReply struct {
	ID uint64
	// Committed is durable at the origin, and covers every transaction that its
	// database committed before the query arrived.
	Committed       keyspace.Offset
	LaggingFamilies LaggingFamilies
	VersionFloors   VersionFloors
	// Epoch must be the log's, or the reply is ignored (I10).
	Epoch OriginEpoch
}

// Type implements Message.
func (*ProgressReply) Type() Type { return typeProgressReply }

// Code implements Coder.
func (m *ProgressReply) Code(c *Codec) {
	Int(c, &m.ID)
	Offset(c, &m.Committed)
	m.LaggingFamilies.Code(c)
	if !c.isDecoding || c.HasUnreadBytes() { // An earlier sender omits an empty list.
		Slice(c, (*[]VersionFloor)(&m.VersionFloors), codeVersionFloor)
	}
	if c.HasFieldsOf(Version4) {
		Int(c, &m.Epoch)
	}
}

// LaggingFamilies lists the families for which an offset may not cover the database's commits.
type LaggingFamilies []string

// Code implements Coder.
func (f *LaggingFamilies) Code(c *Codec) {
	Slice(c, (*[]string)(f), String)
}

// VersionFloor says that the origin has discarded every entry of Family below Version (I7). An empty Family selects all.
type VersionFloor struct {
	Family  string
	Version keyspace.Version
}

// VersionFloors summarizes every discard of a log, also those that were trimmed.
type VersionFloors []VersionFloor

// Code implements Coder. It must be the last field of its message.
func (f *VersionFloors) Code(c *Codec) { TrailingSlice(c, (*[]VersionFloor)(f), codeVersionFloor) }

func codeVersionFloor(c *Codec, floor *VersionFloor) {
	String(c, &floor.Family)
	Int(c, &floor.Version)
}
