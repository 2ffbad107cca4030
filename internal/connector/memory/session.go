package memory

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/task"
)

const readerCount = 2

var (
	errSessionEnded = errors.New("the database has ended the session")
	errExpired      = errors.New("the write's deadline has passed")
)

// session implements cdc.PreparedSession, cdc.Session, cdc.Writer and cdc.Exporter.
type session struct {
	*Connector
	ctx context.Context
	// history is nil until Activate.
	history *cdc.History
	epoch   cdc.Epoch
	// logChanged is set when the stream may have more to do.
	logChanged task.Notifier
	// firstSequence precedes the session's markers.
	firstSequence cdc.Sequence
}

// runStatement calls run with the database locked, between a request and its reply.
func (s *session) runStatement(run func(*Database)) error {
	if err := s.awaitMessage(s.ctx); err != nil {
		return err
	}
	if err := s.runIfConnected(run); err != nil {
		return err
	}
	return s.awaitMessage(s.ctx)
}

func (s *session) runIfConnected(run func(*Database)) error {
	s.database.mutex.Lock()
	defer s.database.mutex.Unlock()
	if !slices.Contains(s.database.sessions, s) {
		return errSessionEnded
	}
	run(s.database)
	return nil
}

// Advance implements cdc.PreparedSession. The replicas share one log, which the active one trims.
func (s *session) Advance(cdc.Cursor) error { return s.CheckEligible() }

// CheckEligible implements cdc.PreparedSession.
func (s *session) CheckEligible() error { return s.runIfConnected(func(*Database) {}) }

// Activate implements cdc.PreparedSession.
func (s *session) Activate(options cdc.SessionOptions) (cdc.Session, error) {
	return s, s.runStatement(func(d *Database) {
		s.history, s.epoch, s.firstSequence = options.History, options.Epoch, d.lastSequence+1
		if d.OnSession != nil {
			d.OnSession(s.epoch)
		}
	})
}

// Fence implements cdc.PreparedSession.
func (s *session) Fence() error {
	return s.runStatement(func(d *Database) {
		d.endSessions(func(other *session) bool {
			return other != s && other.history != nil && (other.epoch.LogID != s.epoch.LogID || other.epoch.Number <= s.epoch.Number)
		})
	})
}

// Resume implements cdc.Session. It leaves it to the core to notice a log that lacks the cursor.
func (s *session) Resume() error {
	if s.history.GetCursor().Anchor.IsZero() {
		if err := s.history.Abandon("the origin has no position in the database's log"); err != nil {
			return err
		}
	}
	_, err := s.observeTables()
	return err
}

func (s *session) observeTables() (seen *snapshot, _ error) {
	if err := s.runStatement(func(d *Database) { seen = d.takeSnapshot() }); err != nil {
		return nil, err
	}
	return seen, s.checkTables(s.history, seen)
}

// ListReaders implements cdc.Session.
func (s *session) ListReaders() (readers []cdc.Reader) {
	for range readerCount {
		readers = append(readers, reader{s})
	}
	return readers
}

// OpenStream implements cdc.Session.
func (s *session) OpenStream() (cdc.Stream, error) {
	start := s.history.GetCursor().GetStart()
	if start == 0 {
		start = s.firstSequence
	}
	return &stream{session: s, start: start}, nil
}

// EmitMarker implements cdc.Session.
func (s *session) EmitMarker(id uint64) (seen cdc.Snapshot, _ error) {
	err := s.runStatement(func(d *Database) {
		seen = d.takeSnapshot()
		t := d.beginLocked()
		t.message = &sessionMessage{session: s, markerID: id}
		t.logCommitLocked()
		t.revealLocked()
	})
	return seen, err
}

// CheckMarkerConnection implements cdc.Session.
func (s *session) CheckMarkerConnection() error { return s.runStatement(func(*Database) {}) }

// BeginConfirmation implements cdc.Session. No other server can replace the database.
func (*session) BeginConfirmation() cdc.Confirmation {
	return func(cdc.Snapshot, time.Time) error { return nil }
}

// CheckAvailable implements cdc.Session.
func (*session) CheckAvailable() error { return nil }

// Close implements cdc.Session.
func (s *session) Close() {
	_ = s.runIfConnected(func(d *Database) { d.endSessions(func(other *session) bool { return other == s }) })
}

// SendWrites implements cdc.Writer.
func (s *session) SendWrites(writes []*cdc.Write) error {
	for len(writes) > 0 {
		count := 1
		for count < len(writes) && writes[count].Condition == nil {
			count++
		}
		if err := s.sendStatement(writes[:count]); err != nil {
			return err
		}
		writes = writes[count:]
	}
	return nil
}

// sendStatement applies writes, of which only the first may have a condition.
func (s *session) sendStatement(writes []*cdc.Write) error {
	unlockRow := func() {}
	defer func() {
		s.database.mutex.Lock()
		defer s.database.mutex.Unlock()
		unlockRow()
	}()
	if first := writes[0]; first.Condition != nil {
		var state *origin.Write
		if err := s.runStatement(func(d *Database) { state, unlockRow = d.lockRow(s, string(first.Key)) }); err != nil {
			return err
		}
		if state == nil {
			first.Reject(wire.WriteRefused, ErrLocked)
		}
		if state == nil || !first.CheckCondition(state, func(cdc.Snapshot) bool { return false }) {
			writes = writes[1:]
		}
	}
	err := s.runStatement(func(d *Database) {
		unlockRow()
		for _, write := range writes {
			if err := s.applyWrite(d, write); err != nil {
				write.Reject(wire.WriteRefused, err)
			}
		}
	})
	for _, write := range writes {
		write.IsDurable = err == nil
	}
	return err
}

func (s *session) applyWrite(d *Database, write *cdc.Write) error {
	if write.Deadline != 0 && s.ReadClock() >= write.Deadline {
		return errExpired
	}
	key, value := string(write.Key), append([]byte{}, write.Value...)
	prior := cdc.PriorState{Existed: d.getTable(key).rows[key] != nil, Snapshot: d.takeSnapshot()}
	if write.IsDelete {
		value, prior.HasNoEffect = nil, !prior.Existed
	}
	t := d.beginLocked()
	// The delete of a row that is not visible yet finds nothing to wait for.
	if !prior.HasNoEffect {
		if err := t.setLocked(key, value); err != nil {
			t.endLocked()
			return err
		}
	}
	t.message = &sessionMessage{session: s, writeID: write.ID, prior: prior}
	t.logCommitLocked()
	t.revealLocked()
	return nil
}
