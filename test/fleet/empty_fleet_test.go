package fleet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/fileutil"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

// emptyFleet is a secured fleet of one region whose processes start on new volumes. Its machines share one config file.
type emptyFleet struct {
	*deployment
	configPath string
	// sentSteps holds the requests of runInterrupted.
	sentSteps []*http.Request
}

type emptyFleetOptions struct {
	shardCount, originCount int
	hasSpare                bool
	// originSettings replaces the simulated origin's settings, unless it is empty.
	originSettings string
}

// newEmptyFleet runs certs init, and starts no process. Each shard has three log replicas, an admission server and a cache node.
func newEmptyFleet(t *testing.T, options emptyFleetOptions) *emptyFleet {
	t.Helper()
	d := &deployment{t: t, directory: t.TempDir()}
	f := &emptyFleet{deployment: d, configPath: filepath.Join(d.directory, config.FileName)}
	ports, release, err := localcluster.ReservePorts(options.shardCount*(2*options.originCount+13), d.directory)
	requireSuccess(t, err)
	t.Cleanup(release)
	takePort := func() (port int) {
		port, ports = ports[0], ports[1:]
		return port
	}
	formatServers := func(count int) string {
		servers := make([]string, count)
		for index := range servers {
			servers[index] = fmt.Sprintf(`{ region = "us", host = "127.0.0.1", http_port = %d, rpc_port = %d }`, takePort(), takePort())
		}
		return strings.Join(servers, ", ")
	}
	if options.originSettings == "" {
		options.originSettings = "[origin.simulated]\nitems = 100\n"
	}
	content := fmt.Sprintf("regions = ['us']\npartitions = 8\ncache = { memory = '256MiB', initial_nodes = %d }\n%s", options.shardCount, options.originSettings)
	for range options.shardCount {
		content += fmt.Sprintf("[[shards]]\norigin_replicas = [%s]\nlog_replicas = [%s]\nadmission_servers = [%s]\n", formatServers(options.originCount), formatServers(3), formatServers(1))
		if options.hasSpare {
			content += "log_spare = " + formatServers(1) + "\n"
		}
	}
	writeTextFile(t, f.configPath, content)
	f.runCommand("certs", "init")
	d.fleet, err = config.Load(f.configPath)
	requireSuccess(t, err)
	for _, server := range d.fleet.ListServers() {
		f.addMachine(server)
	}
	for index := range options.shardCount {
		respPort, httpPort, rpcPort := takePort(), takePort(), takePort()
		f.addMachine(config.Process{Name: fmt.Sprint("node-", index), Role: pki.RoleCache, HTTPAddr: config.JoinHostPort("127.0.0.1", httpPort)},
			"--shard", strconv.Itoa(index), "--region=us", "--host=127.0.0.1", "--drain-delay=0",
			"--resp-port", strconv.Itoa(respPort), "--http-port", strconv.Itoa(httpPort), "--rpc-port", strconv.Itoa(rpcPort))
	}
	return f
}

func (f *emptyFleet) addMachine(process config.Process, flags ...string) {
	m := &machine{Process: process, directory: f.t.TempDir()}
	m.arguments = append([]string{string(m.Role), "--config", f.configPath, "--name", m.Name, "--data-dir", m.directory}, flags...)
	f.machines = append(f.machines, m)
	f.replaceVolume(m)
}

// replaceVolume leaves what a new ext4 volume has.
func (f *emptyFleet) replaceVolume(m *machine) {
	requireSuccess(f.t, os.RemoveAll(m.directory))
	requireSuccess(f.t, os.MkdirAll(filepath.Join(m.directory, fileutil.RecoveryDirectory), 0o700))
}

func (f *emptyFleet) startCommand(arguments ...string) *child {
	return startLodestar(f.t, append(arguments, "--config", f.configPath)...)
}

func (f *emptyFleet) runCommand(arguments ...string) string {
	f.t.Helper()
	return runLodestar(f.t, append(arguments, "--config", f.configPath)...)
}

// selectMachines returns the machines whose names start with one of prefixes.
func (f *emptyFleet) selectMachines(prefixes ...string) []*machine {
	return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(m.Name, prefix) })
	})
}

// launchMachines waits for their liveness, and not for their readiness.
func (f *emptyFleet) launchMachines(machines ...*machine) {
	f.t.Helper()
	for _, m := range machines {
		m.child = startLodestar(f.t, m.arguments...)
	}
	for _, m := range machines {
		f.waitForStatus(m, "GET /healthz", "", http.StatusOK)
	}
}

func (f *emptyFleet) killMachines(machines ...*machine) {
	f.t.Helper()
	for _, m := range machines {
		requireSuccess(f.t, m.child.command.Process.Kill())
	}
	for _, m := range machines {
		<-m.child.exited
	}
}

// loseVolumes restarts machines on new volumes.
func (f *emptyFleet) loseVolumes(machines ...*machine) {
	f.t.Helper()
	f.killMachines(machines...)
	for _, m := range machines {
		f.replaceVolume(m)
	}
	f.launchMachines(machines...)
}

func (f *emptyFleet) waitUntilReady() {
	f.t.Helper()
	f.runCommand("status", "--wait", waitTimeout.String())
}

// expectValue allows for the first second of an origin, in which misses are refused.
func (f *emptyFleet) expectValue(key, expected string) {
	f.t.Helper()
	var get *child
	waitUntil(f.t, "a read of "+key+" succeeds", func() bool {
		get = f.startCommand("get", key)
		<-get.exited
		return get.command.ProcessState.Success()
	})
	if value := strings.TrimSpace(get.stdout.String()); value != expected {
		f.t.Fatalf("%s = %q, expected %q", key, value, expected)
	}
}

func (f *emptyFleet) expectOutput(expected string, arguments ...string) {
	f.t.Helper()
	if output := f.runCommand(arguments...); !strings.Contains(output, expected) {
		f.t.Fatalf("%v printed %q, expected %q", arguments, output, expected)
	}
}

// expectBudget requires a target of expected at once, and waits until it is in force, which readiness does not imply.
func (f *emptyFleet) expectBudget(expected int) {
	f.t.Helper()
	waitUntil(f.t, fmt.Sprintf("the budget %d is in force", expected), func() bool {
		output := f.runCommand("budget")
		isInForce := strings.Contains(output, fmt.Sprintf("budget %d ", expected))
		if !isInForce && !strings.Contains(output, fmt.Sprintf("(lowering to %d)", expected)) {
			f.t.Fatalf("budget printed %q, expected %d", output, expected)
		}
		return isInForce
	})
}
