// Package reads measures reads of resident keys: throughput, latency and memory.
package reads

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/gomodule/redigo/redis"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
	"example.com/lodestar/internal/verify/localcluster"
)

const (
	measuredNodeName = "cache-r0-0"
	lodestarName     = "Lodestar"
	warmUpDuration   = 300 * time.Millisecond
	resumeTimeout    = 10 * time.Minute
	// probeKey is not in the data set.
	probeKey = "price:{probe}"
	// maxSupportCoreCount bounds the cores of the origin, the log, admission and other cache nodes.
	maxSupportCoreCount = 6
)

// settings are the flags that the benchmarks of this package share.
type settings struct {
	WriteRate  float64  `default:"1000" help:"Writes per second during every read benchmark; a node of the reference fleet applies about 1,100."`
	Baseline   []string `type:"existingfile" help:"Other lodestar executables to measure beside the first."`
	Peers      bool     `default:"true" negatable:"" help:"Measure Valkey and memcached too."`
	Only       string   `help:"Run only the comparisons whose title contains this text."`
	CoreCounts []int    `default:"1,4" help:"The servers' core counts in the throughput comparisons."`
}

var flags settings

// target is one server in one configuration.
type target struct {
	*harness.Server
	name     string
	protocol load.Protocol
	// fleet is nil for a peer.
	fleet *harness.Fleet
	// executable is empty unless the target is a baseline.
	executable string
	// keepsRunning is true for a target that is never paused.
	keepsRunning bool
	// prepare and finish, unless nil, run before and after each timed run.
	prepare, finish func(ctx context.Context) error
}

// testbed holds servers that share their cores and hold the same data. All but the
// measured one are paused, so that none pays for another's background work.
type testbed struct {
	env                       *harness.Env
	config                    localcluster.Config
	serverCores, supportCores harness.Cores
	threadCount               int
	targets                   []*target
}

// runTestbed calls function with running, filled servers.
func runTestbed(ctx context.Context, env *harness.Env, coreCount int, config localcluster.Config, function func(*testbed) error) error {
	return env.RunScoped(func() error {
		supportCount := min(max((len(env.Cores)-coreCount)/4, 1), maxSupportCoreCount)
		reserved, generatorCores, err := env.ReserveCores(ctx, coreCount+supportCount)
		if err != nil {
			return err
		}
		b := &testbed{
			env: env, config: config, serverCores: reserved[:coreCount], supportCores: reserved[coreCount:],
			threadCount: min(max(len(generatorCores)-1, 1), 4*coreCount),
		}
		if flags.Peers {
			if err := b.addPeers(ctx); err != nil {
				return err
			}
		}
		for _, executable := range flags.Baseline {
			if _, err := b.addFleet(ctx, lodestarName+" "+filepath.Base(executable), executable, config); err != nil {
				return err
			}
		}
		if _, err := b.addFleet(ctx, lodestarName, "", config); err != nil {
			return err
		}
		return function(b)
	})
}

// addFleet starts a fleet of executable, or of --lodestar if executable is empty.
func (b *testbed) addFleet(ctx context.Context, name, executable string, config localcluster.Config) (*target, error) {
	if executable != "" {
		defer func(current string) { b.env.Lodestar = current }(b.env.Lodestar)
		b.env.Lodestar = executable
	}
	fleet, err := b.env.StartFleet(ctx, config, b.assignCores(config, measuredNodeName))
	if err != nil {
		return nil, err
	}
	added := &target{Server: fleet.GetServer(measuredNodeName), name: name, fleet: fleet, executable: executable}
	b.targets = append(b.targets, added)
	return added, added.Pause()
}

// assignCores gives the servers' cores to one process of a fleet, and the support cores to the others.
func (b *testbed) assignCores(config localcluster.Config, measuredName string) map[string]harness.Cores {
	coresByName := map[string]harness.Cores{}
	for _, processName := range config.GetProcessNames(nil) {
		coresByName[processName] = b.supportCores
	}
	coresByName[measuredName] = b.serverCores
	return coresByName
}

func (b *testbed) addPeers(ctx context.Context) error {
	valkey, err := b.env.StartValkey(ctx, b.serverCores)
	if err != nil {
		return err
	}
	memcached, err := b.env.StartMemcached(ctx, b.serverCores)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return load.Fill(ctx, valkey.Address, load.RESP, b.config.GetDataset()) })
	group.Go(func() error { return load.Fill(ctx, memcached.Address, load.Memcached, b.config.GetDataset()) })
	if err := group.Wait(); err != nil {
		return err
	}
	// Valkey's best thread count depends on the load, so several are measured.
	for _, threadCount := range slices.Compact([]int{1, (len(b.serverCores) + 1) / 2, len(b.serverCores)}) {
		b.targets = append(b.targets, &target{
			Server: valkey, name: fmt.Sprintf("Valkey, io-threads %d", threadCount),
			prepare: func(ctx context.Context) error {
				return sendCommand(ctx, valkey.Address, "CONFIG", "SET", "io-threads", threadCount)
			},
		})
	}
	b.targets = append(b.targets, &target{Server: memcached, name: "memcached", protocol: load.Memcached})
	return errors.Join(valkey.Pause(), memcached.Pause())
}

// runResumed calls function while the target runs and is ready.
func (t *target) runResumed(ctx context.Context, function func() error) (err error) {
	if !t.keepsRunning {
		if err := t.Resume(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, t.Pause()) }()
	}
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	if t.fleet != nil {
		if err := t.fleet.WaitUntilReady(ctx, []*localcluster.Process{t.Process}); err != nil {
			return err
		}
	}
	if t.prepare != nil {
		if err := t.prepare(ctx); err != nil {
			return err
		}
	}
	if err := function(); err != nil || t.finish == nil {
		return err
	}
	return t.finish(ctx)
}

// waitUntilWritable waits out the request timeout for which a resumed Lodestar node refuses writes.
func (t *target) waitUntilWritable(ctx context.Context) error {
	return t.fleet.WaitUntil(ctx, func() error { return sendCommand(ctx, t.Address, "DEL", probeKey) })
}

// sendCommand uses redigo, because a package that uses go-redis takes seconds longer to compile.
func sendCommand(ctx context.Context, address, name string, arguments ...any) error {
	connection, err := redis.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	_, err = redis.DoContext(connection, ctx, name, arguments...)
	return errors.Join(err, connection.Close())
}

// getMetric returns a metric of a running Lodestar node, or else 0.
func (t *target) getMetric(ctx context.Context, name string) float64 {
	if t.fleet == nil {
		return 0
	}
	metrics, _ := t.ScrapeMetrics(ctx) // A node that does not answer fails the run.
	return metrics[name]
}

// sample is one timed run.
type sample struct {
	load.Result
	cpuTime time.Duration
	// diskBytes is what the server wrote to files: Lodestar's snapshots.
	diskBytes                      uint64
	donatedBytes, nodeMessageCount float64
}

// runLoad warms the target up, and makes one timed run.
func (b *testbed) runLoad(ctx context.Context, t *target, traffic load.Options) (s sample, err error) {
	traffic.Address, traffic.Protocol, traffic.ThreadCount = t.Address, t.protocol, b.threadCount
	err = t.runResumed(ctx, func() error {
		if t.fleet != nil && traffic.WriteRate > 0 {
			if err := t.waitUntilWritable(ctx); err != nil {
				return err
			}
		}
		generator, err := load.Connect(traffic)
		if err != nil {
			return err
		}
		defer generator.Close()
		if err := generator.WarmUp(ctx, warmUpDuration); err != nil {
			return err
		}
		donatedBytes := t.getMetric(ctx, sentBytesMetric)
		nodeMessageCount := t.getMetric(ctx, nodeMessagesMetric)
		cpuTime, diskBytes := t.GetCPUTime(), t.GetIOCounters().WriteBytes
		s.Result, err = generator.Run(ctx, b.env.Duration)
		s.cpuTime, s.diskBytes = t.GetCPUTime()-cpuTime, t.GetIOCounters().WriteBytes-diskBytes
		s.donatedBytes = t.getMetric(ctx, sentBytesMetric) - donatedBytes
		s.nodeMessageCount = t.getMetric(ctx, nodeMessagesMetric) - nodeMessageCount
		return err
	})
	return s, err
}

// getBestPeer returns the highest median of a figure among the peers, or 0 without peers.
func (b *testbed) getBestPeer(results *harness.Results, figureName string) (best float64) {
	for _, t := range b.targets {
		if t.fleet == nil {
			best = max(best, results.GetMedian(t.name, figureName))
		}
	}
	return best
}
