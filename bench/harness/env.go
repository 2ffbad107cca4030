package harness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// ZipfExponent is the skew of the reference load.
const ZipfExponent = 0.99

// Cores is a list of CPU numbers.
type Cores []uint64

// String returns the list in the form that taskset accepts.
func (c Cores) String() string {
	numbers := make([]string, len(c))
	for index, core := range c {
		numbers[index] = strconv.FormatUint(core, 10)
	}
	return strings.Join(numbers, ",")
}

// Env holds the resources of one benchmark. Its methods are not safe for concurrent use.
type Env struct {
	Options
	// Output receives the results, as Markdown.
	Output io.Writer
	// Cores are the cores that the command was started on.
	Cores Cores

	directory string
	cleanups  []func() error
}

// NewEnv returns an Env that the caller must close.
func NewEnv(options Options, output io.Writer) (*Env, error) {
	status, err := readProcessStatus(os.Getpid())
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.TempDir, "lodestar-bench-")
	if err != nil {
		return nil, err
	}
	env := &Env{Options: options, Output: output, Cores: status.CpusAllowedList, directory: directory}
	env.AddCleanup(func() error { return os.RemoveAll(directory) })
	return env, nil
}

func readProcessStatus(pid int) (procfs.ProcStatus, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStatus{}, err
	}
	return process.NewStatus()
}

// AddCleanup makes Close call cleanup, before those added earlier.
func (e *Env) AddCleanup(cleanup func() error) { e.cleanups = append(e.cleanups, cleanup) }

// Close stops the servers and removes their data.
func (e *Env) Close() error { return e.runCleanups(0) }

// RunScoped calls function, and then stops the servers that it started and removes their data.
func (e *Env) RunScoped(function func() error) error {
	keptCount := len(e.cleanups)
	err := function()
	return errors.Join(err, e.runCleanups(keptCount))
}

func (e *Env) runCleanups(keptCount int) (err error) {
	for _, cleanup := range slices.Backward(e.cleanups[keptCount:]) {
		err = errors.Join(err, cleanup())
	}
	e.cleanups = e.cleanups[:keptCount]
	return err
}

// MakeDirectory returns a new, empty directory.
func (e *Env) MakeDirectory() (string, error) {
	directory, err := os.MkdirTemp(e.directory, "")
	if err == nil {
		e.AddCleanup(func() error { return os.RemoveAll(directory) })
	}
	return directory, err
}

// ReserveCores returns count cores for the measured servers and the others for
// everything else, and moves this process to the others.
func (e *Env) ReserveCores(ctx context.Context, count int) (measured, others Cores, err error) {
	if count < 1 || count >= len(e.Cores) {
		return nil, nil, fmt.Errorf("%d cores are available, expected more than the %d measured ones", len(e.Cores), count)
	}
	e.AddCleanup(func() error { return pinOwnProcess(context.WithoutCancel(ctx), e.Cores) })
	return e.Cores[:count], e.Cores[count:], pinOwnProcess(ctx, e.Cores[count:])
}

func pinOwnProcess(ctx context.Context, cores Cores) error {
	runtime.GOMAXPROCS(len(cores))
	return runCommand(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", cores.String(), strconv.Itoa(os.Getpid()))
}

func runCommand(ctx context.Context, program string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, strings.Join(arguments, " "), err, output)
	}
	return nil
}

// BuildProgram builds a main package, and returns the path of its executable.
func (e *Env) BuildProgram(ctx context.Context, importPath string) (string, error) {
	executable := filepath.Join(e.directory, filepath.Base(importPath))
	return executable, runCommand(ctx, "go", "build", "-o", executable, importPath)
}

// GetLodestarPath returns the path of the lodestar executable, which it builds unless --lodestar names one.
func (e *Env) GetLodestarPath(ctx context.Context) (string, error) {
	if e.Lodestar == "" {
		path, err := e.BuildProgram(ctx, "example.com/lodestar/cmd/lodestar")
		if err != nil {
			return "", err
		}
		e.Lodestar = path
	}
	return e.Lodestar, nil
}

// FindPeerProgram returns the path of a peer's program, such as valkey-server.
func (e *Env) FindPeerProgram(name string) (string, error) {
	path, err := exec.LookPath(filepath.Join(e.PeerDir, name))
	if err != nil {
		return "", fmt.Errorf("%w; install Valkey and memcached, and set PATH or --peer-dir", err)
	}
	return path, nil
}
