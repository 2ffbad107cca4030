// Package memory is a small transactional database in memory, and its connector to the core in package cdc.
// The seeded simulation runs the core on it, and it is the shortest example of the connector contract.
package memory

import (
	"maps"
	"slices"
	"sync"

	"example.com/lodestar/internal/origin/cdc"
)

// Database has one table for each family, and a log of their changes. It outlives
// the origins that follow it. It never blocks, and it is safe for concurrent use.
type Database struct {
	// OnChange, if set, observes each change of a row as it becomes visible. value is nil for a removal. Set it before any other call.
	OnChange func(key string, value []byte)
	// OnRead, if set, observes the number of keys or rows of each query. Set it before any other call.
	OnRead func(rowCount int)
	// OnSession, if set, observes the epoch of each session that an active origin starts. Set it while no other call runs.
	OnSession func(cdc.Epoch)

	mutex  sync.Mutex // guards the fields below, and those of each Transaction
	tables map[string]*table
	lists  map[string]List
	lastID cdc.TransactionID
	// isAborted holds the subtransactions that were rolled back.
	isAborted     map[cdc.TransactionID]bool
	snapshotCount uint64
	// unended holds the transactions that are open, or committed but not visible.
	unended []*Transaction
	// log holds the retained entries in the order of their sequences.
	log          []logEntry
	lastSequence cdc.Sequence
	// sessions holds those that are connected.
	sessions []*session
	// outageCount and streamPauseCount count the calls that have not been undone.
	outageCount, streamPauseCount int
}

type table struct {
	rows map[string][]byte
	// locks holds the transaction that has changed each key, until it ends.
	locks map[string]*Transaction
	tableState
}

// tableState is what a snapshot shows of a table.
type tableState struct {
	// revision rises with each change of the rows that the log lacks.
	revision uint64
	// suspensionCount is above 0 while such a change may be pending.
	suspensionCount int
}

// logEntry is a commit, an abort, or the changes so far of a transaction that is still open.
type logEntry struct {
	sequence    cdc.Sequence
	transaction *Transaction
	kind        entryKind
	changeCount int
}

type entryKind int

const (
	entryChanges entryKind = iota
	entryCommit
	entryAbort
)

// NewDatabase returns a database with an empty table for each of families.
func NewDatabase(families ...string) *Database {
	d := &Database{tables: map[string]*table{}, lists: map[string]List{}, isAborted: map[cdc.TransactionID]bool{}}
	for _, name := range families {
		d.tables[name] = &table{rows: map[string][]byte{}, locks: map[string]*Transaction{}}
	}
	return d
}

func (d *Database) appendEntry(t *Transaction, kind entryKind) {
	d.lastSequence++
	d.log = append(d.log, logEntry{d.lastSequence, t, kind, len(t.changes)})
	d.notifyStream()
}

func (d *Database) notifyStream() {
	for _, s := range d.sessions {
		s.logChanged.Notify()
	}
}

// findEntry returns the index of the first retained entry at or after sequence.
func (d *Database) findEntry(sequence cdc.Sequence) int {
	index, _ := slices.BinarySearchFunc(d.log, sequence, func(entry logEntry, sequence cdc.Sequence) int { return int(entry.sequence - sequence) })
	return index
}

func (d *Database) setRow(t *table, key string, value []byte) {
	if value == nil {
		delete(t.rows, key)
	} else {
		t.rows[key] = value
	}
	if d.OnChange != nil {
		d.OnChange(key, value)
	}
}

// Truncate removes the rows of a family without an entry in the log, which is a gap. It returns ErrLocked if any of them is.
func (d *Database) Truncate(family string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t := d.tables[family]
	if len(t.locks) > 0 {
		return ErrLocked
	}
	t.revision++
	for _, key := range slices.Sorted(maps.Keys(t.rows)) {
		d.setRow(t, key, nil)
	}
	return nil
}

// DropLog ends the sessions and forgets the log, which leaves no origin a position from which to resume.
func (d *Database) DropLog() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.log = nil
	d.endSessions(isAnySession)
}

// Disconnect ends the sessions.
func (d *Database) Disconnect() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endSessions(isAnySession)
}

func isAnySession(*session) bool { return true }

func (d *Database) endSessions(isSelected func(*session) bool) {
	d.notifyStream()
	d.sessions = slices.DeleteFunc(d.sessions, isSelected)
	// A killed origin does not unlock its rows.
	for _, t := range d.tables {
		maps.DeleteFunc(t.locks, func(_ string, holder *Transaction) bool {
			return holder.lockOwner != nil && !slices.Contains(d.sessions, holder.lockOwner)
		})
	}
}

// BeginOutage ends the sessions, and refuses new ones until end is called.
func (d *Database) BeginOutage() (end func()) {
	defer d.Disconnect()
	return d.raiseCount(&d.outageCount)
}

// PauseStreams holds back the log until resume is called.
func (d *Database) PauseStreams() (resume func()) { return d.raiseCount(&d.streamPauseCount) }

// SuspendFamily makes a gap of the family look imminent until resume is called.
func (d *Database) SuspendFamily(family string) (resume func()) {
	return d.raiseCount(&d.tables[family].suspensionCount)
}

func (d *Database) raiseCount(count *int) (lower func()) {
	add := func(difference int) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		*count += difference
		d.notifyStream()
	}
	add(1)
	return func() { add(-1) }
}

// snapshot implements cdc.Snapshot.
type snapshot struct {
	// number rises with each snapshot.
	number     uint64
	lastID     cdc.TransactionID
	unendedIDs []cdc.TransactionID
	// firstInvisible is the earliest commit that is not visible, or 0.
	firstInvisible cdc.Sequence
	tables         map[string]tableState
}

// HasEnded implements cdc.Snapshot.
func (s *snapshot) HasEnded(id cdc.TransactionID) bool {
	return id <= s.lastID && !slices.Contains(s.unendedIDs, id)
}

func (d *Database) takeSnapshot() *snapshot {
	d.snapshotCount++
	taken := &snapshot{number: d.snapshotCount, lastID: d.lastID, tables: map[string]tableState{}}
	for _, t := range d.unended {
		taken.unendedIDs = append(taken.unendedIDs, t.id)
		if t.committedAt != 0 && (taken.firstInvisible == 0 || t.committedAt < taken.firstInvisible) {
			taken.firstInvisible = t.committedAt
		}
	}
	for name, t := range d.tables {
		taken.tables[name] = t.tableState
	}
	return taken
}
