package origin

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// maxFollowedBytes is the size of the whole commits that wait for the store at which the follower asks for no more.
	maxFollowedBytes = 8 << 20
	// maxLagTickCount is the time within which a standby must reach a head to be eligible.
	maxLagTickCount = 5
	// sourceTickCount is the time without a linearizable reply after which another log replica is followed.
	sourceTickCount = 4
	// sourceMargin is by how much another log replica must be nearer to replace the followed one.
	sourceMargin = 10 * time.Millisecond
)

// followedCommit is a sequenced commit that the store lacks.
type followedCommit struct {
	batches   []Batch
	epoch     wire.OriginEpoch
	byteCount int
}

func (c *followedCommit) getLast() keyspace.Index { return c.batches[len(c.batches)-1].Last }

// follower keeps a standby's store at the log's head. It does one thing to the store at a time.
type follower struct {
	server *Server
	state  ReplicaState
	// hasHead is set by the first linearizable reply, and isWritable once the store is.
	hasHead, isWritable, isBusy, isStopped bool
	// isDiverged is set once the log is known to have records that the outbox lacks.
	isDiverged bool

	// received is the last record in commits or partial, which holds the start of the next commit.
	received keyspace.Index
	commits  []followedCommit
	partial  followedCommit
	// source has the pending query, which was sent on its connection sourceConnection. It is nil without one.
	source           *replica
	sourceConnection int
	// gapSources are the log replicas that lack the record after received.
	gapSources []*replica
	// copier is nil unless the store needs the active replica's rows.
	copier *rowCopier

	lastHead keyspace.Index
	// target is the head that the store has been approaching for targetTickCount ticks, or nil.
	target          *wire.EpochReply
	targetTickCount int
	isCaughtUp      bool
}

func newFollower(server *Server) (f *follower, err error) {
	f = &follower{server: server}
	f.state, err = server.options.ReplicaStore.LoadReplicaState()
	f.received = f.state.Applied
	return f, err
}

// stop ends the following, and reports whether the store is idle.
func (f *follower) stop() (isIdle bool) {
	f.isStopped = true
	f.endCopy()
	return !f.isBusy
}

func (f *follower) isComplete() bool {
	return f.copier == nil && !f.state.IsCopying && f.state.Applied >= f.state.CompleteFrom
}

func (f *follower) isIdleAndComplete() bool { return f.isWritable && !f.isBusy && f.isComplete() }

func (f *follower) hasOutbox() bool { return f.server.publisher.committed > f.state.Applied }

func (f *follower) checkCaughtUp() error {
	switch {
	case !f.hasHead:
		return errStarting
	case f.copier != nil:
		return f.copier.describeProgress()
	case !f.isCaughtUp || !f.isWritable:
		return fmt.Errorf("the standby has stored index %d, and the log's head is %d", f.state.Applied, f.lastHead)
	default:
		return nil
	}
}

func (f *follower) handleHead(reply *wire.EpochReply) {
	f.hasHead, f.lastHead = f.hasHead || !reply.IsProvisional, max(f.lastHead, reply.Head.Index)
	f.isDiverged = f.isDiverged || f.hasOutbox() && !f.server.publisher.hasRecordsThrough(reply.Head.Index, reply.HeadEpoch)
	if f.target == nil {
		f.target, f.targetTickCount = reply, 0
	}
	f.checkTarget()
	// A log that has lost records must end the process before the store is changed.
	f.server.env.Defer(f.advance)
}

func (f *follower) checkTarget() {
	if t := f.target; t != nil && f.isComplete() && f.server.publisher.hasRecordsThrough(t.Head.Index, t.HeadEpoch) {
		f.target, f.isCaughtUp = nil, f.targetTickCount <= maxLagTickCount
	}
}

func (f *follower) handleTick() {
	if f.isStopped {
		return
	}
	if f.targetTickCount++; f.target != nil && f.targetTickCount > maxLagTickCount {
		f.isCaughtUp = false
	}
	if f.copier != nil {
		f.copier.handleTick()
	}
	f.advance()
}

func (f *follower) advance() {
	if f.isStopped || !f.hasHead {
		return
	}
	if f.copier == nil && !f.isBusy && (f.state.IsCopying || f.isDiverged && !f.state.CanDropOutbox) {
		f.startCopy(f.state.CopyPosition)
	}
	if !f.isBusy {
		f.startWork()
	}
	f.requestCommits()
}

func (f *follower) startWork() {
	store := f.server.options.ReplicaStore
	switch commitCount := f.countApplicableCommits(); {
	case !f.isWritable:
		f.runWork(f.server.outbox.EnableWrites)
	case commitCount > 0:
		var batches []Batch
		for _, commit := range f.commits[:commitCount] {
			batches = append(batches, commit.batches...)
		}
		epoch := f.commits[commitCount-1].epoch
		f.commits = slices.Delete(f.commits, 0, commitCount)
		f.runWork(func() error { return store.ApplyCommits(batches, epoch) })
	case f.copier != nil && f.copier.page != nil:
		page, isFirst := f.copier.takePage()
		if isFirst {
			f.restartAfter(page.Applied.Index)
		}
		f.runWork(func() error { return store.StorePage(page, isFirst) })
	}
}

// countApplicableCommits stops at the last page during a copy, so that no later page is older than the store.
func (f *follower) countApplicableCommits() (count int) {
	for count < len(f.commits) && (f.copier == nil || f.copier.mayApplyThrough(f.commits[count].getLast())) {
		count++
	}
	return count
}

func (f *follower) restartAfter(index keyspace.Index) {
	f.received, f.commits, f.partial, f.source, f.gapSources = index, nil, followedCommit{}, nil, nil
}

// runWork changes the store outside the turns, and then tells the backend of a store that is complete and has no outbox.
func (f *follower) runWork(work func() error) {
	s, store, backend := f.server, f.server.options.ReplicaStore, f.server.getReplicated()
	keepsOutbox := !f.isWritable && f.hasOutbox()
	var state ReplicaState
	var err error
	f.isBusy = true
	s.env.Go(func() {
		if err = work(); err == nil {
			state, err = store.LoadReplicaState()
		}
		if err == nil && !keepsOutbox && !state.IsCopying && state.Applied >= state.CompleteFrom {
			var sourceState []byte
			if sourceState, err = store.LoadState(); err == nil {
				backend.Follow(sourceState)
			}
		}
	}, func() {
		if f.isBusy = false; err != nil {
			s.fail(fmt.Errorf("follow the log: %w", err))
		} else {
			f.finishWork(state)
		}
	})
}

func (f *follower) finishWork(state ReplicaState) {
	p := f.server.publisher
	if f.isWritable { // The work has replaced any outbox.
		f.isDiverged, p.batches, p.epoch.stored = false, nil, state.Epoch
		p.trimmed, p.sequenced, p.committed = state.Applied, state.Applied, state.Applied
	}
	if f.state, f.isWritable = state, true; f.copier != nil && f.copier.isFinished {
		f.server.options.Logger.Info("copied the active replica's rows", "index", state.Applied)
		f.endCopy()
	}
	if f.isStopped {
		return
	}
	f.checkTarget()
	f.advance()
	f.server.election.tryClaim()
}

// requestCommits keeps one query pending at the nearest log replica that is current.
func (f *follower) requestCommits() {
	queuedBytes := 0
	for _, commit := range f.commits {
		queuedBytes += commit.byteCount
	}
	// An outbox that matches the log may still be published.
	if queuedBytes >= maxFollowedBytes || f.copier != nil && f.copier.needsFirstPage && !f.copier.isAvoidable || f.hasOutbox() && !f.isDiverged && f.copier == nil {
		return
	}
	best := f.findSource()
	isPending := f.source != nil && f.source.connectionCount == f.sourceConnection
	if best == nil || isPending && isUsableSource(f.source) && f.source.link.GetRoundTrip() <= best.link.GetRoundTrip()+sourceMargin {
		return
	}
	f.source, f.sourceConnection = best, best.connectionCount
	best.link.Send(&wire.CommitQuery{After: keyspace.Offset{LogID: f.server.publisher.logID, Index: f.received}})
}

func isUsableSource(r *replica) bool {
	return r.link.GetVersion() >= wire.Version5 && r.link.GetState() == rpc.LinkUp && r.unconfirmedTickCount < sourceTickCount
}

func (f *follower) findSource() (best *replica) {
	for _, r := range f.server.publisher.replicas {
		if isUsableSource(r) && !slices.Contains(f.gapSources, r) && (best == nil || r.link.GetRoundTrip() < best.link.GetRoundTrip()) {
			best = r
		}
	}
	return best
}

func (f *follower) handleCommits(from *replica, reply *wire.CommitReply) {
	if f.isStopped || from != f.source || reply.After != f.received {
		return
	}
	if f.source = nil; len(reply.Parts) > 0 {
		if f.gapSources = nil; f.copier != nil && f.copier.isAvoidable {
			f.endCopy()
		}
	} else if f.gapSources = append(f.gapSources, from); f.findSource() == nil {
		f.server.options.Logger.Warn("the log lacks the standby's next commit", "after_index", f.received)
		f.startCopy(nil)
		f.copier.isAvoidable = true
	}
	for index := range reply.Parts {
		if err := f.addPart(&reply.Parts[index]); err != nil {
			f.server.fail(err)
			return
		}
	}
	f.advance()
}

func (f *follower) addPart(part *wire.CommitPart) error {
	if part.Last <= f.received || part.Last > part.Commit.Last {
		return errors.New("the log sent a part of a commit that is out of order")
	}
	batch := Batch{First: f.received + 1, Last: part.Last, Records: bytes.Clone(part.Records), Supplement: bytes.Clone(part.Supplement), Commit: part.Commit}
	f.partial = followedCommit{append(f.partial.batches, batch), part.Epoch, f.partial.byteCount + len(batch.Records) + len(batch.Supplement)}
	if f.received = part.Last; part.Last == part.Commit.Last {
		f.commits, f.partial = append(f.commits, f.partial), followedCommit{}
	}
	return nil
}
