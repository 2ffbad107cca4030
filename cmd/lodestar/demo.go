package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gomodule/redigo/redis"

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
		OnFleetReady:   c.startStatusPage,
		RunBesideSteps: readWithStockClient,
	})
}

// readWithStockClient reads through a gateway of the wiped region until ctx ends, and prints its counts.
func readWithStockClient(ctx context.Context, fleet *localcluster.Fleet) {
	const readInterval = 10 * time.Millisecond
	gateways := fleet.GetProcesses(pki.RoleGateway)
	target := gateways[slices.IndexFunc(gateways, func(process *localcluster.Process) bool { return process.Region == "r1" })]
	// redigo is small: go-redis would add 10 MiB to the executable, which counts against cache.memory.
	stock, err := redis.DialContext(ctx, "tcp", target.RESPAddr)
	if err != nil {
		fmt.Printf("redigo cannot connect to %s: %v\n", target.Name, err)
		return
	}
	defer stock.Close()
	readCount, failedCount := 0, 0
	for ; clock.Sleep(ctx, readInterval) == nil; readCount++ {
		if _, err := redis.Bytes(stock.Do("GET", fmt.Sprintf("price:{%d}", readCount))); err != nil {
			failedCount++
		}
	}
	fmt.Printf("The Redis client redigo, with default options, through %s: %d reads, %d failed\n", target.Name, readCount, failedCount)
}
