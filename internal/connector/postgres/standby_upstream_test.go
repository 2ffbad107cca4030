package postgres

import "testing"

func TestHostAccountsForASenderOnlyIfItCannotCascadeFromOutsideURL(t *testing.T) {
	primary := serverIdentity{7, 1, 9}
	for name, test := range map[string]struct {
		upstream  endpoint
		otherName string
		expected  bool
	}{
		"host of url":                       {endpoint{host: "DB-1", port: 5432}, "reports", true},
		"its resolved address":              {endpoint{host: "10.0.0.1", port: 5432}, "reports", true},
		"the server's own address":          {endpoint{host: "10.1.0.1", port: 5433}, "reports", true},
		"another port":                      {endpoint{host: "db-1", port: 5433}, "reports", false},
		"beside an unpromotable standby":    {endpoint{host: "other", port: 5432}, "reports", false},
		"beside an unlisted standby":        {endpoint{host: "other", port: 5432}, "unlisted", false},
		"beside a lost host of its name":    {endpoint{host: "other", port: 5432}, "lost", false},
		"without a standby outside the url": {endpoint{host: "other", port: 5432}, "", true},
	} {
		senders := walSenders{{ID: 50, Name: "shared"}}
		listing := &senderListing{Senders: senders, ServerHost: "10.1.0.1", ServerPort: 5433, changedLSN: 100}
		if test.otherName != "" {
			listing.Senders = walSenders{senders[0], {ID: 51, Name: test.otherName}}
		}
		view := &standbyView{primary: primary, policy: &standbyPolicy{unpromotable: []string{"reports"}}, listing: listing, reports: map[string]*hostReport{
			"db-1:5432": {probeResult: probeResult{serverIdentity: primary, endpoint: endpoint{"db-1", 5432, "10.0.0.1"}}},
			"db-3:5432": {probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 12}}, IsStandby: true, CanSeeReceiver: true, ReceivedTimeline: 1, FlushedLSN: 100, SenderName: "lost"},
			"db-2:5432": {
				probeResult: probeResult{serverIdentity: serverIdentity{7, 1, 11}}, IsStandby: true, CanSeeReceiver: true, ReceiverID: 41, ReceivedTimeline: 1, FlushedLSN: 200,
				SenderName: "shared", UpstreamHost: test.upstream.host, UpstreamPort: test.upstream.port,
			},
		}}
		set := standbySet{hosts: []listedHost{{address: "db-2:5432", startUnixMicro: 11, receiverID: 41, senderKey: getSenderKey("shared"), receiverUnixMicro: 60}}}
		if isAccounted := set.areSendersOfHosts(senders, view); isAccounted != test.expected {
			t.Errorf("%s: areSendersOfHosts = %v, expected %v", name, isAccounted, test.expected)
		}
	}
}
