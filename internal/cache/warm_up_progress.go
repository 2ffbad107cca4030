package cache

import (
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// warmUpRateWindow is the period over which the rate of a warm-up is measured.
const warmUpRateWindow = 10 * time.Second

// warmUpSample is the number of partitions that were still to load at one instant.
type warmUpSample struct {
	takenAt             clock.Instant
	remainingPartitions float64
}

func (w *warmer) getWarmingPartitions() frontend.PartitionSet {
	if warming := w.warming.Load(); warming != nil {
		return *warming
	}
	return ""
}

// publishWarmingPartitions runs on each tick, and keeps the tick running until
// it has published the empty set. A partition that has finished stays in the set
// while chunks of others arrive, because its reads would queue behind them.
func (w *warmer) publishWarmingPartitions() {
	previous, isReceiving := w.getWarmingPartitions(), w.recipient.CountRequests() > 0
	if previous == "" && w.recipient.CountTransfers() == 0 {
		return
	}
	var partitions []keyspace.Partition
	for index := range len(w.partitions.byID) {
		if id := keyspace.Partition(index); w.recipient.GetTransfer(id) != nil || isReceiving && previous.Contains(id) {
			partitions = append(partitions, id)
		}
	}
	if len(partitions) == 0 {
		w.warming.Store(nil)
		return
	}
	w.warming.Store(new(frontend.NewPartitionSet(partitions...)))
	w.scheduleTick()
}

// measureWarmUp counts the followed partitions, and those still to load. Hashes
// are uniform, so a transfer's cursor gives the part that it has received.
func (w *warmer) measureWarmUp() (followedCount int, remainingPartitions float64) {
	for index := range w.partitions.byID {
		p := &w.partitions.byID[index]
		if p.GetState() == coverage.StateUnfollowed {
			continue
		}
		followedCount++
		switch {
		case p.IsWarm:
		case w.partitions.isWarming(p):
			remainingPartitions += 1 - w.recipient.GetTransfer(p.ID).GetProgress()
		default:
			remainingPartitions++
		}
	}
	return followedCount, remainingPartitions
}

// sampleWarmUp keeps the samples of the last warmUpRateWindow. It starts again
// when the node gains partitions.
func (w *warmer) sampleWarmUp() {
	_, remainingPartitions := w.measureWarmUp()
	samples := w.warmUpSamples
	if len(samples) > 0 && remainingPartitions > samples[len(samples)-1].remainingPartitions {
		samples = nil
	}
	for len(samples) > 0 && w.env.Now().Sub(samples[0].takenAt) > warmUpRateWindow {
		samples = samples[1:]
	}
	samples = append(samples, warmUpSample{w.env.Now(), remainingPartitions})
	w.warmUpSamples = samples
}
