package resp

import (
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

const (
	// maxWindowBytes is the size of the values that a connection may await before its further reads wait.
	maxWindowBytes = 4 << 20
	// A miss spends its time at the origin and not on the link, so misses enlarge the window by up to this factor.
	missWindowFactor = 8
	// unknownValueBytes stands for the size of a family without a result. It lets a page start whole.
	unknownValueBytes = maxWindowBytes / 128
	// A connection's pending reads are at most 1/windowKeyDivisor of Options.MaxPendingReads. Two then fit in the half that no shard reserves.
	windowKeyDivisor = 4
)

// valueSizes holds the recent mean size of a value, plus 1, by the hash of its family. It is 0 before the first result.
type valueSizes [256]int32

func hashFamily(key []byte) (hash uint8) {
	for _, character := range keyspace.GetFamily(key) {
		hash = hash*31 + character
	}
	return hash
}

func (s *valueSizes) estimateBytes(familyHash uint8) int32 {
	if s[familyHash] == 0 {
		return unknownValueBytes
	}
	return s[familyHash]
}

func (s *valueSizes) recordValue(familyHash uint8, valueBytes int) {
	if mean, sample := &s[familyHash], int32(valueBytes)+1; *mean == 0 {
		*mean = max(sample, unknownValueBytes) // One small value says little about the others.
	} else {
		*mean += (sample - *mean) / 16
	}
}

// readWindow makes a connection's reads wait in its input while a proxy has enough of them (I9). A command's timeout starts
// when it is executed, so a long pipeline is slowed instead of refused, and other clients' reads queue behind only one window of it.
type readWindow struct {
	// maxKeyCount is Options.MaxPendingReads. If it is 0, the window counts nothing.
	maxKeyCount int
	// keyCount and expectedBytes describe the submitted reads. totalKeyCount has the publishedKeyCount of all connections.
	keyCount, expectedBytes, publishedKeyCount int
	totalKeyCount                              *atomic.Int64
	// extraBytes enlarges the window. Values from the origin raise it, and others lower it.
	extraBytes int
	// blockedAt is when a command began to wait for the next result, or 0.
	blockedAt clock.Instant
	// ignoresBytes is set by a silence, until no read is pending. Such reads wait for the origin or a failed node, and use no link.
	ignoresBytes bool
}

// hasRoom reports whether keyCount further reads may start. A connection without a pending read never waits.
func (w *readWindow) hasRoom(keyCount int) bool {
	if w.keyCount == 0 {
		return true
	}
	ownCount := w.keyCount + keyCount
	freeCount := w.maxKeyCount - (int(w.totalKeyCount.Load()) - w.publishedKeyCount) - ownCount
	return ownCount <= min(freeCount, w.maxKeyCount/windowKeyDivisor) && (w.expectedBytes < maxWindowBytes+w.extraBytes || w.ignoresBytes)
}

func (w *readWindow) addRead(o *operation, sizes *valueSizes) {
	if w.maxKeyCount == 0 || !o.isRead() {
		return
	}
	o.familyHash = hashFamily(o.request.Key)
	o.expectedBytes = sizes.estimateBytes(o.familyHash)
	w.keyCount, w.expectedBytes = w.keyCount+1, w.expectedBytes+int(o.expectedBytes)
}

// removeRead follows the result of any submitted operation.
func (w *readWindow) removeRead(o *operation, sizes *valueSizes) {
	if w.maxKeyCount == 0 || !o.isRead() {
		return
	}
	if o.result.Status == frontend.StatusOK {
		sizes.recordValue(o.familyHash, o.valueBytes)
		if change := missWindowFactor * o.valueBytes; o.result.Source == frontend.SourceOrigin {
			w.extraBytes = min(w.extraBytes+change, (missWindowFactor-1)*maxWindowBytes)
		} else {
			w.extraBytes = max(w.extraBytes-change, 0)
		}
	}
	w.keyCount, w.expectedBytes, w.blockedAt = w.keyCount-1, w.expectedBytes-int(o.expectedBytes), 0
	w.ignoresBytes = w.ignoresBytes && w.keyCount > 0
}

// hasBlockedLong reports whether a command has waited for a result for flow.LatencyTarget.
func (w *readWindow) hasBlockedLong(l *loop) bool {
	return w.blockedAt != 0 && l.getRoundTime().Sub(w.blockedAt) >= flow.LatencyTarget
}

func (w *readWindow) publishKeyCount(keyCount int) {
	if keyCount != w.publishedKeyCount {
		w.totalKeyCount.Add(int64(keyCount - w.publishedKeyCount))
		w.publishedKeyCount = keyCount
	}
}

// endTurn returns the time after which the connection needs another turn, or 0.
func (w *readWindow) endTurn(l *loop) time.Duration {
	w.publishKeyCount(w.keyCount)
	switch {
	case w.blockedAt == 0 || w.ignoresBytes:
		return 0
	case w.hasBlockedLong(l):
		w.ignoresBytes, w.blockedAt = true, 0
		return 0
	}
	return flow.LatencyTarget - l.getRoundTime().Sub(w.blockedAt)
}
