// Package harness is the shared part of the benchmarks: the command line, pinned
// servers, CPU accounting, alternation and the printed tables.
package harness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// Benchmark is one named measurement.
type Benchmark struct {
	Name, Summary string
	// Flags is nil, or a pointer to a struct with kong tags. Its flags get the prefix "Name-".
	Flags any
	// IsLong excludes the benchmark from a run that names none.
	IsLong bool
	// Run prints its results. Every server that it starts through env is stopped when it returns.
	Run func(ctx context.Context, env *Env) error
}

var benchmarks = map[string]Benchmark{}

// Register adds a benchmark. Call it from an init function.
func Register(benchmark Benchmark) {
	if _, exists := benchmarks[benchmark.Name]; exists {
		panic(fmt.Sprintf("benchmark %q is already registered", benchmark.Name))
	}
	benchmarks[benchmark.Name] = benchmark
}

// Options are the flags that all benchmarks share.
type Options struct {
	Repeats    int           `default:"5" help:"Timed runs of each contender."`
	Duration   time.Duration `default:"2s" help:"Length of one timed run, where the benchmark runs for a fixed time."`
	Items      uint64        `default:"5000000" help:"Items in the data set; each has three keys."`
	Lodestar   string        `type:"existingfile" help:"The lodestar executable to measure. By default it is built from this module."`
	PeerDir    string        `type:"existingdir" env:"LODESTAR_PEER_DIR" help:"Directory of valkey-server, valkey-benchmark and memcached. By default they come from PATH."`
	TempDir    string        `type:"existingdir" help:"Parent of the servers' data directories."`
	KeepMemory bool          `help:"Run every node with its store in shared memory, as under systemd."`
	Profiling  bool          `help:"Serve Go profiles under /debug/pprof/ in every Lodestar process."`
}

// Main runs the benchmarks that the command line names.
func Main() {
	var commandLine struct {
		Options
		Names []string `arg:"" optional:"" name:"benchmark" help:"Benchmarks to run. The default is all but the long ones."`
	}
	var (
		description  strings.Builder
		kongOptions  []kong.Option
		defaultNames []string
	)
	description.WriteString("Measures Lodestar beside its peers, on the cores that this process may use. Benchmarks:\n\n")
	for _, name := range slices.Sorted(maps.Keys(benchmarks)) {
		benchmark := benchmarks[name]
		if benchmark.IsLong {
			benchmark.Summary += " (long)"
		} else {
			defaultNames = append(defaultNames, name)
		}
		fmt.Fprintf(&description, "    %-14s %s\n", name, benchmark.Summary)
		if benchmark.Flags != nil {
			kongOptions = append(kongOptions, kong.Embed(benchmark.Flags, fmt.Sprintf(`prefix:"%s-"`, name)))
		}
	}
	parsed := kong.Parse(&commandLine, append(kongOptions, kong.Name("bench"), kong.Description(description.String()))...)
	if len(commandLine.Names) == 0 {
		commandLine.Names = defaultNames
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmarks(ctx, commandLine.Options, commandLine.Names)
	stop()
	parsed.FatalIfErrorf(err)
}

func runBenchmarks(ctx context.Context, options Options, names []string) error {
	if options.Repeats < 1 || options.Duration <= 0 || options.Items < 1 {
		return fmt.Errorf("--repeats is %d, --duration is %v and --items is %d, expected positive values",
			options.Repeats, options.Duration, options.Items)
	}
	for _, name := range names {
		if _, exists := benchmarks[name]; !exists {
			return fmt.Errorf("benchmark is %q, expected one of %v", name, slices.Sorted(maps.Keys(benchmarks)))
		}
	}
	var problems []error
	for _, name := range names {
		if err := runBenchmark(ctx, options, benchmarks[name]); err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", name, err))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return errors.Join(problems...)
}

func runBenchmark(ctx context.Context, options Options, benchmark Benchmark) (err error) {
	env, err := NewEnv(options, os.Stdout)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, env.Close()) }()
	fmt.Fprintf(env.Output, "## %s: %s\n\n", benchmark.Name, benchmark.Summary)
	return benchmark.Run(ctx, env)
}
