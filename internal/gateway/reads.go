package gateway

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/router"
)

const (
	fillSlotCount = 1 << 15
	// maxKeptWaiters bounds the waiter list that a free fill keeps.
	maxKeptWaiters = 8
	// One wait in waitSampleSpacing is observed. It is prime, so that it selects no position in a page.
	waitSampleSpacing = 17
)

// reader answers the reads that the hit path could not. Its methods run in its dispatcher's turns.
type reader struct {
	dispatcher Dispatcher
	history    *history
	outcomes   *outcomes
	steps      *clock.StepDetector
	// maxStaleByFamily is nil in a sidecar.
	maxStaleByFamily map[string]time.Duration
	// heads is nil in a gateway, which reads heads from the log.
	heads *headTracker
	// joinable is direct-mapped. A fill that is displaced continues, without further waiters.
	joinable [fillSlotCount]*fill
	free     []*fill
	// maxFreeCount keeps the free fills of all readers within MemoryPlan.MaxPendingCount.
	maxFreeCount int
	// unsent holds the operations of the fills that have started since the last submitPage.
	unsent  []*router.Operation
	waiters waiterCounter

	endedWaitCount uint
}

// fill is one read of a node, on behalf of any number of clients' reads.
type fill struct {
	router.Operation
	reader *reader
	id     keyID
	isHot  bool
	// isHeadRead is true for a sidecar's strict read without a floor. priorLogID is then the history's at its start.
	isHeadRead bool
	priorLogID keyspace.LogID
	waiters    []*frontend.Request
	// The first waiter and a short key are in the fill's own cache lines.
	inlineWaiters [1]*frontend.Request
	inlineKey     [32]byte
}

// canServe reports whether the fill asks for all that a plain read needs.
func (f *fill) canServe(request *frontend.Request, floor keyspace.Offset) bool {
	return f.Floor == floor && (f.AllowsStale || !request.AllowsStale) && bytes.Equal(f.Key, request.Key)
}

func (r *reader) startRead(now clock.Instant, id keyID, request *frontend.Request) {
	floor := r.history.getFloor(id)
	if r.heads != nil && !hasHead(floor) {
		r.startHeadRead(now, id, request)
		return
	}
	if floor.LogID == 0 {
		r.outcomes.refuse(request, frontend.RefusalStarting, reasonStarting)
		return
	}
	if request.Floor.LogID != 0 && request.Floor.LogID != floor.LogID {
		r.outcomes.refuse(request, frontend.RefusalLogReplaced, reasonLogReplaced)
		return
	}
	floor.Index = max(floor.Index, request.Floor.Index)
	if !request.IsStrict && r.answerFromCopy(id, floor, request) {
		return
	}
	if now >= r.outcomes.getDeadline(request) {
		r.outcomes.refuse(request, frontend.RefusalTimeout, reasonTimeout)
		return
	}
	if r.waiters.exceedsReserve(id.shardIndex) {
		r.outcomes.refuse(request, frontend.RefusalOverloaded, reasonShardQueue)
		return
	}
	joined := r.joinable[id.hash%fillSlotCount]
	if joined == nil || !isMergeable(request) || !joined.canServe(request, floor) || r.outcomes.getDeadline(request) < joined.Deadline.Add(-deadlineSlack) {
		joined = r.startFill(id, floor, request)
	}
	joined.isHot = r.history.copies.CountMiss(now, id.hash) || joined.isHot
	joined.waiters = append(joined.waiters, request)
	r.waiters.add(id.shardIndex, 1)
}

func isMergeable(request *frontend.Request) bool { return !request.IsStrict && request.MinVersion == 0 }

// answerFromCopy reports whether a copy has answered request. It starts the copy's refresh if that is due.
func (r *reader) answerFromCopy(id keyID, floor keyspace.Offset, request *frontend.Request) bool {
	held := r.history.copies.Get(id.hash, request.Key)
	if held == nil || !held.CanAnswer(request.ReceivedAt, r.steps.GetSteppedAt()) || held.Version < request.MinVersion || !held.Evidence.MeetsFloor(request.Floor) {
		return false
	}
	if held.ClaimRefresh(request.ReceivedAt) {
		r.startFill(id, floor, request).isHot = true
	}
	var result frontend.Result
	held.SetResult(request.ReceivedAt, &result)
	r.outcomes.complete(request, &result)
	return true
}

func (r *reader) startFill(id keyID, floor keyspace.Offset, request *frontend.Request) *fill {
	if len(r.free) == 0 {
		created := &fill{reader: r}
		created.Handler, created.Key, created.waiters = created, created.inlineKey[:0], created.inlineWaiters[:0]
		r.free = append(r.free, created)
	}
	f := r.free[len(r.free)-1]
	r.free = r.free[:len(r.free)-1]
	f.id, f.isHot, f.isHeadRead, f.Key = id, false, false, append(f.inlineKey[:0], request.Key...)
	f.ReadOptions = native.ReadOptions{MinVersion: request.MinVersion, IsStrict: request.IsStrict, AllowsStale: request.AllowsStale}
	f.Floor, f.Deadline = floor, r.outcomes.getDeadline(request)
	f.IsFailover, f.IsLowPriority = request.IsFailover, request.IsLowPriority || request.Session.IsLowPriority()
	if isMergeable(request) {
		r.joinable[id.hash%fillSlotCount] = f
	}
	r.unsent = append(r.unsent, &f.Operation)
	return f
}

// submitPage passes the new fills to the router, whose handlers may start others meanwhile.
func (r *reader) submitPage(now clock.Instant) {
	if page := r.unsent; len(page) > 0 {
		r.unsent = nil
		r.dispatcher.Submit(now, page...)
		r.unsent = page[:0]
	}
}

// HandleOutcome implements router.Handler.
func (f *fill) HandleOutcome(outcome *router.Outcome) {
	r, now := f.reader, f.reader.dispatcher.GetNow()
	if slot := &r.joinable[f.id.hash%fillSlotCount]; *slot == f {
		*slot = nil
	}
	result, validAt := outcome.Result, outcome.SentAt.Add(-outcome.Evidence.Age)
	if result.Status == frontend.StatusOK {
		r.acceptAnswer(f, outcome, validAt, &result)
	}
	r.waiters.add(f.id.shardIndex, -len(f.waiters))
	for _, request := range f.waiters {
		if result.Code == frontend.RefusalLogReplaced && r.heads != nil && !f.isHeadRead {
			r.startHeadRead(now, f.id, request)
			continue
		}
		if !r.canAnswer(f, request, &result, validAt, outcome.SentAt) || f.hasExpiredBefore(request, &result) {
			r.startRead(now, f.id, request)
			continue
		}
		if result.Status == frontend.StatusOK && result.Source == frontend.SourceOrigin {
			request.Session.RecordOriginRead(result.Exists)
		}
		r.sampleWait(now, request)
		result.Evidence.Age = max(outcome.Evidence.Age, request.ReceivedAt.Sub(validAt))
		r.outcomes.complete(request, &result)
	}
	// A request reaches its whole command, whose memory is no longer reserved. The first stays in inlineWaiters when waiters grows.
	clear(f.waiters)
	clear(f.inlineWaiters[:])
	f.waiters, f.Key = f.waiters[:0], nil
	if cap(f.waiters) > maxKeptWaiters {
		f.waiters = f.inlineWaiters[:0]
	}
	if len(r.free) < r.maxFreeCount {
		r.free = append(r.free, f)
	}
	r.submitPage(now)
}

func (r *reader) sampleWait(now clock.Instant, request *frontend.Request) {
	if r.endedWaitCount%waitSampleSpacing == 0 {
		r.outcomes.readWait.Observe(now.Sub(request.ReceivedAt).Seconds())
	}
	r.endedWaitCount++
}

// acceptAnswer records result in the history, or turns it into a refusal if it could be older than an earlier answer.
func (r *reader) acceptAnswer(f *fill, outcome *router.Outcome, validAt clock.Instant, result *frontend.Result) {
	// Whoever keeps a lent value copies it, so one that is dropped for lack of memory costs no allocation.
	if result.IsValueLent = len(f.waiters) == 1 && f.waiters[0].CopiesValue; !result.IsValueLent {
		result.Value = bytes.Clone(result.Value)
	}
	if result.Source == frontend.SourceLocal && outcome.Node.Region != r.outcomes.region {
		result.Source = frontend.SourcePeer
	}
	if f.isHeadRead {
		r.heads.observeHead(f.id, f.priorLogID, keyspace.Offset{LogID: result.Evidence.LogID, Index: result.Evidence.AsOf})
	}
	meetsFloor := result.Evidence.MeetsFloor(f.Floor)
	if !meetsFloor || !r.history.recordRead(outcome.ReceivedAt, validAt, f.id, f.Key, result, f.isHot && !result.IsStale) {
		*result = makeRefusal(frontend.RefusalNoHead, reasonBelowFloor, outcome.ReceivedAt)
	}
}

// hasExpiredBefore reports whether result is the timeout of another waiter, whose deadline precedes request's.
func (f *fill) hasExpiredBefore(request *frontend.Request, result *frontend.Result) bool {
	return result.Code == frontend.RefusalTimeout && f.reader.outcomes.getDeadline(request) > f.Deadline.Add(deadlineSlack)
}

// canAnswer judges a fill's result by one waiter's own start (I4). The node has
// judged it for those that started before the fill was sent.
func (r *reader) canAnswer(f *fill, request *frontend.Request, result *frontend.Result, validAt, sentAt clock.Instant) bool {
	switch {
	case result.Status != frontend.StatusOK:
		return true
	case result.IsStale:
		return request.AllowsStale && (request.ReceivedAt <= sentAt || f.canShareStale(request, validAt, sentAt))
	default:
		return request.ReceivedAt <= sentAt || request.ReceivedAt.Sub(validAt) < clock.FreshnessBound && validAt >= r.steps.GetSteppedAt()
	}
}

// canShareStale judges a marked-stale result for a waiter that joined after sentAt. A result from the second
// half of the fill's timeout may stand for that timeout, and the waiter then has time left for a fresh one.
func (f *fill) canShareStale(request *frontend.Request, validAt, sentAt clock.Instant) bool {
	r, now := f.reader, f.reader.dispatcher.GetNow()
	isEarly := now.Sub(sentAt) < f.Deadline.Sub(now)
	return isEarly && request.ReceivedAt.Sub(validAt) <= r.maxStaleByFamily[string(keyspace.GetFamily(f.Key))] && r.steps.GetSteppedAt() <= validAt
}
