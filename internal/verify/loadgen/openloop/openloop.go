// Package openloop offers calls at random times that never depend on a reply. It knows
// no protocol: every load in the repository is a set of its streams.
package openloop

import (
	"context"
	"math/rand/v2"
	"time"
)

// TickInterval is the time between two rounds of offers, and so about the longest by which a call is late.
const TickInterval = time.Millisecond

// Stream is one Poisson process of calls.
type Stream struct {
	// GetRate returns the calls per second from now until the next tick.
	GetRate func() float64
	// Offer starts the call that was due at scheduled. It must not wait for a reply.
	Offer func(random *rand.Rand, scheduled time.Duration)
	// Random determines the times.
	Random *rand.Rand

	rate float64
	// untilNext is the time to the next call, in units of the mean interval.
	untilNext float64
}

// Run offers the calls of streams until ctx ends. Times count from start. After a
// stall it offers the overdue calls at once, with their original times, also if ctx
// has ended meanwhile. onTick, unless it is nil, follows each round.
func Run(ctx context.Context, start time.Time, streams []*Stream, onTick func(now time.Duration)) {
	for _, s := range streams {
		s.untilNext = s.Random.ExpFloat64()
	}
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for previous, isStopped := time.Since(start), false; !isStopped; {
		for _, s := range streams {
			s.rate = s.GetRate()
		}
		<-ticker.C
		isStopped = ctx.Err() != nil
		now := time.Since(start)
		for _, s := range streams {
			s.offerDueCalls(previous, now)
		}
		if onTick != nil {
			onTick(now)
		}
		previous = now
	}
}

func (s *Stream) offerDueCalls(from, to time.Duration) {
	expectedCount := s.rate * (to - from).Seconds()
	for ; s.untilNext < expectedCount; s.untilNext += s.Random.ExpFloat64() {
		s.Offer(s.Random, from+time.Duration(s.untilNext/s.rate*float64(time.Second)))
	}
	s.untilNext -= expectedCount
}
