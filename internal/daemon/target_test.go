package daemon

import (
	"io"
	"path/filepath"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
)

func TestOnlyTheDialedProcessAnswers(t *testing.T) {
	loadIdentity := func(directory secrets.Directory, role pki.Role) *pki.Identity {
		identity, err := pki.LoadIdentity(directory.GetRolePath(role), role)
		requireNoError(t, err)
		return identity
	}
	own, foreign := secrets.Directory(filepath.Join(t.TempDir(), "own")), secrets.Directory(filepath.Join(t.TempDir(), "foreign"))
	requireNoError(t, own.Create(nil))
	requireNoError(t, foreign.Create(nil))
	node := loadIdentity(own, pki.RoleCache)
	impostor := loadIdentity(foreign, pki.RoleCache)
	impostor.RPCServer.ClientCAs = node.RPCServer.ClientCAs
	for name, test := range map[string]struct {
		identity      *pki.Identity
		host          string
		expectsAnswer bool
	}{
		"advertised address":  {node, "127.0.0.1", true},
		"another node's name": {node, "localhost", false},
		"another role":        {loadIdentity(own, pki.RoleLog), "127.0.0.1", false},
		"another authority":   {impostor, "127.0.0.1", false},
	} {
		dialer, server := startRPCServer(t, node), startRPCServer(t, test.identity)
		conn, err := dialer.dialRole(t.Context(), "r0", test.host+server.Self.RPCAddr[len("127.0.0.1"):])
		if err == nil {
			_, _ = conn.Write(wire.AppendFrame([]byte(wire.Preamble), &wire.Ping{}))
			_, err = io.ReadFull(conn, make([]byte, 1))
			_ = conn.Close()
		}
		if (err == nil) != test.expectsAnswer {
			t.Errorf("%s: error = %v, expected an answer: %v", name, err, test.expectsAnswer)
		}
	}
}
