package cdc

import (
	"context"
	"errors"
	"time"

	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
)

// This file is the contract between the core and a connector. docs/connectors/contract.md explains it, and cdctest checks it.

var (
	// ErrDisconnected means that there is no session, or that it ended during a request.
	ErrDisconnected = errors.New("the origin is not following the database")
	// ErrDiscontinuous means that a stream does not continue the origin's history.
	ErrDiscontinuous = errors.New("the change stream does not resume at the last applied transaction, as after a restore")
	// ErrStreamOutdated ends a stream so that a new one of the same session replaces it.
	ErrStreamOutdated = errors.New("the change stream must be replaced")
	// ErrStore marks a failure of the origin's own disk, which ends the process.
	ErrStore = errors.New("write the origin's store")
	// ErrSchemaChanged means that a statement met another table than the one that its Mapping describes.
	ErrSchemaChanged = errors.New("the table's definition differs from the one that the origin follows")
	// ErrImpossibleKey means that no row can have a key.
	ErrImpossibleKey = errors.New("no row can have the key")
)

// TransactionID identifies a transaction or subtransaction among those that a Snapshot can be asked about. It is not 0.
type TransactionID uint64

// Snapshot says which transactions had ended at one instant.
type Snapshot interface {
	// HasEnded reports whether the transaction was aborted, or its commit visible to every later query.
	HasEnded(TransactionID) bool
}

// Connector adapts one kind of database. The core calls its methods, and those that take
// or use a History, from one task at a time. Only EstimateRows and ListStandbysWithoutSlot are called concurrently.
type Connector interface {
	// DecodeState replaces all that the connector knows of the history by what it has saved, and returns the core's part. encoded is nil if nothing was saved.
	// It is called at each activation, and on an inactive replica as the log advances.
	DecodeState(encoded []byte) (State, error)
	// EncodeState returns state together with what the connector saves. The result is committed atomically with the records.
	EncodeState(state *State) []byte
	// DescribeFamilies lists the mapped families, in a stable order. It does no I/O.
	DescribeFamilies() []FamilyDescription
	// EstimateRows returns about how many of the shard's keys a family has, or 0. It must not block.
	EstimateRows(family *Family) uint64
	// ListStandbysWithoutSlot returns the database's standbys whose promotion would be a gap. It must not block.
	ListStandbysWithoutSlot() []string
	// OpenSession returns once no query of another session can still run, unless that has a later Epoch (I6). It ends no session of a later one.
	// ctx ends with the session.
	OpenSession(ctx context.Context, options SessionOptions) (Session, error)
	// PrepareSession opens on an inactive replica what would make a takeover slow. It reads no row, and disturbs no other replica.
	// ctx ends with the result, or with the Session that it becomes.
	PrepareSession(ctx context.Context, options PrepareOptions) (PreparedSession, error)
}

// PrepareOptions connect a PreparedSession to the core.
type PrepareOptions struct {
	// Fail is SessionOptions.Fail.
	Fail context.CancelCauseFunc
	// LoadCursor calls DecodeState for the log's latest state, and returns its cursor, which is not zero. It is valid during
	// PrepareSession. A stream must start at its last result, or later, and the core ends the session when another generation starts.
	LoadCursor func() (Cursor, error)
}

// PreparedSession is a Session before its replica's activation.
type PreparedSession interface {
	// Advance takes the log's cursor, before which the database may drop its changes. It returns an error if the session
	// should be replaced, because it could not become one that continues there. It must not block.
	Advance(cursor Cursor) error
	// CheckEligible returns nil if the database answers, and the stream is not far behind it. It is called concurrently, and must not block.
	CheckEligible() error
	// Activate follows an Advance to the cursor of the History. The result's Resume, first stream and markers come next, but its Close is never called.
	Activate(options SessionOptions) (Session, error)
	// Fence follows Activate, and does the waiting of OpenSession. Resume, markers and the stream run meanwhile, but no query or write.
	Fence() error
	// Close is Session.Close, whether or not Activate was called.
	Close()
}

// Epoch orders the origins of one log. The origin of another log counts as earlier.
type Epoch struct {
	LogID  keyspace.LogID
	Number wire.OriginEpoch
}

// SessionOptions connect a session to the core.
//
// A connection that reads or writes rows is opened, then the epoch is confirmed, and only then is it used. So a successor, which
// ends the connections of earlier epochs after it has claimed its own, misses none. The core confirms for those that Resume has opened.
type SessionOptions struct {
	History *History
	Epoch   Epoch
	// ConfirmEpoch returns nil once the origin is known to have held its epoch after the call. Any goroutine may call it.
	ConfirmEpoch func(ctx context.Context) error
	// Fail ends the session. Any goroutine may call it.
	Fail context.CancelCauseFunc
	// RunInTurn is Origin.RunInTurn.
	RunInTurn func(func(*host.Host))
	// RequestMarker has a marker emitted soon. Any goroutine may call it.
	RequestMarker func()
	// ReportUnavailable has requests refused with cause, instead of waiting for a session that will be slow to start.
	ReportUnavailable func(cause error)
	// RaiseTimeout applies Limits.MinRequestTimeout to a timeout that refuses a request.
	RaiseTimeout func(time.Duration) time.Duration
}

// Session is a set of connections to one run of one server. They fail together, so a marker says something about
// the server that a query or a write reached. It may also implement Writer and Exporter.
type Session interface {
	// Resume makes the session ready to stream from History.GetCursor, and reports the gaps since the last session.
	// If the database cannot resume there, it calls History.Abandon.
	Resume() error
	// ListReaders returns one Reader for each query that may run at a time.
	ListReaders() []Reader
	// OpenStream starts a stream at the start of History.GetCursor, or, if that is zero, before the session's first marker.
	// The previous stream has been closed.
	OpenStream() (Stream, error)
	// EmitMarker commits a transaction that every stream of the session sends after each commit that was visible before
	// the call, or is in the result. It makes those commits durable. IDs rise from 1, and calls never overlap.
	EmitMarker(id uint64) (Snapshot, error)
	// CheckMarkerConnection replaces EmitMarker while too many markers are outstanding. An error ends the session.
	CheckMarkerConnection() error
	// BeginConfirmation starts to establish that no other server had replaced this one before the call. Calls overlap.
	BeginConfirmation() Confirmation
	// CheckAvailable returns what an operator should know of. It is called concurrently, and must not block.
	CheckAvailable() error
	// Close is called once the session's context has ended, and every call but those of confirmations, writes and exports has returned.
	Close()
}

// Confirmation returns nil once the server is known not to have been replaced, or an error by deadline.
// marker is the result of an EmitMarker that began after the request which the confirmation is for.
type Confirmation func(marker Snapshot, deadline time.Time) error

// Stream is one pass over the database's commits. Receive has a task of its own, and the applier's task calls the other methods.
type Stream interface {
	// Receive passes each commit to sink, in commit order, until ctx ends or the stream fails. A commit need not be visible yet.
	// The database may drop what precedes History.GetConfirmedSequence.
	Receive(ctx context.Context, sink *Sink) error
	// TakeSnapshot returns a new snapshot, after it has reported each gap that is visible in it.
	TakeSnapshot() (Snapshot, error)
	// AdoptSnapshot is TakeSnapshot for a result of EmitMarker. It returns that one or a later one.
	AdoptSnapshot(marker Snapshot) (Snapshot, error)
	// CheckTransactions reports the gaps that transactions contain. They have ended in the last snapshot, and are applied next.
	CheckTransactions(transactions []*Transaction) error
	// ListAborted returns those subtransactions of a commit that were rolled back. ids is not empty.
	ListAborted(ids []TransactionID) ([]TransactionID, error)
	// HandleMarker advances the recoveries of families.
	HandleMarker(marker *AppliedMarker) (MarkerResult, error)
	// AwaitReplicated precedes the saving of a cursor with this anchor. It may wait until a failover of the database could not lose that commit.
	// An anchor after the History's shows that the server continues the history. end is then the EndSequence of its transaction.
	AwaitReplicated(anchor, end Sequence) error
	// RecordContinuity is called once the session's first marker is saved, which shows that its server continues the history.
	RecordContinuity() error
	// SendKeepalive is called every KeepaliveInterval.
	SendKeepalive()
	// Close is called after Receive has returned, with what ended the stream. If that is ErrDiscontinuous, or a failure that every
	// stream would repeat, it calls History.Abandon. Its result ends the session, unless it is ErrStreamOutdated.
	Close(cause error) error
}

// MarkerResult is the result of Stream.HandleMarker.
type MarkerResult struct {
	// HasChanged is set if DescribeFamilies or EncodeState has a new result. The core saves the state before it publishes the families.
	HasChanged bool
	// NeedsNewStream ends the stream with ErrStreamOutdated, once the marker is saved.
	NeedsNewStream bool
}

// KeepaliveInterval is the period of the calls that keep an idle connection open.
const KeepaliveInterval = 3 * time.Second

// Mapping relates the keys of one family to the database. It is immutable, and values are equal while the table's definition is.
type Mapping interface {
	// GetTableName returns a name for messages.
	GetTableName() string
	// ParseKey returns the text of each key column, or ErrImpossibleKey, or origin.ErrInvalidKey.
	ParseKey(key []byte) ([]string, error)
	// MayRepeatValues reports whether a stream may send a key's unchanged value, as after an update of another column. Those get no version.
	MayRepeatValues() bool
	// HasSameTarget reports whether each statement that was built from earlier is known to have reached this table.
	HasSameTarget(earlier Mapping) bool
	// GetKeyPattern describes the keys for an existence filter. It returns false if a cache node could not recognize their misspellings.
	GetKeyPattern() (existence.KeyPattern, bool)
	// GetListLimits returns zero unless the family's values are lists, whose rules are in list.go.
	GetListLimits() ListLimits
}

// Reader runs one query at a time on the session's server. A query sees each commit that had ended in any earlier Snapshot,
// and reads no more rows than it has keys, or than RowCount and the overhead (I6). Any error but a *QueryError ends the session.
type Reader interface {
	// ReadKeys visits the state of each key that has a row. It returns the query's snapshot, or nil. Visits count only if it succeeds.
	ReadKeys(query KeyQuery, visit func(origin.Write)) (Snapshot, error)
	// CountPageOverhead returns the most rows that the page after lastKey reads beyond those that it returns. It reads none.
	CountPageOverhead(family *Family, lastKey []string) (int, error)
	// ReadPage visits rows in the order of their key columns. A row without a key has a nil Key.
	// It returns the key columns of the last row for which visit returned true, which is never after one for which it returned false.
	ReadPage(query PageQuery, visit func(origin.Write) bool) (lastKey []string, _ error)
	// SendKeepalive is called every KeepaliveInterval.
	SendKeepalive()
}

// PartitionedReader is a Reader whose errors may have IsPartial set.
type PartitionedReader interface {
	// ListUnlockedKeys returns the indexes of those keys whose rows a query can read without waiting for a lock. It reads no row.
	ListUnlockedKeys(family *Family, keys [][]string) ([]int, error)
}

// BatchLimiter is a Reader that cannot take every set of MaxQueryKeys keys in one query.
type BatchLimiter interface {
	// CountQueryKeys returns how many of the first keys one query can take, which is at least 1. It does no I/O.
	CountQueryKeys(family *Family, keys [][]string) int
}

// KeyQuery selects rows of one family by key.
type KeyQuery struct {
	Family *Family
	// Keys holds distinct results of Mapping.ParseKey.
	Keys [][]string
	// MaxRowCount is set for a list family, whose Keys differ only from their neighbors. The query visits the lists in the order of Keys, and ends after
	// so many visits. It visits at most ListLimits.MaxRowCount + 1 rows of one list, and for a list without rows one Write without a Value.
	MaxRowCount int
	// IsRetry is set for the keys of ListUnlockedKeys. The query should then need no other lock than theirs, and wait for none.
	IsRetry bool
}

// PageQuery selects the RowCount rows that follow LastKey, or the first ones if that is nil.
type PageQuery struct {
	Family   *Family
	LastKey  []string
	RowCount int
}

// QueryError is the failure of one statement, which has ended. Its connection remains usable, or was replaced as SessionOptions describes.
type QueryError struct {
	Err error
	// IsLocked is set if it timed out on a lock, and IsPartial if that lock may cover only some of the family's keys.
	IsLocked, IsPartial bool
	// Retention is how long the origin's status shows the failure. It is 0 unless only an operator can end it.
	Retention time.Duration
}

func (e *QueryError) Error() string { return e.Err.Error() }

func (e *QueryError) Unwrap() error { return e.Err }

func isLocked(err error) bool {
	failure, _ := errors.AsType[*QueryError](err)
	return failure != nil && failure.IsLocked
}

// Writer is a Session that takes writes.
type Writer interface {
	// SendWrites applies each write at most once, in order, after every write of an earlier session, in a transaction that the stream passes
	// to Transaction.SetWrite. It sets the result fields of each, and passes each that has a Condition to Write.CheckCondition.
	// Several may share a transaction; see Transaction.BeginBatchStatement. It may set IsPostponed as origin.ExternalBackend describes.
	// An error ends the session, and leaves the others unknown. Calls never overlap.
	SendWrites(writes []*Write) error
}

// Exporter is a Session whose tables can be exported.
type Exporter interface {
	// OpenExport connects to server, which is that of host.ExportOptions. Its queries must see every commit through start.
	// The result outlives the session. The core confirms the epoch before it reads a row, and a session of a later epoch must end its queries.
	OpenExport(ctx context.Context, server string, start Sequence) (ExportReader, error)
}

// ExportReader reads whole tables.
type ExportReader interface {
	// OpenTable starts a scan. It does no I/O.
	OpenTable(family *Family) TableReader
	// CheckSession returns nil if the rows that were read are from the same run of the server as session.
	CheckSession(ctx context.Context, session Session) error
	Close()
}

// TableReader reads one table in key order.
type TableReader interface {
	PageSource
	// GetLastKey returns the key columns that the next page follows, or nil. SetLastKey is called only for a list family.
	GetLastKey() []string
	SetLastKey(lastKey []string)
}

// PageSource returns the pages of an export. A *QueryError of a lock is retried, and ErrSchemaChanged starts the scan again.
type PageSource interface {
	// CountOverhead returns the most rows that the next query reads beyond its rowCount.
	CountOverhead(ctx context.Context) (int, error)
	// ReadPage runs one query of at most rowCount rows. After an error, the next call repeats those rows.
	ReadPage(ctx context.Context, rowCount int, visit func(origin.Write)) (isLast bool, _ error)
}
