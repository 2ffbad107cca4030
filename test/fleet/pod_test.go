package fleet

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
)

// issuedCertificate is from an authority other than Lodestar's.
type issuedCertificate struct {
	certificate *x509.Certificate
	key         crypto.Signer
	// chainPEM omits the root, unless the certificate is one.
	chainPEM []byte
}

// issueCertificate returns a root if issuer is nil.
func issueCertificate(t *testing.T, template *x509.Certificate, issuer *issuedCertificate) *issuedCertificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireSuccess(t, err)
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = time.Now().Add(-time.Hour), time.Now().Add(time.Hour), true
	if issuer == nil {
		issuer = &issuedCertificate{certificate: template, key: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	requireSuccess(t, err)
	issued := &issuedCertificate{key: key, chainPEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})}
	issued.certificate, err = x509.ParseCertificate(encoded)
	requireSuccess(t, err)
	if issuer.certificate.Issuer.CommonName != issuer.certificate.Subject.CommonName {
		issued.chainPEM = append(issued.chainPEM, issuer.chainPEM...)
	}
	return issued
}

// issueAuthorities always uses the same names, as cert-manager does when it replaces a key.
func issueAuthorities(t *testing.T) (root, intermediate *issuedCertificate) {
	root = issueCertificate(t, &x509.Certificate{Subject: pkix.Name{CommonName: "root"}, IsCA: true, KeyUsage: x509.KeyUsageCertSign}, nil)
	return root, issueCertificate(t, &x509.Certificate{Subject: pkix.Name{CommonName: "intermediate"}, IsCA: true, KeyUsage: x509.KeyUsageCertSign}, root)
}

func issueTLSSecret(t *testing.T, issuer *issuedCertificate, usages []x509.ExtKeyUsage, dnsNames ...string) map[string][]byte {
	leaf := issueCertificate(t, &x509.Certificate{DNSNames: append(dnsNames, pki.ServerName), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, ExtKeyUsage: usages}, issuer)
	key, err := x509.MarshalPKCS8PrivateKey(leaf.key)
	requireSuccess(t, err)
	return map[string][]byte{"tls.crt": leaf.chainPEM, "tls.key": pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})}
}

var bothUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

// projectFiles updates directory as a kubelet updates a secret's volume: it swaps the link ..data, and then removes the old files.
func projectFiles(t *testing.T, directory string, files map[string][]byte) {
	requireSuccess(t, os.MkdirAll(directory, 0o700))
	next, err := os.MkdirTemp(directory, "..version") //nolint:usetesting // It is part of the volume.
	requireSuccess(t, err)
	for name, content := range files {
		requireSuccess(t, os.WriteFile(filepath.Join(next, name), content, 0o400))
		if err := os.Symlink(filepath.Join("..data", name), filepath.Join(directory, name)); !errors.Is(err, fs.ErrExist) {
			requireSuccess(t, err)
		}
	}
	link := filepath.Join(directory, "..data")
	previous, _ := os.Readlink(link)
	requireSuccess(t, errors.Join(os.Symlink(next, link+"_tmp"), os.Rename(link+"_tmp", link), os.RemoveAll(previous)))
}

// projectSecrets gives every role a new certificate of issuer, and the operator a new token, which it returns.
func (f *emptyFleet) projectSecrets(issuer *issuedCertificate, roots ...*issuedCertificate) (token string) {
	token = rand.Text()
	credentials, err := auth.EncodeCredentials([]auth.Credential{auth.NewCredential("operator", auth.AccessAdmin, token)})
	requireSuccess(f.t, err)
	var trust []byte
	for _, root := range roots {
		trust = append(trust, root.chainPEM...)
	}
	for _, role := range pki.Roles {
		files := issueTLSSecret(f.t, issuer, bothUsages, string(role)+".role.lodestar.internal", "*.pods.example")
		files["ca.crt"], files[auth.FileName] = trust, credentials
		projectFiles(f.t, f.fleet.GetSecrets().GetRolePath(role), files)
	}
	projectFiles(f.t, filepath.Dir(f.fleet.GetSecrets().GetTokenPath()), map[string][]byte{"ca.crt": trust, "token": []byte(token)})
	return token
}

func TestFleetFollowsProjectedSecretsOfAnotherAuthority(t *testing.T) {
	acquireFleetSlot(t)
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 1})
	requireSuccess(t, os.RemoveAll(string(f.fleet.GetSecrets())))
	oldRoot, oldIssuer := issueAuthorities(t)
	newRoot, newIssuer := issueAuthorities(t)
	firstToken := f.projectSecrets(oldIssuer, oldRoot)
	f.launchMachines(f.machines...)
	f.runCommand("bootstrap", unexpiredFlag)
	f.waitUntilReady()
	for _, step := range []struct {
		issuer *issuedCertificate
		roots  []*issuedCertificate
	}{
		{oldIssuer, []*issuedCertificate{oldRoot, newRoot}}, {newIssuer, []*issuedCertificate{oldRoot, newRoot}}, {newIssuer, []*issuedCertificate{newRoot}},
	} {
		token := f.projectSecrets(step.issuer, step.roots...)
		for _, m := range f.machines {
			f.waitForStatus(m, "GET /metrics", token, http.StatusOK)
		}
		f.waitUntilReady()
	}
	f.waitForStatus(f.machines[0], "GET /metrics", firstToken, http.StatusUnauthorized)
	node := f.selectMachines("node")[0]
	f.killMachines(node)
	node.child = startChild(t, slices.Concat([]string{"env", "LODESTAR_RPC_PORT=tcp://10.96.0.7:7402", "LODESTAR_HTTP_PORT=tcp://[fd00::7]:7401", executable}, node.arguments)...)
	f.waitForStatus(node, "GET /readyz", "", http.StatusOK)
	f.runCommand("set", "a", "written")
	f.expectValue("a", "written")

	f.killMachines(node)
	for expectedError, files := range map[string]map[string][]byte{
		"and no other role's":          issueTLSSecret(t, newIssuer, bothUsages, "cache.role.lodestar.internal", "log.role.lodestar.internal"),
		"expected cache.role.lodestar": issueTLSSecret(t, newIssuer, bothUsages, "*.role.lodestar.internal"),
		"for the usage clientAuth":     issueTLSSecret(t, newIssuer, bothUsages[:1], "cache.role.lodestar.internal"),
		"unknown authority":            issueTLSSecret(t, oldIssuer, bothUsages, "cache.role.lodestar.internal"),
	} {
		files["ca.crt"] = newRoot.chainPEM
		projectFiles(t, f.fleet.GetSecrets().GetRolePath(pki.RoleCache), files)
		startLodestar(t, node.arguments...).expectExit(expectedError)
	}
}

// log-2 moves to the ports of the dead log-1, which the other processes still dial there, as after a stale DNS record.
func TestReusedAddressIsNotTakenForItsFormerHolder(t *testing.T) {
	acquireFleetSlot(t)
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 1})
	writeTextFile(t, f.configPath, strings.ReplaceAll(readTextFile(t, f.configPath), "127.0.0.1", "localhost"))
	f.launchMachines(f.machines...)
	f.runCommand("bootstrap")
	f.waitUntilReady()
	former, moved := f.selectMachines("log-1")[0], f.selectMachines("log-2")[0]
	f.killMachines(former, moved)
	replicas, movedPath := f.fleet.Shards[0].LogReplicas, filepath.Join(f.directory, "moved.toml")
	replicas[1], replicas[2] = replicas[2], replicas[1]
	_, err := f.fleet.Save(movedPath, "The file of log-2, whose host is spelled otherwise than that of log-1 was.")
	requireSuccess(t, err)
	moved.HTTPAddr, moved.arguments = former.HTTPAddr, append(moved.arguments, "--config", movedPath)
	f.launchMachines(moved)
	token := strings.TrimSpace(readTextFile(t, f.fleet.GetSecrets().GetTokenPath()))
	waitUntil(t, "log-2 refuses a connection for log-1", func() bool {
		_, metrics := f.sendRequest(moved, "GET /metrics", token)
		return strings.Contains(metrics, `lodestar_listener_connections_dropped_total{port="rpc",reason="target"}`)
	})
	if output := f.runCommand("status", "--json"); !strings.Contains(output, "belongs to log-2") {
		t.Fatalf("status printed %s, expected log-1 to be unreachable, because its address belongs to log-2", output)
	}
}

// In cluster mode, go-redis and rueidis send the host of a rediss:// URL to every node as its server name.
func TestNodeAcceptsAnotherNodesHostAsServerName(t *testing.T) {
	acquireFleetSlot(t)
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 1})
	f.launchMachines(f.machines...)
	f.runCommand("bootstrap")
	first := f.selectMachines("node")[0]
	f.waitForStatus(first, "GET /readyz", "", http.StatusOK)
	f.killMachines(first)
	first.arguments = append(first.arguments, "--name=former", "--host=localhost")
	f.launchMachines(first)
	f.waitForStatus(first, "GET /readyz", "", http.StatusOK)
	dial := func(serverName string) error {
		conn, err := (&tls.Dialer{Config: &tls.Config{RootCAs: f.loadTrust(), ServerName: serverName}}).DialContext(t.Context(), "tcp", first.HTTPAddr)
		if err != nil {
			return err
		}
		defer conn.Close()
		if _, err = conn.Write([]byte("GET /healthz HTTP/1.0\r\n\r\n")); err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
		return err
	}
	requireSuccess(t, dial("localhost"))
	f.killMachines(first)
	first.arguments = append(first.arguments, "--name=node-0", "--host=127.0.0.1")
	f.launchMachines(first)
	f.waitForStatus(first, "GET /readyz", "", http.StatusOK) // Its map lists the former node, at localhost and the same ports.
	requireSuccess(t, dial("localhost"))
	requireSuccess(t, dial(pki.ServerName))
}
