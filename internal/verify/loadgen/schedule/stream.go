// Package schedule decides when the calls of a load start. It knows no protocol, so
// the scenarios and all benchmarks share it.
package schedule

import (
	"context"
	"math/rand/v2"
	"time"
)

// TickInterval is the time between two rounds of offers, and so about the longest by which a call is late.
const TickInterval = time.Millisecond

// Stream is one Poisson process of calls. Its times never depend on a reply.
type Stream struct {
	// GetRate returns the calls per second from now until the next OfferDueCalls.
	GetRate func() float64
	// Offer starts the call that was due at scheduled. It must not wait for a reply.
	Offer func(random *rand.Rand, scheduled time.Duration)
	// Random determines the times.
	Random *rand.Rand

	rate float64
	// offeredUntil is the time before which all calls have been offered.
	offeredUntil time.Duration
	// untilNext is the time to the next call, in units of the mean interval.
	untilNext float64
}

// Run offers the calls of streams until ctx ends. Times count from start. After a
// stall it offers the overdue calls at once, with their original times, also if ctx
// has ended meanwhile. onTick, unless it is nil, follows each round.
func Run(ctx context.Context, start time.Time, streams []*Stream, onTick func(now time.Duration)) {
	for _, s := range streams {
		s.begin(time.Since(start))
	}
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for isStopped := false; !isStopped; {
		<-ticker.C
		isStopped = ctx.Err() != nil
		now := time.Since(start)
		for _, s := range streams {
			s.OfferDueCalls(now)
		}
		if onTick != nil {
			onTick(now)
		}
	}
}

// NewStream returns a stream of a fixed rate that starts at time 0.
func NewStream(rate float64, offer func(scheduled time.Duration)) *Stream {
	s := &Stream{GetRate: func() float64 { return rate }, Offer: func(_ *rand.Rand, scheduled time.Duration) { offer(scheduled) }, Random: newRandom()}
	s.begin(0)
	return s
}

func (s *Stream) begin(now time.Duration) {
	s.rate, s.offeredUntil, s.untilNext = s.GetRate(), now, s.Random.ExpFloat64()
}

// OfferDueCalls offers the calls until now. It replaces Run for a caller that needs finer times than its ticks.
func (s *Stream) OfferDueCalls(now time.Duration) {
	expectedCount := s.rate * (now - s.offeredUntil).Seconds()
	for ; s.untilNext < expectedCount; s.untilNext += s.Random.ExpFloat64() {
		s.Offer(s.Random, s.GetNextTime())
	}
	s.untilNext -= expectedCount
	s.rate, s.offeredUntil = s.GetRate(), now
}

// GetNextTime returns the time of the next call. The rate must not be 0.
func (s *Stream) GetNextTime() time.Duration {
	return s.offeredUntil + time.Duration(s.untilNext/s.rate*float64(time.Second))
}
