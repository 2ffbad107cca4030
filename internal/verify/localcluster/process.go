package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"

	"example.com/lodestar/internal/security/pki"
)

// Process is one member of a fleet, running or not. Its exported fields are an
// element of cluster.json.
type Process struct {
	Name   string   `json:"name"`
	Role   pki.Role `json:"role"`
	Region string   `json:"region"`
	// Shard is the index of the process's shard. It is nil for a gateway, and in a fleet of one shard.
	Shard *int `json:"shard,omitempty"`
	// PID is the process ID of the first launch.
	PID      int      `json:"pid"`
	Argv     []string `json:"argv"`
	DataDir  string   `json:"data_dir"`
	RESPAddr string   `json:"resp_addr,omitempty"`
	HTTPAddr string   `json:"http_addr"`
	RPCAddr  string   `json:"rpc_addr"`
	LogFile  string   `json:"log_file"`

	// HTTPClient has the credentials for HTTPAddr. CheckReady and ScrapeMetrics require it.
	HTTPClient *http.Client `json:"-"`
	// Environment holds NAME=VALUE variables that a launch has in addition to the inherited ones.
	Environment []string `json:"-"`
	// KeepsMemory gives each launch a file descriptor store, as the cache node's systemd unit does.
	KeepsMemory bool `json:"-"`

	launch atomic.Pointer[launch]
}

// GetShardIndex returns Shard, or 0 if that is nil.
func (p *Process) GetShardIndex() int {
	if p.Shard == nil {
		return 0
	}
	return *p.Shard
}

// launch is one run of a Process.
type launch struct {
	command        *exec.Cmd
	exited         chan struct{}
	isPaused       atomic.Bool
	isExitExpected atomic.Bool
	descriptors    atomic.Pointer[descriptorStore]
}

func (l *launch) hasExited() bool {
	select {
	case <-l.exited:
		return true
	default:
		return false
	}
}

// Start runs Argv, and appends its output to LogFile. It does not wait for readiness.
func (p *Process) Start() error {
	if p.IsRunning() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	output, err := os.OpenFile(p.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	// The fleet signals its processes itself, so the command has no deadline.
	command := exec.CommandContext(context.Background(), p.Argv[0], p.Argv[1:]...)
	// Wrapping the file makes the child write to a pipe, so that it can still
	// report errors while SetDiskFull makes its file writes fail.
	command.Stdout = logWriter{output}
	command.Stderr = command.Stdout
	command.Env = append(os.Environ(), p.Environment...)
	command.SysProcAttr = newProcessAttributes()
	started := &launch{command: command, exited: make(chan struct{})}
	if p.KeepsMemory {
		inherited, err := p.takeKeptMemory()
		if inherited != nil {
			defer inherited.Close()
		}
		store, attachErr := attachDescriptorStore(command, inherited)
		if err = errors.Join(err, attachErr); err != nil {
			return fmt.Errorf("start %s: %w", p.Name, errors.Join(err, output.Close()))
		}
		started.descriptors.Store(store)
	}
	startErrors := make(chan error)
	go func() {
		// The parent-death signal is sent when the thread that started the child
		// exits, so that thread is held for the child's lifetime.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		startErrors <- command.Start()
		_ = command.Wait() // The result is in command.ProcessState.
		_ = output.Close()
		close(started.exited)
	}()
	if err := <-startErrors; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	if p.launch.Swap(started) == nil {
		p.PID = command.Process.Pid
	}
	return nil
}

// logWriter drops output that the file cannot take: a broken pipe would end the child.
type logWriter struct{ file *os.File }

func (w logWriter) Write(output []byte) (int, error) {
	_, _ = w.file.Write(output)
	return len(output), nil
}

// IsRunning reports whether the process exists, paused or not.
func (p *Process) IsRunning() bool {
	current := p.launch.Load()
	return current != nil && !current.hasExited()
}

// GetLatestPID returns the process ID of the latest launch, or 0 before the first.
func (p *Process) GetLatestPID() int {
	if current := p.launch.Load(); current != nil {
		return current.command.Process.Pid
	}
	return 0
}

// IsResponsive reports whether the process is running and not paused.
func (p *Process) IsResponsive() bool { return p.IsRunning() && !p.launch.Load().isPaused.Load() }

// Kill ends the process with SIGKILL, and waits for its exit.
func (p *Process) Kill(ctx context.Context) error { return p.endWithSignal(ctx, syscall.SIGKILL) }

// Stop ends the process with SIGTERM, and waits for its exit. A cache node keeps its partitions.
func (p *Process) Stop(ctx context.Context) error { return p.endWithSignal(ctx, syscall.SIGTERM) }

// Pause suspends the process with SIGSTOP.
func (p *Process) Pause() error { return p.sendSignal(syscall.SIGSTOP) }

// Resume continues the process with SIGCONT.
func (p *Process) Resume() error { return p.sendSignal(syscall.SIGCONT) }

func (p *Process) sendSignal(signal syscall.Signal) error {
	if !p.IsRunning() {
		return errors.Join(fmt.Errorf("%s is not running", p.Name), p.CheckUnexpectedExit())
	}
	current := p.launch.Load()
	current.isPaused.Store(signal == syscall.SIGSTOP)
	if err := current.command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %v to %s: %w", signal, p.Name, err)
	}
	return nil
}

func (p *Process) requestExit(signal syscall.Signal) error {
	if p.IsRunning() {
		p.launch.Load().isExitExpected.Store(true)
	}
	if err := p.sendSignal(signal); err != nil {
		return err
	}
	// A paused process handles no signal. This fails only if it has already exited.
	_ = p.Resume()
	return nil
}

func (p *Process) endWithSignal(ctx context.Context, signal syscall.Signal) error {
	if err := p.requestExit(signal); err != nil {
		return err
	}
	return p.waitForExit(ctx)
}

func (p *Process) waitForExit(ctx context.Context) error {
	select {
	case <-p.launch.Load().exited:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for the exit of %s: %w", p.Name, context.Cause(ctx))
	}
}

// CheckUnexpectedExit returns an error, with the end of the process's log, if
// it exited other than through Kill, Stop or Leave.
func (p *Process) CheckUnexpectedExit() error {
	current := p.launch.Load()
	if current == nil || !current.hasExited() || current.isExitExpected.Load() {
		return nil
	}
	return fmt.Errorf("%s exited unexpectedly (%v); %s has:\n%s", p.Name, current.command.ProcessState, p.LogFile, p.readLogExcerpt())
}

// readLogExcerpt returns the start of the last panic, or else the last lines.
func (p *Process) readLogExcerpt() string {
	const excerptLineCount = 16
	content, err := os.ReadFile(p.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	first := max(len(lines)-excerptLineCount, 0)
	for index, line := range lines {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			first = index
		}
	}
	return strings.Join(lines[first:min(first+excerptLineCount, len(lines))], "\n")
}
