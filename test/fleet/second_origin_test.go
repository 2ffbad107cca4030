package fleet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/localcluster"
)

// An operator starts a copy of a hung origin's directory elsewhere, and the hung one resumes.
func TestResumedOriginExitsAfterItsCopyHasStarted(t *testing.T) {
	d, _, token := startDeploymentWithReplicas(t, "", "us", "eu", "ap")
	d.expectReplicatedWrite("reviews:0", token)
	first := d.machines[0]
	requireSuccess(t, first.child.command.Process.Signal(syscall.SIGSTOP))

	second := &machine{Process: first.Process, directory: t.TempDir()}
	requireSuccess(t, os.CopyFS(second.directory, os.DirFS(first.directory)))
	ports, release, err := localcluster.ReservePorts(2, second.directory)
	requireSuccess(t, err)
	t.Cleanup(release)
	path, server := filepath.Join(second.directory, config.FileName), d.fleet.Origin.Server
	formatPorts := func(httpPort, rpcPort int) string {
		return fmt.Sprintf("http_port = %d, rpc_port = %d", httpPort, rpcPort)
	}
	writeTextFile(t, path, strings.Replace(readTextFile(t, path), formatPorts(server.HTTPPort, server.RPCPort), formatPorts(ports[0], ports[1]), 1))
	second.HTTPAddr, second.arguments = config.JoinHostPort(server.Host, ports[0]), []string{"origin", "--dir", second.directory}
	d.machines = append(d.machines, second)
	d.distributeSecrets()
	d.startMachines(second)
	if _, metrics := d.sendRequest(second, "GET /metrics", token); !strings.Contains(metrics, "\nlodestar_origin_epoch 2\n") {
		t.Errorf("the copy's metrics lack lodestar_origin_epoch 2:\n%s", metrics)
	}

	requireSuccess(t, first.child.command.Process.Signal(syscall.SIGCONT))
	first.child.expectExit(fmt.Sprintf("the origin is superseded: the origin at %s has claimed epoch 2", config.JoinHostPort(server.Host, ports[1])))

	// The copy has published nothing, so the first directory is still current.
	second.child.stopWithSignal(syscall.SIGTERM, "")
	d.startMachines(first)
	d.waitForStatus(d.listCacheNodes()[0], "PUT /v1/keys/reviews:1", token, http.StatusOK)
}
