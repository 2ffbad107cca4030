package daemon

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// registerMetrics adds the metrics that every role has. Readiness is read in a
// turn, so a process whose loop is stuck fails its scrapes instead of repeating
// the last values of its gauges.
func (p *Process) registerMetrics(checkReady func() error) {
	options := prometheus.GaugeOpts{Name: "lodestar_ready", Help: "1 if /readyz would return 200."}
	p.Registry.MustRegister(collectors.NewBuildInfoCollector(), prometheus.NewGaugeFunc(options, func() (isReady float64) {
		p.Loop.Do(func() {
			if checkReady() == nil {
				isReady = 1
			}
		})
		return isReady
	}))
}
