package routing

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// messageBurst is the time whose messages a Schedule sends at once.
const messageBurst = 16 * time.Millisecond

// Output describes what a link has yet to send.
type Output uint8

// The kinds of output.
const (
	OutputNone Output = iota
	// OutputPipelined follows requests that are still unanswered.
	OutputPipelined
	// OutputAwaited is all that the link's callers wait for.
	OutputAwaited
	// OutputFull cannot grow by waiting.
	OutputFull
)

// Sender is the owner of a Batch.
type Sender interface {
	GetOutput() Output
	// SendOutput may leave output, which then waits for the next round.
	SendOutput(isRound bool)
}

// Batch is one link's part of a Schedule.
type Batch struct {
	Sender Sender
	// These are true while the batch is in the list of that name.
	isRequested, isDelayed bool
	// The turn before demandedIn gave the link a request, and the turn before urgentIn one that cannot wait.
	demandedIn, urgentIn uint32
}

// Schedule decides when links send. Its message limit is charged with the messages that sending at
// once would take, whether or not they are sent. A light load therefore never waits, and a
// heavy one stays in rounds at far below the limit. Each turn that uses it ends with Send.
type Schedule struct {
	Pace Pace
	// MaxPoolSize, unless 0, is the most calls that can count as a fixed pool of callers.
	MaxPoolSize int

	// requested is examined at the end of the turn, and delayed is sent at roundAt.
	requested, delayed []*Batch
	roundAt            clock.Instant
	turn               uint32
	// pendingQueue is the time that the limit needs, from chargedAt, to cover the demand.
	pendingQueue time.Duration
	chargedAt    clock.Instant
	callerPeak   peakTracker
}

// Request has b examined at the end of the turn.
func (s *Schedule) Request(b *Batch) {
	if !b.isRequested {
		b.isRequested = true
		s.requested = append(s.requested, b)
	}
}

// Expedite has b sent at the end of the turn.
func (s *Schedule) Expedite(b *Batch) {
	b.urgentIn = s.turn + 1
	s.Request(b)
}

// RecordDemand follows each request that is added to b. It charges one message per turn.
func (s *Schedule) RecordDemand(now clock.Instant, b *Batch) {
	if b.demandedIn != s.turn+1 {
		b.demandedIn = s.turn + 1
		s.ChargeMessages(now, 1)
	}
}

// ChargeMessages is RecordDemand for a caller that counts each link once per turn by itself.
func (s *Schedule) ChargeMessages(now clock.Instant, count int) {
	s.pendingQueue = min(s.getQueue(now)+s.Pace.MessageSpacing*time.Duration(count), 2*messageBurst)
	s.chargedAt = now
}

// IsLimitExceeded reports whether messages must wait for a round.
func (s *Schedule) IsLimitExceeded(now clock.Instant) bool { return s.getQueue(now) > messageBurst }

func (s *Schedule) getQueue(now clock.Instant) time.Duration {
	return max(s.pendingQueue-now.Sub(s.chargedAt).Abs(), 0)
}

// RecordCall follows the start of a call. It ends the wait for further callers once all have called, and reports whether they have.
func (s *Schedule) RecordCall(now clock.Instant, callerCount int) bool {
	s.callerPeak.advancePeriod(now, s.Pace.RoundInterval)
	if !s.haveAllCalled(callerCount) {
		return false
	}
	for _, b := range s.delayed {
		s.Request(b)
	}
	return true
}

// AdvanceRound makes the round due now, so that the next one is a whole interval later.
func (s *Schedule) AdvanceRound(now clock.Instant) { s.roundAt = now }

func (s *Schedule) haveAllCalled(callerCount int) bool {
	return s.callerPeak.recordCount(callerCount) && (s.MaxPoolSize == 0 || callerCount <= s.MaxPoolSize)
}

// Send sends the batches that are due, and returns the time of the next round, or
// Forever. callerCount is the number of calls that wait, or 0 if that is unknown.
func (s *Schedule) Send(now clock.Instant, callerCount int) clock.Instant {
	s.turn++
	s.sendRound(now)
	for _, b := range s.requested {
		b.isRequested = false
		if s.canSendEarly(now, b, callerCount) {
			b.Sender.SendOutput(false)
		}
		s.delayOutput(now, b)
	}
	clear(s.requested)
	s.requested = s.requested[:0]
	s.sendRound(now)
	if len(s.delayed) == 0 {
		return Forever
	}
	return s.roundAt
}

func (s *Schedule) canSendEarly(now clock.Instant, b *Batch, callerCount int) bool {
	switch output := b.Sender.GetOutput(); {
	case output == OutputNone:
		return false
	case output == OutputFull || b.urgentIn == s.turn || !s.IsLimitExceeded(now):
		return true
	default:
		return output == OutputAwaited && s.haveAllCalled(callerCount)
	}
}

func (s *Schedule) sendRound(now clock.Instant) {
	if now < s.roundAt {
		return
	}
	round := s.delayed
	s.delayed = round[:0]
	for _, b := range round {
		b.isDelayed = false
		b.Sender.SendOutput(true)
		s.delayOutput(now, b)
	}
}

// delayOutput adds b to the next round if it has output. The first round after an idle interval is due at once.
func (s *Schedule) delayOutput(now clock.Instant, b *Batch) {
	if b.isDelayed || b.Sender.GetOutput() == OutputNone {
		return
	}
	if len(s.delayed) == 0 {
		s.roundAt = max(min(s.roundAt, now).Add(s.Pace.RoundInterval), now)
	}
	b.isDelayed = true
	s.delayed = append(s.delayed, b)
}
