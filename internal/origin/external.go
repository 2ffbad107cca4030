package origin

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// ExternalBackend is a database that applications also write directly. It turns
// their commits into records by itself, and passes those to Server.PublishCommit
// once Server.CheckReady has returned nil. Its methods run concurrently, and all
// but CheckAvailable, SetBudget and RequestNoOp may block.
type ExternalBackend interface {
	OutboxStore
	// CheckAvailable returns an error while the backend cannot follow the database.
	CheckAvailable() error
	// AwaitProgress covers every transaction that the database committed before the call (I4).
	AwaitProgress() (Progress, error)
	// ReadRows returns a result for each key. A row includes every record that
	// PublishCommit was given, and every transaction that the database committed,
	// before the call. It queries each key at most once (I6), and passes each value that it keeps to reserve.
	ReadRows(keys [][]byte, reserve ReserveFunc) []ReadResult
	// SetBudget limits the rows that the database reads in any second, from the next query on (I6).
	SetBudget(budget int)
	// IsWithinBudget reports whether the queries that are running or ended in the last second keep that limit.
	IsWithinBudget() bool
	// RequestNoOp has the backend commit a record from BuildNoOpBatch as soon as it can.
	// It calls onPublish in the turn of its PublishCommit, unless a later request precedes the commit.
	RequestNoOp(onPublish func())
	// ApplyWrites sends writes to the database in order, each at most once. Calls
	// never overlap. The function that it returns waits for their records, and
	// returns an outcome for each write. It may overlap later calls.
	//
	// If writes prove slow, it takes only a prefix: MinTakenWrites or more, unless the Deadline of an earlier one requires fewer. The others get IsPostponed and no outcome.
	ApplyWrites(writes []Write) (await func() []Outcome)
}

// Progress says how far the records cover the database's commits.
type Progress struct {
	// Index has been given to PublishCommit.
	Index keyspace.Index
	// LaggingFamilies lists the families of which some changes still have no record.
	LaggingFamilies []string
	VersionFloors   wire.VersionFloors
}

// ErrInvalidKey means that a key is misspelled, or of a family that an ExternalBackend does not map.
var ErrInvalidKey = errors.New("invalid key")

// ReadResult is a key's row, or the reason for which it cannot be read.
type ReadResult struct {
	Row Row
	Err error
	// RowCount is the number of rows that the database read for a list, and 0 for any other key.
	RowCount int
}

// Outcome is the result of one write to an ExternalBackend.
type Outcome struct {
	// Status is WriteSequenced if the write's record has been passed to PublishCommit.
	Status wire.WriteStatus
	// Reason explains any other status.
	Reason  string
	Version keyspace.Version
	Index   keyspace.Index
	// AwaitedIndex must be sequenced too before the reply.
	AwaitedIndex keyspace.Index
	// Existed reports whether the key had a value.
	Existed bool
	// IsRewritten means that the key's new state differs from the written bytes.
	IsRewritten bool
	// RewrittenKind and RewrittenValue are that state, if the write IsRewritten. The value also needs ReturnsState.
	RewrittenKind  keyspace.Kind
	RewrittenValue []byte
}

// PublishCommit takes the records of one durable commit of an ExternalBackend.
func (s *Server) PublishCommit(batches []Batch) {
	if !s.env.hasEnded {
		s.publisher.publishBatches(batches)
	}
}

// GetUnsequencedBytes returns the size of the commits that wait for the log.
func (s *Server) GetUnsequencedBytes() (size int) {
	for _, batch := range s.publisher.batches {
		size += len(batch.Records) + len(batch.Supplement)
	}
	return size
}

// CheckAvailable is CheckConfirmed, and also fails while the disk is stalled or an external database is unavailable.
// A standby is available if it could take over.
func (s *Server) CheckAvailable() error {
	if s.options.CheckDisk != nil {
		if err := s.options.CheckDisk(); err != nil {
			return err
		}
	}
	if s.failure == nil && s.isStandby() {
		return s.election.checkStandby()
	}
	if s.external == nil {
		return s.CheckConfirmed()
	}
	return cmp.Or(s.CheckConfirmed(), s.external.CheckAvailable())
}

// setBackend selects the write path. The log's ID makes its replicas ask for
// progress, so a log of the wrong kind would either never answer or prove too much.
func (s *Server) setBackend(backend OutboxStore, logID keyspace.LogID) error {
	switch backend := backend.(type) {
	case ExternalBackend:
		s.external, s.writer = backend, &externalWriter{server: s}
	case Backend:
		s.backend, s.writer = backend, newWriter(s)
	default:
		return fmt.Errorf("backend is a %T, expected a Backend or an ExternalBackend", backend)
	}
	if logID != 0 && logID.NeedsProgress() != (s.external != nil) {
		return fmt.Errorf("log %016x was created for another kind of origin: run lodestar create-log", uint64(logID))
	}
	return nil
}

// handleProgressQuery answers the last query of this turn, which covers the earlier ones.
func (p *publisher) handleProgressQuery(r *replica, id uint64) {
	s := p.server
	isDeferred, connectionCount := r.progressQueryID != 0, r.connectionCount
	if r.progressQueryID = id; isDeferred || s.external == nil {
		return
	}
	s.env.Defer(func() {
		reply := wire.ProgressReply{ID: r.progressQueryID, Committed: keyspace.Offset{LogID: p.logID}}
		r.progressQueryID = 0
		var progress Progress
		var err error
		s.env.Go(func() { progress, err = s.external.AwaitProgress() }, func() {
			reply.Committed.Index, reply.LaggingFamilies, reply.VersionFloors = progress.Index, progress.LaggingFamilies, progress.VersionFloors
			reply.Epoch = p.epoch.held
			// A restarted replica reuses the IDs.
			if err == nil && r.connectionCount == connectionCount {
				r.link.Send(&reply)
			}
		})
	})
}

// readExternalRows runs outside the turns.
func readExternalRows(backend ExternalBackend, reads []*read, reserve ReserveFunc) {
	keys := make([][]byte, len(reads))
	for index, current := range reads {
		keys[index] = current.key
	}
	for index, result := range backend.ReadRows(keys, reserve) {
		current := reads[index]
		current.row, current.err, current.rowCount = result.Row, result.Err, uint32(result.RowCount)
		if result.Err == nil && result.Row.Kind == keyspace.KindInvalidated {
			current.err = fmt.Errorf("the value of %q exceeds the limit of %d bytes", current.key, keyspace.MaxValueBytes)
		}
	}
}

// Fail ends the server after an error of an ExternalBackend's own disk.
func (s *Server) Fail(cause error) { s.fail(cause) }
