package gateway

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

// heartbeatInterval also bounds the time in which a gateway notices that the log was replaced.
const heartbeatInterval = 500 * time.Millisecond

// logClient reads placement maps from every log replica, and the head from which
// the history starts. Its methods run in turns of env.
type logClient struct {
	options *Options
	history *history
	links   []*rpc.Link
	logID   keyspace.LogID
	// Queries up to adoptedQueryID were sent before logID was adopted.
	lastQueryID, adoptedQueryID uint64
	isStopping                  bool
	// mapLogID and mapEpoch identify the map in use.
	mapLogID keyspace.LogID
	mapEpoch uint64
}

func newLogClient(env rpc.Env, options *Options, h *history) *logClient {
	c := &logClient{options: options, history: h}
	for _, address := range options.Logs {
		c.links = append(c.links, rpc.NewLink(env, address, rpc.LinkCallbacks{OnConnect: c.sendHeartbeats, OnMessage: c.handleMessage}))
	}
	rpc.Repeat(env, heartbeatInterval, c.sendHeartbeats)
	return c
}

func (c *logClient) sendHeartbeats() {
	c.lastQueryID++
	for _, link := range c.links {
		link.Send(&wire.GatewayHeartbeat{Member: c.options.Member, IsStopping: c.isStopping})
		link.Send(&wire.HeadQuery{ID: c.lastQueryID})
	}
}

func (c *logClient) handleMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.HeadReply:
		c.handleHead(message)
	case *wire.Placement:
		next := new(placement.Map)
		if err := wire.Decode(message.Map, next); err != nil {
			c.options.Logger.Error("cannot decode a placement map", "error", err)
			return
		}
		if message.LogID == c.mapLogID && next.Epoch <= c.mapEpoch {
			return
		}
		c.mapLogID, c.mapEpoch = message.LogID, next.Epoch
		c.options.RunRouterTurn(func(now clock.Instant) { c.options.Router.SetPlacement(now, next) })
	}
}

func (c *logClient) handleHead(reply *wire.HeadReply) {
	// Log IDs have no order, so only a query that followed the adoption can show a later log.
	if reply.Head.LogID == c.logID || reply.ID <= c.adoptedQueryID {
		return
	}
	c.logID, c.adoptedQueryID = reply.Head.LogID, c.lastQueryID
	c.options.RunRouterTurn(func(clock.Instant) { c.history.adoptLog(reply.Head) })
}
