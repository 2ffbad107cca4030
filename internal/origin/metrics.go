package origin

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sequencedWrites, refusedWrites prometheus.Counter
	unmetWrites                    prometheus.Counter
	answeredReads, refusedReads    prometheus.Counter
	scannedRows                    prometheus.Counter
	rewinds, takeovers             prometheus.Counter
	committedIndex, sequencedIndex prometheus.Gauge
	backlogWrites, sessions        prometheus.Gauge
	epoch, isActive                prometheus.Gauge
	commitSeconds                  prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "lodestar_origin_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	writes := factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "writes_total", Help: "Writes by outcome."}, []string{"outcome"})
	reads := factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "reads_total", Help: "Key reads by outcome."}, []string{"outcome"})
	return &metrics{
		sequencedWrites: writes.WithLabelValues("sequenced"),
		refusedWrites:   writes.WithLabelValues("refused"),
		unmetWrites:     writes.WithLabelValues("condition_failed"),
		answeredReads:   reads.WithLabelValues("answered"),
		refusedReads:    reads.WithLabelValues("refused"),
		scannedRows:     newCounter("scanned_rows_total", "Rows that were read to warm the cache nodes."),
		rewinds:         newCounter("publish_rewinds_total", "Times that unsequenced records were sent to a leader again."),
		takeovers:       newCounter("share_takeovers_total", "Silent sessions that were closed to grant their shares to others."),
		committedIndex:  newGauge("committed_index", "Last index that is durable at the origin."),
		sequencedIndex:  newGauge("sequenced_index", "Last index that is known to be committed in the log."),
		epoch:           newGauge("epoch", "Epoch that the log has committed for this process, or 0 while it has none."),
		isActive:        newGauge("active", "1 if this process serves the shard, and 0 on a standby."),
		backlogWrites:   newGauge("backlog_writes", "Writes that are accepted and not yet sequenced."),
		sessions:        newGauge("sessions", "Open sessions of admission servers."),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "commit_seconds", Help: "Duration of group commits.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 13),
		}),
	}
}
