package main

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/internal/admin/operate"
)

type promoteOriginCommand struct {
	fleetFlags `embed:""`
	Name       string        `arg:"" help:"Name of the origin replica, such as origin-1."`
	Timeout    time.Duration `default:"1m" help:"Stop waiting for the replica to be active after this long."`
}

func (c *promoteOriginCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, c.Timeout, c.promoteOrigin)
}

func (c *promoteOriginCommand) promoteOrigin(ctx context.Context, operator *operate.Operator) error {
	if err := operator.PromoteOrigin(ctx, c.Name); err != nil {
		return err
	}
	fmt.Printf("%s is the active origin replica, and the preferred one.\n", c.Name)
	return nil
}
