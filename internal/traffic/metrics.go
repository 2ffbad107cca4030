package traffic

import (
	"github.com/prometheus/client_golang/prometheus"
)

var (
	readsDescription = prometheus.NewDesc("lodestar_family_reads_total",
		"Client key reads by family, and by the source of a fresh answer, or stale or refused. An outcome above 2,000 a second is sampled.", []string{"family", "outcome"}, nil)
	hottestDescription = prometheus.NewDesc("lodestar_hottest_key_reads_per_second", "Reads of the most read key in the last 2 s, or 0 if none stands out.", nil, nil)
)

// Describe implements prometheus.Collector.
func (*Recorder) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- readsDescription
	descriptions <- hottestDescription
}

// Collect implements prometheus.Collector.
func (r *Recorder) Collect(metrics chan<- prometheus.Metric) {
	for family, reads := range r.CountByFamily() {
		for name, count := range map[string]uint64{"local": reads.Local, "peer": reads.Peer, "origin": reads.Origin, "stale": reads.Stale, "refused": reads.Refused} {
			metrics <- prometheus.MustNewConstMetric(readsDescription, prometheus.CounterValue, float64(count), family, name)
		}
	}
	hottestRate := 0.0
	if hotKeys := r.GetHotKeys(); len(hotKeys) > 0 {
		hottestRate = hotKeys[0].ReadsPerSecond
	}
	metrics <- prometheus.MustNewConstMetric(hottestDescription, prometheus.GaugeValue, hottestRate)
}
