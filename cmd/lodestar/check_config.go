package main

import (
	"fmt"
	"os"
	"text/tabwriter"

	"example.com/lodestar/internal/config"
)

type checkConfigCommand struct {
	config.FileFlags `embed:""`
}

func (c *checkConfigCommand) Run() error {
	fleet, err := c.LoadFleet()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tREGION\tHTTP\tRPC")
	for _, process := range fleet.ListServers() {
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", process.Name, process.Region, process.HTTPAddr, process.RPCAddr)
	}
	if fleet.GetShardCount() > 1 {
		_, _ = fmt.Fprintln(table, "\nSHARD\tSLOTS\tBUDGET\tINITIAL NODES")
		for index, shard := range fleet.ListShards() {
			first, last := shard.GetShard().GetSlotRange()
			_, _ = fmt.Fprintf(table, "%d\t%d-%d\t%d\t%d\n", index, first, last, shard.Origin.Budget, shard.Cache.InitialNodes)
		}
	}
	return table.Flush()
}
