package fleet

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
	"example.com/lodestar/internal/verify/testsize"
)

// roleRequests lists, for each role, the requests that it serves and who may send them.
var roleRequests = map[pki.Role][]struct {
	message wire.Message
	senders []pki.Role
}{
	pki.RoleOrigin: {
		{&wire.BudgetState{}, []pki.Role{pki.RoleOrigin, pki.RoleCache, pki.RoleGateway}},
		{&wire.Write{Key: []byte("intruder")}, []pki.Role{pki.RoleCache, pki.RoleGateway}},
		{&wire.OriginRead{}, []pki.Role{pki.RoleAdmission}},
		{&wire.ShareQuery{}, []pki.Role{pki.RoleAdmission}},
	},
	pki.RoleLog: {
		{&wire.Publish{}, []pki.Role{pki.RoleOrigin}},
		{&wire.BudgetState{}, []pki.Role{pki.RoleOrigin}},
		{&wire.HeadQuery{}, []pki.Role{pki.RoleOrigin, pki.RoleCache, pki.RoleGateway}},
		{&wire.GatewayHeartbeat{}, []pki.Role{pki.RoleGateway}},
		{&wire.Subscribe{}, []pki.Role{pki.RoleCache}},
		{&wire.Heartbeat{}, []pki.Role{pki.RoleCache}},
		{&wire.RaftMessage{}, []pki.Role{pki.RoleLog}},
		{&wire.ReplicaStatus{}, []pki.Role{pki.RoleLog}},
		{&wire.Confirmation{}, []pki.Role{pki.RoleLog}},
		{&wire.RelayedHeartbeat{}, []pki.Role{pki.RoleLog}},
	},
	pki.RoleAdmission: {{&wire.Fetch{}, []pki.Role{pki.RoleCache}}},
	pki.RoleCache:     {{&wire.Fetch{}, []pki.Role{pki.RoleCache}}, {&wire.TransferRequest{}, []pki.Role{pki.RoleCache}}},
}

func loadIdentity(t *testing.T, directory secrets.Directory, role pki.Role) *pki.Identity {
	t.Helper()
	identity, err := pki.LoadIdentity(directory.GetRolePath(role), role)
	requireSuccess(t, err)
	return identity
}

// dialRPC connects to m's RPC port. Without certificates it uses plain TCP.
func (d *deployment) dialRPC(m *machine, certificates []tls.Certificate) net.Conn {
	conn, err := net.Dial("tcp", m.RPCAddr)
	requireSuccess(d.t, err)
	if certificates != nil {
		conn = tls.Client(conn, &tls.Config{
			RootCAs: d.loadTrust(), ServerName: string(m.Role) + ".role." + pki.ServerName,
			// Unlike the Certificates field, this sends a certificate that the server has not asked for.
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificates[0], nil },
		})
	}
	return conn
}

// isPingAnswered sends messages and then a ping on a new connection.
func (d *deployment) isPingAnswered(m *machine, certificates []tls.Certificate, messages ...wire.Message) bool {
	conn := d.dialRPC(m, certificates)
	defer conn.Close()
	return d.exchangePing(m, conn, wire.Preamble, messages...)
}

// exchangePing reports whether a ping that follows preamble and messages is answered.
func (d *deployment) exchangePing(m *machine, conn net.Conn, preamble string, messages ...wire.Message) bool {
	requireSuccess(d.t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	request := []byte(preamble)
	for _, message := range append(messages, &wire.Ping{}) {
		request = wire.AppendFrame(request, message)
	}
	_, _ = conn.Write(request)
	reply := []byte(preamble)
	if preamble != "" {
		for range wire.LatestVersion - 1 {
			reply = wire.AppendFrame(reply, &wire.Ping{}) // the server's offer of a later version
		}
	}
	_, err := io.ReadFull(conn, wire.AppendFrame(reply, &wire.Pong{}))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		d.t.Fatalf("%s neither answered nor closed the connection", m.Name)
	}
	return err == nil
}

func (d *deployment) newRESPClient(m *machine, tlsConfig *tls.Config, user, password string) *redis.Client {
	return redis.NewClient(&redis.Options{
		Addr: m.respAddr, TLSConfig: tlsConfig, Username: user, Password: password,
		MaxRetries: -1, DialerRetries: 1, PoolSize: 1, DialTimeout: waitTimeout, ReadTimeout: waitTimeout,
	})
}

func (d *deployment) checkRPCPort(m *machine, otherFleet secrets.Directory) {
	t, own := d.t, d.fleet.GetSecrets()
	for description, certificates := range map[string][]tls.Certificate{
		"plain TCP": nil, "no certificate": {{}},
		"another fleet's certificate": loadIdentity(t, otherFleet, pki.RoleCache).RPCServer.Certificates,
		"a server certificate":        loadIdentity(t, own, pki.RoleCache).ClientServer.Certificates,
	} {
		if d.isPingAnswered(m, certificates) {
			t.Errorf("%s accepted %s", m.Name, description)
		}
	}
	for _, sender := range pki.Roles {
		certificates, mayConnect := loadIdentity(t, own, sender).RPCServer.Certificates, false
		for _, request := range roleRequests[m.Role] {
			mayConnect = mayConnect || slices.Contains(request.senders, sender)
		}
		if isAnswered := d.isPingAnswered(m, certificates); isAnswered != mayConnect {
			t.Errorf("%s answered role %s: %v, expected %v", m.Name, sender, isAnswered, mayConnect)
		}
		for _, request := range roleRequests[m.Role] {
			if !mayConnect || slices.Contains(request.senders, sender) {
				continue
			}
			// The role itself closes a connection whose request is empty, so the log must give the reason.
			record := fmt.Sprintf("role=%s message=%T", sender, request.message)
			waitUntil(t, m.Name+" logs "+record, func() bool {
				// The request is repeated, because the logger's rate limit can drop its record.
				if d.isPingAnswered(m, certificates, request.message) {
					t.Fatalf("%s accepted %T from role %s", m.Name, request.message, sender)
				}
				return strings.Contains(m.child.stderr.String(), record)
			})
		}
	}
}

func (d *deployment) checkHTTPPort(m *machine, reader, writer, admin string) {
	// Each row has the status with no token, a wrong one, reader, writer and admin. 0 skips a request.
	expectedStatuses := map[string][5]int{
		"GET /healthz": {200, 200, 200, 200, 200}, "GET /metrics": {401, 401, 200, 200, 200},
		"GET /v1/status": {401, 401, 200, 200, 200}, "GET /debug/pprof/": {401, 401, 403, 403, 200},
	}
	switch m.Role {
	case pki.RoleOrigin:
		expectedStatuses["GET /v1/audit"] = [5]int{401, 401, 200, 200, 200}
		expectedStatuses["POST /v1/export"] = [5]int{401, 401, 403, 403, 400}
	case pki.RoleCache:
		expectedStatuses["GET /v1/keys/price:1"] = [5]int{401, 401}
		expectedStatuses["PUT /v1/keys/price:1"] = [5]int{401, 401, 403}
	}
	for request, statuses := range expectedStatuses {
		for index, token := range []string{"", "not-a-token-of-this-fleet", reader, writer, admin} {
			if statuses[index] == 0 {
				continue
			}
			if status, body := d.sendRequest(m, request, token); status != statuses[index] {
				d.t.Errorf("%s at %s with token %d = %d %.100q, expected %d", request, m.Name, index, status, body, statuses[index])
			}
		}
	}
	if status, body := sendRequest(d.t, manifestEntry{HTTPAddr: m.HTTPAddr}, http.MethodGet, "/metrics", ""); status != 0 && status != http.StatusBadRequest {
		d.t.Errorf("%s answered plain HTTP with %d %.100q", m.Name, status, body)
	}
}

func (d *deployment) checkRESPPort(m *machine, reader, writer string) {
	tlsConfig := &tls.Config{RootCAs: d.loadTrust()}
	for expectedError, client := range map[string]*redis.Client{
		"NOAUTH": d.newRESPClient(m, tlsConfig, "", ""), "WRONGPASS": d.newRESPClient(m, tlsConfig, "writer", reader),
		"NOPERM": d.newRESPClient(m, tlsConfig, "reader", reader), "": d.newRESPClient(m, nil, "writer", writer),
	} {
		if err := client.Set(d.t.Context(), "intruder", "1", 0).Err(); err == nil || !strings.Contains(err.Error(), expectedError) {
			d.t.Errorf("SET at %s: error = %v, expected %q", m.Name, err, expectedError)
		}
		_ = client.Close()
	}
}

func TestEveryPortRejectsWrongCredentials(t *testing.T) {
	acquireFleetSlot(t)
	d := newDeployment(t)
	reader, writer, admin := d.addCredential("reader", "read"), d.addCredential("writer", "write"), d.addCredential("admin", "admin")
	d.distributeSecrets()
	d.startMachines(d.machines...)
	otherFleet := secrets.Directory(filepath.Join(t.TempDir(), "secrets"))
	requireSuccess(t, otherFleet.Create(nil))
	for _, m := range d.machines {
		d.checkRPCPort(m, otherFleet)
		d.checkHTTPPort(m, reader, writer, admin)
		if m.Role == pki.RoleCache {
			d.checkRESPPort(m, reader, writer)
			d.waitForStatus(m, "GET /v1/keys/intruder?strict=true", reader, http.StatusNotFound)
			d.waitForStatus(m, "GET /v1/keys/price:%7B1%7D", reader, http.StatusOK)
			d.waitForStatus(m, "PUT /v1/keys/price:1", writer, http.StatusOK)
		}
	}
	d.run("export", "--output", filepath.Join(t.TempDir(), "export"))
	d.expectNoSecretInOutput()
}

func (d *deployment) expectNoSecretInOutput() {
	for _, m := range d.machines {
		output := strings.Join(m.arguments, " ") + m.child.stdout.String() + m.child.stderr.String()
		for _, secret := range append(d.issuedSecrets, "PRIVATE KEY", "not-a-token-of-this-fleet") {
			if strings.Contains(output, secret) {
				d.t.Errorf("the arguments or output of %s contain a secret:\n%s", m.Name, output)
			}
		}
	}
}

// clientSettings is what an application has been given.
type clientSettings struct {
	tlsConfig *tls.Config
	token     string
}

// writeAndReadBack fails on anything but a refusal for overload, which a busy test machine can cause.
func writeAndReadBack(t *testing.T, writer, reader *redis.Client, key string, value int64) error {
	version, err := writer.Do(t.Context(), "LS.SET", key, value).Int64()
	var reply []any
	if err == nil {
		reply, err = reader.Do(t.Context(), "LS.GET", key, "MINVERSION", version).Slice()
	}
	switch {
	case redis.HasErrorPrefix(err, "RETRYAFTER") || redis.HasErrorPrefix(err, "UNKNOWN"):
		return writeAndReadBack(t, writer, reader, key, value)
	case err == nil && reply[1] == version && reply[0] != fmt.Sprint(value):
		return fmt.Errorf("%s is %v, expected %d", key, reply, value)
	}
	return err
}

func TestCertificatesAndPasswordsRotateUnderLoad(t *testing.T) {
	acquireFleetSlot(t)
	d := newDeployment(t)
	reader, oldToken := d.addCredential("reader", "read"), d.addCredential("app", "write")
	d.distributeSecrets()
	d.startMachines(d.machines...)
	nodes := d.listCacheNodes()
	oldIdentity := loadIdentity(t, d.fleet.GetSecrets(), pki.RoleCache)
	var settings atomic.Pointer[clientSettings]
	settings.Store(&clientSettings{&tls.Config{RootCAs: d.loadTrust()}, oldToken})
	revoked := d.newRESPClient(nodes[0], settings.Load().tlsConfig, "app", oldToken)
	defer revoked.Close()
	requireSuccess(t, revoked.Ping(t.Context()).Err())

	// Each write uses a new connection. Each read uses a connection in another region that must stay open.
	var load errgroup.Group
	var isStopped atomic.Bool
	var operationCounts [3]atomic.Int64
	stopLoad := func() error {
		isStopped.Store(true)
		return load.Wait()
	}
	defer func() { _ = stopLoad() }()
	for index, node := range nodes {
		lasting := d.newRESPClient(nodes[(index+1)%len(nodes)], settings.Load().tlsConfig, "reader", reader)
		load.Go(func() (err error) {
			defer lasting.Close()
			defer isStopped.Store(true)
			for ; err == nil && !isStopped.Load(); time.Sleep(5 * time.Millisecond) {
				current := settings.Load()
				writer := d.newRESPClient(node, current.tlsConfig, "app", current.token)
				err = errors.Join(writeAndReadBack(t, writer, lasting, "price:"+node.Name, operationCounts[index].Add(1)), writer.Close())
			}
			return err
		})
	}
	waitForLoad := func() {
		t.Helper()
		for index := range operationCounts {
			target := operationCounts[index].Load() + 3
			waitUntil(t, "the load advances", func() bool { return isStopped.Load() || operationCounts[index].Load() >= target })
		}
		if isStopped.Load() {
			t.Fatal(stopLoad())
		}
	}
	// distribute copies the secrets, and waits until isLoaded holds for every machine.
	distribute := func(isLoaded func(*machine) bool) {
		t.Helper()
		d.distributeSecrets()
		for _, m := range d.machines {
			waitUntil(t, m.Name+" has loaded its files", func() bool { return isLoaded(m) })
		}
		waitForLoad()
	}
	hasStatus := func(token string, expected int) func(*machine) bool {
		return func(m *machine) bool {
			status, _ := d.sendRequest(m, "GET /metrics", token)
			return status == expected
		}
	}
	waitForLoad()

	// A damaged file leaves the previous one in force.
	requireSuccess(t, os.WriteFile(filepath.Join(nodes[0].directory, "secrets", "cache", "server.pem"), []byte("-----BEGIN"), 0o600))
	waitUntil(t, "the node reports the file", func() bool { return strings.Contains(nodes[0].child.stderr.String(), "server.pem") })
	waitForLoad()

	newToken := d.addCredential("app", "write")
	distribute(hasStatus(newToken, http.StatusOK))
	d.run("certs", "add-ca")
	startLodestar(t, "certs", "renew", "--wait", "3s", "--dir", d.directory).expectExit("nothing was changed")
	probeDirectory := secrets.Directory(t.TempDir())
	d.run("certs", "issue", "--role", "cache", "--output", probeDirectory.GetRolePath(pki.RoleCache))
	distribute(func(m *machine) bool {
		return d.isPingAnswered(m, loadIdentity(t, probeDirectory, pki.RoleCache).RPCServer.Certificates)
	})
	settings.Store(&clientSettings{&tls.Config{RootCAs: d.loadTrust()}, newToken})
	waitForLoad()

	d.run("certs", "renew", "--validity", "48h")
	startLodestar(t, "certs", "remove-old-ca", "--wait", "3s", "--dir", d.directory).expectExit("nothing was changed")
	distribute(func(m *machine) bool {
		conn, err := tls.Dial("tcp", m.HTTPAddr, settings.Load().tlsConfig)
		requireSuccess(t, err)
		defer conn.Close()
		return time.Until(conn.ConnectionState().PeerCertificates[0].NotAfter) <= 48*time.Hour
	})
	d.run("credentials", "remove", "app", "--keep-newest")
	distribute(hasStatus(oldToken, http.StatusUnauthorized))
	// Someone with a leaked key holds a connection to each process.
	leakedConns := map[*machine]net.Conn{}
	for _, m := range d.machines {
		leakedConns[m] = d.dialRPC(m, oldIdentity.RPCServer.Certificates)
		defer leakedConns[m].Close()
		if !d.exchangePing(m, leakedConns[m], wire.Preamble) {
			t.Fatalf("%s rejected the old CA before its removal", m.Name)
		}
	}
	d.run("certs", "remove-old-ca")
	distribute(func(m *machine) bool {
		return !d.isPingAnswered(m, oldIdentity.RPCServer.Certificates) && !d.exchangePing(m, leakedConns[m], "")
	})
	requireSuccess(t, stopLoad())
	if err := revoked.Set(t.Context(), "intruder", "1", 0).Err(); err == nil {
		t.Error("a connection wrote after its credential was removed")
	}
	d.expectNoSecretInOutput()

	// The processes that kept running make new connections with the new certificates.
	origin := d.machines[0]
	origin.child.stopWithSignal(syscall.SIGTERM, "")
	d.startMachines(origin)
	for _, node := range nodes {
		d.waitForStatus(node, "PUT /v1/keys/price:1", newToken, http.StatusOK)
	}
}

func TestIdleConnectionIsClosedAndItsSlotIsFreed(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	d := newDeployment(t)
	token, node := d.addCredential("app", "read"), d.listCacheNodes()[0]
	d.distributeSecrets()
	d.appendSettings(node, "[clients]\nidle_timeout = \"2s\"\nmax_connections = 1\n")
	node.child = startLodestar(t, node.arguments...)
	var conn *tls.Conn
	connect := func() bool {
		var err error
		conn, err = tls.Dial("tcp", node.respAddr, &tls.Config{RootCAs: d.loadTrust()})
		return err == nil
	}
	waitUntil(t, "the node accepts a connection", connect)
	defer conn.Close()
	requireSuccess(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	_, _ = fmt.Fprintf(conn, "AUTH %s\r\nPING\r\n", token)
	if reply, err := io.ReadAll(conn); string(reply) != "+OK\r\n+PONG\r\n" || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("reply = %q, %v, expected OK, PONG and a close", reply, err)
	}
	waitUntil(t, "the RESP server has released the connection", func() bool {
		_, metrics := d.sendRequest(node, "GET /metrics", token)
		return strings.Contains(metrics, "lodestar_resp_connections 0\n") && strings.Contains(metrics, `{port="resp",reason="idle"} 1`)
	})
	waitUntil(t, "the node accepts another connection", connect)
	_ = conn.Close()
}
