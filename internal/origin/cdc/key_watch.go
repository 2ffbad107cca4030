package cdc

import (
	"slices"
	"sync"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// changeSource says where a change is from.
type changeSource struct {
	id TransactionID
	// stamp is that of its commit.
	stamp int64
	// overtakenIndex is the highest firstIndex of the backlog's transactions that the change overtook, or 0.
	// A query may have seen their change of the key, which then gets no record.
	overtakenIndex keyspace.Index
	// overtakenIDs lists those transactions if the change is a plain invalidation. Its record stands for their changes too. It can be from
	// another row than those, such as a list's sibling or one outside a partial index, so a query may have seen it without them.
	overtakenIDs []TransactionID
}

// isShownBy reports whether seen shows all that the change's record stands for.
func (s *changeSource) isShownBy(seen Snapshot) bool {
	return seen.HasEnded(s.id) && !slices.ContainsFunc(s.overtakenIDs, func(id TransactionID) bool { return !seen.HasEnded(id) })
}

type watchedChange struct {
	changeSource
	index keyspace.Index
}

// keyWatch lists the records of one key during one fill or delete.
type keyWatch struct {
	key          string
	changes      []watchedChange
	absentFamily *Family
	isRemoved    bool
}

// keyWatches holds the watches of the fills and deletes in progress.
type keyWatches struct {
	mutex sync.Mutex // guards byKey, and the fields of each keyWatch
	byKey map[string][]*keyWatch
}

// addWatch starts a watch. Each change that a later read of the store lacks is added to it before the next marker is applied.
func (w *keyWatches) addWatch(key []byte) *keyWatch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byKey == nil {
		w.byKey = map[string][]*keyWatch{}
	}
	watch := &keyWatch{key: string(key)}
	w.byKey[watch.key] = append(w.byKey[watch.key], watch)
	return watch
}

func (w *keyWatches) removeWatch(watch *keyWatch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	watch.isRemoved = true
	if w.byKey[watch.key] = slices.DeleteFunc(w.byKey[watch.key], func(other *keyWatch) bool { return other == watch }); len(w.byKey[watch.key]) == 0 {
		delete(w.byKey, watch.key)
	}
}

// recordChanges takes the changes of a commit, and the source of each.
func (w *keyWatches) recordChanges(changes []origin.Write, sources []changeSource) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := 0; index < len(changes) && len(w.byKey) > 0; index++ {
		for _, watch := range w.byKey[string(changes[index].Key)] {
			watch.changes = append(watch.changes, watchedChange{sources[index], changes[index].Index})
		}
	}
}

// findVisibleIndex returns the index of the key's last record that seen shows, which is initialIndex if it
// shows none of the watch. isFound is false if the state that seen shows may have no record.
func (w *keyWatches) findVisibleIndex(watch *keyWatch, initialIndex keyspace.Index, seen Snapshot) (index keyspace.Index, isFound bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index, later := initialIndex, watch.changes
	for ; len(later) > 0 && later[0].isShownBy(seen); later = later[1:] {
		index = max(index, later[0].index)
	}
	// The invalidations from different rows, and the delete of an absent key, share no row lock, so they can become visible out of order.
	return index, !slices.ContainsFunc(later, func(change watchedChange) bool { return seen.HasEnded(change.id) || change.overtakenIndex > index })
}

// areRecordsVisible reports whether seen, which is from after the start of watch, is known to show every record of its key.
func (w *keyWatches) areRecordsVisible(watch *keyWatch, seen Snapshot) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return seen != nil && !watch.isRemoved && !slices.ContainsFunc(watch.changes, func(change watchedChange) bool { return !change.isShownBy(seen) })
}

// markAbsent is called once the key is known to be absent whenever it has no row in the generation of family.
func (w *keyWatches) markAbsent(watch *keyWatch, family *Family) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	watch.absentFamily = family
}

// findAbsentFamily returns the argument of a markAbsent for key, or nil.
func (w *keyWatches) findAbsentFamily(key []byte) *Family {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, watch := range w.byKey[string(key)] {
		if watch.absentFamily != nil {
			return watch.absentFamily
		}
	}
	return nil
}
