package main

import (
	"context"
	"errors"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/scenario"
)

type verifyFleetCommand struct {
	Nodes                []nodeAddress `required:"" placeholder:"NAME=REGION@HOST:PORT[/SHARD]" help:"Every cache node, with its RESP address and the index of its shard."`
	config.OperatorFlags `embed:""`
	JSON                 bool `name:"json" help:"Print the report as JSON, and progress to standard error."`

	Duration       time.Duration `group:"Load" default:"1m" help:"How long the load lasts."`
	Seed           uint64        `group:"Load" default:"1" help:"Seed of the keys and send times."`
	ReadRate       float64       `group:"Load" default:"12000" help:"Key reads per second, in pages of 24 keys."`
	WriteRate      float64       `group:"Load" default:"300" help:"Writes per second."`
	RESPRate       float64       `group:"Load" default:"300" name:"resp-rate" help:"Pipelined RESP commands per second, with STRICT and MINVERSION."`
	ChurnReadRate  float64       `group:"Load" help:"Reads per second of keys that are created, deleted and re-created."`
	ChurnWriteRate float64       `group:"Load" help:"Writes per second of those keys."`
	LargeKeyShare  float64       `group:"Load" help:"Share of keys whose writes exceed the default inline limit, and so are plain invalidations."`
	MaxRetries     int           `group:"Load" help:"How often a client repeats a refused operation."`
	RegionRTT      time.Duration `group:"Load" name:"region-rtt" help:"Round trip to add between a region's clients and the nodes of other regions."`
}

func (c *verifyFleetCommand) Run(ctx context.Context) error {
	operator, err := c.Load()
	if err != nil {
		return err
	}
	options := scenario.FleetOptions{
		Operator: operator, RegionRTT: c.RegionRTT, Duration: c.Duration, Seed: c.Seed, Progress: getProgressWriter(c.JSON),
		Load: loadgen.Mix{
			ReadRate: c.ReadRate, WriteRate: c.WriteRate, RESPRate: c.RESPRate, LargeKeyShare: c.LargeKeyShare,
			ChurnReadRate: c.ChurnReadRate, ChurnWriteRate: c.ChurnWriteRate, MaxRetries: c.MaxRetries,
		},
	}
	if options.Nodes, err = convertNodes(c.Nodes, operator.Fleet.GetShardCount()); err != nil {
		return err
	}
	report, err := scenario.VerifyFleet(ctx, options)
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	if err != nil {
		return err
	}
	return printReport(report, c.JSON)
}
