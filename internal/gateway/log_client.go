package gateway

import (
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/placement/follower"
)

// heartbeatInterval also bounds the time in which a gateway notices that the log was replaced.
const heartbeatInterval = 500 * time.Millisecond

// logClient reads placement maps from every log replica of one shard, and the head from which
// the history starts. Its methods run in turns of env.
type logClient struct {
	options *Options
	history *history
	shard   keyspace.Shard
	links   []*rpc.Link
	logID   keyspace.LogID
	// Queries up to adoptedQueryID were sent before logID was adopted.
	lastQueryID, adoptedQueryID uint64
	isStopping                  bool
	isLeaving                   bool
	maps                        follower.Sequence
	latestMap                   atomic.Pointer[placement.Map]
}

func newLogClient(env rpc.Env, options *Options, h *history, shardIndex int) *logClient {
	c := &logClient{options: options, history: h, shard: h.shardCount.GetShard(shardIndex)}
	for _, address := range options.Shards[shardIndex].Logs {
		c.links = append(c.links, rpc.NewLink(env, address, rpc.LinkCallbacks{OnConnect: c.sendHeartbeats, OnMessage: c.handleMessage}))
	}
	rpc.Repeat(env, heartbeatInterval, c.sendHeartbeats)
	return c
}

func (c *logClient) sendHeartbeats() {
	c.lastQueryID++
	for _, link := range c.links {
		link.Send(&wire.GatewayHeartbeat{Member: c.options.Member, IsStopping: c.isStopping, IsLeaving: c.isLeaving})
		link.Send(&wire.HeadQuery{ID: c.lastQueryID})
	}
}

func (c *logClient) handleMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.HeadReply:
		c.handleHead(message)
	case *wire.Placement:
		if next, err := c.maps.DecodeNewer(c.shard, message); err != nil {
			c.options.Logger.Error("cannot use a placement map", "error", err)
		} else if next != nil {
			c.latestMap.Store(next)
			c.options.runFirstTurn(func(now clock.Instant) { c.options.Router.SetPlacement(now, next) })
		}
	}
}

func (c *logClient) handleHead(reply *wire.HeadReply) {
	// A wrong config file can name another shard's log, whose head is no floor for this shard's keys.
	if reply.Head.LogID.GetShard() != c.shard {
		return
	}
	// Log IDs have no order, so only a query that followed the adoption can show a later log.
	if reply.Head.LogID == c.logID || reply.ID <= c.adoptedQueryID {
		return
	}
	c.logID, c.adoptedQueryID = reply.Head.LogID, c.lastQueryID
	c.history.adoptHead(reply.Head)
}
