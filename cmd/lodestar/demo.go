package main

import (
	"context"

	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/scenario"
)

type demoCommand struct {
	statusPageFlags `embed:""`
	reportFlags     `embed:""`
	Keep            bool `help:"Keep the fleet's temporary directory, with its logs."`
}

func (c *demoCommand) Run(ctx context.Context) error {
	demo, err := scenario.LoadDemo()
	if err != nil {
		return err
	}
	verify := verifyCommand{reportFlags: c.reportFlags, Keep: c.Keep}
	return verify.runScenario(ctx, demo, func(fleet *localcluster.Fleet) error { return c.startStatusPage(ctx, fleet) })
}
