//go:build kubernetes

package kubernetes

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/test/kubernetes/minicluster"
)

// startDatabase returns a server that the role lodestar reaches only with TLS and its password, and that server's CA.
func startDatabase(t *testing.T) (server *postgrestest.Server, authorityPEM []byte) {
	server = postgrestest.StartForTest(t)
	authorityPair, err := pki.GenerateAuthority()
	requireSuccess(t, err)
	authority, err := pki.ParseAuthority(authorityPair)
	requireSuccess(t, err)
	pair, err := authority.IssueServerCertificate([]string{minicluster.ExternalIP}, pki.DefaultValidity)
	requireSuccess(t, err)
	for name, content := range map[string][]byte{
		"server.crt": pair, "server.key": pair, "pg_hba.conf": []byte("local all all trust\nhostssl all all 127.0.0.1/32 scram-sha-256\n"),
	} {
		// Only the server's user may own its key.
		source := filepath.Join(server.GetDataDirectory(), name+".new")
		requireSuccess(t, os.WriteFile(source, content, 0o644))
		requireSuccess(t, server.Run("install", "--mode=600", source, filepath.Join(server.GetDataDirectory(), name)))
	}
	runSQL(t, server, "ALTER SYSTEM SET ssl = on")
	runSQL(t, server, `ALTER ROLE postgres PASSWORD 'owner'; CREATE ROLE lodestar LOGIN PASSWORD 'secret';
		CREATE TABLE products (id bigint PRIMARY KEY, price numeric(10, 2)); INSERT INTO products VALUES (42, 19.99);
		CREATE TABLE inventory (product_id bigint, warehouse text, quantity int, PRIMARY KEY (product_id, warehouse))`)
	requireSuccess(t, server.ListenOnLoopback(15432))
	requireSuccess(t, minicluster.Forward(minicluster.ExternalIP+":5432", func() string { return "127.0.0.1:15432" }))
	return server, authority.GetCertificatePEM()
}

func runSQL(t *testing.T, server *postgrestest.Server, statements string) {
	t.Helper()
	requireSuccess(t, server.Run(server.GetProgramPath("psql"), "--no-psqlrc", "--command", statements, server.GetURL()))
}

func TestPostgres(t *testing.T) {
	server, authorityPEM := startDatabase(t)
	getURL := func(user, host string) string {
		return fmt.Sprintf("postgres://%s@%s/postgres?sslmode=verify-full", user, host)
	}
	r := createNamespace(t, "postgres", "main", "--values", examplesPath+"postgres.yaml", "--set=cache.replicas=1,gateway.replicas=1,gateway.autoscaling.enabled=false",
		`--set-json=regions=[{"name": "main", "originReplicas": 2, "logReplicas": 1, "admissionReplicas": 1}]`)
	r.runKubectl(t, "create", "secret", "generic", "shop-db-lodestar", "--from-literal=password=secret")
	r.runKubectl(t, "create", "secret", "generic", "shop-db-ca", "--from-literal=ca.crt="+string(authorityPEM))

	// The example's host does not exist, and the upgrade that corrects it must not lose the bootstrap.
	requireSuccess(t, r.runHelm(t, "install"))
	r.findPod(t, "app.kubernetes.io/component=origin")
	r.arguments = append(r.arguments, "--set=config.origin.postgres.url="+getURL("lodestar", minicluster.ExternalIP))
	requireSuccess(t, r.runHelm(t, "upgrade"))
	r.runKubectl(t, "delete", "pods", "--wait=false", "--selector=app.kubernetes.io/instance=lodestar,statefulset.kubernetes.io/pod-name")
	waitUntil(t, func(ctx context.Context) error {
		_, err := cluster.Exec(ctx, r.namespace, "lodestar-origin-0", "lodestar", "postgres-setup", "--apply", "--admin-url", getURL("postgres:owner", minicluster.ExternalIP))
		return err
	})
	r.runKubectl(t, "wait", "job/lodestar-bootstrap-2", "--for=condition=Complete", "--timeout", operationTimeout.String())
	r.waitForFleet(t, 1, 1)

	client := r.connectAsUser(t, "app")
	waitForValue(t, client, "price:{42}", "19.99")
	runSQL(t, server, "UPDATE products SET price = 17.50")
	waitForValue(t, client, "price:{42}", "17.50")
	if volumes := r.getField(t, ".spec.volumes", "pods", "--selector=app.kubernetes.io/component!=origin"); strings.Contains(fmt.Sprint(volumes), "shop-db-lodestar") {
		t.Error("a pod other than an origin's mounts the database's password")
	}
}
