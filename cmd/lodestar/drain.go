package main

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/internal/admin/operate"
)

type drainCommand struct {
	fleetFlags    `embed:""`
	nodeShardFlag `embed:""`
	Node          string        `arg:"" help:"Name of the cache node."`
	Cancel        bool          `help:"Keep a node that is draining."`
	Timeout       time.Duration `placeholder:"DURATION" help:"Stop waiting after this long; the node goes on draining."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, c.Timeout, c.drainNode)
}

func (c *drainCommand) drainNode(ctx context.Context, operator *operate.Operator) error {
	operator.NodeShard = c.Shard
	if c.Cancel {
		err := operator.CancelDrain(ctx, c.Node)
		if err == nil {
			fmt.Printf("%s stays in the fleet.\n", c.Node)
		}
		return err
	}
	partitionCount, err := operator.DrainNode(ctx, c.Node)
	if err == nil {
		fmt.Printf("%s has handed over %d partitions and exited.\n", c.Node, partitionCount)
	}
	return err
}
