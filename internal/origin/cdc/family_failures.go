package cdc

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/task"
)

// lockedTableDelay is how long a family's statements are refused unsent after one has timed out on its table's lock.
const lockedTableDelay = 500 * time.Millisecond

// FamilyFailures remembers the last failed statement of each family. It is safe for concurrent use.
type FamilyFailures struct {
	scheduler task.Scheduler
	mutex     sync.Mutex // guards byName
	byName    map[string]familyFailure
}

type familyFailure struct {
	err       error
	failedAt  time.Time
	retention time.Duration
}

// NewFamilyFailures returns an empty set.
func NewFamilyFailures(scheduler task.Scheduler) *FamilyFailures {
	return &FamilyFailures{scheduler: scheduler, byName: map[string]familyFailure{}}
}

// RecordFailure returns cause with the names of the family and its table.
func (f *FamilyFailures) RecordFailure(family *Family, cause *QueryError) error {
	err := fmt.Errorf("family %q of %s: %w", family.Name, family.Mapping.GetTableName(), cause)
	if cause.IsLocked {
		err = fmt.Errorf("%w; end the transaction that locks the table", err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.byName[family.Name] = familyFailure{err, f.scheduler.Now(), cause.Retention}
	return err
}

// CheckUnlocked returns the family's last failure if that was a recent lock timeout.
func (f *FamilyFailures) CheckUnlocked(family *Family) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if last := f.byName[family.Name]; isLocked(last.err) && f.scheduler.Now().Sub(last.failedAt) < lockedTableDelay {
		return last.err
	}
	return nil
}

// JoinRecent returns the recent failures that only an operator can end.
func (f *FamilyFailures) JoinRecent() (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(f.byName)) {
		if last := f.byName[name]; f.scheduler.Now().Sub(last.failedAt) < last.retention {
			err = errors.Join(err, last.err)
		}
	}
	return err
}
