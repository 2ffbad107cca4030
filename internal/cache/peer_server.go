package cache

import (
	"bytes"
	"sync"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// peerServer answers the fetches of other cache nodes.
type peerServer struct {
	*services
	partitions *partitionSet
	fills      *fill.Manager
	responder  *responder
	reads      *readHandler
	// readers holds *peerReader.
	readers       sync.Pool
	parkedLookups flow.DeadlineQueue[parkedLookup]
}

// parkedLookup waits for the log to reach the index that its sender requires.
type parkedLookup struct {
	fill.Waiter
	key []byte
}

func (s *peerServer) handleFetch(conn rpc.Conn, message *wire.Fetch) {
	s.metrics.peerFetches.Inc()
	s.scheduleTick()
	now := s.env.Now()
	w := fill.Waiter{
		ReceivedAt: now, Deadline: now.Add(min(message.Timeout, s.options.RequestTimeout) - fill.ReplyMargin),
		Required: message.Required.Index, IsLowPriority: message.IsLowPriority, MinValidAt: s.env.GetStepDetector().GetSteppedAt(),
		Conn: conn, FetchID: message.ID, ReadCount: max(message.WaiterCount, 1),
	}
	switch {
	case !s.isStarted || message.Required.LogID != s.log.GetID() || !s.options.Shard.ContainsKey(message.Key):
		s.responder.sendFetchReply(&w, &wire.FetchReply{Status: wire.FetchMiss}, nil)
	case message.Mode == wire.FetchForward:
		if !s.reads.answerFromMemory(&w, message.Key, 0) {
			s.fills.Join(&w, message.Key)
		}
	default:
		w.Deadline = now
		if s.parkedLookups.GetCount() < s.options.Memory.MaxFillCount {
			w.Deadline = now.Add(fill.LogWaitDuration)
		}
		if !s.answerLookup(&w, message.Key) {
			s.parkedLookups.Push(parkedLookup{Waiter: w, key: bytes.Clone(message.Key)}, w.Deadline)
		}
	}
}

// answerLookup answers from the store, never by a fill. It reports false if the
// lookup should wait for the log. Another region's reads get only spare capacity (I9).
func (s *peerServer) answerLookup(w *fill.Waiter, key []byte) bool {
	status, o := s.classifyLookup(w, key)
	switch {
	case status == 0:
		return false
	case status == wire.FetchHit && s.shedder.HasSpareCapacity(s.env.Now()):
		s.responder.sendFetchReply(w, &wire.FetchReply{Status: status}, &o)
	case status == wire.FetchHit, o.Kind != 0 && s.shedder.GetLoad(s.env.Now()) != flow.LoadNormal:
		s.responder.sendFetchReply(w, &wire.FetchReply{Status: wire.FetchBusy, RefusalCode: uint8(frontend.RefusalOverloaded)}, nil)
	case status == wire.FetchBusy:
		s.responder.sendFetchReply(w, &wire.FetchReply{Status: status, Version: o.Version, Evidence: wire.Evidence{LogID: s.log.GetID()}}, nil)
	default:
		s.responder.sendFetchReply(w, &wire.FetchReply{Status: status}, nil)
	}
	return true
}

// classifyLookup returns the answer to a lookup, or 0 if it should wait for the log.
func (s *peerServer) classifyLookup(w *fill.Waiter, key []byte) (wire.FetchStatus, fill.Observation) {
	p := s.partitions.locateKey(key)
	o, isResident := s.partitions.ObserveLocal(p, keyspace.HashKey(key), key)
	switch {
	case isResident && w.CanAccept(&o):
		return wire.FetchHit, o
	case !s.log.HasRecentHead():
		// A node that is cut off from the log counts as unreachable.
		return wire.FetchMiss, o
	case p.IsRestoring():
		return wire.FetchRestoring, o
	case !isResident && p.IsWarm && freshness.IsFresh(p.GetKeyProof(key), w.ReceivedAt):
		if s.fills.IsRefilling(p.ID) {
			return wire.FetchRefillMiss, o
		}
		return wire.FetchWarmMiss, o
	case !isResident || p.IsFamilyLagging(key, w.ReceivedAt):
		return wire.FetchMiss, o
	case freshness.IsFresh(o.ValidAt, w.ReceivedAt) && s.env.Now() < w.Deadline:
		return 0, o
	default:
		return wire.FetchBusy, o
	}
}

// retryParkedLookups answers, in their order, the lookups whose index the log has reached.
func (s *peerServer) retryParkedLookups() {
	s.parkedLookups.TakeWhile(func(lookup parkedLookup) bool { return lookup.Required <= s.log.GetThrough() }, s.continueLookup)
}

// continueLookup answers a lookup that may wait no longer.
func (s *peerServer) continueLookup(lookup parkedLookup) {
	lookup.Deadline = s.env.Now()
	s.answerLookup(&lookup.Waiter, lookup.key)
}
