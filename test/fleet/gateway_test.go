package fleet

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
	"example.com/lodestar/internal/verify/localcluster"
)

// addGateway prepares a gateway's machine without starting it.
func (d *deployment) addGateway(name string) *machine {
	directory := d.t.TempDir()
	ports, release, err := localcluster.ReservePorts(3, directory)
	requireSuccess(d.t, err)
	d.t.Cleanup(release)
	m := &machine{
		Process:  config.Process{Name: name, Role: pki.RoleGateway, HTTPAddr: config.JoinHostPort("127.0.0.1", ports[1])},
		respAddr: config.JoinHostPort("127.0.0.1", ports[0]), directory: directory,
		arguments: []string{
			"gateway", "--dir", directory, "--name", name, "--region", "eu", "--host", "127.0.0.1",
			"--resp-port", strconv.Itoa(ports[0]), "--http-port", strconv.Itoa(ports[1]), "--rpc-port", strconv.Itoa(ports[2]),
		},
	}
	copyFile(d.t, filepath.Join(d.directory, config.FileName), filepath.Join(directory, config.FileName))
	d.machines = append(d.machines, m)
	return m
}

// renewGatewayToken runs certs renew, which replaces a missing token, and distributes the result.
func (d *deployment) renewGatewayToken() string {
	d.run("certs", "renew")
	token, err := d.fleet.GetSecrets().ReadGatewayToken()
	requireSuccess(d.t, err)
	d.issuedSecrets = append(d.issuedSecrets, token)
	d.distributeSecrets()
	return token
}

func TestGatewayJoinsASecuredFleetAndFollowsRotations(t *testing.T) {
	acquireFleetSlot(t)
	d := newDeployment(t)
	// Builds without gateways created neither the credential nor the directory.
	roleDirectory := d.fleet.GetSecrets().GetRolePath(pki.RoleGateway)
	d.run("credentials", "remove", secrets.GatewayUser)
	requireSuccess(t, os.RemoveAll(roleDirectory))
	reader, writer := d.addCredential("reader", "read"), d.addCredential("writer", "write")
	d.distributeSecrets()
	d.startMachines(d.machines...)

	gateway := d.addGateway("gateway-eu")
	startLodestar(t, gateway.arguments...).expectExit("lodestar certs renew")
	oldToken := d.renewGatewayToken()
	d.startMachines(gateway)
	d.checkRESPPort(gateway, reader, writer)
	d.waitForStatus(gateway, "GET /v1/keys/intruder", "", http.StatusUnauthorized)
	d.waitForStatus(gateway, "PUT /v1/keys/intruder", reader, http.StatusForbidden)
	d.waitForStatus(gateway, "GET /v1/keys/intruder?strict=true", reader, http.StatusNotFound)
	waitUntil(t, "the status lists the gateway", func() bool { return strings.Contains(d.run("status", "--json", "--wait", "1m"), gateway.Name) })
	_, metrics := d.sendRequest(gateway, "GET /metrics", reader)
	checkGatewaySelectors(t, metrics)

	requireSuccess(t, os.Remove(filepath.Join(roleDirectory, "token")))
	d.run("certs", "add-ca")
	d.distributeSecrets()
	d.renewGatewayToken()
	d.run("credentials", "remove", secrets.GatewayUser, "--keep-newest")
	d.run("certs", "remove-old-ca", "--wait", "1m")
	d.distributeSecrets()
	// Restarted nodes make the gateway connect again, with the new token and CA.
	for _, node := range d.listCacheNodes() {
		d.waitForStatus(node, "GET /metrics", oldToken, http.StatusUnauthorized)
		requireSuccess(t, node.child.command.Process.Kill())
		waitUntil(t, node.Name+" has exited", node.child.hasExited)
	}
	d.startMachines(d.listCacheNodes()...)
	d.waitForStatus(gateway, "PUT /v1/keys/rotated", writer, http.StatusOK)
	d.waitForStatus(gateway, "GET /v1/keys/rotated?strict=true", reader, http.StatusOK)
	client := d.newRESPClient(gateway, &tls.Config{RootCAs: d.loadTrust()}, "writer", writer)
	defer client.Close()
	requireSuccess(t, writeAndReadBack(t, client, client, "rotated", 7))
	for _, server := range append(d.listCacheNodes(), gateway) {
		d.waitForStatus(server, "GET /v1/keys/rotated?strict=true", reader, http.StatusOK)
		d.checkRESPPort(server, reader, writer)
		checkResidentExecutable(t, server.Name, server.child.command.Process.Pid)
	}

	requireSuccess(t, gateway.child.command.Process.Signal(syscall.SIGTERM))
	d.waitForStatus(gateway, "GET /readyz", "", http.StatusServiceUnavailable)
	d.waitForStatus(gateway, "GET /v1/keys/rotated", reader, http.StatusOK)
	gateway.child.expectExit("")
	if output := d.run("status"); !strings.Contains(output, gateway.Name+" is unreachable") {
		t.Errorf("the status omits a gateway that has stopped:\n%s", output)
	}
	d.run("remove-node", gateway.Name)
	if output := d.run("status", "--json", "--wait", "1m"); strings.Contains(output, gateway.Name) {
		t.Errorf("the status lists a gateway that was removed:\n%s", output)
	}
	d.expectNoSecretInOutput()
}

// checkGatewaySelectors finds a rule that can never fire because it misspells a gateway's metric, label or label value.
func checkGatewaySelectors(t *testing.T, metrics string) {
	selectors := regexp.MustCompile(`(lodestar_gateway_\w+)(?:\{(\w+)=~?"(.*?)")?`).FindAllStringSubmatch(readTextFile(t, "../../deploy/prometheus/rules.yml"), -1)
	if len(selectors) == 0 {
		t.Fatal("rules.yml has no selector of a gateway's metric")
	}
	for _, selector := range selectors {
		name, label, values := selector[1], selector[2], selector[3]
		if !strings.Contains(metrics, "# TYPE "+name+" ") {
			t.Errorf("rules.yml uses %s, which the gateway does not export", name)
		}
		for value := range strings.SplitSeq(values, "|") {
			if series := fmt.Sprintf("%s{%s=%q}", name, label, value); label != "" && !strings.Contains(metrics, series) {
				t.Errorf("rules.yml uses %s, which the gateway does not export", series)
			}
		}
	}
}
