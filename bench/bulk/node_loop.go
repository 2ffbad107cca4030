package bulk

import (
	"context"
	"log/slog"
	"net"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

const replyTimeout = 30 * time.Second

// startNodeLoop returns an event loop that connects to processes of serverRole as a
// cache node of their region. It runs until the scope of env ends.
func startNodeLoop(env *harness.Env, fleet *harness.Fleet, serverRole pki.Role) (*rpc.Loop, error) {
	identity, err := pki.LoadIdentity(fleet.GetSettings().GetSecrets().GetRolePath(pki.RoleCache), pki.RoleCache)
	if err != nil {
		return nil, err
	}
	network, handshaker := netem.NewNetwork("", 0, ""), transport.NewHandshaker()
	loop := rpc.NewLoop(func(ctx context.Context, region, hostPort string) (net.Conn, error) {
		stream, err := network.Dial(ctx, region, hostPort)
		if err != nil {
			return nil, err
		}
		return handshaker.SecureClient(ctx, stream, identity.RPCClients[serverRole])
	}, slog.New(slog.DiscardHandler))
	env.AddCleanup(func() error {
		loop.Close()
		network.Close()
		return nil
	})
	return loop, nil
}

func getRPCAddress(server *harness.Server) rpc.Address {
	return rpc.Address{Region: server.Region, HostPort: server.RPCAddr}
}

// waitInLoop waits until check, which runs in a turn of loop, returns nil.
func waitInLoop(ctx context.Context, loop *rpc.Loop, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	return localcluster.Poll(ctx, func() (err error) {
		loop.Do(func() { err = check() })
		return err
	}, func() error { return nil })
}
