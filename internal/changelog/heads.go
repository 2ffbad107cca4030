package changelog

import (
	"time"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// headRoundInterval is the least time between ReadIndex rounds. Each costs the leader
	// up to six messages, so with the load of many subscriptions it is up to twice as long.
	headRoundInterval                = 5 * time.Millisecond
	headRoundIntervalPerSubscription = 75 * time.Microsecond
	// headRetryInterval is the time after which waiting queries get another
	// round, since Raft drops a round silently.
	headRetryInterval = 100 * time.Millisecond
	// progressRoundInterval is the least time between the queries that a replica sends to the origin.
	progressRoundInterval = 10 * time.Millisecond
)

// headService answers a head query once the replica has applied everything that was
// committed before the query arrived (I4).
type headService struct {
	env     rpc.Env
	storage *storage.Log
	source  headSource
	// reads waits for ReadIndex rounds. progress waits for an origin that is also written
	// directly to report what its database has committed.
	reads, progress roundQueue
	// versionFloors is from the ProgressReply with the highest Committed that is applied, which is floorsIndex.
	// The discards of any other reply may never be committed (I10).
	versionFloors wire.VersionFloors
	floorsIndex   keyspace.Index
	// epoch is that of the replies which have confirmed the waiters of progress.
	epoch wire.OriginEpoch
}

// headSource starts the rounds of a headService.
type headSource interface {
	// requestReadIndex reports whether it has started the round.
	requestReadIndex(round uint64) bool
	requestProgress(round uint64)
	countSubscriptions() int
}

func newHeadService(env rpc.Env, log *storage.Log, source headSource) *headService {
	h := &headService{env: env, storage: log, source: source}
	h.reads.releasedArrivalAt = clock.Never
	h.reads.rounds = rpc.NewPacer(env, headRoundInterval, h.startReadRound)
	h.progress.rounds = rpc.NewPacer(env, progressRoundInterval, h.startProgressRound)
	return h
}

// awaitHead runs answer once the replica has applied everything that was
// committed before this call. Without a quorum it never does.
func (h *headService) awaitHead(answer func()) {
	h.reads.addWaiter(h.env.Now(), func(*wire.ProgressReply) { answer() })
}

// getLag returns a duration before which every committed entry is known to be applied.
func (h *headService) getLag() time.Duration { return h.env.Now().Sub(h.reads.releasedArrivalAt) }

// awaitHeadAndProgress is awaitHead that also waits for the origin's progress, if the log needs that.
func (h *headService) awaitHeadAndProgress(answer func(wire.LaggingFamilies)) {
	if !h.storage.LogID.NeedsProgress() {
		h.awaitHead(func() {
			// A replica with an empty disk learns its log's ID while the query waits.
			if !h.storage.LogID.NeedsProgress() {
				answer(nil)
			}
		})
		return
	}
	var allLagging wire.LaggingFamilies
	remainingCount := 2
	release := func(reply *wire.ProgressReply) {
		if reply != nil {
			allLagging = reply.LaggingFamilies
			h.recordVersionFloors(reply)
		}
		remainingCount--
		if remainingCount == 0 {
			answer(allLagging)
		}
	}
	h.progress.expireWaiters(h.env.Now())
	h.progress.addWaiter(h.env.Now(), release)
	h.reads.addWaiter(h.env.Now(), release)
}

func (h *headService) startReadRound() {
	if h.source.requestReadIndex(h.reads.lastRound + 1) {
		h.reads.lastRound++
		h.reads.rounds.Interval = min(max(time.Duration(h.source.countSubscriptions())*headRoundIntervalPerSubscription, headRoundInterval), 2*headRoundInterval)
	}
}

func (h *headService) startProgressRound() {
	h.progress.lastRound++
	h.source.requestProgress(h.progress.lastRound)
}

func (h *headService) handleReadIndex(round, readIndex uint64) {
	h.reads.confirmRound(round, readIndex, nil)
}

func (h *headService) handleProgressReply(reply *wire.ProgressReply) {
	if reply.Committed.LogID != h.storage.LogID {
		return
	}
	if h.trackEpoch(); reply.Epoch == h.epoch {
		h.progress.confirmRound(reply.ID, uint64(reply.Committed.Index), reply)
	}
}

func (h *headService) recordVersionFloors(reply *wire.ProgressReply) {
	if reply.Committed.Index >= h.floorsIndex {
		h.versionFloors, h.floorsIndex = reply.VersionFloors, reply.Committed.Index
	}
}

// trackEpoch voids the pending replies of an earlier epoch. Its successor would reach their indexes with other records (I10).
func (h *headService) trackEpoch() {
	if epoch := h.storage.Applied.Origin.Epoch; epoch != h.epoch {
		h.epoch = epoch
		h.progress.repeatRounds()
	}
}

func (h *headService) answerQueries() {
	h.trackEpoch()
	h.reads.releaseWaiters(h.storage.Applied.Index)
	h.progress.releaseWaiters(uint64(h.storage.Applied.Head))
}

// repeatReadRound starts a round if a query lacks a read index.
func (h *headService) repeatReadRound() {
	if h.reads.confirmedCount < len(h.reads.waiters) {
		h.reads.rounds.Request()
	}
}

func (h *headService) retryQueries() {
	h.reads.expireWaiters(h.env.Now())
	if h.env.Now().Sub(h.reads.rounds.GetRanAt()) >= headRetryInterval {
		h.repeatReadRound()
	}
}
