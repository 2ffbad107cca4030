package cache

import (
	"sync/atomic"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/lease"
	"example.com/lodestar/internal/cache/logconsumer"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// services is the process-wide state that every part of a node uses. It refers to none of them.
type services struct {
	env     rpc.Env
	options Options
	metrics *metrics
	shedder flow.Shedder
	log     logconsumer.Consumer
	lease   *lease.Lease

	// isStarted is set once the node has a head read after its start (I5), a map,
	// the lease of its name and its links. Until then, requests are postponed.
	isStarted bool
	isReady   atomic.Bool

	isTickScheduled atomic.Bool
	onTick          func(dueAt clock.Instant)
}

func (s *services) scheduleTick() {
	if !s.isTickScheduled.Load() {
		s.isTickScheduled.Store(true)
		dueAt := s.env.Now().Add(tickInterval)
		s.env.After(tickInterval, func() { s.onTick(dueAt) })
	}
}

// makeOffset returns index as an offset of the current log.
func (s *services) makeOffset(index keyspace.Index) keyspace.Offset {
	return keyspace.Offset{LogID: s.log.GetID(), Index: index}
}

func (s *services) hasFloorOfOtherLog(request *frontend.Request) bool {
	return request.Floor != keyspace.Offset{} && request.Floor.LogID != s.log.GetID()
}

func (s *services) getDeadline(request *frontend.Request) clock.Instant {
	deadline := request.ReceivedAt.Add(s.options.RequestTimeout - fill.ReplyMargin)
	if request.Deadline != 0 {
		return min(deadline, request.Deadline)
	}
	return deadline
}
