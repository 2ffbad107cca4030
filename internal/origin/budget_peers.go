package origin

import (
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// peerIntervalTickCount is the period of the exchange with each peer.
const peerIntervalTickCount = 3

// budgetPeers exchanges the budget with the origins of the other shards, so that one which has
// missed a reduction applies it (I6). It never applies a raise: the order of two changes
// may depend on clocks, and only an operator may add load to the database.
type budgetPeers struct {
	server    *Server
	peers     []*budgetPeer
	tickCount int
	// newest has the highest revision that a peer has sent.
	newest wire.BudgetState
}

type budgetPeer struct {
	link       *rpc.Link
	hasReplied bool
}

func newBudgetPeers(server *Server) *budgetPeers {
	b, links := &budgetPeers{server: server}, rpc.NewLinkGroup(server.env)
	for _, address := range server.options.Peers {
		peer := new(budgetPeer)
		peer.link = links.NewLink(address, rpc.LinkCallbacks{
			OnConnect: func() { peer.link.Send(b.buildState()) },
			OnMessage: func(message wire.Message) {
				if state, isState := message.(*wire.BudgetState); isState {
					peer.hasReplied = true
					b.handleState(state)
				}
			},
		})
		peer.link.DialNow()
		b.peers = append(b.peers, peer)
	}
	return b
}

// newRevision returns a revision above those of own and of every peer.
func (s *Server) newRevision(own *settings) uint64 {
	return max(own.getNextRevision(s.options.StartWallTime.Add(s.env.Now().Sub(s.startedAt))), s.peers.newest.Revision+1)
}

func (b *budgetPeers) buildState() *wire.BudgetState {
	own := &b.server.budget.settings
	return &wire.BudgetState{Revision: own.revision, FleetBudget: own.fleetBudget, ConfiguredBudget: own.configuredBudget}
}

func (b *budgetPeers) handleState(state *wire.BudgetState) {
	if state.Revision > b.newest.Revision && CheckFleetBudget(state.FleetBudget, b.server.options.Shard.GetCount()) == nil {
		b.newest = *state
	}
	b.applyMissedReduction()
}

// hasMissedReduction ignores an override that a later change of this origin's configured budget has ended.
func (b *budgetPeers) hasMissedReduction() bool {
	own := &b.server.budget.settings
	isEnded := b.newest.ConfiguredBudget != own.configuredBudget && b.newest.Revision <= own.configuredRevision
	return b.newest.Revision > own.revision && !isEnded && b.server.options.Shard.GetPart(b.newest.FleetBudget) < own.budget
}

func (b *budgetPeers) applyMissedReduction() {
	if s := b.server; b.hasMissedReduction() && !s.budget.isSaving && s.failure == nil && !s.drain.isStarted {
		s.changeBudget(b.newest.FleetBudget, b.newest.Revision, func(error) {}) // An error ends the server.
	}
}

// isBudgetUnknown reports whether a starting origin must not grant shares yet.
func (b *budgetPeers) isBudgetUnknown() bool {
	if len(b.server.shares.sessions) > 0 {
		return false
	}
	// The link's own timeouts end the wait for a silent peer.
	isAwaited := func(peer *budgetPeer) bool {
		return !peer.hasReplied && (peer.link.IsFirstAttempt() || peer.link.IsConnected())
	}
	return b.hasMissedReduction() || slices.ContainsFunc(b.peers, isAwaited)
}

func (b *budgetPeers) handleTick() {
	if b.tickCount++; b.tickCount%peerIntervalTickCount == 0 {
		for _, peer := range b.peers {
			peer.link.Send(b.buildState())
		}
	}
	b.applyMissedReduction()
}
