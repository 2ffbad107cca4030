package changelog

import (
	"slices"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
)

// holderTimeout is the silence after which a connected origin can lose its epoch. It keeps a second origin
// from displacing a running one, and lets a silent one stop its reads first (I6). The records rest on no clock (I10).
const holderTimeout = wire.MaxUnconfirmedAge

// areAllUpgraded reports whether every replica can apply the commands of wire.Version4.
func (r *raftDriver) areAllUpgraded() bool {
	return r.storage.Applied.Origin.Epoch > 0 || !slices.ContainsFunc(r.peers, func(p *peer) bool { return !r.isSpare(p.rank) && p.version < wire.Version4 })
}

// acceptsCommits reports whether every member can apply replicated commits.
func (r *raftDriver) acceptsCommits() bool {
	return r.storage.Applied.Origin.HasCommits || !slices.ContainsFunc(r.peers, func(p *peer) bool {
		return p.version < wire.Version5 && (!r.isSpare(p.rank) || r.storage.Applied.Spare.ID != 0)
	})
}

func (r *Replica) handleEpochQuery(c *client, query *wire.EpochQuery) {
	c.originRunID, c.originSentAt, c.originName = query.RunID, query.SentAt, query.Replica.Name
	r.roster.recordReport(query.Replica, query.RunID, &r.storage.Applied.Origin)
	r.recordOriginContact(c)
	r.announceVacancy()
	sentAt := query.SentAt
	if r.isServingLeader() && query.RunID != r.storage.Applied.Origin.RunID && r.areAllUpgraded() {
		r.sendEpochReply(c, sentAt, true)
	}
	r.heads.awaitHead(func() { r.sendEpochReply(c, sentAt, false) })
}

func (r *Replica) sendEpochReply(c *client, sentAt int64, isProvisional bool) {
	applied := &r.storage.Applied
	reply := &wire.EpochReply{
		SentAt: sentAt, Head: r.getOffset(applied.Head), HeadEpoch: applied.GetHeadEpoch(), Holder: applied.Origin.EpochHolder, AcceptsClaims: r.areAllUpgraded(),
		IsProvisional: isProvisional, AcceptsCommits: r.acceptsCommits(),
	}
	if c.isOriginReplica() && r.isServingLeader() {
		reply.IsVacant, reply.Successor, reply.Replicas = r.isVacant(), r.roster.getSuccessor(), r.roster.listLiveReplicas()
	}
	c.conn.Send(reply)
}

func (r *Replica) recordOriginContact(c *client) {
	if c.originHeardAt = r.env.Now(); r.isHolder(c) {
		r.roster.recordHolderContact()
	}
	if r.isHolder(c) || !c.isOriginReplica() {
		r.origin.silentTicks = 0
	}
	if !c.isPublisher {
		c.isPublisher, r.publishers = true, append(r.publishers, c)
	}
}

func (r *Replica) handleEpochClaim(c *client, claim *wire.EpochClaim) {
	isValid := claim.MaxHead.LogID == r.storage.LogID && r.storage.Applied.AllowsClaim(claim)
	if isValid && r.isServingLeader() && r.areAllUpgraded() && !r.isHolderRunning(c) && (!c.isOriginReplica() || r.isVacant()) {
		r.propose(storage.Command{Kind: storage.CommandClaim, Claim: claim})
	}
}

// isHolder needs no special case for an origin of 774188c, which names no run, as epoch 0 does.
func (r *Replica) isHolder(c *client) bool {
	return c.isPublisher && c.originRunID == r.storage.Applied.Origin.RunID
}

// isHolderRunning reports whether an origin other than claimant uses the current epoch. Between two origin replicas, the roster decides instead.
func (r *Replica) isHolderRunning(claimant *client) bool {
	return slices.ContainsFunc(r.publishers, func(c *client) bool {
		return c != claimant && r.isHolder(c) && (!c.isOriginReplica() || !claimant.isOriginReplica()) && r.env.Now().Sub(c.originHeardAt) < holderTimeout
	})
}

// handleNewEpoch runs once a claim is applied, and before any later entry.
func (r *raftDriver) handleNewEpoch() {
	holder := r.storage.Applied.Origin.EpochHolder
	r.options.Logger.Info("an origin has claimed the epoch", "epoch", holder.Epoch, "address", holder.Address)
	// Every record that is proposed and not applied is of an earlier epoch.
	r.leadership.proposedHead = r.storage.Applied.Head
	r.roster.holder = holderState{}
	r.listener.broadcastPublishState(false)
}
