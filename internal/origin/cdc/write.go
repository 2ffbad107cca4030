package cdc

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

// The reasons of the outcomes that the core decides.
const (
	ReasonNoChange    = "the database committed the write's transaction, but a trigger skipped or undid the write, or a gap followed it"
	ReasonOvertaken   = "the delete found no value, but another transaction may have set one"
	ReasonUnconfirmed = "the database did not confirm the write, or warned at its commit"
)

var errReadOnlyConnector = errors.New("this kind of origin takes no writes")

// Write is one set or delete, from its request until its outcome. The stream shows what it changed, as for any other transaction.
type Write struct {
	origin.Write
	// ID is unique within the session, and rises in the order of its writes, from 1.
	ID     uint64
	Family *Family

	// SendWrites sets the next fields, or calls Reject. IsDurable is set once the commit is known to be as durable as the database makes any.
	IsDurable bool
	// IsSkipped is set if a SET is known to have written no row, or a delete to have left a value.
	IsSkipped bool
	rejection *origin.Outcome
	isUnmet   bool

	session *session
	history *History
	// watch began before a delete was sent.
	watch *keyWatch
	// The stream sets priorState and hasDecodedValue, and the applier outcome, before any later marker is applied.
	priorState      atomic.Pointer[PriorState]
	hasDecodedValue atomic.Bool
	outcome         atomic.Pointer[origin.Outcome]
}

// PriorState is what a write's transaction found.
type PriorState struct {
	// Existed reports whether the key had a value. A delete also has the Snapshot in which that was so.
	Existed  bool
	Snapshot Snapshot
	// HasNoEffect is set if a delete found no row, and is known to have changed nothing else.
	HasNoEffect bool
}

// Reject records that the write was not applied. status is WriteRefused if the same write may succeed later, and otherwise WriteInvalid.
func (w *Write) Reject(status wire.WriteStatus, cause error) {
	w.rejection = &origin.Outcome{Status: status, Reason: cause.Error()}
}

// IsRejected reports whether Reject was called.
func (w *Write) IsRejected() bool { return w.rejection != nil }

// SetPriorState is for the stream, before the Commit of the write's transaction.
func (w *Write) SetPriorState(state PriorState) { w.priorState.Store(&state) }

// RecordValue is for the stream. It says that a change of the transaction gave the key a value, which an invalidation does not show.
func (w *Write) RecordValue() { w.hasDecodedValue.Store(true) }

func (w *Write) getPriorState() PriorState {
	if state := w.priorState.Load(); state != nil {
		return *state
	}
	return PriorState{}
}

func (w *Write) getOutcome(hasEvidence bool) origin.Outcome {
	switch applied := w.outcome.Load(); {
	case w.rejection != nil:
		return *w.rejection
	case !hasEvidence || !w.IsDurable:
		return origin.Outcome{Status: wire.WriteUnknown, Reason: ReasonUnconfirmed}
	case applied != nil && !w.IsSkipped:
		return *applied
	case w.getPriorState().HasNoEffect:
		return origin.Outcome{Status: wire.WriteRefused, Reason: ReasonOvertaken}
	default:
		return origin.Outcome{Status: wire.WriteUnknown, Reason: ReasonNoChange}
	}
}

// needsEvidence is false if no marker can change the outcome.
func (w *Write) needsEvidence() bool {
	return w.Family != nil && (w.rejection == nil || w.rejection.Status != wire.WriteRefused)
}

// refuseIfOutdated turns an error into a refusal if families, which are from after the write, show that its table was altered.
func (w *Write) refuseIfOutdated(families Families) {
	if w.rejection == nil || w.rejection.Status != wire.WriteInvalid || w.Family == nil {
		return
	}
	if family := families[w.Family.Name]; family == nil || family.Mapping != w.Family.Mapping {
		w.Reject(wire.WriteRefused, fmt.Errorf("%w: %s", ErrSchemaChanged, w.Family.Mapping.GetTableName()))
	}
}

// writeTable holds the writes of one session that its streams may still send.
type writeTable struct {
	mutex  sync.Mutex // guards the fields below
	lastID uint64
	byID   map[uint64]*Write
}

func (t *writeTable) addWrite(write *Write) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lastID++; t.byID == nil {
		t.byID = map[uint64]*Write{}
	}
	write.ID, t.byID[t.lastID] = t.lastID, write
}

func (t *writeTable) removeWrite(write *Write) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byID, write.ID)
}

func (t *writeTable) findWrite(id uint64) *Write {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[id]
}

// writeSender passes writes to the session, and decides their outcomes.
type writeSender struct {
	history  *History
	sessions *sessionRunner
	watches  *keyWatches
}

// ApplyWrites implements origin.ExternalBackend.
func (w *writeSender) ApplyWrites(requests []origin.Write) func() []origin.Outcome {
	s, err := w.sessions.awaitConfirmedSession()
	if err != nil {
		return rejectAll(len(requests), wire.WriteRefused, err)
	}
	writer, isWriter := s.source.(Writer)
	if !isWriter {
		return rejectAll(len(requests), wire.WriteInvalid, errReadOnlyConnector)
	}
	writes := w.prepareWrites(s, requests)
	if err = writer.SendWrites(slices.DeleteFunc(slices.Clone(writes), (*Write).IsRejected)); err != nil {
		s.fail(fmt.Errorf("write rows: %w", err))
	}
	if takenCount := slices.IndexFunc(writes, func(write *Write) bool { return write.IsPostponed }); takenCount >= 0 {
		for index := takenCount; index < len(writes); index++ {
			requests[index].IsPostponed = true
			w.forgetWrite(s, writes[index])
		}
		writes = writes[:takenCount]
	}
	return func() []origin.Outcome {
		var progress markerProgress
		if err == nil && slices.ContainsFunc(writes, (*Write).needsEvidence) {
			progress, err = s.awaitProgress()
		}
		progress, unmetErr := s.awaitUnmetKeys(writes, progress)
		outcomes := make([]origin.Outcome, len(writes))
		for index, write := range writes {
			w.forgetWrite(s, write)
			write.refuseIfOutdated(w.history.GetFamilies())
			if write.isUnmet && !write.IsRejected() {
				outcomes[index] = write.buildUnmetOutcome(&progress, cmp.Or(err, unmetErr))
			} else {
				outcomes[index] = write.getOutcome(err == nil)
			}
		}
		return outcomes
	}
}

func (w *writeSender) forgetWrite(s *session, write *Write) {
	if s.writes.removeWrite(write); write.watch != nil {
		w.watches.removeWatch(write.watch)
	}
}

func rejectAll(count int, status wire.WriteStatus, cause error) func() []origin.Outcome {
	return func() []origin.Outcome {
		return slices.Repeat([]origin.Outcome{{Status: status, Reason: cause.Error()}}, count)
	}
}

// prepareWrites rejects those whose families cannot be written now.
func (w *writeSender) prepareWrites(s *session, requests []origin.Write) []*Write {
	writes, families := make([]*Write, len(requests)), w.history.GetFamilies()
	for index, request := range requests {
		write := &Write{Write: request, session: s, history: w.history}
		writes[index] = write
		switch family, err := families.findReadable(write.Key); {
		case errors.Is(err, origin.ErrInvalidKey):
			write.Reject(wire.WriteInvalid, err)
		case err != nil:
			write.Reject(wire.WriteRefused, err)
		default:
			if write.Family = family; write.IsDelete {
				write.watch = w.watches.addWatch(write.Key)
			}
			s.writes.addWrite(write)
		}
	}
	return writes
}
