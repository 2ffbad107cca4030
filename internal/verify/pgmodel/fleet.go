package pgmodel

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"example.com/lodestar/internal/verify/localcluster"
)

const loopbackHost = "127.0.0.1"

// fleet is one process of each role. It uses only the executable's documented commands, so that any build can be tested.
type fleet struct {
	executable, directory         string
	settings, postgresSettings    map[string]any
	origin, log, admission, cache *localcluster.Process
	processes                     []*localcluster.Process
	releasePorts                  func()
}

func newFleet(executable, directory, inlineLimit string, c *cluster) (*fleet, error) {
	ports, releasePorts, err := localcluster.ReservePorts(9, directory)
	if err != nil {
		return nil, err
	}
	f := &fleet{executable: executable, directory: directory, releasePorts: releasePorts}
	buildServer := func(index int) map[string]any {
		return map[string]any{"region": "r0", "host": loopbackHost, "http_port": ports[2*index], "rpc_port": ports[2*index+1]}
	}
	f.postgresSettings = map[string]any{"url": c.getURL(), "standby_url": formatURL(c.standbyEndpoint.getAddress())}
	f.settings = map[string]any{
		"regions": []string{"r0"}, "partitions": 4,
		"origin":    map[string]any{"server": buildServer(0), "inline_limit": inlineLimit, "postgres": f.postgresSettings},
		"log":       map[string]any{"replicas": []any{buildServer(1)}},
		"admission": map[string]any{"servers": []any{buildServer(2)}},
		"cache":     map[string]any{"initial_nodes": 1, "hosts": []string{loopbackHost}},
		"clients":   map[string]any{"tls": false, "require_credentials": false},
	}
	f.origin = f.addProcess("origin", "origin")
	f.log = f.addProcess("log-0", "log", "--name", "log-0")
	f.admission = f.addProcess("admission-0", "admission", "--name", "admission-0")
	f.cache = f.addProcess("cache-0", "cache", "--name", "cache-0", "--region", "r0", "--host", loopbackHost, "--drain-delay", "0s",
		"--http-port", strconv.Itoa(ports[6]), "--rpc-port", strconv.Itoa(ports[7]), "--resp-port", strconv.Itoa(ports[8]))
	f.cache.RESPAddr = fmt.Sprint(loopbackHost, ":", ports[8])
	return f, nil
}

func (f *fleet) getConfigPath() string { return filepath.Join(f.directory, "lodestar.toml") }

func (f *fleet) addProcess(name, role string, arguments ...string) *localcluster.Process {
	process := &localcluster.Process{
		Name: name, Argv: append([]string{f.executable, role, "--config", f.getConfigPath()}, arguments...),
		DataDir: filepath.Join(f.directory, "data", name), LogFile: filepath.Join(f.directory, name+".log"),
	}
	f.processes = append(f.processes, process)
	return process
}

func (f *fleet) writeConfig(mappings []map[string]any) error {
	f.postgresSettings["tables"] = mappings
	content, err := toml.Marshal(f.settings)
	if err != nil {
		return err
	}
	// A starting process must not read half of the file.
	temporaryPath := f.getConfigPath() + ".new"
	if err := os.WriteFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, f.getConfigPath())
}

// runCommand runs the executable beside the config file.
func (f *fleet) runCommand(ctx context.Context, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, f.executable, arguments...)
	command.Dir = f.directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("lodestar %s: %w: %s", arguments[0], err, output)
	}
	return nil
}

// startProcesses starts those that were stopped. One that exited by itself is an error.
func (f *fleet) startProcesses(processes ...*localcluster.Process) error {
	err := f.checkExits()
	for _, process := range processes {
		if err == nil && !process.IsRunning() {
			err = process.Start()
		}
	}
	return err
}

func (f *fleet) checkExits() (err error) {
	for _, process := range f.processes {
		err = errors.Join(err, process.CheckUnexpectedExit())
	}
	return err
}

func killProcesses(ctx context.Context, processes ...*localcluster.Process) (err error) {
	for _, process := range processes {
		if process.IsRunning() {
			err = errors.Join(err, process.Kill(ctx))
		}
	}
	return err
}

func (f *fleet) close(ctx context.Context) error {
	defer f.releasePorts()
	return killProcesses(ctx, f.processes...)
}
