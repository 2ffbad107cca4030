package fleet

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestSecondNodeTakesNeitherNameNorDirectory(t *testing.T) {
	acquireFleetSlot(t)
	d := newDeployment(t)
	token := d.addCredential("app", "write")
	d.distributeSecrets()
	export := filepath.Join(t.TempDir(), "export")
	d.run("export", "--data-dir", filepath.Join(d.machines[0].directory, "data", "origin"), "--output", export)
	first, second := d.listCacheNodes()[0], d.listCacheNodes()[1]
	d.startMachines(slices.DeleteFunc(slices.Clone(d.machines), func(m *machine) bool { return m == second })...)

	dataDirectory := filepath.Join(first.directory, "data", first.Name)
	startLodestar(t, slices.Concat(second.arguments, []string{"--data-dir", dataDirectory})...).expectExit("another process is using it")
	startLodestar(t, "install-export", "--export", export, "--data-dir", dataDirectory).expectExit("another process is using it")

	second.child = startLodestar(t, slices.Concat(second.arguments, []string{"--name", first.Name})...)
	waitUntil(t, "the second process names the holder", func() bool {
		_, reason := d.sendRequest(second, "GET /readyz", "")
		return strings.Contains(reason, "belongs to the node at "+first.RPCAddr)
	})
	for _, request := range []string{"GET /v1/keys/a", "PUT /v1/keys/a"} {
		if status, body := d.sendRequest(second, request, token); status != http.StatusServiceUnavailable {
			t.Errorf("%s at the second process = %d %s, expected 503", request, status, body)
		}
		d.waitForStatus(first, "PUT /v1/keys/a", token, http.StatusOK)
	}

	conn, err := tls.Dial("tcp", first.respAddr, &tls.Config{RootCAs: d.loadTrust()})
	requireSuccess(t, err)
	defer func() { _ = conn.Close() }()
	_, err = fmt.Fprintf(conn, "AUTH %s\r\n", token)
	requireSuccess(t, err)
	_, err = io.ReadFull(conn, make([]byte, len("+OK\r\n")))
	requireSuccess(t, err)

	requireSuccess(t, first.child.command.Process.Signal(syscall.SIGSTOP))
	d.waitForStatus(second, "GET /v1/keys/a", token, http.StatusOK)
	_, err = io.WriteString(conn, "LS.GET a STRICT\r\n")
	requireSuccess(t, err)
	requireSuccess(t, first.child.command.Process.Signal(syscall.SIGCONT))
	first.child.expectExit("belongs to the node at " + second.RPCAddr)
	// The RESP server gives this reason for a command that the node has not completed at the drain timeout.
	if reply, _ := io.ReadAll(conn); strings.Contains(string(reply), "shutting down") {
		t.Errorf("the displaced node's reply = %q, expected its own refusal, within the request timeout", reply)
	}
	startLodestar(t, "install-export", "--export", export, "--data-dir", dataDirectory).expectExit("")
}

func TestNodeWarnsOfHostOutsideItsCertificate(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	for index, host := range []string{"127.0.0.1", "127.0.0.2"} {
		m := d.listCacheNodes()[index]
		node := startLodestar(t, slices.Concat(m.arguments, []string{"--host", host, "--listen-host", "127.0.0.1", "--drain-delay", "0s"})...)
		d.waitForStatus(m, "GET /healthz", "", http.StatusOK)
		requireSuccess(t, node.command.Process.Signal(syscall.SIGTERM))
		node.expectExit("")
		if hasWarning := strings.Contains(node.stderr.String(), "add it to cache.hosts"); hasWarning != (index == 1) {
			t.Errorf("with --host %s, hasWarning = %t:\n%s", host, hasWarning, &node.stderr)
		}
	}
}
