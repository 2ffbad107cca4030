package origin

import (
	"bytes"
	"slices"
	"strings"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// maxExternalGroupWrites keeps a group's first reply from waiting long for its last write.
	maxExternalGroupWrites = 256
	// maxReasonBytes bounds a database's message, which may quote the whole value.
	maxReasonBytes = 512
)

// externalGroup holds the writes of one ApplyWrites. Its slices are parallel.
type externalGroup struct {
	writes     []Write
	requesters []requester
	// outcomes is nil until the backend has supplied them. lastIndex is their highest index.
	outcomes  []Outcome
	lastIndex keyspace.Index
	byteCount int
	openedAt  clock.Instant
	isSealed  bool
}

// externalWriter sends writes to an ExternalBackend, one group at a time, and
// acknowledges each group when its records are sequenced.
type externalWriter struct {
	server  *Server
	backlog backlog
	// groups holds every unacknowledged write, oldest first.
	groups     []*externalGroup
	isApplying bool
}

func (w *externalWriter) handleWrite(conn rpc.Conn, request *wire.Write) {
	err := w.server.checkWrite(request)
	if err == nil && len(w.groups) > 0 {
		err = w.backlog.checkCapacity(w.server.env.Now().Sub(w.groups[0].openedAt))
	}
	if err != nil {
		w.server.refuseWrite(requester{conn: conn, id: request.ID}, err.Error())
		return
	}
	write := Write{Key: bytes.Clone(request.Key), IsDelete: request.IsDelete, Deadline: clock.Instant(request.Deadline), ReturnsState: request.ReturnsState}
	if !write.IsDelete {
		write.Value = bytes.Clone(request.Value)
	}
	open := w.getOpenGroup()
	open.writes, open.requesters = append(open.writes, write), append(open.requesters, requester{conn: conn, id: request.ID})
	open.byteCount += len(write.Key) + len(write.Value)
	w.backlog.addWrite(len(write.Key) + len(write.Value))
	if !w.isApplying {
		w.isApplying = true
		w.server.env.Defer(w.applyNextGroup)
	}
}

func (w *externalWriter) getOpenGroup() *externalGroup {
	if len(w.groups) > 0 {
		if last := w.groups[len(w.groups)-1]; !last.isSealed && len(last.writes) < maxExternalGroupWrites && last.byteCount < maxGroupBytes {
			return last
		}
	}
	w.groups = append(w.groups, &externalGroup{openedAt: w.server.env.Now()})
	return w.groups[len(w.groups)-1]
}

func (w *externalWriter) applyNextGroup() {
	index := slices.IndexFunc(w.groups, func(g *externalGroup) bool { return !g.isSealed })
	if w.isApplying = index >= 0; !w.isApplying {
		return
	}
	env, next := w.server.env, w.groups[index]
	if next.isSealed = true; env.Now().Sub(next.openedAt) > maxBacklogAge {
		// Their clients have given up, and sending them would delay the later writes.
		next.outcomes = slices.Repeat([]Outcome{{Status: wire.WriteRefused, Reason: errBacklogDelayed.Error()}}, len(next.writes))
		w.acknowledgeWrites()
		w.applyNextGroup()
		return
	}
	var await func() []Outcome
	var outcomes []Outcome
	env.Go(func() { await = w.server.external.ApplyWrites(next.writes) }, func() {
		w.applyNextGroup()
		env.Go(func() { outcomes = await() }, func() {
			next.outcomes = outcomes
			for _, outcome := range outcomes {
				next.lastIndex = max(next.lastIndex, outcome.Index)
			}
			w.acknowledgeWrites()
		})
	})
}

func (w *externalWriter) acknowledgeWrites() {
	s := w.server
	w.groups = slices.DeleteFunc(w.groups, func(g *externalGroup) bool {
		if g.outcomes == nil || g.lastIndex > s.publisher.sequenced {
			return false
		}
		for index, client := range g.requesters {
			w.sendOutcome(client, &g.outcomes[index])
		}
		w.backlog.removeWrites(len(g.writes), g.byteCount)
		return true
	})
}

func (w *externalWriter) sendOutcome(client requester, outcome *Outcome) {
	s := w.server
	if len(outcome.Reason) > maxReasonBytes {
		outcome.Reason = strings.ToValidUTF8(outcome.Reason[:maxReasonBytes], "") + "..."
	}
	switch outcome.Status {
	case wire.WriteRefused:
		s.refuseWrite(client, outcome.Reason)
		return
	case wire.WriteSequenced:
		s.metrics.sequencedWrites.Inc()
	}
	client.conn.Send(&wire.WriteReply{
		ID: client.id, Status: outcome.Status, Reason: outcome.Reason, Version: outcome.Version, Existed: outcome.Existed,
		WrittenAt:      keyspace.Offset{LogID: s.publisher.logID, Index: outcome.Index},
		IsInvalidation: s.options.IsInvalidationOnly, IsRewritten: outcome.IsRewritten,
		RewrittenKind: outcome.RewrittenKind, RewrittenValue: outcome.RewrittenValue,
	})
}

func (w *externalWriter) handleTick() {
	w.backlog.handleTick()
	w.server.metrics.backlogWrites.Set(float64(w.backlog.writeCount))
}

func (w *externalWriter) hasPendingWrites() bool { return len(w.groups) > 0 }

func (w *externalWriter) requestRecord(onPublish func()) { w.server.external.RequestNoOp(onPublish) }
