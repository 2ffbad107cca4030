package statuspage

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// listProcessFigures describes the process that the viewer has selected.
func listProcessFigures(process *status.Process, isSharded bool) (figures []figure) {
	addFigure := func(name, value string) { figures = append(figures, figure{Name: name, Value: value}) }
	addFigure("Role", string(process.Role))
	if isSharded && process.Role != pki.RoleGateway {
		addFigure("Shard", fmt.Sprint(process.Shard))
	}
	addFigure("Address", process.HTTPAddr)
	if process.Reason != "" {
		addFigure("Reason", process.Reason)
	}
	if process.State != status.StateUnreachable {
		addFigure("Uptime", formatDuration(process.UptimeSeconds))
	}
	switch {
	case process.Cache != nil:
		c := process.Cache
		figures = append(figures, newProofFigure(c.ProofAgeSeconds), newLoadedFigure(c.WarmFraction, c.WarmRemainingSeconds))
		addFigure("Log lag", formatCount(c.LogLagRecords)+" records")
		addFigure("Partitions", formatCount(c.OwnedPartitions))
		addFigure("Entries", formatCount(c.EntryCount))
		addFigure("Store", humanize.IBytes(c.StoreBytes))
		addFigure("Refused reads", formatCount(c.Reads.Refused))
		addFigure("Refused writes", formatCount(c.Writes.Refused))
	case process.Gateway != nil:
		addFigure("Reads", formatCount(process.Gateway.Reads.CountAll()))
		addFigure("Refused reads", formatCount(process.Gateway.Reads.Refused))
		addFigure("Refused writes", formatCount(process.Gateway.Writes.Refused))
	case process.Log != nil:
		addFigure("Term", formatCount(process.Log.Term))
		addFigure("Head", formatCount(process.Log.Head))
		addFigure("Retained", humanize.IBytes(uint64(process.Log.RetainedBytes)))
		addFigure("Subscriptions", formatCount(process.Log.Subscriptions))
		addFigure("Voter", fmt.Sprint(process.Log.IsVoter))
	case process.Admission != nil:
		addFigure("Permits", formatCount(process.Admission.Permits))
		addFigure("Queued keys", formatCount(process.Admission.QueuedKeys))
		addFigure("Origin reads", formatCount(process.Admission.OriginReadsTotal))
		addFigure("Refusals", formatCount(process.Admission.RefusalsTotal))
	case process.Origin != nil && process.Origin.IsStandby:
		addFigure("Log lag", formatCount(process.Origin.LagRecords)+" records")
		addFigure("Active replica", process.Origin.ActiveAddress)
	case process.Origin != nil:
		addFigure("Epoch", formatCount(process.Origin.Epoch))
		addFigure("Reads", formatCount(process.Origin.ReadsTotal))
		addFigure("Rejected reads", formatCount(process.Origin.RejectedTotal))
		addFigure("Committed index", formatCount(process.Origin.CommittedIndex))
		addFigure("Sequenced index", formatCount(process.Origin.SequencedIndex))
	}
	return figures
}
