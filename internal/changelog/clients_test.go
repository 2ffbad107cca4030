package changelog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

var testPadding [100]byte

func getTestSlot(index keyspace.Index) keyspace.Slot {
	return keyspace.Slot(uint64(index) * 0x9e3779b97f4a7c15 >> 50)
}

// appendTestRecord appends about 130 bytes that are a function of index. Every tenth record is a delete.
func appendTestRecord(destination []byte, index keyspace.Index) []byte {
	var key [18]byte
	binary.LittleEndian.PutUint64(key[:], uint64(index))
	record := keyspace.Record{Index: index, Slot: getTestSlot(index)}
	record.Entry = keyspace.Entry{Key: key[:], Value: testPadding[:], Version: keyspace.Version(index), Kind: keyspace.KindValue}
	if index%10 == 0 {
		record.Kind, record.Value = keyspace.KindAbsent, nil
	}
	return wire.AppendRecord(destination, &record)
}

func buildPublish(first keyspace.Index, count int) *wire.Publish {
	publish := &wire.Publish{First: keyspace.Offset{LogID: testLogID, Index: first}, Count: uint32(count), Records: make([]byte, 0, 140*count)}
	for offset := range keyspace.Index(count) {
		publish.Records = appendTestRecord(publish.Records, first+offset)
	}
	return publish
}

// listPartitions returns every stride-th partition.
func listPartitions(stride int) (partitions []keyspace.Partition) {
	for partition := 0; partition < int(testPartitionCount); partition += stride {
		partitions = append(partitions, keyspace.Partition(partition))
	}
	return partitions
}

func (c *testCluster) startClientProcess(region string) *rpctest.Process {
	c.clientCount++
	return c.Start(rpc.Address{Region: region, HostPort: fmt.Sprintf("client:%d", c.clientCount)})
}

// testOrigin publishes to every replica that claims leadership, until it is told that the records are committed.
type testOrigin struct {
	process            *rpctest.Process
	links              []*rpc.Link
	isLeader           []bool
	sent               []keyspace.Index
	written, committed keyspace.Index
}

func (c *testCluster) startOrigin() *testOrigin { return c.startOriginIn("r0") }

func (c *testCluster) startOriginIn(region string) *testOrigin {
	o := &testOrigin{process: c.startClientProcess(region), isLeader: make([]bool, len(c.servers)), sent: make([]keyspace.Index, len(c.servers))}
	for rank, address := range c.addresses {
		o.links = append(o.links, rpc.NewLink(o.process, address, rpc.LinkCallbacks{
			OnConnect:    func() { o.links[rank].Send(&wire.Publish{}) },
			OnDisconnect: func() { o.isLeader[rank] = false },
			OnMessage: func(message wire.Message) {
				state, _ := message.(*wire.PublishState)
				if state.Committed.LogID == testLogID {
					o.committed = max(o.committed, state.Committed.Index)
					c.acknowledged = max(c.acknowledged, o.committed)
				}
				if !o.isLeader[rank] || state.IsRejected {
					o.sent[rank] = o.committed
				}
				o.isLeader[rank] = state.IsLeader
				o.writeRecords(0)
			},
		}))
		// The real origin also polls every replica.
		rpc.Repeat(o.process, 100*time.Millisecond, func() { o.links[rank].Send(&wire.Publish{}) })
	}
	return o
}

func (o *testOrigin) writeRecords(count int) {
	o.written += keyspace.Index(count)
	for rank, link := range o.links {
		for o.isLeader[rank] && o.sent[rank] < o.written {
			batchCount := min(o.written-o.sent[rank], 2000)
			link.Send(buildPublish(o.sent[rank]+1, int(batchCount)))
			o.sent[rank] += batchCount
		}
	}
}

// startLoad writes count records every 10 ms until the returned function is called.
func (o *testOrigin) startLoad(count int) (stop func()) {
	rpc.Repeat(o.process, 10*time.Millisecond, func() { o.writeRecords(count) })
	return func() { count = 0 }
}

// testConsumer is connected to one replica, in its region. It fails the test on
// a stale head and on any record that is missing, extra or different.
type testConsumer struct {
	cluster *testCluster
	process *rpctest.Process
	link    *rpc.Link

	subscriptionID uint64
	partitions     []keyspace.Partition
	through        keyspace.Index
	frameCount     int
	maxFrameBytes  int
	gap            *wire.Gap

	// queries is indexed by HeadQuery.ID.
	queries   []sentQuery
	lastReply *wire.HeadReply
	// provedAt is when the latest answered query was sent.
	provedAt, maxProofAge time.Duration
	replyCount            int

	states          []wire.PublishState
	placements      [][]byte
	disconnectCount int
}

type sentQuery struct {
	sentAt       time.Duration
	acknowledged keyspace.Index
}

func (c *testCluster) startConsumer(rank int) *testConsumer {
	c.t.Helper()
	consumer := &testConsumer{cluster: c, process: c.startClientProcess(c.addresses[rank].Region)}
	consumer.link = rpc.NewLink(consumer.process, c.addresses[rank], rpc.LinkCallbacks{
		OnConnect:    func() { consumer.subscribe(consumer.through, consumer.partitions) },
		OnDisconnect: func() { consumer.disconnectCount++ },
		OnMessage:    consumer.handleMessage,
	})
	c.waitUntil("the consumer is connected", time.Second, func() bool { return consumer.link.GetState() == rpc.LinkUp })
	consumer.provedAt = c.GetElapsed()
	return consumer
}

func (c *testConsumer) subscribe(after keyspace.Index, partitions []keyspace.Partition) {
	c.subscriptionID++
	c.through, c.partitions, c.gap = after, partitions, nil
	c.link.Send(&wire.Subscribe{ID: c.subscriptionID, After: keyspace.Offset{LogID: testLogID, Index: after}, Partitions: partitions})
}

func (c *testConsumer) queryHead() {
	c.queries = append(c.queries, sentQuery{sentAt: c.cluster.GetElapsed(), acknowledged: c.cluster.acknowledged})
	c.link.Send(&wire.HeadQuery{ID: uint64(len(c.queries) - 1)})
}

// readHead queries the head and returns the reply and its latency.
func (c *testConsumer) readHead() (*wire.HeadReply, time.Duration) {
	c.cluster.t.Helper()
	c.lastReply = nil
	c.queryHead()
	c.cluster.waitUntil("the head query is answered", 2*time.Second, func() bool { return c.lastReply != nil })
	return c.lastReply, c.cluster.GetElapsed() - c.provedAt
}

// startFollowing subscribes to everything and queries the head every 100 ms.
func (c *testConsumer) startFollowing() *testConsumer {
	c.subscribe(0, listPartitions(1))
	rpc.Repeat(c.process, 100*time.Millisecond, c.queryHead)
	return c
}

func (c *testConsumer) getMaxProofAge() time.Duration {
	return max(c.maxProofAge, c.cluster.GetElapsed()-c.provedAt)
}

func (c *testConsumer) handleMessage(message wire.Message) {
	t := c.cluster.t
	switch message := message.(type) {
	case *wire.HeadReply:
		query := c.queries[message.ID]
		if message.Head.LogID != testLogID || message.Head.Index < query.acknowledged {
			t.Fatalf("stale head %v from %v at %v, expected at least %d", message.Head, c.link.GetAddress(), c.cluster.GetElapsed(), query.acknowledged)
		}
		c.cluster.acknowledged = max(c.cluster.acknowledged, message.Head.Index)
		c.maxProofAge, c.provedAt, c.lastReply = c.getMaxProofAge(), max(c.provedAt, query.sentAt), message
		c.replyCount++
	case *wire.Records:
		if message.SubscriptionID == c.subscriptionID {
			c.checkRecords(message)
		}
	case *wire.Gap:
		if message.SubscriptionID == c.subscriptionID {
			c.gap = message
		}
	case *wire.PublishState:
		c.states = append(c.states, *message)
	case *wire.Placement:
		c.placements = append(c.placements, bytes.Clone(message.Map))
	}
}

func (c *testConsumer) checkRecords(message *wire.Records) {
	var expected []byte
	for index := c.through + 1; index <= message.Through; index++ {
		if slices.Contains(c.partitions, testPartitionCount.GetPartition(getTestSlot(index))) {
			expected = appendTestRecord(expected, index)
		}
	}
	if message.Through < c.through || c.gap != nil || !bytes.Equal(message.Records, expected) {
		c.cluster.t.Fatalf("records after %d through %d have %d bytes, expected %d (gap: %v)", c.through, message.Through, len(message.Records), len(expected), c.gap)
	}
	if message.Through > c.through {
		c.cluster.acknowledged = max(c.cluster.acknowledged, message.Through)
	}
	c.through, c.frameCount, c.maxFrameBytes = message.Through, c.frameCount+1, max(c.maxFrameBytes, len(message.Records))
}
