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

// historyTracker applies the table under "Restores" in docs/connectors/postgres-failover.md to one shard. It is safe for concurrent use.
//
// An event is pending until a STRICT read that was sent after it succeeds, which shows that the origin has followed the primary since.
// Each event must therefore be recorded after it has taken effect.
type historyTracker struct {
	mutex sync.Mutex // guards the fields below
	// followedAt is the latest time at which a successful STRICT read was sent.
	followedAt                               time.Time
	replacedAt, lostPositionAt, createdLogAt time.Time
	// minReplayedAt is the time of the last create-log or confirmation, or zero.
	minReplayedAt time.Time
	// While the event at unverifiedAt is pending, a promotion does not count.
	unverifiedAt time.Time
	// timeline is the primary's. earlierTimeline is the highest of the earlier primaries since the last one that was followed.
	timeline, earlierTimeline uint32
	// isAccepted is true if the primary needs no slot.
	isAccepted bool
}

func (h *historyTracker) isPendingLocked(eventAt time.Time) bool { return eventAt.After(h.followedAt) }

// mayNeedConfirmation reports whether the origin is allowed to ask for one. Otherwise that request fails the recovery.
func (h *historyTracker) mayNeedConfirmation() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.isPendingLocked(h.replacedAt) && h.isPendingLocked(h.lostPositionAt) && !h.isAccepted
}

func (h *historyTracker) recordStrictRead(sentAt time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isPendingLocked(h.unverifiedAt) && sentAt.After(h.unverifiedAt) {
		h.minReplayedAt = time.Now() // A confirmation counts from when the origin reads it.
	}
	if sentAt.After(h.followedAt) {
		h.followedAt = sentAt
	}
}

// recordPrimary follows each restart, promotion and restore.
func (h *historyTracker) recordPrimary(run primaryRun) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isPendingLocked(h.replacedAt) {
		h.earlierTimeline = 0
	}
	h.earlierTimeline, h.timeline, h.replacedAt = max(h.earlierTimeline, h.timeline), run.timeline, time.Now()
	h.isAccepted = run.timeline > h.earlierTimeline && !run.replayedAt.Before(h.minReplayedAt) && !h.isPendingLocked(h.unverifiedAt)
	if h.isPendingLocked(h.createdLogAt) {
		h.lostPositionAt = h.replacedAt
	}
}

// recordLostPosition follows each event after which the slot may not repeat the origin's last transaction.
func (h *historyTracker) recordLostPosition() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lostPositionAt = time.Now()
}

// recordCreateLog follows that command, which accepts any primary if the origin's directory is empty.
func (h *historyTracker) recordCreateLog(isDirectoryEmpty bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.createdLogAt = time.Now()
	h.minReplayedAt, h.isAccepted = h.createdLogAt, h.isAccepted || isDirectoryEmpty
	if isDirectoryEmpty {
		h.earlierTimeline, h.unverifiedAt = 0, time.Time{}
	} else if h.isPendingLocked(h.replacedAt) && !h.isAccepted {
		h.unverifiedAt = h.createdLogAt
	}
}

func (h *historyTracker) recordConfirmation() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.unverifiedAt = time.Now()
}
