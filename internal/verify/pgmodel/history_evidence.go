package pgmodel

import (
	"sync"
	"time"
)

// primaryRun is one run of one server as the primary.
type primaryRun struct {
	timeline uint32
	// replayedAt is the time of the last commit that the run replayed as a standby, or zero.
	replayedAt time.Time
}

// historyEvidence applies the table under "Restores" in docs/connectors/postgres-failover.md to one shard. It is safe for concurrent use.
//
// An event is pending until a STRICT read that was sent after it succeeds, which shows that the origin has followed the primary since.
// Each event must therefore be recorded after it has taken effect.
type historyEvidence struct {
	mutex sync.Mutex // guards the fields below
	// followedAt is the latest time at which a successful STRICT read was sent.
	followedAt                               time.Time
	replacedAt, lostPositionAt, createdLogAt time.Time
	// minReplayedAt is the time of the last create-log or confirmation, or zero.
	minReplayedAt time.Time
	// While the event at unverifiedAt is pending, a promotion is no evidence.
	unverifiedAt time.Time
	// timeline is the primary's. earlierTimeline is the highest of the earlier primaries since the last one that was followed.
	timeline, earlierTimeline uint32
	// isAccepted is true if the primary needs no slot as evidence.
	isAccepted bool
}

func (e *historyEvidence) isPendingLocked(eventAt time.Time) bool { return eventAt.After(e.followedAt) }

// mayNeedConfirmation reports whether the origin is allowed to ask for one. Otherwise that request fails the recovery.
func (e *historyEvidence) mayNeedConfirmation() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isPendingLocked(e.replacedAt) && e.isPendingLocked(e.lostPositionAt) && !e.isAccepted
}

func (e *historyEvidence) recordStrictRead(sentAt time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isPendingLocked(e.unverifiedAt) && sentAt.After(e.unverifiedAt) {
		e.minReplayedAt = time.Now() // A confirmation counts from when the origin reads it.
	}
	if sentAt.After(e.followedAt) {
		e.followedAt = sentAt
	}
}

// recordPrimary follows each restart, promotion and restore.
func (e *historyEvidence) recordPrimary(run primaryRun) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isPendingLocked(e.replacedAt) {
		e.earlierTimeline = 0
	}
	e.earlierTimeline, e.timeline, e.replacedAt = max(e.earlierTimeline, e.timeline), run.timeline, time.Now()
	e.isAccepted = run.timeline > e.earlierTimeline && !run.replayedAt.Before(e.minReplayedAt) && !e.isPendingLocked(e.unverifiedAt)
	if e.isPendingLocked(e.createdLogAt) {
		e.lostPositionAt = e.replacedAt
	}
}

// recordLostPosition follows each event after which the slot may not repeat the origin's last transaction.
func (e *historyEvidence) recordLostPosition() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lostPositionAt = time.Now()
}

// recordCreateLog follows that command, which accepts any primary if the origin's directory is empty.
func (e *historyEvidence) recordCreateLog(isDirectoryEmpty bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.createdLogAt = time.Now()
	e.minReplayedAt, e.isAccepted = e.createdLogAt, e.isAccepted || isDirectoryEmpty
	if isDirectoryEmpty {
		e.earlierTimeline, e.unverifiedAt = 0, time.Time{}
	} else if e.isPendingLocked(e.replacedAt) && !e.isAccepted {
		e.unverifiedAt = e.createdLogAt
	}
}

func (e *historyEvidence) recordConfirmation() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.unverifiedAt = time.Now()
}
