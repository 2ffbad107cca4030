package wire

import (
	"time"

	"example.com/lodestar/internal/keyspace"
)

// BudgetWindow is the sliding second of the budget, and a margin for the drift of
// two clocks and for the audit's resolution (I6). The audit does not use it.
const BudgetWindow = 1010 * time.Millisecond

const (
	typeWrite = firstOriginType + iota
	typeWriteReply
	typeShareQuery
	typeShareState
	typeOriginRead
	typeOriginReadReply
	typeScanRequest
	typeScanChunk
	typePermitQuery
	typePermitLoan
	typeBudgetState
	typeActivationQuery
	typeActivation
	typeRowsQuery
	typeRowsReply
)

func newOriginMessage(messageType Type) Message {
	switch messageType {
	case typeWrite:
		return new(Write)
	case typeWriteReply:
		return new(WriteReply)
	case typeShareQuery:
		return new(ShareQuery)
	case typeShareState:
		return new(ShareState)
	case typeOriginRead:
		return new(OriginRead)
	case typeOriginReadReply:
		return new(OriginReadReply)
	case typeScanRequest:
		return new(ScanRequest)
	case typeScanChunk:
		return new(ScanChunk)
	case typePermitQuery:
		return new(PermitQuery)
	case typePermitLoan:
		return new(PermitLoan)
	case typeBudgetState:
		return new(BudgetState)
	case typeActivationQuery:
		return new(ActivationQuery)
	case typeActivation:
		return new(Activation)
	case typeRowsQuery:
		return new(RowsQuery)
	case typeRowsReply:
		return new(RowsReply)
	default:
		return nil
	}
}

// WriteStatus is the outcome of a Write.
type WriteStatus uint8

// The write outcomes.
const (
	// WriteSequenced means durable at the origin and committed in the log (I1).
	WriteSequenced WriteStatus = iota + 1
	// WriteRefused means that the write was not applied and never will be.
	WriteRefused
	// WriteInvalid means that the database rejected the key or the value.
	WriteInvalid
	// WriteUnknown means that the write may have been applied, or may still be.
	WriteUnknown
	// WriteUnmet (Version6) means that the key did not meet the write's condition. The reply has a sequenced version that is
	// not below the one on which that was decided, except that a key without a record may have 0.
	WriteUnmet
)

// Write asks the origin to set or delete a key. The origin applies the writes
// of one connection in order. A Write is never resent (I1).
type Write struct {
	ID       uint64
	Key      []byte
	Value    []byte
	IsDelete bool
	// Deadline is the reading of the origin's clock from which it refuses the write, or 0.
	Deadline int64
	// ReturnsState asks for the reply's RewrittenValue.
	ReturnsState bool
	// Condition (Version6) may be nil.
	Condition *keyspace.Condition
}

// Type implements Message.
func (*Write) Type() Type { return typeWrite }

// Code implements Coder.
func (m *Write) Code(c *Codec) {
	Int(c, &m.ID)
	Bytes(c, &m.Key)
	Bytes(c, &m.Value)
	Bool(c, &m.IsDelete)
	Int(c, &m.Deadline)
	Bool(c, &m.ReturnsState)
	TrailingCondition(c, &m.Condition, m.IsDelete)
}

// NoWriteID is the ID of a WriteReply that only announces IsClosing.
const NoWriteID = ^uint64(0)

// WriteReply answers the Write with the same ID.
type WriteReply struct {
	ID        uint64
	Status    WriteStatus
	Version   keyspace.Version
	WrittenAt keyspace.Offset
	// Existed reports, for a delete, whether the key had a value.
	Existed bool
	// IsInvalidation tells the node to cache the written value only if a read
	// already waits for it.
	IsInvalidation bool
	// IsRewritten means that the database stored something other than the written
	// bytes, such as 19.90 for 19.9.
	IsRewritten bool
	// RewrittenKind and RewrittenValue are the record's if the write IsRewritten. The value also needs ReturnsState.
	RewrittenKind  keyspace.Kind
	RewrittenValue []byte
	// IsClosing means that the origin refuses every later write on this connection,
	// and is about to close it.
	IsClosing  bool
	RetryAfter time.Duration
	Reason     string
}

// Type implements Message.
func (*WriteReply) Type() Type { return typeWriteReply }

// Code implements Coder.
func (m *WriteReply) Code(c *Codec) {
	Int(c, &m.ID)
	Int(c, &m.Status)
	Int(c, &m.Version)
	Offset(c, &m.WrittenAt)
	Bool(c, &m.Existed)
	Bool(c, &m.IsInvalidation)
	Bool(c, &m.IsRewritten)
	Bool(c, &m.IsClosing)
	Int(c, &m.RetryAfter)
	String(c, &m.Reason)
	Int(c, &m.RewrittenKind)
	Bytes(c, &m.RewrittenValue)
}

// ShareQueryInterval is the longest time between the ShareQuery messages of a
// session.
const ShareQueryInterval = 100 * time.Millisecond

// ShareQuery is the heartbeat of an admission server's session, which is one
// connection. The server sends it on connecting, every ShareQueryInterval, and
// after applying each ShareState.
//
// The origin alone assigns shares (I6):
//   - Only the sessions with the lowest RegionRank get shares.
//   - Share s is the home share of the server whose ServerIndex is
//     s % ServerCount, and is granted to that server while it is live.
//   - The shares of a closed session go to the other sessions at once. A session
//     that is silent for about 700 ms of the origin's running time is closed
//     unread first.
//   - To return a share to its home server, the origin sends its holder a
//     ShareState without it, and grants it when a ShareQuery confirms that
//     state's Epoch. Both sessions stay open.
//   - An origin that shuts down suspends its sessions, and moves no share after
//     that. Its next run lets each holder resume its shares.
type ShareQuery struct {
	// ServerIndex is the sender's index among ServerCount admission servers.
	ServerIndex, ServerCount int
	// RegionRank is 0 in the origin's region, and orders the others. With origin
	// replicas, ServerIndex and ServerCount cover only the sender's region.
	RegionRank int
	// Epoch is that of the last ShareState applied on this connection, or 0. No
	// later OriginRead uses a share that this state does not list as held.
	// Earlier reads may still be in flight.
	Epoch uint64
	// SuspendedRunID, unless 0, is that of the ShareState that suspended the
	// sender's previous session. SuspendedShares has a bit for each share of it.
	SuspendedRunID, SuspendedShares uint64
	// Budget is the latest that the sender knows.
	Budget BudgetState
	// BudgetOffset is zero from Version4 on. An earlier origin orders budgets by it.
	BudgetOffset keyspace.Offset
}

// Type implements Message.
func (*ShareQuery) Type() Type { return typeShareQuery }

// Code implements Coder.
func (m *ShareQuery) Code(c *Codec) {
	Int(c, &m.ServerIndex)
	Int(c, &m.ServerCount)
	Int(c, &m.Epoch)
	Int(c, &m.SuspendedRunID)
	Int(c, &m.SuspendedShares)
	m.Budget.Code(c)
	Offset(c, &m.BudgetOffset)
	if c.HasFieldsOf(Version5) {
		Int(c, &m.RegionRank)
	}
}

// Share describes one share to one session.
type Share struct {
	// PermitCount changes with the budget. The holder waits one window before it
	// uses an added permit, and removes a permit only while that is free.
	PermitCount int
	// IsHeld reports whether the receiving session may read with this share.
	IsHeld bool
	// IsResumed, in a session's first ShareState, means that no other session has
	// held the share since the receiver's was suspended. Its permits continue.
	IsResumed bool
}

// ShareState answers a session's first ShareQuery, and is sent again whenever
// its shares or Checkpoint change. When a share becomes held, the receiver waits one
// window from receiving this message before it uses any permit of that share.
// When the connection ends, it holds no share until another session grants or
// resumes one.
type ShareState struct {
	// Epoch counts the ShareState messages of this connection, from 1.
	Epoch uint64
	// Shares lists every share; OriginRead.Share is an index into it. The permit
	// counts sum to the budget. If there are fewer shares than servers, as with a
	// budget of 1, some servers hold none.
	Shares []Share
	// HasActivePeer reports that another server has permits whose first window has passed.
	HasActivePeer bool
	// SuspendedRunID, unless 0, identifies an origin that is about to exit. The
	// receiver sends no further read on this connection.
	SuspendedRunID uint64
	// Budget is the latest that the sender knows.
	Budget BudgetState
	// BudgetOffset is zero from Version4 on. An earlier origin orders budgets by it.
	BudgetOffset keyspace.Offset
}

// Type implements Message.
func (*ShareState) Type() Type { return typeShareState }

// Code implements Coder.
func (m *ShareState) Code(c *Codec) {
	Int(c, &m.Epoch)
	Slice(c, &m.Shares, func(c *Codec, share *Share) {
		Int(c, &share.PermitCount)
		Bool(c, &share.IsHeld)
		Bool(c, &share.IsResumed)
	})
	Bool(c, &m.HasActivePeer)
	Int(c, &m.SuspendedRunID)
	m.Budget.Code(c)
	Offset(c, &m.BudgetOffset)
}

// OriginRead reads one key with one permit of a share that the session holds.
// Each gets one OriginReadReply, in any order, unless the connection closes.
type OriginRead struct {
	ID    uint64
	Share uint16
	Key   []byte
	// MinAsOf is an index that the log has committed. The reply waits until its evidence can reach it.
	MinAsOf keyspace.Index
}

// Type implements Message.
func (*OriginRead) Type() Type { return typeOriginRead }

// Code implements Coder.
func (m *OriginRead) Code(c *Codec) {
	Int(c, &m.ID)
	Int(c, &m.Share)
	Bytes(c, &m.Key)
	if c.HasFieldsOf(Version4) {
		Int(c, &m.MinAsOf)
	}
}

// ReasonRowChanged is the OriginReadReply.Reason of a read that may succeed if it is repeated at once.
const ReasonRowChanged = "the row changed while it was read, and the change did not carry its TOAST values"

// OriginReadReply answers the OriginRead with the same ID. Its evidence describes
// the moment at which the read arrived: Age is the time from the last confirmation of the
// origin's epoch until then, and the receiver adds the time since it sent the read.
// WrittenAt and AsOf are sequenced (I10).
type OriginReadReply struct {
	ID uint64
	// Kind is 0 if the read was refused.
	Kind     keyspace.Kind
	Version  keyspace.Version
	Value    []byte
	Evidence Evidence
	Reason   string
	// IsInvalidKey marks a refusal that no retry can end.
	IsInvalidKey bool
	// RowCount is the number of rows that the database read for a list, and 0 for any other key.
	RowCount uint32
}

// Type implements Message.
func (*OriginReadReply) Type() Type { return typeOriginReadReply }

// Code implements Coder.
func (m *OriginReadReply) Code(c *Codec) {
	Int(c, &m.ID)
	Int(c, &m.Kind)
	Int(c, &m.Version)
	Bytes(c, &m.Value)
	m.Evidence.Code(c)
	String(c, &m.Reason)
	Bool(c, &m.IsInvalidKey)
	if c.HasFieldsOf(Version6) {
		Int(c, &m.RowCount)
	}
}
