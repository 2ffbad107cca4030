package origin

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// maxUnsentBytes bounds the output buffer of a link to a replica.
	maxUnsentBytes = 8 << 20
	// resendTickCount is how long records may stay unsequenced, without any
	// progress, before they are sent again.
	resendTickCount = 5
	// electionTickCount exceeds the duration of an election.
	electionTickCount = 10
	// trimRecordCount is the number of sequenced records from which their trim does not wait for the tick.
	// A large trim would delay the commit that follows it in Pebble.
	trimRecordCount = 4096
	// rejectionMargin is how much longer than the round trip the rejections of
	// records that were sent before a rewind are expected to take. The log finds a
	// gap only when it applies the records, a Raft commit after receiving them.
	rejectionMargin = 150 * time.Millisecond
)

// replica is the publisher's view of one log replica.
type replica struct {
	link *rpc.Link
	// isLeader is reportsLeader in a state that counts for this run.
	isLeader, reportsLeader bool
	// hasReportedBudget applies to the current connection.
	hasReportedBudget bool
	// sent is the last index that was sent since rewoundAt.
	sent      keyspace.Index
	rewoundAt clock.Instant
	// connectionCount tells the link's connections apart.
	connectionCount int
	// progressQueryID, unless 0, is that of the last ProgressQuery of this turn.
	progressQueryID uint64
	// unconfirmedTickCount counts the ticks since its last linearizable reply.
	unconfirmedTickCount int
}

// publisher sends the outbox to the log. It publishes to every replica that
// claims leadership: the log drops duplicates, so there is no need to decide
// which of two claims is stale.
type publisher struct {
	server   *Server
	replicas []*replica
	logID    keyspace.LogID
	epoch    epochState
	// isActivating is set while the store is made writable and the epoch is saved. isVerified is set after the first time.
	isActivating, isVerified bool
	// startTrimPoint was sequenced before this run. verifiedHead is the last head that has matched the outbox.
	startTrimPoint, verifiedHead keyspace.Index

	// trimmed <= sequenced <= committed, the last index that is durable in the backend.
	trimmed, sequenced, committed keyspace.Index
	// batches hold every record after sequenced.
	batches    []Batch
	isTrimming bool

	stalledTickCount, leaderlessTickCount int
}

func newPublisher(server *Server, outbox Outbox, storedEpoch wire.OriginEpoch) *publisher {
	start := outbox.TrimPoint.Index
	p := &publisher{server: server, logID: outbox.TrimPoint.LogID, trimmed: start, sequenced: start, committed: start, startTrimPoint: start}
	p.epoch = epochState{stored: storedEpoch, confirmedAt: clock.Never}
	p.publishBatches(outbox.Batches)
	for _, address := range server.options.Logs {
		r := new(replica)
		r.link = rpc.NewLink(server.env, address, rpc.LinkCallbacks{
			OnConnect: func() { p.handleConnect(r) },
			OnMessage: func(message wire.Message) { p.handleMessage(r, message) },
			OnDisconnect: func() {
				r.isLeader, r.reportsLeader, r.hasReportedBudget, r.connectionCount = false, false, false, r.connectionCount+1
			},
		})
		p.replicas = append(p.replicas, r)
	}
	return p
}

// isLeaderless reports whether no leader has answered for longer than an election takes.
func (p *publisher) isLeaderless() bool { return p.leaderlessTickCount >= electionTickCount }

// publishBatches takes batches that are durable in the backend.
func (p *publisher) publishBatches(batches []Batch) {
	for _, batch := range batches {
		if batch.First != p.committed+1 {
			panic(fmt.Sprintf("I1: batch starts at index %d, expected %d", batch.First, p.committed+1))
		}
		p.batches, p.committed = append(p.batches, batch.splitRecords()...), batch.Last
		p.server.scanner.RecordCommit(batch.Records)
	}
	for _, r := range p.replicas {
		p.sendBatches(r)
	}
}

func (p *publisher) sendBatches(r *replica) {
	if !r.isLeader || p.server.drain.hasResigned {
		return
	}
	for _, batch := range p.batches[p.findBatchAfter(r.sent):] {
		if r.link.GetBufferedBytes() > maxUnsentBytes {
			return
		}
		first := keyspace.Offset{LogID: p.logID, Index: batch.First}
		publish := &wire.Publish{First: first, Count: uint32(batch.Last - batch.First + 1), Records: batch.Records, Epoch: p.epoch.held}
		if !batch.Commit.IsZero() {
			publish.Commit, publish.Supplement = batch.Commit, batch.Supplement
		}
		if r.link.Send(publish); batch.Commit.First == p.sequenced+1 && batch.First > batch.Commit.First {
			p.stalledTickCount = 0 // The log takes no part of a commit before its end.
		}
		r.sent = batch.Last
	}
}

// findBatchAfter returns the position of the first batch with a record after index.
func (p *publisher) findBatchAfter(index keyspace.Index) int {
	return sort.Search(len(p.batches), func(position int) bool { return p.batches[position].Last > index })
}

func (p *publisher) handleConnect(r *replica) {
	if r.link.GetVersion() >= wire.Version4 {
		r.link.Send(new(wire.BudgetState))
	}
	p.queryReplica(r)
}

// queryReplica asks for a linearizable head and, once the server is verified, for the replica's state.
func (p *publisher) queryReplica(r *replica) {
	switch {
	case r.link.GetVersion() >= wire.Version4:
		r.link.Send(&wire.EpochQuery{RunID: p.getRunID(), SentAt: int64(p.server.env.Now()), Replica: p.server.buildReport()})
	case p.isVerified:
	case p.logID.NeedsProgress():
		r.link.Send(&wire.StartupQuery{})
	default:
		r.link.Send(&wire.HeadQuery{})
	}
	if p.isVerified {
		p.queryState(r)
	}
}

func (p *publisher) queryState(r *replica) {
	r.link.Send(&wire.Publish{First: keyspace.Offset{LogID: p.logID, Index: p.sequenced + 1}, Epoch: p.epoch.held})
}

func (p *publisher) handleMessage(r *replica, message wire.Message) {
	switch message := message.(type) {
	case *wire.HeadReply: // A log with a replica of 774188c has no epoch.
		p.handleEpochReply(r, &wire.EpochReply{Head: message.Head})
	case *wire.EpochReply:
		p.handleEpochReply(r, message)
	case *wire.CommitReply:
		if f := p.server.follower; f != nil {
			f.handleCommits(r, message)
		}
	case *wire.PublishState:
		p.handleState(r, message)
	case *wire.BudgetState:
		p.server.ReportBudget(*message)
		if !p.server.isStandby() { // It asks again once it is active.
			r.hasReportedBudget = r.link.Send(new(p.server.GetKnownBudget()))
		}
	case *wire.ProgressQuery:
		if p.isVerified {
			p.handleProgressQuery(r, message.ID)
		}
	}
}

// checkLogOffset returns an error unless this origin can have published offset.
func (p *publisher) checkLogOffset(offset keyspace.Offset) error {
	switch {
	case offset.LogID != p.logID:
		return fmt.Errorf("the origin is bound to log %016x, but the replicas serve log %016x", uint64(p.logID), uint64(offset.LogID))
	case offset.Index > p.committed:
		return fmt.Errorf("%w: its last commit is index %d, and the log has committed index %d", ErrBehindLog, p.committed, offset.Index)
	default:
		return nil
	}
}

func (p *publisher) handleState(r *replica, state *wire.PublishState) {
	wasLeader := r.isLeader
	r.isLeader, r.reportsLeader = state.IsLeader, state.IsLeader
	if !state.IsLeader && state.Committed.LogID != p.logID {
		return // a replica that is rejoining from an empty or unrelated disk
	}
	if state.Committed.LogID == p.logID && !p.observeHolder(state.Holder) || !p.isVerified {
		r.isLeader = false
		return // Committed may count the records of another origin (I10).
	}
	if err := p.checkLogOffset(state.Committed); err != nil {
		p.server.fail(err)
		return
	}
	p.advanceSequenced(state.Committed.Index)
	if !state.IsLeader {
		return
	}
	p.leaderlessTickCount = 0
	// After one rejection the whole pipeline is rejected. Rewinding for each of
	// those would send the backlog once per batch in flight.
	if !wasLeader || state.IsRejected && p.server.env.Now().Sub(r.rewoundAt) > r.link.GetRoundTrip()+rejectionMargin {
		p.rewindReplica(r)
	}
	p.sendBatches(r)
}

func (p *publisher) rewindReplica(r *replica) {
	if r.sent > p.sequenced {
		p.server.metrics.rewinds.Inc()
	}
	r.sent, r.rewoundAt, p.stalledTickCount = p.sequenced, p.server.env.Now(), 0
}

func (p *publisher) advanceSequenced(index keyspace.Index) {
	if index <= p.sequenced || !p.isVerified {
		return
	}
	p.sequenced, p.stalledTickCount = index, 0
	p.batches = slices.Delete(p.batches, 0, p.findBatchAfter(index))
	if p.server.handleSequenced(); p.sequenced-p.trimmed >= trimRecordCount {
		p.trimOutbox()
	}
}

func (p *publisher) handleTick() {
	if p.sequenced < p.committed {
		p.stalledTickCount++
	}
	if p.isVerified {
		p.leaderlessTickCount++
	}
	isStalled := p.stalledTickCount >= resendTickCount
	for _, r := range p.replicas {
		if r.unconfirmedTickCount++; r.isLeader && r.link.GetState() == rpc.LinkUp {
			p.leaderlessTickCount = 0
			if isStalled {
				p.rewindReplica(r)
			}
		}
		p.sendBatches(r)
	}
	p.queryReplicas()
	p.trimOutbox()
}

func (p *publisher) queryReplicas() {
	for _, r := range p.replicas {
		if r.link.GetBufferedBytes() <= maxUnsentBytes {
			p.queryReplica(r)
		}
	}
}

func (p *publisher) trimOutbox() {
	if p.isTrimming || p.trimmed == p.sequenced || p.server.failure != nil {
		return
	}
	p.isTrimming = true
	through := p.sequenced
	var err error
	p.server.env.Go(func() { err = p.server.outbox.TrimOutbox(through) }, func() {
		p.isTrimming, p.trimmed = false, through
		if err != nil {
			p.server.fail(fmt.Errorf("trim the outbox through index %d: %w", through, err))
		}
	})
}

func (p *publisher) closeLinks() {
	for _, r := range p.replicas {
		r.link.Close()
	}
}
