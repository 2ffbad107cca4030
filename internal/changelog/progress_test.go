package changelog

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

var progressLogID = keyspace.NewLogID(7, true)

// progressClient is a connection that plays both the origin and a cache node.
type progressClient struct {
	link *rpc.Link
	// lastQueryID is that of the last ProgressQuery, and heads maps a HeadQuery's ID to its reply.
	lastQueryID uint64
	heads       map[uint64]keyspace.Index
}

func startProgressCluster(t *testing.T, replicaCount int) *testCluster {
	c := newCluster(t, 1, replicaCount, nil)
	for rank, server := range c.servers {
		server.disk = createDisk(t, progressLogID, rank, replicaCount)
	}
	c.startAll()
	c.waitUntilReady()
	return c
}

func (c *testCluster) startProgressClient(rank int) *progressClient {
	p := &progressClient{heads: map[uint64]keyspace.Index{}}
	p.link = rpc.NewLink(c.startClientProcess(c.addresses[rank].Region), c.addresses[rank], rpc.LinkCallbacks{
		OnConnect: func() { p.link.Send(&wire.Publish{}) }, OnDisconnect: func() {},
		OnMessage: func(message wire.Message) {
			switch message := message.(type) {
			case *wire.ProgressQuery:
				p.lastQueryID = message.ID
			case *wire.HeadReply:
				p.heads[message.ID] = message.Head.Index
			}
		},
	})
	c.waitUntil("the client is connected", time.Second, func() bool { return p.link.GetState() == rpc.LinkUp })
	return p
}

func TestHeadCoversProgressReportedAfterItsQuery(t *testing.T) {
	c := startProgressCluster(t, 1)
	p := c.startProgressClient(0)
	expectHeadCount := func(expected int, sent wire.Message) {
		t.Helper()
		p.link.Send(sent)
		if c.Run(200 * time.Millisecond); len(p.heads) != expected {
			t.Fatalf("heads are %v after %+v, expected %d", p.heads, sent, expected)
		}
	}
	expectHeadCount(1, &wire.StartupQuery{})
	expectHeadCount(1, &wire.HeadQuery{ID: 1})
	firstQueryID := p.lastQueryID
	expectHeadCount(1, &wire.HeadQuery{ID: 2})
	expectHeadCount(1, &wire.ProgressReply{ID: p.lastQueryID, Committed: keyspace.Offset{LogID: progressLogID + 2}})
	expectHeadCount(2, &wire.ProgressReply{ID: firstQueryID, Committed: keyspace.Offset{LogID: progressLogID}})
	expectHeadCount(2, &wire.ProgressReply{ID: p.lastQueryID, Committed: keyspace.Offset{LogID: progressLogID, Index: 5}})
	publish := buildPublish(1, 5)
	publish.First.LogID = progressLogID
	if expectHeadCount(3, publish); p.heads[2] != 5 {
		t.Fatalf("head is %d, expected the origin's progress of 5", p.heads[2])
	}
}

func TestReplicaWithEmptyDiskAnswersNoHeadWithoutProgress(t *testing.T) {
	c := startProgressCluster(t, 3)
	c.restartReplica(2, vfs.NewCrashableMem())
	p := c.startProgressClient(2)
	p.link.Send(&wire.HeadQuery{ID: 1})
	c.waitUntilReady()
	if c.Run(time.Second); len(p.heads) > 0 {
		t.Fatalf("heads are %v, expected none", p.heads)
	}
}

func TestHeadCarriesLaggingFamilies(t *testing.T) {
	const expected = "[[price]]"
	c := startProgressCluster(t, 1)
	origin, process := c.startProgressClient(0), c.startClientProcess(c.addresses[0].Region)
	var replies []wire.LaggingFamilies
	node := rpc.NewLink(process, c.addresses[0], rpc.LinkCallbacks{OnMessage: func(message wire.Message) {
		replies = append(replies, message.(*wire.HeadReply).LaggingFamilies)
	}})
	c.waitUntil("the node is connected", time.Second, func() bool { return node.GetState() == rpc.LinkUp })
	node.Send(&wire.HeadQuery{ID: 1})
	c.Run(200 * time.Millisecond)
	origin.link.Send(&wire.ProgressReply{ID: origin.lastQueryID, Committed: keyspace.Offset{LogID: progressLogID}, LaggingFamilies: []string{"price"}})
	if c.Run(200 * time.Millisecond); fmt.Sprint(replies) != expected {
		t.Errorf("the node got heads with the lagging families %v, expected %s", replies, expected)
	}
}
