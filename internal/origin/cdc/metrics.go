package cdc

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/task"
)

// Metrics are those that every connector has.
type Metrics struct {
	QueriedKeys, Gaps prometheus.Counter
	scheduler         task.Scheduler
	markerAppliedAt   atomic.Pointer[time.Time]
}

func newMetrics(options *Options) *Metrics {
	factory := promauto.With(options.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: options.MetricPrefix + name, Help: help})
	}
	m := &Metrics{
		QueriedKeys: newCounter("queried_keys_total", "Keys read from the database, exports excluded."),
		Gaps:        newCounter("gaps_total", "Gaps in the database's changes. Each discards the cached entries of one or more families."),
		scheduler:   options.Scheduler,
	}
	m.recordMarker()
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: options.MetricPrefix + "progress_age_seconds", Help: "Time since a progress marker was last decoded."},
		func() float64 { return m.getProgressAge().Seconds() })
	return m
}

func (m *Metrics) recordMarker() { m.markerAppliedAt.Store(new(m.scheduler.Now())) }

func (m *Metrics) getProgressAge() time.Duration {
	return m.scheduler.Now().Sub(*m.markerAppliedAt.Load())
}
