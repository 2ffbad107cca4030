package main

import (
	"context"
	"os"
	"time"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/status"
)

type budgetCommand struct {
	fleetFlags `embed:""`
	Budget     *int          `arg:"" optional:"" help:"New budget, in origin key reads per second, for all shards together. It outlives restarts, until origin.budget changes."`
	Timeout    time.Duration `default:"1m" help:"Stop waiting for a lower budget to be in force after this long."`
}

func (c *budgetCommand) Run(ctx context.Context) error {
	if c.Budget != nil {
		if err := origin.CheckBudget(*c.Budget); err != nil {
			return err
		}
	}
	operator, err := c.connect()
	if err != nil {
		return err
	}
	ctx, cancel := limitWait(ctx, c.Timeout)
	defer cancel()
	var origins status.Origins
	if c.Budget == nil {
		origins, err = operator.FetchOrigins(ctx)
	} else {
		origins, err = operator.SetBudget(ctx, *c.Budget)
	}
	operate.WriteBudgets(os.Stdout, origins)
	return err
}
