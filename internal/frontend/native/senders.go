package native

import (
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// senderPeriod is the period in which a node counts the connections that send reads.
	senderPeriod = 250 * time.Millisecond
	// spacingPerSender keeps the batches of all senders to about 800 per second and core.
	spacingPerSender = 1200 * time.Microsecond
	// MaxRoundInterval leaves time for two rounds and a miss in another region within
	// flow.LatencyTarget. Only senders in other regions follow a longer spacing.
	MaxRoundInterval = 40 * time.Millisecond
	// From manySenderCount senders per core, even the longest rounds slow a transfer.
	manySenderCount = 9
)

// senderCounter derives Capacity.BatchSpacing. A batch costs a node as much as a hundred keys,
// and no sender knows how many others there are. It is safe for concurrent use.
type senderCounter struct {
	// The counts are those of period.
	period, senderCount, batchCount atomic.Int64
	hasManySenders                  atomic.Bool
	spacing                         atomic.Int64
}

// recordBatch counts a connection once per period. countedPeriod belongs to that connection.
func (c *senderCounter) recordBatch(now clock.Instant, countedPeriod *int64, coreCount int) {
	period := int64(now)/int64(senderPeriod) + 1
	if previous := c.period.Load(); period > previous && c.period.CompareAndSwap(previous, period) {
		c.updateSpacing(c.senderCount.Swap(0)/int64(coreCount), c.batchCount.Swap(0)/int64(coreCount))
	}
	c.batchCount.Add(1)
	if *countedPeriod != period {
		*countedPeriod = period
		c.senderCount.Add(1)
	}
}

// updateSpacing takes the counts of one period and core. It scales the spacing
// by the batches' excess, so that many senders of few batches are not delayed.
func (c *senderCounter) updateSpacing(senderCount, batchCount int64) {
	c.hasManySenders.Store(senderCount >= manySenderCount)
	current := c.getSpacing()
	scaled := max(current, spacingPerSender) * time.Duration(batchCount) / (senderPeriod / spacingPerSender)
	next := min(scaled, time.Duration(senderCount)*spacingPerSender, 2*MaxRoundInterval)
	// Each change costs a frame on every connection.
	if (next - current).Abs() > max(current/5, spacingPerSender) {
		c.spacing.Store(int64(next))
	}
}

func (c *senderCounter) getSpacing() time.Duration { return time.Duration(c.spacing.Load()) }
