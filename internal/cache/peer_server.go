package cache

import (
	"bytes"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// peerServer is the state of the requests that other cache nodes send.
type peerServer struct {
	parkedLookups []parkedLookup
	// reply is the encoding source. As a field, it is not allocated per message.
	reply wire.FetchReply
}

// parkedLookup waits for the log to reach the index that its sender requires.
type parkedLookup struct {
	waiter
	key []byte
}

// HandleMessage implements rpc.Handler.
func (n *Node) HandleMessage(conn rpc.Conn, message wire.Message) {
	switch message := message.(type) {
	case *wire.Fetch:
		n.pacing.peerFetchCount++
		n.handleFetch(conn, message)
	case *wire.TransferRequest:
		n.handleTransferRequest(conn, message)
	default:
		n.options.Logger.Warn("closed a connection that sent a message for another role", "message_type", message.Type())
		conn.Close()
	}
}

// HandleClose implements rpc.Handler. The requests of conn end by themselves.
func (*Node) HandleClose(rpc.Conn, error) {}

func (n *Node) handleFetch(conn rpc.Conn, message *wire.Fetch) {
	now := n.env.Now()
	w := waiter{
		receivedAt: now, deadline: now.Add(min(message.Timeout, n.options.RequestTimeout) - replyMargin),
		required: message.Required.Index, isLowPriority: message.IsLowPriority,
		conn: conn, fetchID: message.ID, readCount: max(message.WaiterCount, 1),
	}
	switch {
	case !n.isStarted || message.Required.LogID != n.log.id:
		n.sendFetchReply(&w, &wire.FetchReply{Status: wire.FetchMiss}, nil)
	case message.Mode == wire.FetchForward:
		if !n.answerFromMemory(&w, message.Key, 0) {
			n.joinFill(&w, message.Key)
		}
	default:
		w.deadline = now
		if len(n.server.parkedLookups) < n.options.Memory.MaxFillCount {
			w.deadline = now.Add(logWaitDuration)
		}
		if !n.answerLookup(&w, message.Key) {
			n.server.parkedLookups = append(n.server.parkedLookups, parkedLookup{waiter: w, key: bytes.Clone(message.Key)})
			n.scheduleTick()
		}
	}
}

// answerLookup answers from the store, never by a fill. It reports false if the
// lookup should wait for the log.
func (n *Node) answerLookup(w *waiter, key []byte) bool {
	switch status, o := n.judgeLookup(w, key); status {
	case 0:
		return false
	case wire.FetchHit:
		n.sendFetchReply(w, &wire.FetchReply{Status: status}, &o)
	default:
		n.sendFetchReply(w, &wire.FetchReply{Status: status}, nil)
	}
	return true
}

// judgeLookup returns the answer to a lookup, or 0 if it should wait for the log.
func (n *Node) judgeLookup(w *waiter, key []byte) (wire.FetchStatus, observation) {
	p := n.locateKey(key)
	o, isResident := n.observeLocal(p, keyspace.HashKey(key), key)
	switch {
	case isResident && w.canAccept(&o):
		return wire.FetchHit, o
	case !n.hasRecentHead():
		// A node that is cut off from the log is as good as unreachable.
		return wire.FetchMiss, o
	case p.isRestoring():
		return wire.FetchRestoring, o
	case !isResident && p.isWarm && freshness.IsFresh(p.getProof(), w.receivedAt):
		if n.isRefilling(p) {
			return wire.FetchRefillMiss, o
		}
		return wire.FetchWarmMiss, o
	case !isResident:
		return wire.FetchMiss, o
	case freshness.IsFresh(o.validAt, w.receivedAt) && n.env.Now() < w.deadline:
		return 0, o
	default:
		return wire.FetchBusy, o
	}
}

func (n *Node) retryParkedLookups() {
	n.server.parkedLookups = removeIf(n.server.parkedLookups, func(lookup *parkedLookup) bool {
		return n.answerLookup(&lookup.waiter, lookup.key)
	})
}
