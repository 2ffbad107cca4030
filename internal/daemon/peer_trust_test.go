package daemon

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
)

type silentHandler struct{}

func (silentHandler) HandleMessage(rpc.Conn, wire.Message) {}
func (silentHandler) HandleClose(rpc.Conn, error)          {}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startRPCServer returns a cache node's process that serves only its RPC port.
func startRPCServer(t *testing.T, identity *pki.Identity) *Process {
	p := &Process{
		Self: config.Process{Role: pki.RoleCache, RPCAddr: "127.0.0.1:0"}, Logger: slog.New(slog.DiscardHandler),
		credentials: new(Credentials), network: netem.NewNetwork("r0", 0, ""), rpcHandshaker: transport.NewHandshaker(),
		peers:      peerConnections{accepted: map[connectionID]*peerConnection{}, dialed: map[connectionID]*peerConnection{}},
		dropCounts: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "drops"}, []string{"port", "reason"}),
	}
	p.credentials.identity.Store(identity)
	p.Loop = rpc.NewLoop(p.dialRole, p.Logger)
	var err error
	p.rpcListener, err = p.listenRPC()
	requireNoError(t, err)
	p.Self.RPCAddr = p.rpcListener.Addr().String()
	go func() { _ = p.serveRPC(silentHandler{}) }()
	t.Cleanup(func() {
		requireNoError(t, p.rpcListener.Close())
		p.Loop.Close()
		p.network.Close()
	})
	return p
}

func TestRemovedAuthorityKeepsOnlyReauthenticatedConnections(t *testing.T) {
	directory := secrets.Directory(filepath.Join(t.TempDir(), "secrets"))
	loadIdentity := func(changeError error) *pki.Identity {
		requireNoError(t, changeError)
		identity, err := pki.LoadIdentity(directory.GetRolePath(pki.RoleCache), pki.RoleCache)
		requireNoError(t, err)
		return identity
	}
	requireNoError(t, directory.Create(nil))
	old := loadIdentity(directory.AddAuthority())
	renewed := loadIdentity(directory.RenewCertificates(nil, pki.DefaultValidity))
	final := loadIdentity(directory.RemoveOldAuthorities())

	for name, test := range map[string]struct{ isDialerRenewed, isServerRenewed bool }{
		"both renew": {true, true}, "dialer has a leaked key": {false, true}, "server has a leaked key": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			dialer, server := startRPCServer(t, old), startRPCServer(t, old)
			conn, err := dialer.dialRole(t.Context(), "r0", server.rpcListener.Addr().String())
			if os.IsTimeout(err) { // A pause of the machine has outlasted connectTimeout.
				conn, err = dialer.dialRole(t.Context(), "r0", server.rpcListener.Addr().String())
			}
			requireNoError(t, err)
			defer conn.Close()
			exchangePing := func(preamble string) error {
				_, _ = conn.Write(wire.AppendFrame([]byte(preamble), &wire.Ping{}))
				reply := []byte(preamble)
				if preamble != "" {
					for range wire.LatestVersion - 1 {
						reply = wire.AppendFrame(reply, &wire.Ping{}) // the server's offer of a later version
					}
				}
				_, err := io.ReadFull(conn, wire.AppendFrame(reply, &wire.Pong{}))
				return err
			}
			requireNoError(t, exchangePing(wire.Preamble))
			for _, identity := range []*pki.Identity{renewed, final} {
				if test.isDialerRenewed {
					dialer.credentials.identity.Store(identity)
					dialer.applyAuthorities(t.Context())
				}
				if test.isServerRenewed {
					server.credentials.identity.Store(identity)
					server.applyAuthorities(t.Context())
				}
			}
			if err, expectsOpen := exchangePing(""), test.isDialerRenewed && test.isServerRenewed; (err == nil) != expectsOpen {
				t.Fatalf("ping error = %v, expected an open connection: %v", err, expectsOpen)
			}
		})
	}
}
