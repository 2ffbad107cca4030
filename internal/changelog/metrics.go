package changelog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	isLeader, isVoter, term, head, trimPoint, retainedBytes, subscriptions prometheus.Gauge
	rejoins, rejectedPublishes, headQueries, sentBytes, pacedBytes         prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		isLeader:          newGauge("lodestar_log_is_leader", "1 if this replica is the leader and accepts records."),
		isVoter:           newGauge("lodestar_log_is_voter", "1 if this replica votes. The spare does only in place of a dead replica."),
		term:              newGauge("lodestar_log_term", "Raft term."),
		head:              newGauge("lodestar_log_head", "Index of the last record that this replica has applied."),
		trimPoint:         newGauge("lodestar_log_trim_point", "Index of the last record that this replica has trimmed."),
		retainedBytes:     newGauge("lodestar_log_retained_bytes", "Size of the entries after the trim point."),
		subscriptions:     newGauge("lodestar_log_subscriptions", "Active subscriptions."),
		rejoins:           newCounter("lodestar_log_rejoins_total", "Times that this replica took a new member ID."),
		rejectedPublishes: newCounter("lodestar_log_rejected_publishes_total", "Rejections sent to the origin."),
		headQueries:       newCounter("lodestar_log_head_queries_total", "Head queries answered."),
		pacedBytes:        newCounter("lodestar_log_catch_up_bytes_total", "Bytes sent at a catch-up rate to followers and consumers that were behind."),
		sentBytes:         newCounter("lodestar_log_sent_record_bytes_total", "Record bytes sent to consumers."),
	}
}

func (r *Replica) updateGauges() {
	isLeader := 0.0
	if r.isServingLeader() {
		isLeader = 1
	}
	r.metrics.isLeader.Set(isLeader)
	isVoter := 0.0
	if r.isVoter() {
		isVoter = 1
	}
	r.metrics.isVoter.Set(isVoter)
	r.metrics.term.Set(float64(r.storage.CurrentTerm))
	r.metrics.head.Set(float64(r.storage.Applied.Head))
	r.metrics.trimPoint.Set(float64(r.storage.Base.Head))
	r.metrics.retainedBytes.Set(float64(r.storage.RetainedBytes))
	r.metrics.subscriptions.Set(float64(r.countSubscriptions()))
}
