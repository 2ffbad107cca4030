package postgres

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// lockedTableDelay is how long a family's statements are refused unsent after one has timed out on its table's lock.
	lockedTableDelay = 500 * time.Millisecond
	// failureRetention is how long the origin's status shows a failed statement.
	failureRetention = 2 * time.Second
	// unprintableRetention is longer, because no request repeats that failure.
	unprintableRetention = time.Minute
)

// familyFailures remembers the last failed statement of each family.
type familyFailures struct {
	// byName maps a family's name to its familyFailure.
	byName sync.Map
}

type familyFailure struct {
	err      error
	failedAt time.Time
}

func (f familyFailure) getRetention() time.Duration {
	if row, _ := errors.AsType[*unprintableRowError](f.err); row != nil {
		return unprintableRetention
	}
	if hasCode(f.err, codeLockNotAvailable, codeInsufficientPrivilege) {
		return failureRetention
	}
	return 0
}

// recordFailure returns cause with the names of the family and its table.
func (f *familyFailures) recordFailure(family *familyView, cause error) error {
	name := family.Settings.GetFamily()
	err := fmt.Errorf("family %q of %s: %w", name, family.TableName, cause)
	if hasCode(cause, codeLockNotAvailable) {
		err = fmt.Errorf("%w; end the transaction that locks the table", err)
	}
	f.byName.Store(name, familyFailure{err, time.Now()})
	return err
}

// checkUnlocked returns the family's last failure if that was a recent lock timeout.
func (f *familyFailures) checkUnlocked(family *familyView) error {
	value, _ := f.byName.Load(family.Settings.GetFamily())
	if last, _ := value.(familyFailure); time.Since(last.failedAt) < lockedTableDelay && hasCode(last.err, codeLockNotAvailable) {
		return last.err
	}
	return nil
}

// joinRecent returns the recent failures that only an operator can end.
func (f *familyFailures) joinRecent() (err error) {
	for _, value := range f.byName.Range {
		if last := value.(familyFailure); time.Since(last.failedAt) < last.getRetention() {
			err = errors.Join(err, last.err)
		}
	}
	return err
}
