package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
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
	// A table with contendedKeyCount locked keys, or whose writes have waited for maxTableLockWait, gets
	// minLockTimeout for lockedKeyDelay. So does every table once their waits add up to maxTotalLockWait.
	contendedKeyCount = 2
	maxTableLockWait  = contendedKeyCount * lockTimeout
	maxTotalLockWait  = 2 * maxTableLockWait
	// The tables with such timeouts share maxShortTimeoutCount. The writes of one that has used its share are refused unsent for lockedKeyDelay.
	maxShortTimeoutCount = 200
	// lockSampleInterval is the period at which the writer's backend is sampled while a group runs.
	lockSampleInterval = 20 * time.Millisecond
)

const isWaitingQuery = "SELECT wait_event_type = 'Lock' FROM " + activityView + " WHERE pid = $1::int8"

var errRowLocked = errors.New("the key's row is locked in PostgreSQL")

// lockWaits bounds the time that locks take from the write connection, whether they are on
// rows, a table, a partition, or what a trigger or foreign key uses, and whether or not a wait succeeds.
type lockWaits struct {
	lockedUntil map[string]time.Time
	byTableID   map[uint32]*tableLockWaits
	total       lockWaitWindow
	// sampleCount counts the samples that found the backend waiting since the last result.
	sampleCount atomic.Int64
}

// lockWaitWindow sums the waits of writes without hasShortTimeout, until endsAt.
type lockWaitWindow struct {
	endsAt   time.Time
	duration time.Duration
}

// addWait ends the window lockedKeyDelay after its first wait, or after the one that reaches limit.
func (w *lockWaitWindow) addWait(wait, limit time.Duration, now time.Time) {
	if w.duration += wait; w.endsAt.IsZero() || wait > 0 && w.duration >= limit {
		w.endsAt = now.Add(lockedKeyDelay)
	}
}

// tableLockWaits also counts a table's timeouts. Short timeouts extend its window only once they have used its share, because brief locks cause those too.
type tableLockWaits struct {
	lockWaitWindow
	lockedKeyCount, shortTimeoutCount int
}

func newLockWaits() *lockWaits {
	return &lockWaits{lockedUntil: map[string]time.Time{}, byTableID: map[uint32]*tableLockWaits{}}
}

func (l *lockWaits) dropExpired(now time.Time) {
	maps.DeleteFunc(l.lockedUntil, func(_ string, until time.Time) bool { return now.After(until) })
	maps.DeleteFunc(l.byTableID, func(_ uint32, waits *tableLockWaits) bool { return now.After(waits.endsAt) })
	if now.After(l.total.endsAt) {
		l.total = lockWaitWindow{}
	}
}

// sampleBackend runs until ctx ends. A write's duration would not tell a lock from a standby, a trigger or a busy server.
func (l *lockWaits) sampleBackend(ctx context.Context, s *session, processID uint32) {
	for clock.Sleep(ctx, lockSampleInterval) == nil {
		// Without samples, timeouts still count. The end of ctx would close the connection.
		if isWaiting, _ := s.cancelProbe.queryText(s.ctx, isWaitingQuery, fmt.Sprint(processID)); isWaiting == "t" {
			l.sampleCount.Add(1)
		}
	}
}

// admitWrite sets the write's lockTimeout to fullTimeout or minLockTimeout, or rejects the write and returns false.
func (l *lockWaits) admitWrite(write *pendingWrite, fullTimeout time.Duration) bool {
	waits := l.byTableID[write.family.Table.ID]
	if _, isLocked := l.lockedUntil[string(write.Key)]; isLocked {
		write.Reject(wire.WriteRefused, errRowLocked)
	} else if waits != nil && l.hasUsedShare(waits) {
		write.Reject(wire.WriteRefused, fmt.Errorf("%d recent writes to %s timed out on locks in PostgreSQL", waits.shortTimeoutCount, write.family.TableName))
	}
	write.hasShortTimeout = l.total.duration >= maxTotalLockWait ||
		waits != nil && (waits.lockedKeyCount >= contendedKeyCount || waits.duration >= maxTableLockWait)
	if write.lockTimeout = fullTimeout; write.hasShortTimeout {
		write.lockTimeout = minLockTimeout
	}
	return !write.IsRejected()
}

// hasUsedShare reports whether a table has had its share of maxShortTimeoutCount.
func (l *lockWaits) hasUsedShare(table *tableLockWaits) bool {
	tableCount := 0
	for _, waits := range l.byTableID {
		tableCount += min(waits.shortTimeoutCount, 1)
	}
	return table.shortTimeoutCount*tableCount >= maxShortTimeoutCount
}

// recordResult is called as each result arrives. The server sends it before it starts the next write.
func (l *lockWaits) recordResult(write *pendingWrite, now time.Time) {
	wait := time.Duration(l.sampleCount.Swap(0)) * lockSampleInterval
	if write.hasShortTimeout {
		wait = 0
	} else if write.isLocked {
		wait = write.lockTimeout
	}
	if wait == 0 && !write.isLocked {
		return
	}
	waits := l.byTableID[write.family.Table.ID]
	if waits == nil {
		waits = new(tableLockWaits)
		l.byTableID[write.family.Table.ID] = waits
	}
	waits.addWait(wait, maxTableLockWait, now)
	l.total.addWait(wait, maxTotalLockWait, now)
	switch _, isCounted := l.lockedUntil[string(write.Key)]; {
	case !write.isLocked:
	case write.hasShortTimeout:
		if waits.shortTimeoutCount++; l.hasUsedShare(waits) {
			waits.endsAt = now.Add(lockedKeyDelay)
		}
	case !isCounted:
		waits.lockedKeyCount++
		waits.endsAt = now.Add(lockedKeyDelay)
		l.lockedUntil[string(write.Key)] = waits.endsAt
	}
}
