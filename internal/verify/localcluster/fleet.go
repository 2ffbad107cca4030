// Package localcluster runs a whole fleet as child processes on loopback, and
// injects faults into it. It never restarts a process unless asked to.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const (
	// ManifestFileName names the file that lists the processes of a ready fleet.
	ManifestFileName = "cluster.json"
	logDirectoryName = "logs"
	// stopTimeout is how long a process has between SIGTERM and SIGKILL.
	stopTimeout = 4 * time.Second
)

// Manifest is the content of cluster.json.
type Manifest struct {
	Processes []*Process `json:"processes"`
}

// Options say what to run and where.
type Options struct {
	Config Config
	// Directory holds the fleet's data and logs. It is created if it is absent.
	Directory string
	// Executable is the absolute path of the lodestar binary.
	Executable string
	// IsFlagOmitted, if not nil, names the Layout settings that hold only a default.
	// When Directory has been set up, they take their stored values.
	IsFlagOmitted func(flagName string) bool
	// ProgressOutput, if not nil, receives the progress of a start that takes long.
	ProgressOutput io.Writer
	// Environments holds, by role, further NAME=VALUE variables for the processes.
	Environments map[pki.Role][]string
	// ShardDatabases, unless empty, has an element for each shard: its own database, or nil for that of Config.Postgres.
	ShardDatabases []*config.ShardDatabase
}

// Fleet is a set of running processes that has exclusive use of a directory.
type Fleet struct {
	config     Config
	directory  string
	executable string
	lock       *os.File
	ports      *portAllocator
	progress   *progress.Reporter

	environments   map[pki.Role][]string
	shardDatabases []*config.ShardDatabase

	// settings is the config file that the processes read, and httpClient has the operator's token.
	settings   *config.Fleet
	httpClient *http.Client

	addedNodeRegions []string

	mutex     sync.Mutex // guards processes
	processes []*Process
}

// Start sets up or resumes a fleet, waits until it is ready and writes
// cluster.json. ctx bounds only the start. On failure no process remains.
func Start(ctx context.Context, options Options) (*Fleet, error) {
	if err := options.Config.Check(); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	fleet := &Fleet{
		config: options.Config, directory: directory, executable: options.Executable,
		lock: lock, ports: newPortAllocator(options.Config.BasePort, directory),
		progress: progress.NewReporter(cmp.Or(options.ProgressOutput, io.Discard)), environments: options.Environments,
		shardDatabases: options.ShardDatabases,
	}
	if err := fleet.startProcesses(ctx, options.IsFlagOmitted); err != nil {
		return nil, errors.Join(err, fleet.Close())
	}
	return fleet, nil
}

func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Join(directory, logDirectoryName), 0o700); err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("it is in use by another fleet")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock --dir %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}

func (f *Fleet) startProcesses(ctx context.Context, isFlagOmitted func(string) bool) error {
	if err := f.removeManifest(); err != nil {
		return err
	}
	stored, err := readLayout(f.directory)
	if err != nil {
		return err
	}
	if stored != nil {
		if err := f.config.checkMatches(*stored, isFlagOmitted); err != nil {
			return err
		}
		f.config.Layout = *stored
	}
	if err := f.planProcesses(); err != nil {
		return err
	}
	if err := f.checkDatabases(ctx); err != nil {
		return err
	}
	if stored == nil {
		if err := f.setUpData(ctx); err != nil {
			return err
		}
	}
	if f.config.NetworkFaults {
		if err := f.BlockRoutes(nil); err != nil {
			return err
		}
	}
	firstStartPath := filepath.Join(f.directory, dataDirectoryName, firstStartFileName)
	_, err = os.Stat(firstStartPath)
	needsPreload := err == nil && f.config.Preload > 0
	if err := f.startRoles(pki.RoleLog, pki.RoleOrigin, pki.RoleAdmission); err != nil {
		return err
	}
	if needsPreload && f.config.Postgres != nil {
		if err := f.preloadFromRunningOrigin(ctx); err != nil {
			return err
		}
	}
	ctx, cancel := limitStartTime(ctx)
	defer cancel()
	if err := f.startRoles(pki.RoleCache, pki.RoleGateway, RoleSidecar); err != nil {
		return err
	}
	if err := f.waitForStart(ctx); err != nil {
		return err
	}
	if needsPreload {
		if err := f.WaitUntilWarm(ctx, f.GetProcesses(pki.RoleCache)); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(firstStartPath); err != nil {
		return err
	}
	return writeJSONFile(filepath.Join(f.directory, ManifestFileName), Manifest{f.processes})
}

// limitStartTime bounds a wait for processes. The budget, not this limit, decides how long a preload takes.
func limitStartTime(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("the fleet is not ready after %v", startTimeout))
}

// checkDatabases fails where an origin would wait for its database.
func (f *Fleet) checkDatabases(ctx context.Context) error {
	for _, shard := range f.settings.ListShards() {
		if database := shard.Origin.Postgres; database != nil {
			if err := postgres.CheckReady(ctx, database); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *Fleet) startRoles(roles ...pki.Role) error {
	for _, process := range f.GetProcesses(roles...) {
		process.Environment = f.environments[process.Role]
		if err := process.Start(); err != nil {
			return err
		}
	}
	return nil
}

// waitForStart is WaitUntilReady for every process, with progress. Loading the
// nodes' snapshots takes most of the time.
func (f *Fleet) waitForStart(ctx context.Context) error {
	client := status.Client{HTTP: f.httpClient}
	for index, process := range f.processes {
		if err := f.WaitUntil(ctx, func() error {
			err := process.CheckReady(ctx)
			if err == nil {
				return nil
			}
			if node := client.FetchProcess(ctx, status.Member{HTTPAddr: process.HTTPAddr}, false).Cache; node != nil && node.FollowedPartitions > 0 {
				loadedCount := int64(node.WarmFraction * float64(node.FollowedPartitions))
				f.progress.ReportCount("Loading "+process.Name, loadedCount, int64(node.FollowedPartitions), "partitions")
			} else {
				f.progress.ReportCount("Starting", int64(index), int64(len(f.processes)), "processes")
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// GetProcesses returns the processes of each role in turn, or all of them if no
// role is given. The caller owns the slice.
func (f *Fleet) GetProcesses(roles ...pki.Role) []*Process {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(roles) == 0 {
		return slices.Clone(f.processes)
	}
	var selected []*Process
	for _, role := range roles {
		for _, process := range f.processes {
			if process.Role == role {
				selected = append(selected, process)
			}
		}
	}
	return selected
}

// GetFaultsPath returns the file of blocked routes, or "" without Config.NetworkFaults.
func (f *Fleet) GetFaultsPath() string {
	if !f.config.NetworkFaults {
		return ""
	}
	return filepath.Join(f.directory, "network-faults")
}

// BlockRoutes replaces the set of blocked routes.
func (f *Fleet) BlockRoutes(routes []netem.Route) error {
	if !f.config.NetworkFaults {
		return errors.New("blocking routes requires --network-faults")
	}
	return netem.WriteFaults(f.GetFaultsPath(), routes)
}

// Close stops every process, removes cluster.json and releases the directory.
// Gateways and cache nodes stop first, so that their last writes reach the origin and the log.
func (f *Fleet) Close() error {
	manifestError := f.removeManifest()
	stopProcesses(f.GetProcesses(RoleSidecar))
	stopProcesses(f.GetProcesses(pki.RoleGateway, pki.RoleCache))
	stopProcesses(f.GetProcesses(pki.RoleAdmission, pki.RoleOrigin, pki.RoleLog))
	f.ports.releaseBlocks()
	return errors.Join(manifestError, f.lock.Close())
}

func stopProcesses(processes []*Process) {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(func() {
			if process.IsRunning() && process.Stop(ctx) != nil {
				_ = process.Kill(context.Background()) // It fails only if the process has exited.
			}
			_ = process.DiscardKeptMemory() // The kernel frees it with this process at the latest.
		})
	}
	group.Wait()
}

func (f *Fleet) removeManifest() error {
	if err := os.Remove(filepath.Join(f.directory, ManifestFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
