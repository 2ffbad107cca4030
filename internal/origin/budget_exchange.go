package origin

import (
	"math"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// peerIntervalTickCount is the period of the exchange with each peer.
const peerIntervalTickCount = 3

// budgetExchange keeps a change of the budget from being lost (I6), whether this origin was down
// when it was made, or its directory was restored from an earlier copy.
//
// Each process that is connected to the origin holds the latest wire.BudgetState, and so does an external
// database. Every holder reports its state before it is told the origin's, and a later change enters the origin's
// history. settings.authorizedBudget limits its effect, because only an operator may add load to the database.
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
	// lastChange is the last report that has entered the history. A standby loads its settings again when it becomes active.
	lastChange wire.BudgetState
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

// GetKnownBudget returns the state for a holder to keep.
func (s *Server) GetKnownBudget() wire.BudgetState {
	switch {
	case s.isStandby(): // Its settings may be outdated.
		return wire.BudgetState{}
	case !s.publisher.isVerified: // A changed configured budget is no change if this start ends here.
		return s.budget.saved.history.getState()
	default:
		return s.budget.settings.history.getState()
	}
}

// ReportBudget takes the state that a holder has kept, which is zero if it has none. A later and lower budget applies before it returns.
func (s *Server) ReportBudget(state wire.BudgetState) {
	if CheckFleetBudget(state.FleetBudget, s.options.Shard.GetCount()) != nil || state.ConfiguredBudget < 0 || state.Revision > math.MaxInt64 {
		return
	}
	s.exchange.maxRevision = max(s.exchange.maxRevision, state.Revision)
	if next := s.budget.settings; next.appendReport(state) {
		if next.getBudget() < s.budget.settings.getBudget() {
			s.options.Logger.Warn("applying a lower budget that this origin has missed, or that a restore has undone", "fleet_budget", state.FleetBudget)
		}
		s.exchange.lastChange = state
		s.changeSettings(next)
		s.advanceBudget()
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
	return len(b.server.shares.sessions) == 0 && slices.ContainsFunc(b.peers, isAwaited)
}

func (b *budgetExchange) handleTick() {
	if b.tickCount++; b.tickCount%peerIntervalTickCount == 0 {
		for _, peer := range b.peers {
			peer.link.Send(new(b.server.GetKnownBudget()))
		}
	}
}
