package host

import "github.com/prometheus/client_golang/prometheus"

// peakMilliseconds is how far back the peak reaches. It exceeds a usual scrape interval, so that no second is missed.
const peakMilliseconds = 30_000

var (
	budgetDescription   = prometheus.NewDesc("lodestar_origin_budget", "Key reads allowed in any second.", nil, nil)
	peakDescription     = prometheus.NewDesc("lodestar_origin_peak_reads", "Most key reads in any sliding second of the last 30 s.", nil, nil)
	auditedDescription  = prometheus.NewDesc("lodestar_origin_audited_reads_total", "Key reads that arrived, rejected or not.", nil, nil)
	rejectedDescription = prometheus.NewDesc("lodestar_origin_rejected_reads_total", "Key reads over the budget or without a share. Any is a violation.", nil, nil)
)

// auditCollector exposes the audit, so that monitoring and the checker judge the budget by the same counts.
type auditCollector struct{ host *Host }

// NewAuditCollector returns the metrics of the audit. They must be gathered outside the turns.
func (h *Host) NewAuditCollector() prometheus.Collector { return auditCollector{h} }

func (c auditCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c auditCollector) Collect(metrics chan<- prometheus.Metric) {
	var report AuditReport
	h := c.host
	h.env.Do(func() { report = h.Audit.GetReport(h.Audit.getUnixMS(h.env.Now()) - peakMilliseconds) })
	if report.Budget == 0 {
		return // The origin has stopped.
	}
	metrics <- prometheus.MustNewConstMetric(budgetDescription, prometheus.GaugeValue, float64(report.Budget))
	metrics <- prometheus.MustNewConstMetric(peakDescription, prometheus.GaugeValue, float64(findPeakReads(report.ReadsPerMS)))
	metrics <- prometheus.MustNewConstMetric(auditedDescription, prometheus.CounterValue, float64(report.ReadsTotal))
	metrics <- prometheus.MustNewConstMetric(rejectedDescription, prometheus.CounterValue, float64(report.RejectedTotal))
}

// findPeakReads returns the greatest sum of counts within one window.
func findPeakReads(counts [][2]int64) (peak int64) {
	var sum int64
	first := 0
	for _, count := range counts {
		for sum += count[1]; counts[first][0] <= count[0]-windowMilliseconds; first++ {
			sum -= counts[first][1]
		}
		peak = max(peak, sum)
	}
	return peak
}
