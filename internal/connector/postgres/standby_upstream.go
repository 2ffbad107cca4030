package postgres

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A host accounts for a sender of the primary only if it cannot cascade from a standby outside url, since another standby of its name could then be behind that sender.
// That is shown by the address from which it streams, or by the absence of such a standby.

// formatUpstream returns the address from which the server streams, in the form of a host of url.
func (r *hostReport) formatUpstream() string {
	return endpoint{host: r.UpstreamHost, port: r.UpstreamPort}.String()
}

// streamsFromPrimary reports whether report shows a receiver that connected to an address which is known to be the primary's.
func (v *standbyView) streamsFromPrimary(report *hostReport) bool {
	return report.hasUpstream(endpoint{host: v.listing.ServerHost, port: v.listing.ServerPort}.String()) ||
		v.streamsFromHost(report, func(upstream *hostReport) bool { return upstream.serverIdentity == v.primary })
}

// streamsFromStandby reports whether report shows a receiver that connected to a host of url, which is a standby and has a sender of its key.
func (v *standbyView) streamsFromStandby(report *hostReport) bool {
	return v.streamsFromHost(report, func(upstream *hostReport) bool {
		return upstream.IsStandby && len(upstream.Senders.selectKey(getSenderKey(report.SenderName))) > 0
	})
}

// streamsFromHost reports whether report shows a receiver that connected to a host of url whose report isMatch accepts.
func (v *standbyView) streamsFromHost(report *hostReport, isMatch func(upstream *hostReport) bool) bool {
	for address, upstream := range v.reports {
		if isMatch(upstream) && (report.hasUpstream(address) || report.hasUpstream(upstream.endpoint.String())) {
			return true
		}
	}
	return false
}

func (r *hostReport) hasUpstream(address string) bool {
	return r.UpstreamHost != "" && strings.EqualFold(address, r.formatUpstream())
}

// listStreamingServers returns one report of each server that streams.
func (v *standbyView) listStreamingServers() (reports []*hostReport) {
	for _, address := range slices.Sorted(maps.Keys(v.reports)) {
		report := v.reports[address]
		if report.checkStreaming(v.primary) == nil && !slices.ContainsFunc(reports, func(other *hostReport) bool { return other.StartUnixMicro == report.StartUnixMicro }) {
			reports = append(reports, report)
		}
	}
	return reports
}

// isCurrent reports whether report shows a receiver that has WAL from after the primary's senders last changed.
func (v *standbyView) isCurrent(report *hostReport) bool {
	return report.checkStreaming(v.primary) == nil && report.FlushedLSN > v.listing.changedLSN
}

// hasOutsideStandby reports whether the primary or a host has a standby that is unpromotable, or whose key has more senders than hosts with a current report.
// The senders of listedSenderIDs are those of hosts, which may be silent by now.
func (v *standbyView) hasOutsideStandby(listedSenderIDs []int64) bool {
	senders, hostCounts := slices.Clone(v.listing.Senders), map[string]int{}
	for _, report := range v.listStreamingServers() {
		senders = append(senders, report.Senders...)
		if v.isCurrent(report) {
			hostCounts[getSenderKey(report.SenderName)]++
		}
	}
	return slices.ContainsFunc(senders, func(sender walSender) bool {
		key := getSenderKey(sender.Name)
		return slices.Contains(v.policy.unpromotable, sender.Name) || !slices.Contains(listedSenderIDs, sender.ID) && len(senders.selectKey(key)) > hostCounts[key]
	})
}

// describeUnknownUpstream returns an error if a host streams under the key of name, from an address that is neither the primary's nor a host of url.
func (v *standbyView) describeUnknownUpstream(name string) error {
	for _, report := range v.listStreamingServers() {
		isListed := slices.ContainsFunc(v.policy.listAddresses(), report.hasUpstream)
		if getSenderKey(report.SenderName) == getSenderKey(name) && !isListed && !v.streamsFromPrimary(report) {
			return fmt.Errorf("host %s has the name %q too, but streams from %s, which may be a standby outside url: add that address to url",
				report.endpoint.formatHost(), name, report.formatUpstream())
		}
	}
	return nil
}

// mayHaveLostItsHost reports whether more of sameNameSenders stream than the hosts of their key can account for, since a host has another upstream server.
// That host may have cascaded from the standby of sender until then. A sender that outlives its receiver flushes nothing, and does not count.
func (s *standbySet) mayHaveLostItsHost(sender walSender, sameNameSenders walSenders, view *standbyView) bool {
	changedLSN := max(view.listing.changedLSN, view.listing.receiverChangedLSN)
	streaming := slices.DeleteFunc(slices.Clone(sameNameSenders), func(other walSender) bool { return other.FlushedLSN <= changedLSN })
	if streaming.findSender(sender.ID) == nil {
		return false
	}
	// activeRuns lacks the withdrawn hosts that show no receiver, which may be stopped.
	runs, activeRuns, lastReceiverUnixMicro := map[int64]bool{}, map[int64]bool{}, int64(0)
	for _, host := range s.hosts {
		report := view.reports[host.address]
		if host.senderKey != getSenderKey(sender.Name) || report != nil && host.hasReceiver(report) && view.streamsFromStandby(report) {
			continue
		}
		runs[host.startUnixMicro], lastReceiverUnixMicro = true, max(lastReceiverUnixMicro, host.receiverUnixMicro)
		if host.role != roleWithdrawn || report != nil && report.ReceiverID != 0 {
			activeRuns[host.startUnixMicro] = true
		}
	}
	unaccounted := slices.DeleteFunc(slices.Clone(streaming), func(other walSender) bool { return slices.Contains(s.listedSenderIDs, other.ID) })
	mayHaveNewSender := slices.ContainsFunc(unaccounted, func(other walSender) bool { return other.ID <= lastReceiverUnixMicro })
	return len(streaming)-len(unaccounted) > len(runs) || mayHaveNewSender && len(streaming) > len(activeRuns)
}
