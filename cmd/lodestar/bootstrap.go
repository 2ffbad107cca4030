package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

// creationFlags belong to the commands that create a log on running processes.
type creationFlags struct {
	config.OperatorFlags `embed:""`
	Timeout              time.Duration `default:"10m" help:"Stop waiting for the processes after this long. A later run continues."`
}

func (f *creationFlags) newCoordinator() (*provision.Coordinator, *config.Fleet, error) {
	operator, err := f.Load()
	if err != nil {
		return nil, nil, err
	}
	client := operator.NewStatusClient()
	client.Timeout = 10 * time.Second // An origin replica verifies its store before it replies.
	return &provision.Coordinator{Client: client, Progress: progress.NewReporter(os.Stderr)}, operator.Fleet, nil
}

type bootstrapCommand struct {
	creationFlags `embed:""`
	NotAfter      time.Time `env:"LODESTAR_BOOTSTRAP_NOT_AFTER" placeholder:"TIME" help:"For a job with read-only secrets: a fixed time, such as 2030-01-31T12:00:00Z, after which it starts no creation. It replaces the permit of lodestar certs init."`
}

func (c *bootstrapCommand) Run(ctx context.Context) error {
	coordinator, fleet, err := c.newCoordinator()
	if err != nil {
		return err
	}
	ctx, cancel := limitWait(ctx, c.Timeout)
	defer cancel()
	plans, err := coordinator.Bootstrap(ctx, fleet, c.NotAfter)
	if err == nil && len(plans) == 0 {
		fmt.Println("The fleet already has its log, and nothing was changed.")
	}
	for _, index := range slices.Sorted(maps.Keys(plans)) {
		printCreatedLog(plans[index].GetStart())
	}
	return err
}

func printCreatedLog(start keyspace.Offset) {
	if shard := start.LogID.GetShard(); !shard.IsWhole() {
		fmt.Printf("Shard %d: ", shard.GetIndex())
	}
	fmt.Printf("Created a log that starts after offset %v.\n", start)
}

// repeatRuns starts a role again after each step of a log's creation that needs it.
func repeatRuns(ctx context.Context, runRole func() error) error {
	for {
		if err := runRole(); !errors.Is(err, provision.ErrRestart) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
	}
}
