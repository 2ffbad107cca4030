package changelog

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/rpc"
)

// journal/decisions/log-catch-up.md has the measurements behind these values.
const (
	// queueAge is the age of a reader's next entry from which it is paced, until it has caught up.
	queueAge = 500 * time.Millisecond
	// However long the queue delay, paced readers gain on the writes by gainUnitRate bytes
	// per second plus gainUnitFraction of their share of the writes, times their gain weight.
	gainUnitRate     = 4 << 20
	gainUnitFraction = 0.25
	// Reads wait for a subscription, whereas nothing waits for a paced follower.
	followerGainWeight     = 1
	subscriptionGainWeight = 2
	// catchUpTargetDelay is the queue delay of the control links above which a rate falls.
	catchUpTargetDelay = 20 * time.Millisecond
	maxCatchUpCredit   = 5 * time.Millisecond
	// maxPacedAppendBytes bounds one message to a paced follower.
	maxPacedAppendBytes = 128 << 10
	// catchUpIdleTimeout is how long a rate outlasts its last use.
	catchUpIdleTimeout = 2 * time.Second
	// writeRateSmoothing is the number of samples over which the write rate is averaged.
	writeRateSmoothing = 16

	// A log without a write for writeIdleTimeout paces nothing, unless a queue
	// delay within catchUpIdleTimeout exceeded maxIdleQueueDelay.
	writeIdleTimeout  = 250 * time.Millisecond
	maxIdleQueueDelay = 100 * time.Millisecond
	// maxCommitDelay is the age of an uncommitted entry from which the quorum needs every follower.
	maxCommitDelay = time.Second
)

// catchUp makes the readers of old entries yield to heartbeats, heads and new
// entries, which share the machine's network queue with them. Followers and
// subscriptions have separate rates, so that neither starves the other.
type catchUp struct {
	env                      rpc.Env
	followers, subscriptions catchUpRate
	// isQuorumCurrent means that entries commit without the followers that are behind.
	isQuorumCurrent bool
	// isFollowerBehind is set from a read of an old entry until no follower is behind.
	isFollowerBehind bool

	// writeRate is in bytes per second. writtenBytes were applied since sampledAt.
	writeRate            float64
	writtenBytes         int
	sampledAt, writtenAt clock.Instant
}

type catchUpRate struct {
	controller flow.Controller
	gainWeight float64
	// resume continues the readers once the controller allows it.
	resume              func()
	isResumeScheduled   bool
	usedAt, congestedAt clock.Instant
}

func newCatchUp(env rpc.Env, resumeFollowers, resumeSubscriptions func()) *catchUp {
	return &catchUp{
		env: env, sampledAt: env.Now(), writtenAt: clock.Never,
		followers:     catchUpRate{gainWeight: followerGainWeight, resume: resumeFollowers, usedAt: clock.Never, congestedAt: clock.Never},
		subscriptions: catchUpRate{gainWeight: subscriptionGainWeight, resume: resumeSubscriptions, usedAt: clock.Never, congestedAt: clock.Never},
	}
}

// mustWait reports whether rate allows nothing now, and then schedules its resume.
func (c *catchUp) mustWait(rate *catchUpRate) bool {
	now := c.env.Now()
	if now.Sub(rate.usedAt) > catchUpIdleTimeout {
		rate.controller = flow.NewController(now, flow.Limits{
			MinRate: rate.gainWeight * gainUnitRate, MaxRate: flow.Unlimited, TargetDelay: catchUpTargetDelay, MaxCredit: maxCatchUpCredit,
		})
		rate.controller.RecordSample(now, 0, c.mustYield(rate))
	}
	rate.usedAt = now
	wait := rate.controller.GetWait(now)
	if wait > 0 && !rate.isResumeScheduled {
		rate.isResumeScheduled = true
		c.env.After(wait, func() {
			rate.isResumeScheduled = false
			rate.resume()
		})
	}
	return wait > 0
}

func (c *catchUp) mustYield(rate *catchUpRate) bool {
	now := c.env.Now()
	return now.Sub(c.writtenAt) < writeIdleTimeout || now.Sub(rate.congestedAt) < catchUpIdleTimeout
}

// adjustRate records a sample. share is the multiple of the written bytes that the rate's readers need.
func (c *catchUp) adjustRate(rate *catchUpRate, share float64, queueDelay time.Duration) {
	now := c.env.Now()
	if now.Sub(rate.usedAt) > catchUpIdleTimeout {
		return
	}
	if queueDelay > maxIdleQueueDelay {
		rate.congestedAt = now
	}
	neededRate := share * c.writeRate
	rate.controller.SetMinRate(neededRate + rate.gainWeight*(gainUnitRate+gainUnitFraction*neededRate))
	rate.controller.RecordSample(now, queueDelay, c.mustYield(rate))
}

// readForFollower returns the applied entries from low on that a follower may be sent now.
func (r *raftDriver) readForFollower(low, high, maxSize uint64) []*raftpb.Entry {
	c := r.catchUp
	if c.isQuorumCurrent && r.isServingLeader() {
		c.isFollowerBehind = c.isFollowerBehind || r.storage.GetEntryAge(low) > queueAge
	} else {
		c.isFollowerBehind = false
	}
	if !c.isFollowerBehind {
		entries, _ := r.storage.ReadEntries(low, high, maxSize)
		return entries
	}
	if c.mustWait(&c.followers) {
		return nil
	}
	entries, size := r.storage.ReadEntries(low, high, min(maxSize, maxPacedAppendBytes))
	c.followers.controller.ChargeBytes(r.env.Now(), size)
	r.metrics.pacedBytes.Add(float64(size))
	return entries
}

// sampleCatchUp adjusts both rates. The least delay to any peer is this replica's
// own. A follower's rate also yields to the queues on its path and at its end.
func (r *raftDriver) sampleCatchUp(subscribedShare float64) {
	c, now := r.catchUp, r.env.Now()
	if elapsed := now.Sub(c.sampledAt); elapsed > 0 {
		c.writeRate += (float64(c.writtenBytes)/elapsed.Seconds() - c.writeRate) / writeRateSmoothing
		c.writtenBytes, c.sampledAt = 0, now
	}
	hasPendingEntry := r.storage.GetLastIndex() > r.storage.Applied.Index
	if hasPendingEntry || r.election.leader == raft.None {
		c.writtenAt = now // the writes are stalled, not absent
	}
	var ownDelay, followerDelay time.Duration
	var linkCount, behindCount int
	currentCount := 1
	for _, p := range r.peers {
		if !p.isResponsive() || p.controlLink.GetState() == rpc.LinkDown {
			continue
		}
		delay := p.controlLink.GetQueueDelay()
		linkCount++
		if linkCount == 1 || delay < ownDelay {
			ownDelay = delay
		}
		if now.Sub(c.subscriptions.usedAt) <= catchUpIdleTimeout {
			p.controlLink.Probe() // a follower sends the other followers only its status
		}
		if !r.isServingLeader() {
			continue
		}
		peerMember := r.storage.Applied.GetMember(p.rank)
		if progress := r.getProgress(peerMember.ID); progress.State != tracker.StateReplicate || progress.Next <= r.storage.Applied.Index {
			behindCount, followerDelay = behindCount+1, max(followerDelay, delay)
		} else if peerMember.IsVoter {
			currentCount++
		}
	}
	isCommitStalled := hasPendingEntry && r.storage.GetEntryAge(r.storage.Applied.Index+1) > maxCommitDelay
	c.isQuorumCurrent = currentCount >= r.getQuorumSize() && !isCommitStalled
	c.isFollowerBehind = c.isFollowerBehind && behindCount > 0
	c.adjustRate(&c.followers, float64(behindCount), followerDelay)
	c.adjustRate(&c.subscriptions, subscribedShare, ownDelay)
}
