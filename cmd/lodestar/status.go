package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/status"
)

// trafficInterval is the time over which the headline counts reads and writes.
const trafficInterval = 500 * time.Millisecond

type statusCommand struct {
	fleetFlags `embed:""`
	JSON       bool          `name:"json" help:"Print every process as JSON."`
	Nodes      bool          `help:"List every cache node, not only those that are not ready."`
	Wait       time.Duration `placeholder:"DURATION" help:"First wait until every process is ready and warm, and fail after this long."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	operator, err := c.connect()
	if err != nil {
		return err
	}
	var fleet *status.Fleet
	var waitError error
	if c.Wait != 0 {
		waitContext, cancel := limitWait(ctx, c.Wait)
		defer cancel()
		fleet, waitError = operator.WaitUntilReady(waitContext)
	}
	if fleet == nil || waitError != nil {
		fleet = status.Collect(ctx, operator.Client)
	}
	if !slices.ContainsFunc(fleet.Processes, func(process status.Process) bool { return process.State != status.StateUnreachable }) {
		first := fleet.Processes[0]
		return fmt.Errorf("no process of the fleet answered; %s at %s: %s", first.Name, first.HTTPAddr, first.Reason)
	}
	if c.JSON {
		return errors.Join(waitError, printJSON(fleet))
	}
	if err := clock.Sleep(ctx, trafficInterval-max(time.Since(time.UnixMilli(fleet.CollectedUnixMS)), 0)); err != nil {
		return err
	}
	latest := status.Collect(ctx, operator.Client)
	operate.WriteHeadline(os.Stdout, status.BuildHeadline(latest, status.CountTraffic(fleet, latest)))
	operate.WriteStatus(os.Stdout, latest, c.Nodes)
	return waitError
}
