package fleet

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/testsize"
)

const deploymentTemplate = `regions = ["us", "eu", "ap"]
partitions = 8
profiling = true
[origin]
server = { region = "us", host = "127.0.0.1", http_port = %d, rpc_port = %d }
simulated.items = 100
[log]
replicas = [
%s]
%s
[admission]
servers = [{ region = "us", host = "127.0.0.1", http_port = %d, rpc_port = %d }]
[cache]
memory = "256MiB"
initial_nodes = 1
[families]
reviews = { max_stale = "1h", weight = 2 }
banner = { max_stale = "1ms" }
`

// machine is one process with its own copy of the config file and of its role's secrets.
type machine struct {
	config.Process
	respAddr, directory string
	arguments           []string
	child               *child
}

// deployment is a secured fleet from lodestar init, whose directories were moved to their machines.
type deployment struct {
	t         *testing.T
	directory string
	fleet     *config.Fleet
	machines  []*machine
	// issuedSecrets holds every token that the fleet has had.
	issuedSecrets []string
}

// newDeployment runs init, and prepares the machines without starting them.
func newDeployment(t *testing.T) *deployment {
	t.Helper()
	return newDeploymentWithReplicas(t, "", "us", "eu", "ap")
}

// newDeploymentWithReplicas is newDeployment with one log replica for each element of replicaRegions, and a spare unless spareRegion is empty.
func newDeploymentWithReplicas(t *testing.T, spareRegion string, replicaRegions ...string) *deployment {
	t.Helper()
	const nodePortCount = 3
	serverPortCount := 6 + 2*len(replicaRegions)
	d := &deployment{t: t, directory: t.TempDir()}
	ports, release, err := localcluster.ReservePorts(serverPortCount+3*nodePortCount, d.directory)
	requireSuccess(t, err)
	t.Cleanup(release)
	var replicas []byte
	for index, region := range replicaRegions {
		replicas = fmt.Appendf(replicas, "  { region = %q, host = \"127.0.0.1\", http_port = %d, rpc_port = %d },\n", region, ports[4+2*index], ports[5+2*index])
	}
	var spare string
	if spareRegion != "" {
		spare = fmt.Sprintf(`spare = { region = %q, host = "127.0.0.1", http_port = %d, rpc_port = %d }`, spareRegion, ports[serverPortCount-2], ports[serverPortCount-1])
	}
	path := filepath.Join(d.directory, config.FileName)
	requireSuccess(t, os.WriteFile(path, fmt.Appendf(nil, deploymentTemplate, ports[0], ports[1], replicas, spare, ports[2], ports[3]), 0o600))
	d.run("init")
	d.fleet, err = config.Load(path)
	requireSuccess(t, err)

	for _, server := range d.fleet.ListServers() {
		m := &machine{Process: server, arguments: []string{"--name", server.Name}}
		if server.Role == pki.RoleOrigin {
			m.arguments = nil
		}
		d.machines = append(d.machines, m)
	}
	for index, region := range d.fleet.Regions {
		own, name := ports[serverPortCount+index*nodePortCount:], "node-"+region
		d.machines = append(d.machines, &machine{
			Process: config.Process{
				Name: name, Role: pki.RoleCache, HTTPAddr: config.JoinHostPort("127.0.0.1", own[1]), RPCAddr: config.JoinHostPort("127.0.0.1", own[2]),
			},
			respAddr: config.JoinHostPort("127.0.0.1", own[0]),
			arguments: []string{
				"--name", name, "--region", region, "--host", "127.0.0.1",
				"--resp-port", strconv.Itoa(own[0]), "--http-port", strconv.Itoa(own[1]), "--rpc-port", strconv.Itoa(own[2]),
			},
		})
	}
	for _, m := range d.machines {
		m.directory = t.TempDir()
		m.arguments = append([]string{string(m.Role), "--dir", m.directory}, m.arguments...)
		copyFile(t, path, filepath.Join(m.directory, config.FileName))
		if m.Role == pki.RoleOrigin || m.Role == pki.RoleLog && m.Index < len(replicaRegions) {
			requireSuccess(t, os.Mkdir(filepath.Join(m.directory, "data"), 0o700))
			requireSuccess(t, os.Rename(filepath.Join(d.fleet.GetDataRoot(), m.Name), filepath.Join(m.directory, "data", m.Name)))
		}
	}
	d.distributeSecrets()
	return d
}

func (d *deployment) run(arguments ...string) string {
	d.t.Helper()
	return runLodestar(d.t, append(arguments, "--dir", d.directory)...)
}

func (d *deployment) addCredential(user, access string) string {
	token := d.run("credentials", "add", user, "--access", access)
	d.issuedSecrets = append(d.issuedSecrets, token)
	return token
}

func (d *deployment) appendSettings(m *machine, text string) {
	path := filepath.Join(m.directory, config.FileName)
	writeTextFile(d.t, path, readTextFile(d.t, path)+text)
}

// distributeSecrets overwrites the files in place, as scp does.
func (d *deployment) distributeSecrets() {
	for _, m := range d.machines {
		paths, err := filepath.Glob(filepath.Join(d.fleet.GetSecrets().GetRolePath(m.Role), "*"))
		requireSuccess(d.t, err)
		for _, path := range paths {
			copyFile(d.t, path, filepath.Join(m.directory, "secrets", string(m.Role), filepath.Base(path)))
		}
	}
}

func (d *deployment) startMachines(machines ...*machine) {
	d.t.Helper()
	for _, m := range machines {
		m.child = startLodestar(d.t, m.arguments...)
	}
	for _, m := range machines {
		waitUntil(d.t, m.Name+" is ready", func() bool {
			if m.child.hasExited() {
				d.t.Fatalf("%s exited:\n%s", m.Name, &m.child.stderr)
			}
			status, _ := d.sendRequest(m, "GET /readyz", "")
			return status == http.StatusOK
		})
	}
}

func (d *deployment) listCacheNodes() (machines []*machine) {
	for _, m := range d.machines {
		if m.Role == pki.RoleCache {
			machines = append(machines, m)
		}
	}
	return machines
}

func (d *deployment) loadTrust() *x509.CertPool {
	trust, err := pki.LoadTrust(d.fleet.GetSecrets().GetTrustPath())
	requireSuccess(d.t, err)
	return trust
}

// sendRequest sends "METHOD PATH" over HTTPS on a new connection. It returns status 0 if there is no reply.
func (d *deployment) sendRequest(m *machine, methodAndPath, token string) (status int, content string) {
	method, path, _ := strings.Cut(methodAndPath, " ")
	request, err := http.NewRequestWithContext(d.t.Context(), method, "https://"+m.HTTPAddr+path, http.NoBody)
	requireSuccess(d.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: d.loadTrust()}, DisableKeepAlives: true}
	return fetchReply(&http.Client{Transport: transport, Timeout: time.Minute}, request)
}

func (d *deployment) waitForStatus(m *machine, methodAndPath, token string, expectedStatus int) {
	d.t.Helper()
	waitUntil(d.t, fmt.Sprintf("%s at %s returns %d", methodAndPath, m.Name, expectedStatus), func() bool {
		status, _ := d.sendRequest(m, methodAndPath, token)
		return status == expectedStatus
	})
}

func TestEachFamilyHasItsOwnMaxStale(t *testing.T) {
	acquireFleetSlot(t)
	d := newDeployment(t)
	token := d.addCredential("app", "write")
	d.distributeSecrets()
	d.startMachines(d.machines...)
	node := d.listCacheNodes()[0]
	waitUntil(t, "the node owns its partitions", func() bool {
		_, metrics := d.sendRequest(node, "GET /metrics", token)
		return strings.Contains(metrics, `lodestar_partitions{state="warm"} 8`)
	})
	for _, key := range []string{"reviews:1", "banner:1", "catalog:1"} {
		d.waitForStatus(node, "PUT /v1/keys/"+key, token, http.StatusOK)
		d.waitForStatus(node, "GET /v1/keys/"+key+"?strict=true", token, http.StatusOK)
	}
	for _, m := range d.machines {
		if m != node {
			requireSuccess(t, m.child.command.Process.Kill())
		}
	}
	for _, key := range []string{"reviews:1", "banner:1?allow_stale=true", "catalog:1?allow_stale=true"} {
		d.waitForStatus(node, "GET /v1/keys/"+key, token, http.StatusServiceUnavailable)
	}
	d.waitForStatus(node, "GET /v1/keys/reviews:1?allow_stale=true", token, http.StatusOK)
}

func TestRolesRefuseToStartUnsafely(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	d := newDeployment(t)
	node := d.listCacheNodes()[0]
	expectRefusal := func(m *machine, expectedError string, flags ...string) {
		t.Helper()
		startLodestar(t, append(m.arguments[:len(m.arguments):len(m.arguments)], flags...)...).expectExit(expectedError)
	}
	startLodestar(t, "init", "--dir", d.directory).expectExit("already initialized")
	startLodestar(t, "init", "--dir", node.directory).expectExit("already initialized")
	origin := *d.machines[0]
	origin.child = startLodestar(t, slices.Concat(origin.arguments, []string{"--data-dir", t.TempDir()})...)
	d.waitForStatus(&origin, "GET /readyz", "", http.StatusServiceUnavailable)
	if _, reason := d.sendRequest(&origin, "GET /readyz", ""); !strings.Contains(reason, "no origin database") {
		t.Errorf("an origin on an empty directory is not ready because of %q, expected its missing database", reason)
	}
	expectRefusal(d.machines[1], "expected one of log-0, log-1, log-2", "--name", "log-3")
	expectRefusal(node, `--region is "mars"`, "--region", "mars")
	expectRefusal(node, `--host is "0.0.0.0"`, "--host", "0.0.0.0")
	expectRefusal(node, `--name is "origin"`, "--name", "origin")

	d.appendSettings(node, "[clients]\nrequire_credentials = false\n")
	expectRefusal(node, "expected a loopback address", "--listen-host", "0.0.0.0")

	ownSecrets := filepath.Join(node.directory, "secrets", "cache")
	requireSuccess(t, os.WriteFile(filepath.Join(ownSecrets, "credentials.json"), []byte(`{"format_version": 1}`), 0o600))
	expectRefusal(node, "has no credential")
	d.distributeSecrets()
	copyFile(t, filepath.Join(d.fleet.GetSecrets().GetRolePath(pki.RoleLog), "role.pem"), filepath.Join(ownSecrets, "role.pem"))
	expectRefusal(node, "valid for log.role")
	requireSuccess(t, os.RemoveAll(ownSecrets))
	expectRefusal(node, "that has secrets/authority")
}

func TestVersionNamesTheBuild(t *testing.T) {
	t.Parallel()
	if line := runLodestar(t, "version"); len(strings.Fields(line)) != 4 || line != runLodestar(t, "--version") {
		t.Fatalf("version = %q, expected a name, a version, a toolchain and a platform, as from --version", line)
	}
}
