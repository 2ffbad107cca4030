package daemon

import (
	"crypto/tls"
	"log/slog"
	"net"
	"path/filepath"
	"testing"

	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
)

func TestOnlyAnotherPodsNameIsADifferentPod(t *testing.T) {
	const own = "cache-1.lodestar.shop.svc.cluster.local"
	for host, expected := range map[string]bool{
		"gateway-0.lodestar.shop.svc.cluster.local": true, "cache-2.lodestar.shop.svc": true, "cache-1.lodestar.other.svc": true,
		"Cache-1.lodestar.shop.svc": false, "gateway.shop.svc.cluster.local": false, "a.b.c.svc-1.example.com": false, "lodestar.internal": false, "": false,
	} {
		if actual := areDifferentPods(host, own); actual != expected {
			t.Errorf("areDifferentPods(%q, %q) = %v, expected %v", host, own, actual, expected)
		}
	}
}

func TestHandshakeFailsOnlyForAnotherPodsName(t *testing.T) {
	directory := secrets.Directory(filepath.Join(t.TempDir(), "secrets"))
	requireNoError(t, directory.Create(nil))
	credentials := &Credentials{
		Authenticator: auth.NewAuthenticator(auth.AccessNone), role: pki.RoleCache, host: "cache-0.peers.shop.svc",
		directory: directory.GetRolePath(pki.RoleCache), isClientTLSOn: true, logger: slog.New(slog.DiscardHandler),
	}
	requireNoError(t, credentials.loadFiles(credentials.computeDigest()))
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	for serverName, expectsSuccess := range map[string]bool{credentials.host: true, "lodestar.shop.svc": true, "cache-1.peers.shop.svc": false} {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		requireNoError(t, err)
		server, err := listener.Accept()
		requireNoError(t, err)
		go func() {
			defer client.Close()
			// Only the server's decision is under test.
			_, _ = tls.Client(client, &tls.Config{ServerName: serverName, InsecureSkipVerify: true}).Read(make([]byte, 1))
		}()
		err = tls.Server(server, credentials.GetClientTLSConfig()).HandshakeContext(t.Context())
		requireNoError(t, server.Close())
		if (err == nil) != expectsSuccess {
			t.Errorf("server name %s: error = %v, expected success: %v", serverName, err, expectsSuccess)
		}
	}
}
