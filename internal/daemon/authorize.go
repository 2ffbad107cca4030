package daemon

import (
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/pki"
)

// maySend reports whether a process of role sender may send message on a
// connection that it opened to a process of role receiver.
func maySend(sender, receiver pki.Role, message wire.Message) bool {
	switch message.(type) {
	case *wire.Publish, *wire.StartupQuery, *wire.ProgressReply, *wire.EpochQuery, *wire.EpochClaim, *wire.CommitQuery:
		return sender == pki.RoleOrigin && receiver == pki.RoleLog
	case *wire.RaftMessage, *wire.ReplicaStatus, *wire.Confirmation, *wire.RelayedHeartbeat:
		return sender == pki.RoleLog && receiver == pki.RoleLog
	case *wire.HeadQuery:
		return (sender == pki.RoleCache || sender == pki.RoleOrigin || sender == pki.RoleGateway) && receiver == pki.RoleLog
	case *wire.GatewayHeartbeat:
		return sender == pki.RoleGateway && receiver == pki.RoleLog
	case *wire.Subscribe, *wire.Heartbeat, *wire.PlacementQuery:
		return sender == pki.RoleCache && receiver == pki.RoleLog
	case *wire.BudgetState:
		return receiver == pki.RoleOrigin && (sender == pki.RoleOrigin || sender.ServesKeys()) || sender == pki.RoleOrigin && receiver == pki.RoleLog
	case *wire.ActivationQuery:
		return receiver == pki.RoleOrigin
	case *wire.RowsQuery:
		return receiver == pki.RoleOrigin && sender == pki.RoleOrigin
	case *wire.ScanRequest:
		return sender == pki.RoleCache && receiver == pki.RoleOrigin
	case *wire.OriginRead, *wire.ShareQuery, *wire.PermitLoan:
		return sender == pki.RoleAdmission && receiver == pki.RoleOrigin
	case *wire.Write:
		return (sender == pki.RoleCache || sender == pki.RoleGateway) && receiver == pki.RoleOrigin
	case *wire.Fetch:
		return sender == pki.RoleCache && (receiver == pki.RoleCache || receiver == pki.RoleAdmission)
	default:
		// A cache node closes a connection that sends it anything but a request of another node.
		return sender == pki.RoleCache && receiver == pki.RoleCache
	}
}

// callersByRole lists the roles that may connect to each role.
var callersByRole = map[pki.Role][]pki.Role{
	pki.RoleOrigin:    {pki.RoleOrigin, pki.RoleAdmission, pki.RoleCache, pki.RoleGateway},
	pki.RoleLog:       {pki.RoleOrigin, pki.RoleLog, pki.RoleCache, pki.RoleGateway},
	pki.RoleAdmission: {pki.RoleCache},
	pki.RoleCache:     {pki.RoleCache},
}

// authorizingHandler handles the connections of one sender role.
type authorizingHandler struct {
	rpc.Handler
	sender, receiver pki.Role
	logger           *slog.Logger
}

var errUnauthorized = errors.New("role of the peer may not send this message")

func (h *authorizingHandler) HandleMessage(conn rpc.Conn, message wire.Message) {
	if maySend(h.sender, h.receiver, message) {
		h.Handler.HandleMessage(conn, message)
		return
	}
	h.logger.Warn("closed an RPC connection", "error", errUnauthorized, "role", h.sender, "message", fmt.Sprintf("%T", message))
	conn.Close()
	h.HandleClose(conn, errUnauthorized)
}

// AnswerFetches implements rpc.FetchServer.
func (h *authorizingHandler) AnswerFetches(receivedAt clock.Instant, messages []wire.Message, output rpc.Output) []wire.Message {
	if !maySend(h.sender, h.receiver, (*wire.Fetch)(nil)) {
		return messages
	}
	return rpc.AnswerFetches(h.Handler, receivedAt, messages, output)
}

// serveRPC passes each connection to handler, restricted to the messages of the
// role in its certificate, until the RPC listener is closed.
func (p *Process) serveRPC(handler rpc.Handler) error {
	var servers errgroup.Group
	queues := map[pki.Role]*transport.Queue{}
	for _, sender := range callersByRole[p.Self.Role] {
		queue := transport.NewQueue(p.rpcListener.Addr())
		queues[sender] = queue
		servers.Go(func() error {
			defer queue.Close()
			return p.Loop.Serve(queue, &authorizingHandler{handler, sender, p.Self.Role, p.Logger})
		})
	}
	for {
		accepted, err := p.rpcListener.Accept()
		if err != nil {
			break // The listener is closed.
		}
		conn := accepted.(*transport.TLSConn)
		state := conn.ConnectionState()
		switch sender := pki.GetCertificateRole(state.PeerCertificates[0]); {
		case queues[sender] == nil:
			p.reportDrop("rpc", dropRole, conn.RemoteAddr(), fmt.Errorf("role of the peer is %q, expected one of %v", sender, callersByRole[p.Self.Role]))
			_ = conn.Close()
		case !getTarget(p.Self).MatchesServerName(state.ServerName):
			p.reportDrop("rpc", dropTarget, conn.RemoteAddr(), fmt.Errorf("the peer has dialed another process than %s, as after a stale DNS record", p.Self.RPCAddr))
			_ = conn.Close()
		case state.NegotiatedProtocol == pki.ReauthenticationProtocol:
			go p.peers.serveReauthentication(conn, sender)
		default:
			p.peers.trackConnection(p.peers.accepted, &peerConnection{conn: conn, peerAuthority: getPeerAuthority(conn), role: sender})
			queues[sender].Push(conn)
		}
	}
	for _, queue := range queues {
		_ = queue.Close()
	}
	return servers.Wait()
}
