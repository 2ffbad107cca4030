package memory

import (
	"errors"
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// ErrLocked means that a transaction which has not ended has changed a row.
var ErrLocked = errors.New("another transaction has locked the row")

// Transaction is a transaction of an application, or of a session.
type Transaction struct {
	database *Database
	id       cdc.TransactionID
	changes  []rowChange
	// subtransactionID is that of the next change, or 0.
	subtransactionID cdc.TransactionID
	committedAt      cdc.Sequence
	// message is nil unless the transaction is a session's.
	message *sessionMessage
	// lockOwner is nil unless the transaction only holds a lock of lockRow.
	lockOwner *session
}

type rowChange struct {
	key string
	// value is nil for a delete.
	value            []byte
	subtransactionID cdc.TransactionID
	// changesExistence is set for a delete, and if the row did not exist before the transaction.
	changesExistence bool
}

// sessionMessage identifies a marker or a write to the session that committed it.
type sessionMessage struct {
	session           *session
	markerID, writeID uint64
	prior             cdc.PriorState
}

// Begin opens a transaction.
func (d *Database) Begin() *Transaction {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.beginLocked()
}

func (d *Database) beginLocked() *Transaction {
	d.lastID++
	t := &Transaction{database: d, id: d.lastID}
	d.unended = append(d.unended, t)
	return t
}

func (d *Database) getTable(key string) *table {
	return d.tables[string(keyspace.GetFamily([]byte(key)))]
}

// Set changes the row of key, or deletes it if value is nil. It returns ErrLocked instead of waiting.
func (t *Transaction) Set(key string, value []byte) error {
	t.database.mutex.Lock()
	defer t.database.mutex.Unlock()
	return t.setLocked(key, value)
}

func (t *Transaction) setLocked(key string, value []byte) error {
	target := t.database.getTable(key)
	switch holder := target.locks[key]; {
	case holder != nil && holder != t:
		return ErrLocked
	case holder == nil && value == nil && target.rows[key] == nil:
		return nil // There is no row to change or to lock.
	}
	target.locks[key] = t
	t.changes = append(t.changes, rowChange{key, value, t.subtransactionID, value == nil || target.rows[key] == nil})
	return nil
}

// lockRow returns the state of key, which nothing changes until the first call of unlock or the end of owner, or nil if the row is locked. Both need the mutex.
func (d *Database) lockRow(owner *session, key string) (state *origin.Write, unlock func()) {
	target, holder := d.getTable(key), &Transaction{lockOwner: owner}
	if target.locks[key] == nil {
		target.locks[key], state = holder, &origin.Write{Value: target.rows[key], IsDelete: target.rows[key] == nil}
	}
	return state, func() {
		if target.locks[key] == holder {
			delete(target.locks, key)
		}
	}
}

// BeginSubtransaction makes the later changes those of a new subtransaction, which rollBack undoes. They stay in the log, and keep their locks.
func (t *Transaction) BeginSubtransaction() (rollBack func()) {
	d := t.database
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastID++
	id := d.lastID
	t.subtransactionID = id
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.isAborted[id], t.subtransactionID = true, 0
	}
}

// Flush lets a stream send the changes so far, before it is known whether the transaction commits.
func (t *Transaction) Flush() {
	t.database.mutex.Lock()
	defer t.database.mutex.Unlock()
	t.database.appendEntry(t, entryChanges)
}

// Abort ends the transaction without effect.
func (t *Transaction) Abort() {
	t.database.mutex.Lock()
	defer t.database.mutex.Unlock()
	t.database.appendEntry(t, entryAbort)
	t.endLocked()
}

// Commit ends the transaction.
func (t *Transaction) Commit() {
	t.database.mutex.Lock()
	defer t.database.mutex.Unlock()
	t.logCommitLocked()
	t.revealLocked()
}

// CommitInvisibly puts the commit in the log, as before a wait for a synchronous standby. Queries see it, and its locks end, at reveal.
func (t *Transaction) CommitInvisibly() (reveal func()) {
	t.database.mutex.Lock()
	defer t.database.mutex.Unlock()
	t.logCommitLocked()
	return func() {
		t.database.mutex.Lock()
		defer t.database.mutex.Unlock()
		t.revealLocked()
	}
}

func (t *Transaction) logCommitLocked() {
	t.database.appendEntry(t, entryCommit)
	t.committedAt = t.database.lastSequence
}

func (t *Transaction) revealLocked() {
	isSet := map[string]bool{}
	for _, change := range slices.Backward(t.changes) {
		if !isSet[change.key] && !t.database.isAborted[change.subtransactionID] {
			isSet[change.key] = true
			t.database.setRow(t.database.getTable(change.key), change.key, change.value)
		}
	}
	t.endLocked()
}

func (t *Transaction) endLocked() {
	for _, change := range t.changes {
		delete(t.database.getTable(change.key).locks, change.key)
	}
	t.database.unended = slices.DeleteFunc(t.database.unended, func(other *Transaction) bool { return other == t })
}
