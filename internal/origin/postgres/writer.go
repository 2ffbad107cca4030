package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

const (
	// maxPreparedStatements bounds the statements that JSON values with different fields can create.
	maxPreparedStatements = 256
	// A write that waits for a lock delays all later ones. After one has timed
	// out, the writes of its key are refused unsent for lockedKeyDelay.
	lockTimeout          = 100 * time.Millisecond
	lockedKeyDelay       = time.Second
	codeLockNotAvailable = "55P03"
	// groupLockTimeout bounds the sum of one group's lock waits, by a lower lock_timeout for a large group.
	groupLockTimeout = 2 * time.Second
)

const (
	reasonNoChange    = "PostgreSQL committed the write without a change to the key, or a gap followed it"
	reasonLocked      = "the key's row is locked in PostgreSQL"
	reasonUnconfirmed = "PostgreSQL did not confirm the write"
)

// transientClasses are the SQLSTATE classes after which the same write may succeed.
var transientClasses = []string{"08", "25", "40", "53", "55", "57", "58"}

// writer holds the one connection that carries writes, which keeps them in order.
type writer struct {
	mutex       sync.Mutex // guards the fields below, except pending
	conn        *pgconn.PgConn
	isClosed    bool
	prepared    map[string]*pgconn.StatementDescription
	lastID      uint64
	lockedUntil map[string]time.Time
	// lockTimeoutReduction is how far the connection's lock_timeout is below lockTimeout.
	lockTimeoutReduction time.Duration
	// pending maps the ID of each write that may still be decoded to its *pendingWrite.
	pending sync.Map
}

// pendingWrite is one transaction: a message that names it, and then its change.
type pendingWrite struct {
	origin.Write
	id         string
	generation *generation
	statements []statement
	// rejection, if its status is set, means that the write was not applied.
	rejection origin.Outcome
	isLocked  bool

	// The decoder sets existed and the applier outcome, before any later marker is applied.
	existed bool
	outcome origin.Outcome
}

type statement struct {
	text      string
	arguments [][]byte
	types     []uint32
	// prepared is nil if the connection has too many prepared statements.
	prepared *pgconn.StatementDescription
}

// takeWrite returns the write that a message names by its ID and existence flag, or nil.
func (w *writer) takeWrite(fields []string) *pendingWrite {
	found, isFound := w.pending.LoadAndDelete(fields[0])
	if !isFound {
		return nil
	}
	write := found.(*pendingWrite)
	write.existed = fields[1] == "t"
	return write
}

// applyWrites implements origin.ExternalBackend.ApplyWrites.
func (s *session) applyWrites(g *generation, writes []origin.Write) func() []origin.Outcome {
	pending := make([]*pendingWrite, len(writes))
	for index, write := range writes {
		pending[index] = &pendingWrite{Write: write, generation: g}
	}
	err := s.sendWrites(pending)
	if err != nil {
		s.fail(fmt.Errorf("write rows: %w", err))
	}
	return func() []origin.Outcome {
		if err == nil {
			_, err = s.markers.awaitMarker(s.ctx)
		}
		outcomes := make([]origin.Outcome, len(pending))
		for index, write := range pending {
			s.writer.pending.Delete(write.id)
			switch {
			case write.rejection.Status != 0:
				outcomes[index] = write.rejection
			case err != nil:
				outcomes[index] = origin.Outcome{Status: wire.WriteUnknown, Reason: reasonUnconfirmed}
			case write.outcome.Status == 0:
				outcomes[index] = origin.Outcome{Status: wire.WriteUnknown, Reason: reasonNoChange}
			default:
				outcomes[index] = write.outcome
			}
		}
		return outcomes
	}
}

// sendWrites pipelines a transaction per write, so that a rejected one fails alone.
// It returns an error only if the connection is unusable.
func (s *session) sendWrites(writes []*pendingWrite) error {
	w := &s.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return errDisconnected
	}
	ctx, cancel := context.WithTimeout(s.ctx, statementTimeout+groupLockTimeout)
	defer cancel()
	if err := w.setLockTimeout(ctx, len(writes)); err != nil {
		return err
	}
	defer w.recordLockedKeys(writes)
	var accepted []*pendingWrite
	for _, write := range writes {
		w.lastID++
		write.id = strconv.FormatUint(w.lastID, 10)
		if time.Now().Before(w.lockedUntil[string(write.Key)]) {
			write.rejection = origin.Outcome{Status: wire.WriteRefused, Reason: reasonLocked}
		} else if err := s.buildStatements(write); err != nil {
			write.rejection = origin.Outcome{Status: wire.WriteInvalid, Reason: err.Error()}
		} else if err := write.recordError(w.prepareStatements(ctx, write.statements)); err != nil {
			return err
		}
		if write.rejection.Status == 0 {
			accepted = append(accepted, write)
			w.pending.Store(write.id, write)
		}
	}
	pipeline := w.conn.StartPipeline(ctx)
	for _, write := range accepted {
		for _, current := range write.statements {
			if current.prepared != nil {
				pipeline.SendQueryStatement(current.prepared, current.arguments, nil, nil)
			} else {
				pipeline.SendQueryParams(current.text, current.arguments, current.types, nil, nil)
			}
		}
		pipeline.SendPipelineSync()
	}
	err := pipeline.Flush()
	for index := 0; index < len(accepted) && err == nil; index++ {
		err = accepted[index].readResults(pipeline)
	}
	return errors.Join(err, pipeline.Close())
}

func (w *writer) setLockTimeout(ctx context.Context, writeCount int) error {
	timeout := min(max(groupLockTimeout/time.Duration(writeCount), time.Millisecond), lockTimeout)
	if lockTimeout-timeout == w.lockTimeoutReduction {
		return nil
	}
	w.lockTimeoutReduction = lockTimeout - timeout
	_, err := queryText(ctx, w.conn, "SELECT set_config('lock_timeout', $1, false)", strconv.FormatInt(timeout.Milliseconds(), 10))
	return err
}

func (w *writer) recordLockedKeys(writes []*pendingWrite) {
	now := time.Now()
	maps.DeleteFunc(w.lockedUntil, func(_ string, until time.Time) bool { return now.After(until) })
	for _, write := range writes {
		if write.isLocked {
			w.lockedUntil[string(write.Key)] = now.Add(lockedKeyDelay)
		}
	}
}

func (w *writer) prepareStatements(ctx context.Context, statements []statement) error {
	for index := range statements {
		current := &statements[index]
		if current.prepared = w.prepared[current.text]; current.prepared != nil || len(w.prepared) >= maxPreparedStatements {
			continue
		}
		prepared, err := w.conn.Prepare(ctx, fmt.Sprint("write", len(w.prepared)), current.text, current.types)
		if err != nil {
			return err
		}
		current.prepared, w.prepared[current.text] = prepared, prepared
	}
	return nil
}

// readResults reads through the end of the write's transaction.
func (w *pendingWrite) readResults(pipeline *pgconn.Pipeline) error {
	for {
		result, err := pipeline.GetResults()
		switch result := result.(type) {
		case *pgconn.PipelineSync:
			return nil
		case *pgconn.ResultReader:
			_, err = result.Close()
		default:
			if err == nil {
				return fmt.Errorf("result is %T, expected that of a write", result)
			}
		}
		if err := w.recordError(err); err != nil {
			return err
		}
	}
}

// recordError rejects the write if the server rejected its statement, and returns any other error.
func (w *pendingWrite) recordError(err error) error {
	failure := getStatementError(err)
	if failure == nil {
		return err
	}
	w.isLocked = failure.Code == codeLockNotAvailable
	w.rejection = origin.Outcome{Status: wire.WriteInvalid, Reason: fmt.Sprintf("PostgreSQL rejected the write: %s (SQLSTATE %s)", failure.Message, failure.Code)}
	if slices.ContainsFunc(transientClasses, func(class string) bool { return strings.HasPrefix(failure.Code, class) }) {
		w.rejection.Status = wire.WriteRefused
	}
	return nil
}
