package simulated

import "example.com/lodestar/internal/status"

// GetStatus implements status.Reporter.
func (o *Origin) GetStatus(needsPlacement bool) status.Process {
	process := o.Server.GetStatus(needsPlacement)
	report := o.Audit.GetReport(o.Audit.getUnixMS(o.env.Now()) - windowMilliseconds + 1)
	process.Origin.ReadsTotal, process.Origin.RejectedTotal = report.ReadsTotal, report.RejectedTotal
	process.Origin.Export = o.exportProgress.Load()
	for _, count := range report.ReadsPerMS {
		process.Origin.ReadsLastSecond += count[1]
	}
	return process
}
