package cache

import (
	"math"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
)

type metrics struct {
	readsBySource            [frontend.SourceOrigin + 1]prometheus.Counter
	staleReads, refusedReads prometheus.Counter
	// refusalsByCode counts the refused reads and writes of clients.
	refusalsByCode          [math.MaxUint8 + 1]atomic.Uint64
	writesByStatus          [frontend.StatusInvalid + 1]prometheus.Counter
	readWait, writeDuration prometheus.Histogram
	transferQueueDelay      prometheus.Histogram

	fillsRejectedByFence, fillsRejectedByFloor, fillsExpired prometheus.Counter
	originFetches, limitedMisses, logGaps, logBytes          prometheus.Counter
	transferReceivedBytes, transferSentBytes                 prometheus.Counter
	snapshotRounds, snapshotWriteErrors, snapshotLoadErrors  prometheus.Counter
	adoptedPartitions                                        prometheus.Counter

	// peerFetches is not exported. It paces the transfers.
	peerFetches prometheus.Counter

	restoringPartitions, warmingPartitions, warmPartitions prometheus.Gauge
	proofAge, logLag, entryCount, storeBytes, fillCount    prometheus.Gauge
	transferSendRate, transferReceiveRate                  prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer, entries *store.Store) *metrics {
	factory := promauto.With(registerer)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "lodestar_store_evictions_total", Help: "Entries evicted from the store."},
		func() float64 { return float64(entries.GetStats().EvictionCount) })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Namespace: "lodestar", Name: name, Help: help})
	}
	newCounters := func(name, label, help string) func(...string) prometheus.Counter {
		return factory.NewCounterVec(prometheus.CounterOpts{Namespace: "lodestar", Name: name, Help: help}, []string{label}).WithLabelValues
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Namespace: "lodestar", Name: name, Help: help})
	}
	newLatencyHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Namespace: "lodestar", Name: name, Help: help, Buckets: flow.LatencyBuckets})
	}
	reads := newCounters("reads_total", "outcome", "Client key reads, by the source of a fresh answer, or stale or refused.")
	writes := newCounters("writes_total", "outcome", "Client writes.")
	rejections := newCounters("fills_rejected_total", "reason", "Fetched values that were too old to use.")
	snapshotErrors := newCounters("snapshot_errors_total", "operation", "Snapshot files that could not be written or loaded.")
	partitions := factory.NewGaugeVec(prometheus.GaugeOpts{Name: "lodestar_partitions", Help: "Partitions that the node follows."}, []string{"state"}).WithLabelValues
	transferRates := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "lodestar_transfer_rate_bytes_per_second", Help: "The current limit on bulk transfers; 0 without any.",
	}, []string{"direction"}).WithLabelValues
	m := &metrics{
		staleReads: reads("stale"), refusedReads: reads("refused"),
		fillsRejectedByFence: rejections("fence"), fillsRejectedByFloor: rejections("floor"), fillsExpired: rejections("expired"),
		snapshotWriteErrors: snapshotErrors("write"), snapshotLoadErrors: snapshotErrors("load"),
		restoringPartitions: partitions("restoring"), warmingPartitions: partitions("warming"), warmPartitions: partitions("warm"),
		transferSendRate: transferRates("send"), transferReceiveRate: transferRates("receive"),

		readWait:           newLatencyHistogram("read_wait_seconds", "Time from arrival to a fresh answer, of the reads that the hit path did not answer."),
		writeDuration:      newLatencyHistogram("write_seconds", "Time from the arrival of a write to its acknowledgement."),
		transferQueueDelay: newLatencyHistogram("transfer_queue_delay_seconds", "Samples of the delay of timers and pings, by which bulk transfers are paced."),

		peerFetches: prometheus.NewCounter(prometheus.CounterOpts{}),

		limitedMisses:         newCounter("misses_limited_total", "Misses that the node refused by itself, while admission was refusing."),
		originFetches:         newCounter("origin_fetches_total", "Fetches sent to admission."),
		logGaps:               newCounter("log_gaps_total", "Gaps in the log that the node has met."),
		logBytes:              newCounter("log_received_bytes_total", "Bytes of log records applied."),
		transferReceivedBytes: newCounter("transfer_received_bytes_total", "Bytes received from donors."),
		transferSentBytes:     newCounter("transfer_sent_bytes_total", "Bytes sent as a donor."),
		snapshotRounds:        newCounter("snapshots_total", "Completed snapshots of all partitions."),
		adoptedPartitions:     newCounter("adopted_partitions_total", "Partitions that the node took from the memory of its previous process."),

		proofAge:   newGauge("proof_age_seconds", "Age of the oldest proof among the followed partitions; +Inf if one has none."),
		logLag:     newGauge("log_lag_records", "Records between the applied index and the latest head."),
		entryCount: newGauge("store_entries", "Resident entries."),
		storeBytes: newGauge("store_resident_bytes", "Resident memory of the store."),
		fillCount:  newGauge("fills", "Keys that are being fetched."),
	}
	for source := range m.readsBySource {
		m.readsBySource[source] = reads(frontend.Source(source).String())
	}
	m.writesByStatus[frontend.StatusOK] = writes("acknowledged")
	m.writesByStatus[frontend.StatusRefused] = writes("refused")
	m.writesByStatus[frontend.StatusUnknown] = writes("unknown")
	m.writesByStatus[frontend.StatusInvalid] = writes("invalid")
	return m
}

// CountRefusals counts requests that a protocol server has refused by itself. It may run outside the turns.
func (n *Node) CountRefusals(code frontend.RefusalCode, readCount, writeCount int) {
	n.metrics.refusedReads.Add(float64(readCount))
	n.options.Traffic.RecordUnparsedRefusals(readCount)
	n.metrics.writesByStatus[frontend.StatusRefused].Add(float64(writeCount))
	n.metrics.refusalsByCode[code].Add(uint64(readCount + writeCount))
}

func (n *Node) updateGauges() {
	var restoringCount, warmingCount, warmCount float64
	oldestProof, leastApplied := n.env.Now(), n.log.GetHead()
	for index := range n.partitions.byID {
		p := &n.partitions.byID[index]
		switch {
		case p.GetState() == coverage.StateUnfollowed:
			continue
		case p.IsRestoring():
			restoringCount++
		case p.IsWarm:
			warmCount++
		default:
			warmingCount++
		}
		oldestProof, leastApplied = min(oldestProof, p.GetProof()), min(leastApplied, max(p.Start, p.GetApplied()))
	}
	m, stats := n.metrics, n.partitions.store.GetStats()
	m.restoringPartitions.Set(restoringCount)
	m.warmingPartitions.Set(warmingCount)
	m.warmPartitions.Set(warmCount)
	if oldestProof == clock.Never {
		m.proofAge.Set(math.Inf(1))
	} else {
		m.proofAge.Set(n.env.Now().Sub(oldestProof).Seconds())
	}
	m.logLag.Set(float64(n.log.GetHead() - leastApplied))
	m.entryCount.Set(float64(stats.EntryCount))
	m.storeBytes.Set(float64(stats.ResidentBytes))
	m.fillCount.Set(float64(n.fills.GetCount()))
	m.transferSendRate.Set(n.warmer.pacing.Send.GetActiveRate())
	m.transferReceiveRate.Set(n.warmer.pacing.Receive.GetActiveRate())
}
