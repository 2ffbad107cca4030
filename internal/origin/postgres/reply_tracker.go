package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// roundTripRetention is how long a slow reply extends the wait for later ones.
	roundTripRetention = 10 * time.Second
	// maxRetainedRoundTrip limits that extension once a faster reply has followed, so that a server
	// which is cut off repeatedly delays proofs by less than evidenceTimeout each time.
	maxRetainedRoundTrip = evidenceTimeout / 4
)

var errSlowHost = errors.New("a host of url replies slowly, and requests wait for it because it may have been promoted: repair it, or stop it or remove it from url")

// replyTracker tells a slow server, for which requests wait, from a silent one. Any byte from the server ends its silence.
type replyTracker struct {
	// minSilence is how long requests wait for a byte from a server whose round trip is 0.
	minSilence time.Duration

	mutex sync.Mutex // guards the fields below
	// silentAt is zero unless a request has waited since the last byte. From that time on, none waits if isFinal is set.
	// The final part of the wait starts when a request sees the end of the first, so that one pause of this process cannot cover both.
	silentAt time.Time
	isFinal  bool
	// observedAt is when a request last saw the silence.
	observedAt time.Time
	// identifiedAt is the latest start of a query that passed checkIdentity.
	identifiedAt time.Time
	// peakRoundTrip is the duration of the slowest recent query, which ended at peakAt.
	lastRoundTrip, peakRoundTrip time.Duration
	peakAt                       time.Time
	// uncheckedCount counts the results that have arrived, and whose checks may wait for the origin's disk.
	uncheckedCount int
	// replied, unless nil, is closed at the next reply.
	replied chan struct{}
}

func (r *replyTracker) recordReply() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.replied != nil {
		close(r.replied)
	}
	r.silentAt, r.isFinal, r.replied = time.Time{}, false, nil
}

func (r *replyTracker) addUnchecked(delta int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.uncheckedCount += delta
}

// recordIdentity is called once a query that was sent at startedAt has passed checkIdentity.
func (r *replyTracker) recordIdentity(startedAt time.Time, roundTrip time.Duration) {
	defer r.recordReply()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if startedAt.After(r.identifiedAt) {
		r.identifiedAt, r.lastRoundTrip = startedAt, roundTrip
	}
	if roundTrip > r.peakRoundTrip || time.Since(r.peakAt) > roundTripRetention {
		r.peakRoundTrip, r.peakAt = roundTrip, time.Now()
	}
}

// expectReply returns how long a request from requestedAt must still wait for replied. If remaining is not positive, it may proceed.
func (r *replyTracker) expectReply(requestedAt time.Time) (replied chan struct{}, remaining time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.identifiedAt.Before(requestedAt) {
		return nil, 0
	}
	roundTrip := max(r.lastRoundTrip, min(r.peakRoundTrip, maxRetainedRoundTrip))
	replyTimeout := r.minSilence/2 + min(2*roundTrip, defaultHostTimeout)
	if r.silentAt.IsZero() {
		r.silentAt, r.replied = time.Now().Add(replyTimeout), make(chan struct{})
	}
	if r.uncheckedCount > 0 {
		return r.replied, r.minSilence
	}
	now := time.Now()
	// The server may have returned during a pause of this process.
	if r.isFinal && min(now.Sub(r.observedAt), now.Sub(r.silentAt)) > r.minSilence {
		r.silentAt = now.Add(replyTimeout)
	}
	r.observedAt = now
	if !r.isFinal && !now.Before(r.silentAt) {
		r.silentAt, r.isFinal = now.Add(r.minSilence/2), true
	}
	return r.replied, r.silentAt.Sub(now)
}

// awaitIdentity waits until a query from after requestedAt has passed checkIdentity, or the server is silent, or attempts have all failed.
// A failure without a reply leaves silentAt set, so a server that is down becomes silent too.
func (r *replyTracker) awaitIdentity(ctx context.Context, requestedAt time.Time, attempts ...*dial) error {
	timeout := time.After(time.Until(requestedAt.Add(evidenceTimeout)))
	for len(attempts) > 0 {
		replied, remaining := r.expectReply(requestedAt)
		if remaining <= 0 {
			return nil
		}
		select {
		case <-attempts[0].done:
			attempts = attempts[1:]
		case <-replied:
		case <-time.After(remaining):
		case <-timeout:
			return errSlowHost
		case <-ctx.Done():
			return errDisconnected
		}
	}
	return nil
}

// checkRoundTrip fails while requests wait for a server whose last query took over minSilence.
func (r *replyTracker) checkRoundTrip() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastRoundTrip > r.minSilence && (r.silentAt.IsZero() || time.Now().Before(r.silentAt)) {
		return fmt.Errorf("%w: its last query took %v, expected at most %v", errSlowHost, r.lastRoundTrip.Round(time.Millisecond), r.minSilence)
	}
	return nil
}
