//go:build upgrade

package upgrade

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/localcluster"
)

// addOriginReplicas follows docs/operate/origin-replicas.md on an upgraded fleet, and then retires its first origin.
func addOriginReplicas(t *testing.T, processes []process, executable string) {
	first := &processes[slices.IndexFunc(processes, func(p process) bool { return p.Role == "origin" })]
	path := first.Argv[slices.Index(first.Argv, "--config")+1]
	fleet, err := config.Load(path)
	requireNoError(t, err)
	ports, release, err := localcluster.ReservePorts(8, filepath.Dir(path))
	requireNoError(t, err)
	t.Cleanup(release)
	fleet.Origin.Replicas, fleet.Origin.Server = []config.Server{fleet.Origin.Server}, config.Server{}
	for _, region := range []string{"r1", "r2"} {
		fleet.Origin.Replicas = append(fleet.Origin.Replicas, config.Server{Region: region, Host: "127.0.0.1", HTTPPort: ports[0], RPCPort: ports[1]})
		fleet.Admission.Servers = append(fleet.Admission.Servers, config.Server{Region: region, Host: "127.0.0.1", HTTPPort: ports[2], RPCPort: ports[3]})
		ports = ports[4:]
	}
	_, err = fleet.Save(path, "With origin replicas.")
	requireNoError(t, err)

	runCommand := func(arguments ...string) {
		output, err := exec.Command(executable, append(arguments, "--config", path)...).CombinedOutput()
		if t.Logf("%s %v:\n%s", time.Now().Format(time.TimeOnly), arguments, output); err != nil {
			t.Fatal(err)
		}
	}
	runCommand("certs", "renew")
	for index := range processes {
		if processes[index].Role != "log" {
			restartProcess(t, &processes[index], executable)
		}
	}
	for index := 1; index <= 2; index++ {
		startProcess(t, executable, "admission", "--config", path, "--name", fmt.Sprint("admission-", 1+index))
		startProcess(t, executable, "origin", "--config", path, "--name", fmt.Sprint("origin-", index))
	}
	runCommand("status", "--wait", "1m")
	runCommand("promote-origin", "origin-1")
	stopProcess(t, first)
	time.Sleep(3 * time.Second)
	requireKeptEntries(t, processes)
}

// requireKeptEntries fails if a node has met a gap or read the origin since its last start. The applications read only preloaded or written keys.
func requireKeptEntries(t *testing.T, processes []process) {
	for _, node := range processes {
		if node.Role != "cache" {
			continue
		}
		metrics, err := (&localcluster.Process{Name: node.Name, HTTPAddr: node.HTTPAddr, HTTPClient: http.DefaultClient}).ScrapeMetrics(t.Context())
		requireNoError(t, err)
		localCount, originCount := metrics[`lodestar_reads_total{outcome="local"}`], metrics[`lodestar_reads_total{outcome="origin"}`]
		if gapCount := metrics["lodestar_log_gaps_total"]; gapCount > 0 || originCount > 0 {
			t.Errorf("%s has %v gaps, %v reads from the origin and %v local ones, expected only local ones", node.Name, gapCount, originCount, localCount)
		}
	}
}
