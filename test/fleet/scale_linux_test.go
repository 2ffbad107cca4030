package fleet

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
)

const scaleTestPlan = `
burst = { at = "start+1s", count = 4000 }
load = { read_rate = 200_000, write_rate = 20_000, resp_rate = 4000 }

[marks]
fault = 3
restart = 4
end = 7

[faults]
fault = "wipe r1:1"
restart = "start r1:1"

[[windows]]
from = "start"
to = "end"
targets = ["count(fresh_at_any_latency) > 0", "origin_reads >= 1", "max_cpu > 0%"]
`

// TestScaleScripts follows docs/develop/scale-test.md, with every process on one loopback address.
func TestScaleScripts(t *testing.T) {
	runScaleScripts(t, "origin r0 H\r\norigin r1 H\nlog r0 H\nadmission r0 H\n\ncache r0 H 2 # two nodes\ncache r1 H 2\nload r0 H\nload r1 H\nsidecar r0 H\nsidecar r1 H\n", "native=1,sidecar=1")
}

func TestScaleScriptsWithShards(t *testing.T) {
	const shard = "origin/S r0 H\nlog/S r0 H\nadmission/S r0 H\ncache/S r0 H\ncache/S r1 H\n"
	runScaleScripts(t, strings.ReplaceAll(shard, "S", "0")+strings.ReplaceAll(shard, "S", "1")+"load r0 H\nload r1 H\n", "native=1")
}

// runScaleScripts replaces H in inventoryText by that address.
func runScaleScripts(t *testing.T, inventoryText, clients string) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	acquireFleetSlot(t)
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(255), 1+rand.IntN(254))
	directory := t.TempDir()
	inventory, fleet, output := filepath.Join(directory, "inventory"), filepath.Join(directory, "fleet"), filepath.Join(directory, "output")
	writeFile := func(path, content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	runScript := func(argv ...string) string {
		t.Helper()
		text, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
		if err != nil {
			t.Fatalf("%q: %v\n%s", argv[1:], err, text)
		}
		return string(text)
	}
	runStep := func(arguments ...string) string {
		t.Helper()
		return runScript(append([]string{filepath.Join(fleet, "host.sh"), host, filepath.Join(directory, "data"), output}, arguments...)...)
	}
	writeFile(inventory, strings.ReplaceAll(inventoryText, "H", host))
	runScript("../../deploy/scale/prepare.sh", executable, inventory, fleet, "30000", "64MiB", "8MiB", "16")
	writeFile(filepath.Join(fleet, "plans", "test.toml"), scaleTestPlan)
	t.Cleanup(func() { runStep("stop") })
	runStep("install")
	runStep("start")
	runStep("wait")
	if metrics := runStep("fetch", "/metrics"); strings.Count(metrics, "\nlodestar_transfer_received_bytes_total 0\n") != 4 || strings.Contains(metrics, "\nlodestar_store_entries 0\n") {
		t.Errorf("expected 4 nodes that are warm from their own shares of the export:\n%s", metrics)
	}

	end := time.Now().Add(15 * time.Second)
	runStep("run", "test", strconv.FormatInt(end.Unix()-7, 10), "1", clients)
	if log, _ := os.ReadFile(filepath.Join(output, "cache-r1-0.log")); strings.Count(string(log), "is_ready=true") < 2 {
		t.Errorf("expected cache-r1-0 to become ready twice:\n%s", log)
	}
	cpuPath := filepath.Join(output, host+".samples.log")
	waitUntil(t, "a CPU sample follows the run", func() bool {
		info, err := os.Stat(cpuPath)
		return err == nil && info.ModTime().After(end)
	})
	results, _ := filepath.Glob(filepath.Join(output, "test-*.json.gz"))
	plotPath := filepath.Join(directory, "plot.svg")
	merge := startLodestar(t, append([]string{"verify-merge", "--plot", plotPath, cpuPath}, results...)...)
	waitUntil(t, "verify-merge exits", merge.hasExited)
	// So short a load can fall short of its planned rate by chance.
	report := strings.Replace(merge.stdout.String(), "MISSED  the planned load", "", 1)
	if plot, _ := os.ReadFile(plotPath); !strings.Contains(report, " 0 promises violated") || strings.Contains(report, "MISSED") || !strings.Contains(string(plot), "wipe r1:1") {
		t.Errorf("expected no violation, no missed target and a plot:\n%s%s", report, &merge.stderr)
	}
	startLodestar(t, "verify-merge", results[0]).expectExit("expected one from each of the 2 generators")
}
