package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/localcluster"
)

// Fleet is a running Lodestar fleet.
type Fleet struct{ *localcluster.Fleet }

// NewFleetConfig returns a fleet of one region and one warm node that holds all of --items.
func (e *Env) NewFleetConfig() localcluster.Config {
	const bytesPerItem, fixedBytes = 640, 256 << 20
	fleetConfig := localcluster.NewConfig()
	fleetConfig.Regions, fleetConfig.NodesPerRegion, fleetConfig.Items, fleetConfig.BasePort = 1, 1, e.Items, 0
	fleetConfig.CacheMemory = config.ByteSize(fixedBytes + e.Items*bytesPerItem)
	fleetConfig.Profiling, fleetConfig.KeepsMemory = e.Profiling, e.KeepMemory
	return fleetConfig
}

// StartFleet starts a fleet and waits until it is ready. At every start, a process
// that coresByName lists, such as cache-r0-0 or origin, is pinned to those cores.
// The others inherit the cores of this process.
func (e *Env) StartFleet(ctx context.Context, config localcluster.Config, coresByName map[string]Cores) (*Fleet, error) {
	executable, err := e.GetLodestarPath(ctx)
	if err != nil {
		return nil, err
	}
	directory, err := e.MakeDirectory()
	if err != nil {
		return nil, err
	}
	launcher, err := WriteLauncher(directory, executable, coresByName)
	if err != nil {
		return nil, err
	}
	fleet, err := localcluster.Start(ctx, localcluster.Options{Config: config, Directory: filepath.Join(directory, "fleet"), Executable: launcher})
	if err != nil {
		return nil, err
	}
	e.AddCleanup(func() error { return errors.Join(fleet.CheckUnexpectedExits(), fleet.Close()) })
	return &Fleet{fleet}, nil
}

// GetServer returns the process with this name. It panics if there is none.
func (f *Fleet) GetServer(name string) *Server {
	for _, process := range f.GetProcesses() {
		if process.Name == name {
			return &Server{Process: process, Address: process.RESPAddr}
		}
	}
	panic(fmt.Sprintf("the fleet has no process named %q", name))
}

// WriteLauncher writes a script to directory that runs executable, and returns its
// path. The script pins a process whose name matches a shell pattern of coresByName.
// The Go runtime sizes itself by the cores that it starts on, so pinning a running process is too late.
func WriteLauncher(directory, executable string, coresByName map[string]Cores) (string, error) {
	quotedExecutable := "'" + strings.ReplaceAll(executable, "'", `'\''`) + "'"
	script := "#!/bin/sh\ncase \" $* \" in\n"
	for name, cores := range coresByName {
		script += fmt.Sprintf("*' '%s' '*) exec taskset --cpu-list %s %s \"$@\" ;;\n", name, cores, quotedExecutable)
	}
	script += fmt.Sprintf("esac\nexec %s \"$@\"\n", quotedExecutable)
	path := filepath.Join(directory, "launch")
	return path, os.WriteFile(path, []byte(script), 0o700)
}
