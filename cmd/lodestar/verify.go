package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/scenario"
	"example.com/lodestar/internal/verify/scoring"
)

type verifyCommand struct {
	Scenario  string        `required:"" xor:"mode" placeholder:"NAME|FILE" help:"A built-in scenario or a scenario file."`
	Chaos     bool          `required:"" xor:"mode" help:"Overlap random faults on every role. --seed selects the fleet's settings and the faults."`
	Duration  time.Duration `default:"1m" help:"Length of a --chaos run, without its waits for recovery."`
	List      bool          `required:"" xor:"mode" help:"List the built-in scenarios."`
	Size      scenario.Size `default:"full" enum:"small,full" help:"full applies the targets; small checks only promises and progress, and runs on 2 cores."`
	JSON      bool          `name:"json" help:"Print the report as JSON, and progress to standard error."`
	Keep      bool          `help:"Keep the fleet's temporary directory, with its logs."`
	Misses    bool          `help:"Print each second's late, refused and failed operations, by client, node and reason."`
	Profiling bool          `help:"Serve Go profiles under /debug/pprof/ in every process."`
	Postgres  string        `env:"LODESTAR_VERIFY_POSTGRES" placeholder:"URL" help:"Use this PostgreSQL database as the origin, in a schema that the run creates and drops. Most writes are then plain SQL."`

	reportFlags `embed:""`

	Seed              *uint64               `group:"Overrides" help:"Seed of the load, and of --chaos; the default for that is 1."`
	LoadScale         *float64              `group:"Overrides" help:"Factor on every rate in the scenario file."`
	Capacity          *float64              `group:"Overrides" help:"Key reads per second that the fleet serves, instead of measuring that for a scenario's capacity_share."`
	Clients           *loadgen.ClientCounts `group:"Overrides" placeholder:"KIND=N,..." help:"Each region's clients: native, standalone, cluster, failover and sidecar."`
	FleetExecutable   string                `group:"Overrides" type:"existingfile" help:"Another build of lodestar for the fleet's processes."`
	NodesPerRegion    *int                  `group:"Overrides" help:"As for up."`
	GatewaysPerRegion *int                  `group:"Overrides" help:"As for up. With --chaos, the gateways get faults too."`
	Shards            *int                  `group:"Overrides" help:"As for up. Each shard gets at least two nodes per region."`
	OriginReplicas    *int                  `group:"Overrides" help:"As for up. With --chaos, the replicas are promoted and lose their disks too."`
	Items             *uint64               `group:"Overrides" help:"As for up."`
	Partitions        *int                  `group:"Overrides" help:"As for up."`
	OriginBudget      *int                  `group:"Overrides" help:"As for up."`
	CacheMemory       *config.ByteSize      `group:"Overrides" help:"As for up."`
	TransferRate      *config.ByteSize      `group:"Overrides" help:"As for up."`
	LogInlineLimit    *config.ByteSize      `group:"Overrides" help:"As for up."`
	LogRetention      *config.Duration      `group:"Overrides" help:"As for up."`
	ValueSizes        *config.ValueSizes    `group:"Overrides" help:"As for up."`
	RegionRTT         *config.Duration      `group:"Overrides" name:"region-rtt" help:"As for up."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	if c.List {
		return listScenarios()
	}
	loaded, err := c.loadScenario()
	if err != nil {
		return err
	}
	loaded.Fleet.Profiling = c.Profiling
	applyOverride(&loaded.Seed, c.Seed)
	applyOverride(&loaded.LoadScale, c.LoadScale)
	applyOverride(&loaded.Capacity, c.Capacity)
	applyOverride(&loaded.Clients, c.Clients)
	applyOverride(&loaded.Fleet.NodesPerRegion, c.NodesPerRegion)
	applyOverride(&loaded.Fleet.GatewaysPerRegion, c.GatewaysPerRegion)
	applyOverride(&loaded.Fleet.OriginReplicas, c.OriginReplicas)
	applyOverride(&loaded.Fleet.Items, c.Items)
	applyOverride(&loaded.Fleet.Partitions, c.Partitions)
	applyOverride(&loaded.Fleet.OriginBudget, c.OriginBudget)
	applyOverride(&loaded.Fleet.CacheMemory, c.CacheMemory)
	applyOverride(&loaded.Fleet.TransferRate, c.TransferRate)
	applyOverride(&loaded.Fleet.LogInlineLimit, c.LogInlineLimit)
	applyOverride(&loaded.Fleet.LogRetention, c.LogRetention)
	applyOverride(&loaded.Fleet.ValueSizes, c.ValueSizes)
	applyOverride(&loaded.Fleet.RegionRTT, c.RegionRTT)
	return c.runScenario(ctx, loaded, scenario.RunOptions{})
}

func (c *verifyCommand) loadScenario() (*scenario.Scenario, error) {
	if !c.Chaos {
		loaded, err := scenario.Load(c.Scenario, c.Size)
		if err == nil && c.Shards != nil {
			loaded.SetShardCount(*c.Shards)
		}
		return loaded, err
	}
	if c.NodesPerRegion != nil {
		return nil, errors.New("--chaos does not take --nodes-per-region, because its faults name their nodes")
	}
	seed, gatewaysPerRegion, shardCount, originReplicaCount := uint64(1), 0, 1, 1
	applyOverride(&originReplicaCount, c.OriginReplicas)
	applyOverride(&shardCount, c.Shards)
	applyOverride(&gatewaysPerRegion, c.GatewaysPerRegion)
	applyOverride(&seed, c.Seed)
	generated, err := scenario.GenerateChaos(seed, c.Duration, c.Size, gatewaysPerRegion, shardCount, originReplicaCount)
	if err == nil && c.Postgres != "" {
		generated.AdaptChaosToPostgres()
	}
	return generated, err
}

func applyOverride[Value any](setting, override *Value) {
	if override != nil {
		*setting = *override
	}
}

func (c *verifyCommand) runScenario(ctx context.Context, loaded *scenario.Scenario, options scenario.RunOptions) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	options.Executable, options.FleetExecutable, options.ExplainsMisses = executable, c.FleetExecutable, c.Misses
	options.Progress, options.KeepsDirectory, options.PostgresURL = getProgressWriter(c.JSON), c.Keep, c.Postgres
	report, err := scenario.Run(ctx, loaded, options)
	if ctx.Err() != nil {
		return errors.New("interrupted; the fleet has stopped")
	}
	if err != nil {
		return err
	}
	return errors.Join(printReport(report, c.JSON), c.writeReportFile(report))
}

func getProgressWriter(isJSON bool) io.Writer {
	if isJSON {
		return os.Stderr
	}
	return os.Stdout
}

// printReport returns an error if the report did not pass.
func printReport(report *scoring.Report, isJSON bool) (err error) {
	report.Version = getVersionLine()
	if isJSON {
		err = printJSON(report)
	} else {
		_, err = fmt.Print(report)
	}
	if err == nil && !report.IsPassed {
		return fmt.Errorf("%s violated a promise or missed a target", report.Scenario)
	}
	return err
}

func listScenarios() error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, name := range scenario.ListNames() {
		loaded, err := scenario.Load(name, scenario.SizeFull)
		if err != nil {
			return err
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\n", name, loaded.Description)
	}
	return table.Flush()
}
