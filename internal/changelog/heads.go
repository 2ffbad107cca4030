package changelog

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

const (
	// headRoundInterval is the least time between ReadIndex rounds. Each costs the leader
	// up to six messages, so with the load of many subscriptions it is up to twice as long.
	headRoundInterval                = 5 * time.Millisecond
	headRoundIntervalPerSubscription = 75 * time.Microsecond
	// headRetryInterval is the time after which waiting queries get another
	// round, since Raft drops a round silently.
	headRetryInterval = 100 * time.Millisecond
	// headQueryTimeout is past the age at which a head could still prove anything.
	headQueryTimeout = 3 * time.Second
	maxHeadQueries   = 1 << 16
)

// headQueue shares ReadIndex rounds among queries. Rounds overlap, and each one
// serves every query that arrived before it started (I4).
type headQueue struct {
	rounds    pacer
	lastRound uint64
	// queries is in arrival order. The first confirmedCount have a read index.
	queries        []headQuery
	confirmedCount int
}

type headQuery struct {
	arrivedAt clock.Instant
	// firstRound is the first round that starts after the query's arrival.
	firstRound uint64
	readIndex  uint64
	answer     func()
}

func (r *Replica) handleHeadQuery(c *client, id uint64) {
	r.awaitHead(r.requireProgress(func() { r.sendHead(c, id) }))
}

func (r *Replica) sendHead(c *client, id uint64) {
	// A head renews the lease of the node's name, so the map must precede it (I5).
	if r.sendPlacement(c); r.lacksPlacement(c) {
		return
	}
	if c.subscription != nil && c.subscription.state == subscriptionLive {
		r.deliverRecords(c.subscription, true)
	}
	r.metrics.headQueries.Inc()
	c.conn.Send(&wire.HeadReply{ID: id, Head: r.getOffset(r.storage.applied.head), TrimPoint: r.storage.base.head, Retention: r.options.Retention})
}

// awaitHead runs answer once the replica has applied everything that was
// committed before this call. Without a quorum it never does.
func (r *Replica) awaitHead(answer func()) {
	h := &r.heads
	for len(h.queries) >= maxHeadQueries {
		h.removeFirst()
	}
	h.queries = append(h.queries, headQuery{arrivedAt: r.env.Now(), firstRound: h.lastRound + 1, answer: answer})
	h.rounds.request()
}

func (h *headQueue) removeFirst() {
	h.queries[0] = headQuery{}
	h.queries, h.confirmedCount = h.queries[1:], max(h.confirmedCount-1, 0)
}

func (r *Replica) startHeadRound() {
	// Raft gives a sole voter its commit index at once, even before it has committed
	// an entry of its term. After a restart that index may be behind.
	if r.node == nil || len(r.peers) == 0 && r.storage.applied.term != r.storage.term {
		return
	}
	r.heads.lastRound++
	r.heads.rounds.interval = min(max(time.Duration(len(r.subscriptions))*headRoundIntervalPerSubscription, headRoundInterval), 2*headRoundInterval)
	// The run ID keeps a reply to an earlier run from confirming a round of this one.
	requestContext := binary.LittleEndian.AppendUint64(nil, r.recovery.runID)
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(requestContext, r.heads.lastRound))
	r.scheduleFlush()
}

func (r *Replica) confirmHeadRound(state raft.ReadState) {
	if len(state.RequestCtx) != 16 || binary.LittleEndian.Uint64(state.RequestCtx) != r.recovery.runID {
		return
	}
	h, round := &r.heads, binary.LittleEndian.Uint64(state.RequestCtx[8:])
	for ; h.confirmedCount < len(h.queries) && h.queries[h.confirmedCount].firstRound <= round; h.confirmedCount++ {
		h.queries[h.confirmedCount].readIndex = state.Index
	}
}

func (r *Replica) answerHeadQueries() {
	for h := &r.heads; h.confirmedCount > 0 && h.queries[0].readIndex <= r.storage.applied.index; {
		answer := h.queries[0].answer
		h.removeFirst()
		answer()
	}
	r.releaseProgressWaiters()
}

// repeatHeadRound starts a round if a query lacks a read index.
func (r *Replica) repeatHeadRound() {
	if r.heads.confirmedCount < len(r.heads.queries) {
		r.heads.rounds.request()
	}
}

func (r *Replica) retryHeadQueries() {
	h, now := &r.heads, r.env.Now()
	for len(h.queries) > 0 && now.Sub(h.queries[0].arrivedAt) > headQueryTimeout {
		h.removeFirst()
	}
	if now.Sub(h.rounds.ranAt) >= headRetryInterval {
		r.repeatHeadRound()
	}
}
