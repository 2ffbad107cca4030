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

// The host is stopped, or cascades from the standby that has the sender.
func TestHostHidesNoUnlistedStandbyOfItsName(t *testing.T) {
	for name, report := range map[string]*hostReport{"stopped": {probeResult: probeResult{err: errNoReply}, askedLSN: 200}, "cascading": buildStreamingReport()} {
		t.Run(name, func(t *testing.T) {
			set := standbySet{hosts: []listedHost{{address: "db-2:5432", role: roleWithdrawn, senderKey: getSenderKey("a")}}}
			set.recordSenders(buildOneSenderView(report))
			knownissue.ExpectFailure(t, checkUnlistedRecord(&set))
		})
	}
}

func TestDeadFormerPrimaryHidesNoSlotThatWasUsedWhileTheOriginWasDown(t *testing.T) {
	set := standbySet{timeline: timelineFloor{7, 1}, hosts: []listedHost{{address: "db-2:5432", role: rolePrimary}}}
	view := buildOneSenderView(&hostReport{probeResult: probeResult{err: errNoReply}})
	view.listing = &senderListing{FlushedLSN: 200, Slots: []physicalSlot{{"third", true, 150}}}
	set.recordUnobservedSlots(view)
	knownissue.ExpectFailure(t, checkUnlistedRecord(&set))
}
