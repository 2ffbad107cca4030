package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"example.com/lodestar/internal/admin/operate"
)

type replaceLogCommand struct {
	fleetFlags `embed:""`
	Replica    string        `arg:"" help:"Name of the replica, such as log-2. The config file has its new address, if it moves."`
	Timeout    time.Duration `placeholder:"DURATION" help:"Stop waiting after this long; the command can be repeated."`
}

func (c *replaceLogCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, c.Timeout, c.replaceReplica)
}

func (c *replaceLogCommand) replaceReplica(ctx context.Context, operator *operate.Operator) error {
	unreachableNames, err := operator.ReplaceLogReplica(ctx, c.Replica)
	if err != nil {
		return err
	}
	fmt.Printf("%s at %s has joined the log and caught up.\n", c.Replica, operator.RPCAddresses[c.Replica])
	if len(unreachableNames) > 0 {
		fmt.Printf("Unreachable, and not notified: %s. Give them the config file, and restart them or repeat this command.\n", strings.Join(unreachableNames, ", "))
	}
	return nil
}
