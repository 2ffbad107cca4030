package cache

import (
	"bytes"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// peerServer is the state of the requests that other cache nodes send.
type peerServer struct {
	fetchCount prometheus.Counter
	// readers holds *peerReader.
	readers       sync.Pool
	parkedLookups flow.DeadlineQueue[parkedLookup]
	// Chunks have their own limit, so that they cannot displace the replies to fetches.
	backlog, chunkBacklog replyBacklog
	// reply is the encoding source. As a field, it is not allocated per message.
	reply wire.FetchReply
}

// parkedLookup waits for the log to reach the index that its sender requires.
type parkedLookup struct {
	fill.Waiter
	key []byte
}

// HandleMessage implements rpc.Handler.
func (n *Node) HandleMessage(conn rpc.Conn, message wire.Message) {
	switch message := message.(type) {
	case *wire.Fetch:
		n.server.fetchCount.Inc()
		n.scheduleTick()
		n.handleFetch(conn, message)
	case *wire.NameQuery:
		n.lease.HandleQuery(conn, message)
	case *wire.NameRevocation:
		n.lease.HandleRevocation(message)
	case *wire.TransferRequest:
		n.donor.HandleRequest(conn, message)
		n.scheduleTick()
	default:
		n.options.Logger.Warn("closed a connection that sent a message for another role", "message_type", message.Type())
		conn.Close()
	}
}

// HandleClose implements rpc.Handler. The requests of conn end by themselves.
func (n *Node) HandleClose(conn rpc.Conn, _ error) {
	n.server.backlog.removeConn(conn)
	n.server.chunkBacklog.removeConn(conn)
}

func (n *Node) handleFetch(conn rpc.Conn, message *wire.Fetch) {
	now := n.env.Now()
	w := fill.Waiter{
		ReceivedAt: now, Deadline: now.Add(min(message.Timeout, n.options.RequestTimeout) - fill.ReplyMargin),
		Required: message.Required.Index, IsLowPriority: message.IsLowPriority, MinValidAt: n.env.GetStepDetector().GetSteppedAt(),
		Conn: conn, FetchID: message.ID, ReadCount: max(message.WaiterCount, 1),
	}
	switch {
	case !n.isStarted || message.Required.LogID != n.log.GetID() || !n.options.Shard.ContainsKey(message.Key):
		n.sendFetchReply(&w, &wire.FetchReply{Status: wire.FetchMiss}, nil)
	case message.Mode == wire.FetchForward:
		if !n.answerFromMemory(&w, message.Key, 0) {
			n.fills.Join(&w, message.Key)
		}
	default:
		w.Deadline = now
		if n.server.parkedLookups.GetCount() < n.options.Memory.MaxFillCount {
			w.Deadline = now.Add(fill.LogWaitDuration)
		}
		if !n.answerLookup(&w, message.Key) {
			n.server.parkedLookups.Push(parkedLookup{Waiter: w, key: bytes.Clone(message.Key)}, w.Deadline)
		}
	}
}

// answerLookup answers from the store, never by a fill. It reports false if the
// lookup should wait for the log. Another region's reads get only spare capacity (I9).
func (n *Node) answerLookup(w *fill.Waiter, key []byte) bool {
	status, o := n.classifyLookup(w, key)
	switch {
	case status == 0:
		return false
	case status == wire.FetchHit && n.shedder.HasSpareCapacity(n.env.Now()):
		n.sendFetchReply(w, &wire.FetchReply{Status: status}, &o)
	case status == wire.FetchHit, o.Kind != 0 && n.shedder.GetLoad(n.env.Now()) != flow.LoadNormal:
		n.sendFetchReply(w, &wire.FetchReply{Status: wire.FetchBusy, RefusalCode: uint8(frontend.RefusalOverloaded)}, nil)
	default:
		n.sendFetchReply(w, &wire.FetchReply{Status: status}, nil)
	}
	return true
}

// classifyLookup returns the answer to a lookup, or 0 if it should wait for the log.
func (n *Node) classifyLookup(w *fill.Waiter, key []byte) (wire.FetchStatus, fill.Observation) {
	p := n.locateKey(key)
	o, isResident := n.observeLocal(p, keyspace.HashKey(key), key)
	switch {
	case isResident && w.CanAccept(&o):
		return wire.FetchHit, o
	case !n.log.HasRecentHead():
		// A node that is cut off from the log counts as unreachable.
		return wire.FetchMiss, o
	case p.IsRestoring():
		return wire.FetchRestoring, o
	case !isResident && p.IsWarm && freshness.IsFresh(p.GetKeyProof(key), w.ReceivedAt):
		if n.fills.IsRefilling(p.ID) {
			return wire.FetchRefillMiss, o
		}
		return wire.FetchWarmMiss, o
	case !isResident || p.IsFamilyLagging(key, w.ReceivedAt):
		return wire.FetchMiss, o
	case freshness.IsFresh(o.ValidAt, w.ReceivedAt) && n.env.Now() < w.Deadline:
		return 0, o
	default:
		return wire.FetchBusy, o
	}
}

// retryParkedLookups answers, in their order, the lookups whose index the log has reached.
func (n *Node) retryParkedLookups() {
	n.server.parkedLookups.TakeWhile(func(lookup parkedLookup) bool { return lookup.Required <= n.log.GetThrough() }, n.continueLookup)
}

// continueLookup answers a lookup that may wait no longer.
func (n *Node) continueLookup(lookup parkedLookup) {
	lookup.Deadline = n.env.Now()
	n.answerLookup(&lookup.Waiter, lookup.key)
}
