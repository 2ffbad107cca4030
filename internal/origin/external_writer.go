package origin

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// MinTakenWrites keeps a group's first reply from waiting long for its last write, if each needs its own transaction.
	MinTakenWrites = 256
	// maxExternalGroupWrites does so for the writes that share theirs.
	maxExternalGroupWrites = 8192
	// maxReasonBytes bounds a database's message, which may quote the whole value.
	maxReasonBytes = 512
	// A write may wait maxBacklogAge for its turn, which absorbs a burst or a stall. Once the waits have exceeded maxOverloadWait
	// for maxOverloadWait, that is the limit. Otherwise each write would start as it expires, and end as unknown (I9).
	maxOverloadWait = maxBacklogAge / 2
)

var errWriterOverloaded = errors.New("writes arrive faster than the database applies them")

// externalGroup holds the writes of one ApplyWrites. Its slices are parallel.
type externalGroup struct {
	writes     []Write
	requesters []requester
	arrivals   []clock.Instant
	// outcomes is nil until the backend has supplied them. lastIndex is their highest index.
	outcomes  []Outcome
	lastIndex keyspace.Index
	byteCount int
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
	// takenCount is the size of the last group, so that a backend which postpones writes is not offered thousands each time.
	takenCount int
	// delayedSince is when the waits for a turn began to exceed maxOverloadWait, or 0.
	delayedSince clock.Instant
}

func (w *externalWriter) handleWrite(conn rpc.Conn, request *wire.Write) {
	if err := w.server.checkWrite(request); err != nil {
		w.server.refuseWrite(requester{conn: conn, id: request.ID}, err.Error())
		return
	}
	w.queueWrite(conn, request)
}

func (w *externalWriter) queueWrite(conn rpc.Conn, request *wire.Write) {
	if len(w.groups) > 0 {
		if err := w.backlog.checkCapacity(w.server.env.Now().Sub(w.groups[0].arrivals[0])); err != nil {
			w.server.refuseWrite(requester{conn: conn, id: request.ID}, err.Error())
			return
		}
	}
	write := Write{
		Key: bytes.Clone(request.Key), IsDelete: request.IsDelete, Condition: request.Condition, Deadline: clock.Instant(request.Deadline), ReturnsState: request.ReturnsState,
	}
	if !write.IsDelete {
		write.Value = bytes.Clone(request.Value)
	}
	open := w.getOpenGroup()
	open.writes, open.requesters = append(open.writes, write), append(open.requesters, requester{conn: conn, id: request.ID})
	open.arrivals = append(open.arrivals, w.server.env.Now())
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
	w.groups = append(w.groups, new(externalGroup))
	return w.groups[len(w.groups)-1]
}

func (w *externalWriter) applyNextGroup() {
	w.refuseDelayedWrites()
	env, next := w.server.env, w.findUnsealedGroup()
	if w.isApplying = next != nil; !w.isApplying {
		return
	}
	next.isSealed = true
	w.splitGroup(next, max(4*w.takenCount, 4*MinTakenWrites))
	var await func() []Outcome
	var outcomes []Outcome
	env.Go(func() { await = w.server.external.ApplyWrites(next.writes) }, func() {
		if count := slices.IndexFunc(next.writes, func(write Write) bool { return write.IsPostponed }); count >= 0 {
			w.splitGroup(next, count)
		}
		w.takenCount = len(next.writes)
		w.applyNextGroup()
		env.Go(func() { outcomes = await() }, func() {
			next.outcomes = outcomes
			for _, outcome := range outcomes {
				next.lastIndex = max(next.lastIndex, outcome.Index, outcome.AwaitedIndex)
			}
			w.acknowledgeWrites()
		})
	})
}

func (w *externalWriter) findUnsealedGroup() *externalGroup {
	if index := slices.IndexFunc(w.groups, func(g *externalGroup) bool { return !g.isSealed }); index >= 0 {
		return w.groups[index]
	}
	return nil
}

// refuseDelayedWrites refuses the unsent writes that have waited too long, because sending them would delay the later ones.
func (w *externalWriter) refuseDelayedWrites() {
	now, next := w.server.env.Now(), w.findUnsealedGroup()
	if next == nil || now.Sub(next.arrivals[0]) <= maxOverloadWait {
		w.delayedSince = 0
		return
	}
	maxWait, cause := maxBacklogAge, errBacklogDelayed
	if w.delayedSince = cmp.Or(w.delayedSince, now); now.Sub(w.delayedSince) >= maxOverloadWait {
		maxWait, cause = maxOverloadWait, errWriterOverloaded
	}
	for ; next != nil && now.Sub(next.arrivals[0]) > maxWait; next = w.findUnsealedGroup() {
		count, _ := slices.BinarySearch(next.arrivals, now.Add(-maxWait))
		w.splitGroup(next, count)
		next.isSealed, next.outcomes = true, slices.Repeat([]Outcome{{Status: wire.WriteRefused, Reason: cause.Error()}}, count)
	}
	w.acknowledgeWrites()
}

// splitGroup moves the writes of g that follow the first count to a new group behind it.
func (w *externalWriter) splitGroup(g *externalGroup, count int) {
	if count >= len(g.writes) {
		return
	}
	rest := &externalGroup{writes: g.writes[count:], requesters: g.requesters[count:], arrivals: g.arrivals[count:]}
	for index := range rest.writes {
		write := &rest.writes[index]
		write.IsPostponed, rest.byteCount = false, rest.byteCount+len(write.Key)+len(write.Value)
	}
	g.writes, g.requesters, g.arrivals, g.byteCount = g.writes[:count], g.requesters[:count], g.arrivals[:count], g.byteCount-rest.byteCount
	w.groups = slices.Insert(w.groups, slices.Index(w.groups, g)+1, rest)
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
	case wire.WriteUnmet:
		s.metrics.unmetWrites.Inc()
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
