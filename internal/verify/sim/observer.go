package sim

import (
	"time"

	"github.com/klauspost/compress/s2"

	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/history"
)

// cacheNode is a running cache node.
type cacheNode struct {
	*cache.Node
	*server
	observer
}

// observer infers from a cache node's messages which records it has applied. A
// record of the current subscription is applied on delivery, with two exceptions:
//   - A plain invalidation whose key is being fetched may be held, as holdDuration describes.
//   - A record that was committed before its partition was subscribed may be skipped.
type observer struct {
	subscription wire.Subscribe
	// subscribedAt holds, for each subscribed partition, an index that was at or
	// past the log's head when the partition entered the subscription.
	subscribedAt map[keyspace.Partition]keyspace.Index
	fetches      map[uint64]observedFetch
	// fetchEndCounts counts, for each key, the fetches that were answered or abandoned.
	fetchEndCounts map[history.Key]int
}

type observedFetch struct {
	conn   *observedConn
	key    history.Key
	sentAt time.Duration
}

// appliedRecord is a record that a node has applied.
type appliedRecord struct {
	version     keyspace.Version
	deliveredAt time.Duration
}

// observedEnv is the Env of a cache node.
type observedEnv struct {
	rpc.Env
	node *cacheNode
}

// Now is also a point within a turn at which the concurrent hit path may run.
func (e observedEnv) Now() clock.Instant {
	if n := e.node; n.InterleaveShare > 0 && n.reader != nil && drawBool(n.random, n.InterleaveShare) {
		n.probeHitPath(n.keys.chooseHotKey())
	}
	return e.Env.Now()
}

func (e observedEnv) Dial(address rpc.Address, handler rpc.Handler) rpc.Conn {
	c := &observedConn{node: e.node, handler: handler}
	c.Conn = e.Env.Dial(address, c)
	return c
}

// observedConn is a connection that a cache node has dialed, and its handler.
type observedConn struct {
	rpc.Conn
	handler rpc.Handler
	node    *cacheNode
}

func (c *observedConn) Send(message wire.Message) {
	n := c.node
	switch message := message.(type) {
	case *wire.Subscribe:
		n.observeSubscribe(message)
	case *wire.Fetch:
		n.fetches[message.ID] = observedFetch{conn: c, key: parseKey(message.Key), sentAt: n.world.GetElapsed()}
		n.fills.addReference(n.fetches[message.ID].key)
	}
	c.Conn.Send(message)
}

func (c *observedConn) Close() {
	for id, fetch := range c.node.fetches {
		if fetch.conn == c {
			c.node.endFetch(id)
		}
	}
	c.Conn.Close()
}

func (c *observedConn) HandleClose(_ rpc.Conn, cause error) { c.handler.HandleClose(c, cause) }

func (c *observedConn) HandleMessage(_ rpc.Conn, message wire.Message) {
	n := c.node
	switch message := message.(type) {
	case *wire.FetchReply:
		n.observeFetchReply(message)
	case *wire.TransferChunk:
		n.observeChunk(message)
	case *wire.ScanChunk:
		n.observeScanChunk(message)
	case *wire.Records:
		message.Records = n.withholdDeletes(message.Records)
		if message.SubscriptionID == n.subscription.ID {
			// Answers that the node gives while it applies the records may precede any of them.
			defer visitRecords(message.Records, n.observeRecord)
		}
	}
	c.handler.HandleMessage(c, message)
}

func (n *cacheNode) endFetch(id uint64) observedFetch {
	fetch := n.fetches[id]
	delete(n.fetches, id)
	n.fetchEndCounts[fetch.key]++
	n.fills.removeReference(fetch.key)
	return fetch
}

func (n *cacheNode) observeFetchReply(reply *wire.FetchReply) {
	fetch := n.endFetch(reply.ID)
	n.count([...]string{
		wire.FetchHit: "fetch: hit", wire.FetchMiss: "fetch: miss", wire.FetchBusy: "fetch: busy", wire.FetchRefused: "fetch: refused",
		wire.FetchWarmMiss: "fetch: miss", wire.FetchRefillMiss: "fetch: miss", wire.FetchRestoring: "fetch: restoring", wire.FetchDeclined: "fetch: declined",
	}[reply.Status])
	if reply.Kind != 0 {
		n.checkEvidence(fetch.key, reply.Version, &reply.Evidence, fetch.sentAt)
	}
}

func (n *cacheNode) observeChunk(chunk *wire.TransferChunk) {
	n.count([...]string{
		wire.TransferOK: "chunk: sent", wire.TransferBusy: "chunk: donor busy", wire.TransferCold: "chunk: donor cold",
	}[chunk.Status])
	if len(chunk.Filter) > 0 {
		n.count("chunk: with an existence filter")
	}
	data := chunk.Entries
	var err error
	if chunk.IsCompressed {
		data, err = s2.Decode(nil, data)
		requireNoError(err)
	}
	n.checkEntries(data, &chunk.Evidence)
}

// checkEntries judges a sequence that wire.AppendEntry built.
func (n *cacheNode) checkEntries(data []byte, evidence *wire.Evidence) {
	for len(data) > 0 {
		var entry keyspace.Entry
		var err error
		data, _, err = wire.ParseRankedEntry(data, &entry)
		requireNoError(err)
		n.checkEvidence(parseKey(entry.Key), entry.Version, evidence, 0)
	}
}

func (n *cacheNode) observeSubscribe(request *wire.Subscribe) {
	if request.ID == 0 {
		return // it ends the subscription at the previous replica
	}
	// A subscription that was not sent may have omitted any partition.
	isContinuous := request.ID == n.subscription.ID+1 && request.After.LogID == n.subscription.After.LogID
	subscribedAt := make(map[keyspace.Partition]keyspace.Index, len(request.Partitions))
	for _, partition := range request.Partitions {
		index, wasSubscribed := n.subscribedAt[partition]
		if !wasSubscribed || !isContinuous {
			index = n.recorder.logs[n.process.machine.shard.GetIndex()].published
		}
		subscribedAt[partition] = index
	}
	n.subscription, n.subscribedAt = wire.Subscribe{ID: request.ID, After: request.After}, subscribedAt
}

func (n *cacheNode) observeRecord(record *keyspace.Record) {
	if origin.IsNoOp(record) {
		return
	}
	if record.Kind == keyspace.KindDiscarded {
		n.observeDiscard(record)
		return
	}
	key := parseKey(record.Key)
	fill := n.fills[key]
	if fill != nil && record.Kind == keyspace.KindInvalidated {
		fill.invalidationCount++
	}
	switch applied := (appliedRecord{version: record.Version, deliveredAt: n.world.GetElapsed()}); {
	case record.Index <= n.subscribedAt[n.Partitions.GetPartition(record.Slot)]:
		n.count("record: replayed")
	case record.Kind == keyspace.KindInvalidated && n.isFetching(key):
		n.count("record: plain invalidation during a fetch of its key")
		n.applyAfterHold(key, applied, fill)
	default:
		n.markApplied(key, applied)
	}
	if drawBool(n.random, 0.3) {
		n.probeHitPath(key)
	}
}

func (n *cacheNode) isFetching(key history.Key) bool {
	for _, fetch := range n.fetches {
		if fetch.key == key {
			return true
		}
	}
	return false
}

func (n *cacheNode) markApplied(key history.Key, record appliedRecord) {
	if invalidations := n.process.machine.invalidations; record.version > invalidations[key].version {
		invalidations[key] = record
	}
}
