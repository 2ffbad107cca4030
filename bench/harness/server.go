package harness

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/localcluster"
)

const startTimeout = time.Minute

// Server is a measured process: a peer, or one process of a Lodestar fleet.
type Server struct {
	*localcluster.Process
	// Address is where clients connect: RESP, or memcached's text protocol.
	Address string
}

// GetCPUTime returns the user and system time of the server's current process, or 0 if it has exited.
func (s *Server) GetCPUTime() time.Duration { return GetCPUTime(s.GetLatestPID()) }

// GetCPUTime returns the user and system time of all threads of a process, or 0 if it has exited.
func GetCPUTime(pid int) time.Duration {
	// This is the clock that clock_getcpuclockid(3) returns on Linux.
	const schedulerClock = 2
	var reading unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|schedulerClock), &reading) != nil {
		return 0
	}
	return time.Duration(reading.Nano())
}

// GetResidentBytes returns the resident memory of the server.
func (s *Server) GetResidentBytes() (uint64, error) {
	status, err := readProcessStatus(s.GetLatestPID())
	return status.VmRSS, err
}

// GetDiskWriteBytes returns the bytes that the server's current process has written to files, or 0 if it has exited.
func (s *Server) GetDiskWriteBytes() uint64 {
	process, err := procfs.NewProc(s.GetLatestPID())
	if err != nil {
		return 0
	}
	counters, _ := process.IO() // An error leaves them 0.
	return counters.WriteBytes
}

// StartValkey starts a Valkey server without persistence. arguments override its settings.
func (e *Env) StartValkey(ctx context.Context, cores Cores, arguments ...string) (*Server, error) {
	return e.startPeer(ctx, "valkey-server", cores, func(directory, port string) []string {
		return append([]string{
			"--bind", "127.0.0.1", "--port", port, "--dir", directory, "--save", "", "--appendonly", "no",
			"--maxclients", "20000", "--tcp-backlog", "4096",
		}, arguments...)
	})
}

// StartMemcached starts a memcached server with a thread per core. arguments override its settings.
func (e *Env) StartMemcached(ctx context.Context, cores Cores, arguments ...string) (*Server, error) {
	return e.startPeer(ctx, "memcached", cores, func(_, port string) []string {
		// memcached requires --user when it runs as root, and otherwise ignores it.
		return append([]string{
			"--listen=127.0.0.1", "--port=" + port, "--user=root", "--threads=" + strconv.Itoa(len(cores)),
			"--memory-limit=16384", "--max-item-size=2m", "--conn-limit=20000", "--listen-backlog=4096",
		}, arguments...)
	})
}

func (e *Env) startPeer(ctx context.Context, program string, cores Cores, makeArguments func(directory, port string) []string) (*Server, error) {
	path, err := e.FindPeerProgram(program)
	if err != nil {
		return nil, err
	}
	directory, err := e.MakeDirectory()
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	address := listener.Addr().(*net.TCPAddr)
	if err := listener.Close(); err != nil {
		return nil, err
	}
	server := &Server{Address: address.String(), Process: &localcluster.Process{
		Name: program, DataDir: directory, LogFile: filepath.Join(directory, "output.log"),
		Argv: slices.Concat([]string{"taskset", "--cpu-list", cores.String(), path}, makeArguments(directory, strconv.Itoa(address.Port))),
	}}
	if err := server.Start(); err != nil {
		return nil, err
	}
	e.AddCleanup(func() error {
		if !server.IsRunning() {
			return server.CheckUnexpectedExit()
		}
		return server.Kill(context.WithoutCancel(ctx))
	})
	return server, server.WaitUntilListening(ctx)
}

// WaitUntilListening waits until Address accepts a connection.
func (s *Server) WaitUntilListening(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return localcluster.Poll(ctx, func() error {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", s.Address)
		if err != nil {
			return err
		}
		return socket.Close()
	}, s.CheckUnexpectedExit)
}

// Fleet is a running Lodestar fleet.
type Fleet struct{ *localcluster.Fleet }

// NewFleetConfig returns a fleet of one region and one warm node that holds all of --items.
func (e *Env) NewFleetConfig() localcluster.Config {
	const bytesPerItem, fixedBytes = 640, 256 << 20
	fleetConfig := localcluster.NewConfig()
	fleetConfig.Regions, fleetConfig.NodesPerRegion, fleetConfig.Items, fleetConfig.BasePort = 1, 1, e.Items, 0
	fleetConfig.CacheMemory = config.ByteSize(fixedBytes + e.Items*bytesPerItem)
	fleetConfig.Profiling = e.Profiling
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
	// The Go runtime sizes itself by the cores that it starts on, so pinning a running process is too late.
	quotedExecutable := "'" + strings.ReplaceAll(executable, "'", `'\''`) + "'"
	script := "#!/bin/sh\ncase \" $* \" in\n"
	for name, cores := range coresByName {
		script += fmt.Sprintf("*' %s '*) exec taskset --cpu-list %s %s \"$@\" ;;\n", name, cores, quotedExecutable)
	}
	script += fmt.Sprintf("esac\nexec %s \"$@\"\n", quotedExecutable)
	launcher := filepath.Join(directory, "launch")
	if err := os.WriteFile(launcher, []byte(script), 0o700); err != nil {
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
