package router

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/network/routing"
)

const (
	// failoverMessageSpacing applies to the links that a failover makes busy, because
	// reads that cross regions have less time to spare.
	failoverMessageSpacing = 60 * time.Microsecond
	// maxWidePoolSize is the number of callers from which their pages fill the batches of a round.
	maxWidePoolSize = 128

	roundDetectionPeriod = 100 * time.Millisecond
	pollsPerRound        = 6
	// minPollInterval is the resolution of the runtime's timers.
	minPollInterval = time.Millisecond
	maxPollInterval = 3 * time.Millisecond
)

// BatchingMode says how much latency a router gives up to send fewer messages.
type BatchingMode uint8

// The modes.
const (
	// BatchingClient sends up to 10,000 messages per second in rounds.
	BatchingClient BatchingMode = iota
	// BatchingGateway sends two thirds of that, because the process also exchanges messages with its clients.
	BatchingGateway
	// BatchingQueueing sends a third, and no resident reads. It is for a process that is short of CPU.
	BatchingQueueing
)

// scaleLinkCount returns the number of links for which BatchingClient has the same rounds.
func (m BatchingMode) scaleLinkCount(count int) int {
	return count * [...]int{BatchingClient: 2, BatchingGateway: 3, BatchingQueueing: 6}[m] / 2
}

func (m *monitor) updatePace() {
	pace := routing.ComputeNearPace(m.batchingMode.scaleLinkCount(m.countLocalNodes() + len(m.gateways.choices)))
	busyLinkCount, requestedSpacing := m.describeBusyLinks()
	pace.RoundInterval = max(pace.RoundInterval, failoverMessageSpacing*time.Duration(m.batchingMode.scaleLinkCount(busyLinkCount)))
	pace.RoundInterval = min(max(pace.RoundInterval, requestedSpacing), native.MaxRoundInterval)
	// Rounds then start at the demand from which they save the nodes messages.
	pace.MessageSpacing = max(pace.MessageSpacing, requestedSpacing/time.Duration(max(busyLinkCount, m.countLocalNodes(), 1)))
	m.schedule.Pace = pace
	// A growing queue looks like a fixed pool of callers, and must not end the rounds to many nodes.
	switch {
	case pace.RoundInterval == routing.ComputeNearPace(1).RoundInterval:
		m.schedule.MaxPoolSize = 0
	case m.batchingMode == BatchingClient:
		m.schedule.MaxPoolSize = maxWidePoolSize
	default:
		m.schedule.MaxPoolSize = 1
	}
}

// getMinSpacing returns the time after a batch for which a link skips the rounds.
func (c *condition) getMinSpacing(isLocal bool, roundInterval time.Duration) time.Duration {
	switch {
	case c.role == roleNode && !isLocal && c.status.BatchSpacing > native.MaxRoundInterval:
		return c.status.BatchSpacing - roundInterval/2
	case c.status.Warming != "":
		return warmingMessageSpacing
	default:
		return 0
	}
}

// describeBusyLinks counts the links that have operations, and returns the mean spacing that their nodes ask for.
func (m *monitor) describeBusyLinks() (count int, meanSpacing time.Duration) {
	var totalSpacing time.Duration
	for _, l := range m.links {
		if !l.isIdle() || m.now.Sub(l.queue.requestedAt) < m.schedule.Pace.RoundInterval {
			count++
			totalSpacing += l.status.BatchSpacing
		}
	}
	return count, totalSpacing / time.Duration(max(count, 1))
}

// roundDetector recognizes the periods in which nearly all messages leave in rounds.
type roundDetector struct {
	// The counts describe the period that ends at periodEndsAt.
	roundMessageCount, earlyMessageCount int
	periodEndsAt                         clock.Instant
	isInRounds                           bool
}

func (d *roundDetector) recordMessage(isRound bool) {
	if isRound {
		d.roundMessageCount++
	} else {
		d.earlyMessageCount++
	}
}

// getPollInterval returns how long input and new operations may wait for a turn, which is 0 outside long rounds.
func (m *monitor) getPollInterval() time.Duration {
	if d := &m.rounds; m.now >= d.periodEndsAt {
		isInRounds := d.roundMessageCount > 4*d.earlyMessageCount && m.schedule.IsLimitExceeded(m.now)
		*d = roundDetector{periodEndsAt: m.now.Add(roundDetectionPeriod), isInRounds: isInRounds}
	}
	if interval := m.schedule.Pace.RoundInterval / pollsPerRound; m.rounds.isInRounds && interval >= minPollInterval && !m.isClosed {
		return min(interval, maxPollInterval)
	}
	return 0
}
