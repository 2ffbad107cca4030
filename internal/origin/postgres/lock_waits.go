package postgres

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"example.com/lodestar/internal/format/wire"
)

const (
	// A write that waits for a lock delays all later ones. After one has timed
	// out, the writes of its key are refused unsent for lockedKeyDelay.
	lockTimeout    = 100 * time.Millisecond
	lockedKeyDelay = time.Second
	// groupLockTimeout bounds the sum of one group's lock waits, by a lower lock_timeout for a large group.
	groupLockTimeout = 2 * time.Second
	// minLockTimeout is PostgreSQL's lowest.
	minLockTimeout = time.Millisecond
	// maxUnreadLockWait bounds the sum of the lock timeouts of the writes that are sent before their results are read.
	maxUnreadLockWait = 2 * lockTimeout
	// A table with contendedKeyCount locked keys gets minLockTimeout for lockedKeyDelay.
	// After maxShortTimeoutCount such timeouts, its writes are refused unsent for the rest of that time.
	contendedKeyCount    = 2
	maxShortTimeoutCount = 200
)

var errRowLocked = errors.New("the key's row is locked in PostgreSQL")

// lockWaits bounds the time that one table's locks take from the write connection, whether
// they are on its rows, on a partition, or on what a trigger or foreign key uses.
type lockWaits struct {
	lockedUntil map[string]time.Time
	byTableID   map[uint32]*tableLockWaits
}

// tableLockWaits counts a table's timeouts until endsAt. Short timeouts do not extend it, because brief locks cause those too.
type tableLockWaits struct {
	endsAt                            time.Time
	lockedKeyCount, shortTimeoutCount int
}

func newLockWaits() *lockWaits {
	return &lockWaits{lockedUntil: map[string]time.Time{}, byTableID: map[uint32]*tableLockWaits{}}
}

func (l *lockWaits) dropExpired(now time.Time) {
	maps.DeleteFunc(l.lockedUntil, func(_ string, until time.Time) bool { return now.After(until) })
	maps.DeleteFunc(l.byTableID, func(_ uint32, waits *tableLockWaits) bool { return now.After(waits.endsAt) })
}

// admitWrite sets hasShortTimeout, or rejects the write and returns false.
func (l *lockWaits) admitWrite(write *pendingWrite) bool {
	waits := l.byTableID[write.family.Table.ID]
	if _, isLocked := l.lockedUntil[string(write.Key)]; isLocked {
		write.reject(wire.WriteRefused, errRowLocked)
	} else if waits != nil && waits.shortTimeoutCount >= maxShortTimeoutCount {
		write.reject(wire.WriteRefused, fmt.Errorf("%d recent writes to %s timed out on locks in PostgreSQL", waits.shortTimeoutCount, write.family.TableName))
	}
	write.hasShortTimeout = waits != nil && waits.lockedKeyCount >= contendedKeyCount
	return write.rejection == nil
}

func (l *lockWaits) recordResult(write *pendingWrite, now time.Time) {
	if !write.isLocked {
		return
	}
	waits := l.byTableID[write.family.Table.ID]
	if waits == nil {
		waits = new(tableLockWaits)
		l.byTableID[write.family.Table.ID] = waits
	}
	if write.hasShortTimeout {
		waits.shortTimeoutCount++
	} else if _, isCounted := l.lockedUntil[string(write.Key)]; !isCounted {
		waits.lockedKeyCount++
		waits.endsAt = now.Add(lockedKeyDelay)
		l.lockedUntil[string(write.Key)] = waits.endsAt
	}
}
