package main

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/internal/admin/operate"
)

type removalFlags struct {
	fleetFlags `embed:""`
	Timeout    time.Duration `default:"30s" help:"Stop waiting for the log after this long."`
}

// runRemoval prints the text that remove returns, if it succeeds.
func (f *removalFlags) runRemoval(ctx context.Context, remove func(context.Context, *operate.Operator) (string, error)) error {
	return f.runOperation(ctx, f.Timeout, func(ctx context.Context, operator *operate.Operator) error {
		text, err := remove(ctx, operator)
		if err == nil {
			fmt.Println(text)
		}
		return err
	})
}

type removeNodeCommand struct {
	removalFlags  `embed:""`
	nodeShardFlag `embed:""`
	Node          string `arg:"" help:"Name of the dead cache node, or of a gateway that has stopped for good."`
}

func (c *removeNodeCommand) Run(ctx context.Context) error {
	return c.runRemoval(ctx, func(ctx context.Context, operator *operate.Operator) (string, error) {
		operator.NodeShard = c.Shard
		return c.Node + " is removed.", operator.RemoveNode(ctx, c.Node)
	})
}

type removeRegionCommand struct {
	removalFlags `embed:""`
	Region       string `arg:"" help:"Name of a region whose cache nodes are all dead."`
}

func (c *removeRegionCommand) Run(ctx context.Context) error {
	return c.runRemoval(ctx, func(ctx context.Context, operator *operate.Operator) (string, error) {
		nodeCount, err := operator.RemoveRegion(ctx, c.Region)
		return fmt.Sprintf("Region %s and its %d cache nodes are removed.", c.Region, nodeCount), err
	})
}

type releaseNameCommand struct {
	removalFlags  `embed:""`
	nodeShardFlag `embed:""`
	Node          string `arg:"" help:"Name that has moved."`
}

// Run changes nothing: nobody can confirm that a process has stopped, and its successor does not wait for that.
func (c *releaseNameCommand) Run(ctx context.Context) error {
	return c.runRemoval(ctx, func(ctx context.Context, operator *operate.Operator) (string, error) {
		operator.NodeShard = c.Shard
		return c.Node + " needs no release, and nothing was changed: a node that has moved answers every family within 15 s of its start.", operator.CheckNameReleased(ctx, c.Node)
	})
}
