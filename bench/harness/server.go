package harness

import (
	"context"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/verify/localcluster"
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

// GetIOCounters returns the I/O of the server's current process, or zeros if it has exited.
func (s *Server) GetIOCounters() (counters procfs.ProcIO) {
	if process, err := procfs.NewProc(s.GetLatestPID()); err == nil {
		counters, _ = process.IO()
	}
	return counters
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
	return e.StartServer(ctx, program, cores, func(directory, port string) []string {
		return append([]string{path}, makeArguments(directory, port)...)
	})
}

// StartServer runs a program on cores, and waits until it listens. makeArgv gets a new
// directory and a free loopback port.
func (e *Env) StartServer(ctx context.Context, name string, cores Cores, makeArgv func(directory, port string) []string) (*Server, error) {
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
		Name: name, DataDir: directory, LogFile: filepath.Join(directory, "output.log"),
		Argv: slices.Concat([]string{"taskset", "--cpu-list", cores.String()}, makeArgv(directory, strconv.Itoa(address.Port))),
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
