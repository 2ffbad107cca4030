package rpc

import (
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/routing"
)

// minDistantRoundTrip is the round trip from which a link counts as one between regions.
const minDistantRoundTrip = 20 * time.Millisecond

// BatchID identifies the messages that leave a Link together.
type BatchID uint32

// linkBatch holds the messages of a link that wait for its schedule.
type linkBatch struct {
	routing.Batch
	id          BatchID
	messages    []wire.Message
	minInterval time.Duration
	// usedIn is the latest period of the group in which the link had a batch.
	usedIn uint32
}

func (b *linkBatch) clearMessages() {
	clear(b.messages)
	b.messages = b.messages[:0]
	b.id++
}

// batchSender implements routing.Sender.
type batchSender struct{ link *Link }

func (s batchSender) SendOutput(bool) { s.link.SendBatch() }

func (s batchSender) GetOutput() routing.Output {
	if len(s.link.batch.messages) == 0 {
		return routing.OutputNone
	}
	return routing.OutputAwaited
}

// distanceClass is the schedule of a group's near links, or of its distant ones.
type distanceClass struct {
	routing.Schedule
	// usedLinkCount counts the links that had a batch in this period.
	usedLinkCount, previousUsedLinkCount int
}

// groupBatches drives the schedules of a LinkGroup.
type groupBatches struct {
	env           Env
	near, distant distanceClass
	period        uint32
	// callerCount is 0 unless RecordCall was called in this turn.
	callerCount int
	turnEnd     Pacer
	nextRound   alarm
}

func (b *groupBatches) initialize(env Env) {
	b.env = env
	b.turnEnd = NewPacer(env, 0, b.sendDueBatches)
	b.nextRound = newAlarm(env, func(time.Duration) { b.sendDueBatches() })
	b.startPeriod()
}

func (b *groupBatches) startPeriod() {
	b.period++
	for _, class := range []*distanceClass{&b.near, &b.distant} {
		class.usedLinkCount, class.previousUsedLinkCount = 0, class.usedLinkCount
	}
}

func (b *groupBatches) sendDueBatches() {
	now := b.env.Now()
	if b.near.RecordCall(now, b.callerCount) {
		b.near.AdvanceRound(now)
	}
	b.nextRound.setNoLater(min(b.near.Send(now, b.callerCount), b.distant.Send(now, 0)))
	b.callerCount = 0
}

// RecordCall says that a call has begun to wait, which makes callerCount. Near
// links send at once when that shows a fixed set of callers that have all called.
func (g *LinkGroup) RecordCall(callerCount int) {
	g.batches.callerCount = callerCount
	g.batches.turnEnd.Request()
}

// SetMinBatchInterval makes a busy link send at most once per interval. The link must be alone in its group.
func (l *Link) SetMinBatchInterval(interval time.Duration) {
	l.batch.minInterval = interval
	l.SetRequestInterval(interval)
}

// SendBatched is Send, except that the link holds message until the end of the turn or, if its
// group is busy, until the next round. The caller must not modify message until then. It
// may be sent after later calls of Send, and it is lost with the connection.
func (l *Link) SendBatched(message wire.Message) bool {
	if !l.core.IsConnected() {
		return false
	}
	class := &l.group.batches.near
	if l.isDistant() {
		class = &l.group.batches.distant
	}
	if len(l.batch.messages) == 0 {
		l.startBatch(class)
	}
	class.RecordDemand(l.env.Now(), &l.batch.Batch)
	l.batch.messages = append(l.batch.messages, message)
	l.group.batches.turnEnd.Request()
	return true
}

func (l *Link) isDistant() bool { return l.core.GetRoundTrip() >= minDistantRoundTrip }

func (l *Link) startBatch(class *distanceClass) {
	if period := l.group.batches.period; l.batch.usedIn != period {
		l.batch.usedIn = period
		class.usedLinkCount++
	}
	class.Pace = l.computePace(max(class.usedLinkCount, class.previousUsedLinkCount))
	class.Request(&l.batch.Batch)
}

func (l *Link) computePace(linkCount int) routing.Pace {
	switch distant, minInterval := routing.ComputeDistantPace(linkCount), l.batch.minInterval; {
	case l.isDistant() && distant.RoundInterval > minInterval:
		return distant
	case minInterval > 0:
		return routing.Pace{MessageSpacing: minInterval, RoundInterval: minInterval}
	default:
		return routing.ComputeNearPace(linkCount)
	}
}

// GetBatchID returns the ID of the batch that SendBatched adds to. It changes when that is sent or lost.
func (l *Link) GetBatchID() BatchID { return l.batch.id }

// SendBatch sends the messages that SendBatched holds.
func (l *Link) SendBatch() {
	if len(l.batch.messages) == 0 {
		return
	}
	for _, message := range l.batch.messages {
		l.conn.Send(message)
	}
	l.batch.clearMessages()
	l.Probe()
}
