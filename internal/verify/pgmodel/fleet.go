package pgmodel

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

// fleet uses only the executable's documented commands, so that any build can be tested.
type fleet struct {
	layout
	executable, directory string
	// settings is the config file, and the other two are tables within it.
	settings, originSettings, postgresSettings map[string]any
	shards                                     []*shard
	gateways, processes                        []*localcluster.Process
	// logProxies has an element for each origin replica, unless the origins are single.
	logProxies   map[*localcluster.Process]*logProxy
	releasePorts func()
}

func (f *fleet) getConfigPath() string { return filepath.Join(f.directory, "lodestar.toml") }

func (f *fleet) listProcesses(role pki.Role) []*localcluster.Process {
	return slices.DeleteFunc(slices.Clone(f.processes), func(process *localcluster.Process) bool { return process.Role != role })
}

func (f *fleet) locateKey(key string) *shard {
	return f.shards[keyspace.ShardCount(f.shardCount).LocateKey([]byte(key))]
}

// listKeyServers returns the processes that take any key, gateways first.
func (f *fleet) listKeyServers() []*localcluster.Process {
	if f.shardCount > 1 {
		return f.gateways
	}
	return slices.Concat(f.gateways, f.shards[0].nodes)
}

func (f *fleet) writeConfig(mappings []map[string]any) error {
	f.postgresSettings["tables"] = mappings
	err := f.writeSettings(f.getConfigPath())
	for _, p := range f.logProxies {
		err = errors.Join(err, p.writeConfig(f))
	}
	return err
}

func (f *fleet) writeSettings(path string) error {
	content, err := toml.Marshal(f.settings)
	if err != nil {
		return err
	}
	// A starting process must not read half of the file.
	temporaryPath := path + ".new"
	if err := os.WriteFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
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
	for _, p := range f.logProxies {
		defer p.close()
	}
	return killProcesses(ctx, f.processes...)
}
