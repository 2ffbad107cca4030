package origin

import (
	"math"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// peerIntervalTickCount is the period of the exchange with each peer.
const peerIntervalTickCount = 3

// budgetExchange keeps a reduction of the budget from being lost (I6), whether this origin was down
// when it was made, or its directory was restored from an earlier copy.
//
// Each process that is connected to the origin holds the latest wire.BudgetState, and so does an external
// database. Every holder reports its state before it is told the origin's, and the origin applies any that is
// later than its own and lower. It never applies a raise: the order of two changes may depend on clocks,
// and only an operator may add load to the database.
//
// Only the other shards' origins are awaited. The other holders redial well within
// the window for which a new share's permits are unusable.
type budgetExchange struct {
	server    *Server
	peers     []*budgetPeer
	tickCount int
	// holders has the connections on which another process has sent its state.
	holders connSet
	// maxRevision is the highest of any report.
	maxRevision uint64
	// reduction is the lowest report that was a missed reduction on its arrival.
	reduction wire.BudgetState
}

// budgetPeer is the origin of another shard.
type budgetPeer struct {
	link       *rpc.Link
	hasReplied bool
}

func newBudgetExchange(server *Server) *budgetExchange {
	b, links := &budgetExchange{server: server}, rpc.NewLinkGroup(server.env)
	for _, address := range server.options.Peers {
		peer := new(budgetPeer)
		peer.link = links.NewLink(address, rpc.LinkCallbacks{
			OnConnect: func() { peer.link.Send(new(server.GetKnownBudget())) },
			OnMessage: func(message wire.Message) {
				if state, isState := message.(*wire.BudgetState); isState {
					peer.hasReplied = true
					server.ReportBudget(*state)
				}
			},
		})
		peer.link.DialNow()
		b.peers = append(b.peers, peer)
	}
	return b
}

// newRevision returns a revision above those of own and of every report.
func (s *Server) newRevision(own *settings) uint64 {
	return max(own.getNextRevision(s.options.StartWallTime.Add(s.env.Now().Sub(s.startedAt))), s.exchange.maxRevision+1)
}

// GetKnownBudget returns the state for a holder to keep.
func (s *Server) GetKnownBudget() wire.BudgetState {
	if s.HasMissedReduction() {
		return s.exchange.reduction
	}
	if s.isStandby() { // Its settings may be outdated.
		return wire.BudgetState{}
	}
	return s.budget.settings.getFleetState(s.options.Shard)
}

// ReportBudget takes the state that a holder has kept, which is zero if it has none.
func (s *Server) ReportBudget(state wire.BudgetState) {
	b := s.exchange
	if CheckFleetBudget(state.FleetBudget, s.options.Shard.GetCount()) != nil || state.Revision > math.MaxInt64 {
		return
	}
	b.maxRevision = max(b.maxRevision, state.Revision)
	if b.isMissedReduction(state) && (!s.HasMissedReduction() || state.FleetBudget < b.reduction.FleetBudget) {
		b.reduction = state
	}
	b.applyMissedReduction()
}

// HasMissedReduction reports whether a lower budget was reported, and is not yet applied.
func (s *Server) HasMissedReduction() bool { return s.exchange.isMissedReduction(s.exchange.reduction) }

// isMissedReduction ignores an override that a later change of this origin's configured budget has ended.
// Equal revisions do not order two budgets, so the lower one holds.
func (b *budgetExchange) isMissedReduction(state wire.BudgetState) bool {
	own := &b.server.budget.settings
	isEnded := state.ConfiguredBudget != own.configuredBudget && state.Revision <= own.configuredRevision
	return state.FleetBudget > 0 && state.Revision >= own.revision && !isEnded && b.server.options.Shard.GetPart(state.FleetBudget) < own.budget
}

// applyMissedReduction waits for the log's head, because a start that the log refuses must change nothing.
func (b *budgetExchange) applyMissedReduction() {
	if s := b.server; s.HasMissedReduction() && !s.budget.isSaving && s.CheckReady() == nil && !s.drain.isStarted {
		s.options.Logger.Warn("applying a lower budget that this origin has missed, or that a restore has undone", "fleet_budget", b.reduction.FleetBudget)
		s.changeBudget(b.reduction.FleetBudget, b.reduction.Revision, func(error) {}) // An error ends the server.
	}
}

// handleHolderState answers a cache node, a gateway or a peer, which is then also told of each change.
func (b *budgetExchange) handleHolderState(conn rpc.Conn, state *wire.BudgetState) {
	b.server.ReportBudget(*state)
	b.holders.add(conn)
	conn.Send(new(b.server.GetKnownBudget()))
}

// announceChange tells every holder but the admission servers, whose share states carry the budget.
func (b *budgetExchange) announceChange() {
	state := b.server.GetKnownBudget()
	for _, conn := range b.holders.listConns() {
		conn.Send(&state)
	}
	for _, r := range b.server.publisher.replicas {
		if r.hasReportedBudget {
			r.link.Send(&state)
		}
	}
}

// isBudgetUnknown reports whether the origin must not grant shares yet.
func (b *budgetExchange) isBudgetUnknown() bool {
	// The link's own timeouts end the wait for a silent peer.
	isAwaited := func(peer *budgetPeer) bool {
		return !peer.hasReplied && (peer.link.IsFirstAttempt() || peer.link.IsConnected())
	}
	return b.server.HasMissedReduction() || len(b.server.shares.sessions) == 0 && slices.ContainsFunc(b.peers, isAwaited)
}

func (b *budgetExchange) handleTick() {
	if b.tickCount++; b.tickCount%peerIntervalTickCount == 0 {
		for _, peer := range b.peers {
			peer.link.Send(new(b.server.GetKnownBudget()))
		}
	}
	b.applyMissedReduction()
}
