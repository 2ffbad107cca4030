package routing

import (
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
)

// countingSender is a link on a schedule of its own.
type countingSender struct {
	schedule     Schedule
	batch        Batch
	output       Output
	messageCount int
}

func (s *countingSender) GetOutput() Output { return s.output }

func (s *countingSender) SendOutput(bool) {
	if s.output != OutputNone {
		s.output = OutputNone
		s.messageCount++
	}
}

func TestScheduleBatchesOnlyWhatCanGrowByWaiting(t *testing.T) {
	const requestCount, heavySpacing = 3000, 100 * time.Microsecond
	for name, test := range map[string]struct {
		spacing                  time.Duration
		output                   Output
		callerCount              int
		isUrgent                 bool
		minMessages, maxMessages int
	}{
		"light load":   {time.Millisecond, OutputPipelined, 0, false, requestCount, requestCount},
		"heavy load":   {heavySpacing, OutputPipelined, 1, false, 100, 120},
		"open loop":    {heavySpacing, OutputAwaited, 0, false, 100, 120},
		"full batches": {heavySpacing, OutputFull, 0, false, requestCount, requestCount},
		"urgent":       {heavySpacing, OutputPipelined, 0, true, requestCount, requestCount},
		"one caller":   {heavySpacing, OutputAwaited, 1, false, requestCount - 100, requestCount - 90},
	} {
		s := &countingSender{schedule: Schedule{Pace: ComputeNearPace(1)}}
		s.batch.Sender = s
		for step := range requestCount {
			now := clock.Instant(time.Second + time.Duration(step)*test.spacing)
			s.output = test.output
			s.schedule.RecordCall(now, test.callerCount)
			s.schedule.RecordDemand(now, &s.batch)
			s.schedule.RecordDemand(now, &s.batch)
			s.schedule.Request(&s.batch)
			if test.isUrgent {
				s.schedule.Expedite(&s.batch)
			}
			roundAt := s.schedule.Send(now, test.callerCount)
			if s.output != OutputNone && roundAt.Sub(now) > minNearInterval {
				t.Fatalf("%s: the next round is in %v, expected at most %v", name, roundAt.Sub(now), minNearInterval)
			}
		}
		if s.messageCount < test.minMessages || s.messageCount > test.maxMessages {
			t.Errorf("%s: messageCount = %d, expected %d to %d", name, s.messageCount, test.minMessages, test.maxMessages)
		}
	}
}
