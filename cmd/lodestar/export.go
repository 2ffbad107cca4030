package main

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/simulated"
)

type exportCommand struct {
	DataDir    string                  `xor:"source" required:"" help:"Data directory of a stopped origin."`
	HTTPAddr   string                  `xor:"source" required:"" name:"http-addr" help:"HTTP host:port of a running origin, which writes the export on its own machine."`
	Output     string                  `required:"" type:"path" help:"Directory for the export; it must be empty or absent."`
	Partitions keyspace.PartitionCount `default:"256" help:"Partition count of the fleet."`
	Preload    float64                 `default:"1" help:"Export the base items whose id is below this fraction of the item count."`
	Only       []keyspace.Partition    `help:"Export only these partitions, such as one cache node's. The default is all."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	options := simulated.ExportOptions{OutputDirectory: c.Output, PartitionCount: c.Partitions, Preload: c.Preload, Only: c.Only}
	if c.HTTPAddr != "" {
		return simulated.RequestExport(ctx, c.HTTPAddr, options)
	}
	return simulated.Export(ctx, vfs.Default, c.DataDir, options)
}
