package main

import (
	"context"
	"fmt"

	"example.com/lodestar/internal/verify/cpuquota"
)

// verifyQuotaCommand is a process of its own, so that a busy load generator cannot delay its signals.
type verifyQuotaCommand struct {
	PID       int     `arg:"" name:"pid" help:"The process to limit."`
	CoreShare float64 `arg:"" help:"Its share of one core."`
}

func (c *verifyQuotaCommand) Run(ctx context.Context) error {
	return cpuquota.Enforce(ctx, c.PID, c.CoreShare, func() { fmt.Println("The quota applies.") })
}
