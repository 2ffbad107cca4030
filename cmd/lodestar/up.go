package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/localcluster"
)

type upCommand struct {
	Dir                 string `required:"" help:"Directory for the fleet's data, logs and cluster.json. An existing fleet resumes."`
	PostgresConfig      string `placeholder:"FILE" help:"Front the database in this file's [origin.postgres] table instead of the simulated origin. Its tables are scanned only if --preload is given."`
	localcluster.Config `embed:""`
	statusPageFlags     `embed:""`
}

func (c *upCommand) Run(ctx context.Context, parsed *kong.Context) error {
	if c.Dir == "" {
		return errors.New("--dir is empty, expected a directory")
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	isFlagOmitted := func(flagName string) bool {
		return !slices.ContainsFunc(parsed.Path, func(element *kong.Path) bool {
			return element.Flag != nil && element.Flag.Name == flagName
		})
	}
	var shardDatabases []*config.ShardDatabase
	if c.PostgresConfig != "" {
		file, err := config.LoadPostgres(c.PostgresConfig)
		if err != nil {
			return err
		}
		c.Postgres = file.Origin.Postgres
		for _, shard := range file.Shards {
			shardDatabases = append(shardDatabases, shard.Postgres)
		}
		if isFlagOmitted("preload") {
			c.Preload = 0
		}
	}
	fleet, err := localcluster.Start(ctx, localcluster.Options{
		Config: c.Config, Directory: c.Dir, Executable: executable, ProgressOutput: os.Stderr, IsFlagOmitted: isFlagOmitted,
		ShardDatabases: shardDatabases,
	})
	if err != nil {
		if ctx.Err() != nil {
			return nil // A signal stopped the start.
		}
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tREGION\tPID\tHTTP\tRESP")
	for _, process := range fleet.GetProcesses() {
		_, _ = fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", process.Name, process.Region, process.PID, process.HTTPAddr, process.RESPAddr)
	}
	_ = table.Flush()
	if err := c.startStatusPage(ctx, fleet); err != nil {
		return errors.Join(err, fleet.Close())
	}
	fmt.Printf("The fleet is ready, and %s describes it. Ctrl-C stops it.\n", filepath.Join(c.Dir, localcluster.ManifestFileName))
	<-ctx.Done()
	return fleet.Close()
}
