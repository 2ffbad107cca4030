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

func (r *Replica) handleEpochQuery(c *client, query *wire.EpochQuery) {
	c.originRunID = query.RunID
	r.recordOriginContact(c)
	sentAt := query.SentAt
	sendReply := func(isProvisional bool) {
		applied := &r.storage.Applied
		c.conn.Send(&wire.EpochReply{
			SentAt: sentAt, Head: r.getOffset(applied.Head), HeadEpoch: applied.GetHeadEpoch(), Holder: applied.Origin.EpochHolder, AcceptsClaims: r.areAllUpgraded(),
			IsProvisional: isProvisional,
		})
	}
	if r.isServingLeader() && query.RunID != r.storage.Applied.Origin.RunID && r.areAllUpgraded() {
		sendReply(true)
	}
	r.heads.awaitHead(func() { sendReply(false) })
}

func (r *Replica) recordOriginContact(c *client) {
	r.origin.silentTicks, c.originHeardAt = 0, r.env.Now()
	if !c.isPublisher {
		c.isPublisher, r.publishers = true, append(r.publishers, c)
	}
}

func (r *Replica) handleEpochClaim(c *client, claim *wire.EpochClaim) {
	isValid := claim.MaxHead.LogID == r.storage.LogID && r.storage.Applied.AllowsClaim(claim)
	if isValid && r.isServingLeader() && r.areAllUpgraded() && !r.isHolderRunning(c) {
		r.propose(storage.Command{Kind: storage.CommandClaim, Claim: claim})
	}
}

// isHolderRunning reports whether an origin other than claimant uses the current epoch.
// An origin of 774188c names no run, as epoch 0 does.
func (r *Replica) isHolderRunning(claimant *client) bool {
	return slices.ContainsFunc(r.publishers, func(c *client) bool {
		return c != claimant && c.originRunID == r.storage.Applied.Origin.RunID && r.env.Now().Sub(c.originHeardAt) < holderTimeout
	})
}

// handleNewEpoch runs once a claim is applied, and before any later entry.
func (r *raftDriver) handleNewEpoch() {
	holder := r.storage.Applied.Origin.EpochHolder
	r.options.Logger.Info("an origin has claimed the epoch", "epoch", holder.Epoch, "address", holder.Address)
	// Every record that is proposed and not applied is of an earlier epoch.
	r.leadership.proposedHead = r.storage.Applied.Head
	r.listener.broadcastPublishState(false)
}
