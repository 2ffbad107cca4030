package main

import (
	"context"
	"fmt"
	"time"
)

type drainCommand struct {
	fleetFlags    `embed:""`
	nodeShardFlag `embed:""`
	Node          string        `arg:"" help:"Name of the cache node."`
	Cancel        bool          `help:"Keep a node that is draining."`
	Timeout       time.Duration `placeholder:"DURATION" help:"Stop waiting after this long; the node goes on draining."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	operator, err := c.connect()
	if err != nil {
		return err
	}
	operator.NodeShard = c.Shard
	ctx, cancel := limitWait(ctx, c.Timeout)
	defer cancel()
	if c.Cancel {
		if err = operator.CancelDrain(ctx, c.Node); err == nil {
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
