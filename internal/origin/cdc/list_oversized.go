package cdc

import (
	"cmp"
	"sync"
	"time"

	"example.com/lodestar/internal/keyspace"
)

// No node caches an error, so each read of an oversized list reaches the origin. That answers it from memory, instead of taking a permit for each row again.

const (
	// maxOversizedLists bounds the remembered errors, each of which has a key of up to 1 KiB and quotes it.
	maxOversizedLists = 4096
	// oversizeLifetime is for an error that can end without a record of its key: one from the budget, or from rows that add no element.
	oversizeLifetime = time.Second
)

// oversizedList is the ErrListTooLarge of one version of a list.
type oversizedList struct {
	err    error
	family *Family
	// index is that of the key's row in the store, or 0.
	index keyspace.Index
	// expiresAt is zero if err holds until the key's next record.
	expiresAt time.Time
}

// oversizedLists is safe for concurrent use.
type oversizedLists struct {
	mutex sync.Mutex // guards byKey
	byKey map[string]oversizedList
}

// findError returns the error of the list at the version that f would query, or nil.
func (l *oversizedLists) findError(f *fill, families Families, now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	list, isKnown := l.byKey[string(f.key)]
	if isKnown && list.index == f.queriedIndex && list.family.Mapping == f.query.family.Mapping && families.hasSameHorizon(list.family) &&
		(list.expiresAt.IsZero() || now.Before(list.expiresAt)) {
		return list.err
	}
	delete(l.byKey, string(f.key))
	return nil
}

func (l *oversizedLists) addList(key []byte, list oversizedList) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byKey == nil || len(l.byKey) == maxOversizedLists {
		l.byKey = map[string]oversizedList{}
	}
	l.byKey[string(key)] = list
}

// completeOversizedList returns the error of a fill with ErrListTooLarge, after a marker whose error is evidenceErr.
// As for a value, the error is that of the key's version if the key's row is still the same as before.
func (r *filler) completeOversizedList(f *fill, evidenceErr error) error {
	row, err := r.history.readChangedRow(f.query.family, f.key)
	if err = cmp.Or(evidenceErr, err); err == nil && (row.Index != f.queriedIndex || !r.history.GetFamilies().hasSameHorizon(f.query.family)) {
		err = ErrRowChanged
	}
	if !f.isQueried {
		f.query.rowCount = 1 // With 0, admission would go on reserving the whole list's permits for each read.
		return cmp.Or(err, f.query.err)
	}
	if err == nil {
		list := oversizedList{err: f.query.err, family: f.query.family, index: f.queriedIndex}
		if !f.query.hasOversizedValue {
			list.expiresAt = r.scheduler.Now().Add(oversizeLifetime)
		}
		r.oversized.addList(f.key, list)
	}
	return f.query.err
}
