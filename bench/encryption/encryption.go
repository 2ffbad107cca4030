// Package encryption measures what TLS costs.
package encryption

import (
	"context"
	"path/filepath"
	"runtime"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
)

func init() {
	harness.Register(harness.Benchmark{Name: "tls", Summary: "Cost of TLS in client reads, peer reads, transfer and handshakes", Run: compareAll})
}

func compareAll(ctx context.Context, env *harness.Env) error {
	if err := env.RunScoped(func() error { return compareClientReads(ctx, env) }); err != nil {
		return err
	}
	parent, err := env.MakeDirectory()
	if err != nil {
		return err
	}
	directory := secrets.Directory(filepath.Join(parent, "secrets"))
	if err := directory.Create(nil); err != nil {
		return err
	}
	identity, err := pki.LoadIdentity(directory.GetRolePath(pki.RoleCache), pki.RoleCache)
	if err != nil {
		return err
	}
	// Both ends of each connection share one thread, as a node's two directions do.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if err := comparePeerTraffic(ctx, env, identity); err != nil {
		return err
	}
	return measureHandshakeBurst(ctx, env, identity)
}
