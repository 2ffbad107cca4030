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
	// MaxBatchSpacing leaves time for two rounds and a miss in another region within flow.LatencyTarget.
	MaxBatchSpacing = 40 * time.Millisecond
)

// senderCounter derives Capacity.BatchSpacing. A batch costs a node as much as a hundred keys,
// and no sender knows how many others there are. It is safe for concurrent use.
type senderCounter struct {
	// count is the number of senders in period.
	period, count atomic.Int64
	spacing       atomic.Int64
}

// recordBatch counts a connection once per period. countedPeriod belongs to that connection.
func (c *senderCounter) recordBatch(now clock.Instant, countedPeriod *int64, coreCount int) {
	period := int64(now)/int64(senderPeriod) + 1
	if *countedPeriod == period {
		return
	}
	*countedPeriod = period
	if previous := c.period.Load(); period > previous && c.period.CompareAndSwap(previous, period) {
		c.updateSpacing(c.count.Swap(0) / int64(coreCount))
	}
	c.count.Add(1)
}

// updateSpacing ignores a small change, because each one costs a frame on every connection.
func (c *senderCounter) updateSpacing(sendersPerCore int64) {
	next := min(time.Duration(sendersPerCore)*spacingPerSender, MaxBatchSpacing)
	if current := c.getSpacing(); (next - current).Abs() > max(current/5, spacingPerSender) {
		c.spacing.Store(int64(next))
	}
}

func (c *senderCounter) getSpacing() time.Duration { return time.Duration(c.spacing.Load()) }
