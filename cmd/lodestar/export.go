package main

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/simulated"
)

type exportCommand struct {
	config.OperatorFlags `embed:""`
	DataDir              string               `placeholder:"DIR" help:"Data directory of a stopped origin. Without it, the running origin writes the export on its own machine."`
	Output               string               `required:"" type:"path" help:"Directory for the export; it must be empty or absent."`
	Preload              float64              `default:"1" help:"Export the base items whose id is below this fraction of the item count."`
	Only                 []keyspace.Partition `help:"Export only these partitions, such as one cache node's. The default is all."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadFleet()
	if err != nil {
		return err
	}
	options := simulated.ExportOptions{OutputDirectory: c.Output, PartitionCount: fleet.GetPartitionCount(), Preload: c.Preload, Only: c.Only}
	if c.DataDir != "" {
		return simulated.Export(ctx, vfs.Default, c.DataDir, options)
	}
	operator, err := fleet.LoadOperator(c.TokenFile)
	if err != nil {
		return err
	}
	return simulated.RequestExport(ctx, operator.HTTPClient, fleet.GetOrigin().HTTPAddr, options)
}
