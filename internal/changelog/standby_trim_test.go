package changelog

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// A restart erases the positions of silent standbys.
func TestRestartedReplicaKeepsRecordsThatOneStoreHas(t *testing.T) {
	buildReport := func(name string, stored keyspace.Index) wire.OriginReplica {
		return wire.OriginReplica{Name: name, Eligibility: wire.Eligible, Stored: stored}
	}
	for name, test := range map[string]struct {
		// reports start with that of the epoch's holder.
		reports           []wire.OriginReplica
		expectedTrimPoint keyspace.Index
	}{
		"no report":                      {nil, 1},
		"only the active replica":        {[]wire.OriginReplica{buildReport("a", 3)}, 1},
		"a standby behind the log":       {[]wire.OriginReplica{buildReport("a", 3), buildReport("b", 0)}, 1},
		"a standby within the log":       {[]wire.OriginReplica{buildReport("a", 3), buildReport("b", 2)}, 2},
		"a standby that is copying rows": {[]wire.OriginReplica{buildReport("a", 3), {Name: "b", Eligibility: wire.Ineligible, Stored: 3}}, 1},
		"an origin that is single again": {[]wire.OriginReplica{{}}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithoutOrigin(t, func(options *Options) { options.Retention = time.Second })
			origins := []*claimant{c.startClaimant(1), c.startClaimant(2)}
			sendReports := func(reports ...wire.OriginReplica) {
				for range 30 {
					for index, report := range reports {
						origins[index].link.Send(&wire.EpochQuery{RunID: origins[index].runID, Replica: report})
					}
					c.Run(100 * time.Millisecond)
				}
			}
			active := origins[0]
			active.sendAndWait(active.buildClaim(1, 0))
			active.sendAndWait(active.buildPart(wire.CommitRange{First: 1, Last: 1}, 1, 1))
			sendReports(buildReport("a", 1), buildReport("b", 1))
			for index := keyspace.Index(2); index <= 3; index++ {
				active.sendAndWait(active.buildPart(wire.CommitRange{First: index, Last: index}, index, 1))
			}
			c.restartReplica(0, nil)
			c.waitUntilReady()
			sendReports(test.reports...)
			if trimPoint := c.servers[0].storage.Base.Head; trimPoint != test.expectedTrimPoint {
				t.Fatalf("trim point is %d, expected %d", trimPoint, test.expectedTrimPoint)
			}
		})
	}
}
