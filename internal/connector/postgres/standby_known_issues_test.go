package postgres

import (
	"errors"
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

// buildOneSenderView has a primary with one sender named a, and one other host of url, which has given report.
func buildOneSenderView(report *hostReport) *standbyView {
	return &standbyView{
		primary: serverIdentity{7, 1, 9}, policy: &standbyPolicy{hosts: []endpoint{{host: "db-2", port: 5432}}}, stableLSN: 100,
		listing: &senderListing{FlushedLSN: 200, Senders: walSenders{{50, 1, "a", false, 200}}}, reports: map[string]*hostReport{"db-2:5432": report},
	}
}

// buildStreamingReport is that of a host named a, whatever its upstream server.
func buildStreamingReport() *hostReport {
	return &hostReport{
		probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 11}}, IsStandby: true, CanSeeReceiver: true,
		ReceiverID: 41, ReceivedTimeline: 1, FlushedLSN: 200, SenderName: "a", askedLSN: 200,
	}
}

func checkUnlistedRecord(set *standbySet) error {
	if len(set.unlisted) == 0 {
		return errors.New("no marker waits for the unlisted standby")
	}
	return nil
}

// Two standbys were given one name. The host's upstream address may be a proxy of the primary, or the standby that has the sender.
func TestStreamingHostOfAnUnknownUpstreamHidesNoStandbyOfItsConfiguredName(t *testing.T) {
	set := standbySet{hosts: []listedHost{{address: "db-2:5432", role: roleWithdrawn, senderKey: getSenderKey("a")}}}
	view := buildOneSenderView(buildStreamingReport())
	set.recordSenders(view)
	t.Run("host replies", func(t *testing.T) { knownissue.ExpectFailure(t, checkUnlistedRecord(&set)) })
	view.reports["db-2:5432"] = &hostReport{probeResult: probeResult{err: errNoReply}, askedLSN: 200}
	set.recordSenders(view)
	t.Run("host has fallen silent", func(t *testing.T) { knownissue.ExpectFailure(t, checkUnlistedRecord(&set)) })
}
