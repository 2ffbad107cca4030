package sim

import (
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/gateway"
	"example.com/lodestar/internal/router"
)

// startSidecar gives a sidecar every cache node as a seed.
func (f *fleet) startSidecar(p *process) {
	options := router.Config{Region: p.machine.address.Region, UsesGateways: true, NeedsEvidence: true, BoundsWrites: true, Timeout: f.RequestTimeout}
	for _, m := range f.caches {
		options.Seeds = append(options.Seeds, m.address.HostPort)
	}
	driver := f.startRouter(p, options)
	var s *gateway.Sidecar
	p.Do(func() {
		s = gateway.NewSidecar(p, driver.Router, f.makeProxyOptions(p, driver, gateway.PlanSidecarMemory(gateway.MinSidecarMemory, 1)))
	})
	f.newServer(p).serve(s, new(flow.Shedder))
	p.checkReady = s.CheckReady
}
