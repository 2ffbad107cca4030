package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/security/pki"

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
	return verify.runScenario(ctx, demo, scenario.RunOptions{
		OnFleetReady:   func(fleet *localcluster.Fleet) error { return c.startStatusPage(ctx, fleet) },
		RunBesideSteps: readWithStockClient,
	})
}

// readWithStockClient reads through a gateway of the wiped region until ctx ends, and prints its counts.
func readWithStockClient(ctx context.Context, fleet *localcluster.Fleet) {
	const readInterval = 10 * time.Millisecond
	gateways := fleet.GetProcesses(pki.RoleGateway)
	target := gateways[slices.IndexFunc(gateways, func(process *localcluster.Process) bool { return process.Region == "r1" })]
	stock := redis.NewClient(&redis.Options{Addr: target.RESPAddr})
	defer stock.Close()
	readCount, failedCount := 0, 0
	for ; clock.Sleep(ctx, readInterval) == nil; readCount++ {
		if stock.Get(context.WithoutCancel(ctx), fmt.Sprintf("price:{%d}", readCount)).Err() != nil {
			failedCount++
		}
	}
	fmt.Printf("go-redis with default options, through %s: %d reads, %d failed\n", target.Name, readCount, failedCount)
}
