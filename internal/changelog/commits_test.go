package changelog

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

func (o *claimant) buildPart(commit wire.CommitRange, first keyspace.Index, count int) *wire.Publish {
	publish := o.buildPublish(1, first, count)
	publish.Commit, publish.Supplement = commit, []byte{byte(first)}
	return publish
}

// readCommits returns the records and supplements that replica rank sends a standby after index 0.
func (c *testCluster) readCommits(rank int) (records, supplements []byte) {
	var link *rpc.Link
	query := &wire.CommitQuery{After: c.servers[rank].getOffset(0)}
	link = rpc.NewLink(c.startClientProcess("r0"), c.addresses[rank], rpc.LinkCallbacks{
		OnConnect: func() {
			link.Send(&wire.EpochQuery{RunID: 99, Replica: wire.OriginReplica{Name: "standby"}})
			link.Send(query)
		},
		OnMessage: func(message wire.Message) {
			if reply, isReply := message.(*wire.CommitReply); isReply && len(reply.Parts) > 0 {
				for _, part := range reply.Parts {
					records, supplements, query.After.Index = append(records, part.Records...), append(supplements, part.Supplement...), part.Last
				}
				link.Send(query)
			}
		},
	})
	c.Run(time.Second)
	link.Close()
	return records, supplements
}

func TestCommitOfSeveralMessagesIsAtomicAndSurvivesRestarts(t *testing.T) {
	c := startClusterWithoutOrigin(t, func(options *Options) { options.TailBytes = 1 })
	o, commit := c.startClaimant(1), wire.CommitRange{First: 1, Last: 30_000}
	o.sendAndWait(o.buildClaim(1, 0))
	o.sendAndWait(o.buildPart(commit, 1, 10_000), o.buildPart(commit, 20_001, 10_000))
	if c.expectEpoch(1, 1, 0); !o.state.IsRejected {
		t.Fatalf("state is %+v, expected the rejection of a commit that lacks its second part", o.state)
	}
	for range 2 {
		o.sendAndWait(o.buildPart(commit, 1, 10_000), o.buildPart(commit, 10_001, 10_000), o.buildPart(commit, 20_001, 10_000))
	}
	c.restartReplica(2, vfs.NewCrashableMem())
	c.waitUntilReady()
	c.restartReplica(1, nil)
	c.waitUntilReady()
	c.expectEpoch(1, 1, commit.Last)
	c.origin = &testOrigin{written: commit.Last}
	c.checkAllRecords()
	for rank := range c.servers {
		records, supplements := c.readCommits(rank)
		if expected := []byte{1, 10_001 % 256, 20_001 % 256}; !bytes.Equal(records, buildPublish(1, 30_000).Records) || !bytes.Equal(supplements, expected) {
			t.Fatalf("replica %d sent %d bytes of records and the supplements %v, expected all records once and %v", rank, len(records), supplements, expected)
		}
	}
}

func TestTrimWaitsForTheSecondStore(t *testing.T) {
	c := startClusterWithoutOrigin(t, func(options *Options) { options.Retention = time.Second })
	o, second, third := c.startClaimant(1), c.startClaimant(2), c.startClaimant(3)
	o.sendAndWait(o.buildClaim(1, 0))
	report := func(sender *claimant, stored keyspace.Index) {
		sender.link.Send(&wire.EpochQuery{RunID: sender.runID, Replica: wire.OriginReplica{Name: string(rune('a' + sender.runID)), Eligibility: wire.Eligible, Stored: stored}})
	}
	expectTrimPoint := func(expected keyspace.Index, sendReports func()) {
		t.Helper()
		for range 40 {
			sendReports()
			c.Run(100 * time.Millisecond)
		}
		if trimPoint := c.servers[0].storage.Base.Head; trimPoint != expected {
			t.Fatalf("trim point is %d, expected %d", trimPoint, expected)
		}
	}
	report(second, 0)
	report(third, 0)
	for index := keyspace.Index(1); index <= 3; index++ {
		o.sendAndWait(o.buildPart(wire.CommitRange{First: index, Last: index}, index, 1))
	}
	expectTrimPoint(0, func() { report(o, 3) })
	expectTrimPoint(1, func() { report(o, 3); report(second, 3); report(third, 1) })
	expectTrimPoint(3, func() { report(o, 3); report(second, 3) })
}
