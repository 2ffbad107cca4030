package writelink

import (
	"cmp"
	"math"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
)

// minWindowBytes keeps a pause of the origin from refusing small writes.
const minWindowBytes = 256 << 10

// sendWindow bounds the writes that queue on the connection, where nothing can expire them (I9). The origin
// reads them in order, so a reply acknowledges all earlier ones. That includes a reply to a write that has expired.
type sendWindow struct {
	requestTimeout      time.Duration
	unacknowledged      []sentWrite
	unacknowledgedBytes int
	// recentBytes counts the acknowledged bytes, and decays with a time constant of half of requestTimeout.
	recentBytes float64
	updatedAt   clock.Instant
	// congestedUntil is in the future if the window applies.
	congestedUntil clock.Instant
	// expiredSince is the time of the first of the consecutive replies that left expired writes on the connection, or 0.
	expiredSince clock.Instant
}

type sentWrite struct {
	id       uint64
	size     int
	deadline clock.Instant
}

func getWriteBytes(request *frontend.Request) int { return len(request.Key) + len(request.Value) }

func (w *sendWindow) recordWrite(write *Write) {
	size := getWriteBytes(write.Request)
	w.unacknowledged, w.unacknowledgedBytes = append(w.unacknowledged, sentWrite{write.id, size, write.deadline}), w.unacknowledgedBytes+size
}

// getLimitBytes returns what the connection has lately carried in half of the timeout.
func (w *sendWindow) getLimitBytes(now clock.Instant) int {
	if now > w.updatedAt {
		w.recentBytes, w.updatedAt = w.recentBytes*math.Exp(-2*float64(now.Sub(w.updatedAt))/float64(w.requestTimeout)), now
	}
	return max(int(w.recentBytes), minWindowBytes)
}

// recordReply reports whether expired writes have used the connection for a quarter of the timeout, and will for another timeout.
func (w *sendWindow) recordReply(now clock.Instant, id uint64) (hasExpiredBacklog bool) {
	limitBytes := w.getLimitBytes(now)
	for ; len(w.unacknowledged) > 0 && w.unacknowledged[0].id <= id; w.unacknowledged = w.unacknowledged[1:] {
		w.unacknowledgedBytes -= w.unacknowledged[0].size
		w.recentBytes += float64(w.unacknowledged[0].size)
	}
	if len(w.unacknowledged) == 0 || now < w.unacknowledged[0].deadline || w.unacknowledgedBytes <= 2*limitBytes {
		w.expiredSince = 0
		return false
	}
	w.expiredSince = cmp.Or(w.expiredSince, now)
	return now.Sub(w.expiredSince) > w.requestTimeout/4
}

func (w *sendWindow) forgetWrites() {
	w.unacknowledged, w.unacknowledgedBytes, w.expiredSince = nil, 0, 0
}

// IsCongested reports whether request would probably expire on its way to the origin. The caller then refuses it.
// Only a ping shows that queue, because a reply also waits for its commit.
func (l *Link) IsCongested(request *frontend.Request) bool {
	w, now := &l.window, l.env.Now()
	queuedBytes := w.unacknowledgedBytes
	if l.IsHolding() {
		queuedBytes = l.pendingBytes
	}
	// A write counts twice, so that large ones leave room for small ones.
	if queuedBytes == 0 || queuedBytes+2*getWriteBytes(request) <= w.getLimitBytes(now) {
		return false
	}
	if !l.IsHolding() && l.GetQueueDelay() > w.requestTimeout/4 {
		w.congestedUntil = now.Add(w.requestTimeout)
	}
	return now < w.congestedUntil
}
