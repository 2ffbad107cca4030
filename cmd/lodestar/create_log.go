package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin"
)

type createLogCommand struct {
	config.FileFlags `embed:""`
	config.ShardFlag `embed:""`
	OriginDir        string `placeholder:"DIR" help:"Data directory of the origin, which must be stopped. The default is data/origin beside the config file."`
	Output           string `placeholder:"DIR" help:"Directory in which to create log-0, log-1 and so on. The default is data beside the config file."`
	Budget           *int   `placeholder:"N" help:"Budget to start with, as for lodestar budget. The default is the one in the origin's directory. It is required if that is lost."`
}

func (c *createLogCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadShard(c.FileFlags)
	if err != nil {
		return err
	}
	originDirectory := cmp.Or(c.OriginDir, filepath.Join(fleet.GetDataRoot(), fleet.GetOrigin().Name))
	budgetPart, err := c.selectBudget(fleet, originDirectory)
	if err != nil {
		return err
	}
	output := cmp.Or(c.Output, fleet.GetDataRoot())
	start, err := provision.CreateLog(ctx, fleet, originDirectory, output)
	if err != nil {
		return err
	}
	if c.Budget != nil {
		if err := provision.SaveBudget(fleet, originDirectory, *c.Budget); err != nil {
			return fmt.Errorf("save the budget; empty the replicas' directories and repeat the command: %w", err)
		}
	}
	fmt.Printf("Created a log that starts after offset %v. Each replica's data directory is in %s.\n", start, output)
	fmt.Printf("%s starts with a budget of %d reads/s.\n", fleet.GetOrigin().Name, budgetPart)
	return nil
}

// selectBudget returns the shard's part. The configured budget is no default, because an operator may have lowered it.
func (c *createLogCommand) selectBudget(fleet *config.Fleet, originDirectory string) (int, error) {
	if c.Budget != nil {
		return fleet.GetShard().GetPart(*c.Budget), origin.CheckFleetBudget(*c.Budget, fleet.GetShard().GetCount())
	}
	part, err := provision.LoadBudget(fleet, originDirectory)
	switch configuredBudget := fleet.GetWhole().Origin.Budget; {
	case part != 0 || err != nil:
		return part, err
	case fleet.Origin.Postgres == nil:
		return fleet.GetShard().GetPart(configuredBudget), nil // It has never run, or CreateLog reports that it is lost.
	default:
		return 0, fmt.Errorf("%s holds no budget, so one that lodestar budget has set is lost: repeat with --budget N, where N is %d unless it was changed", originDirectory, configuredBudget)
	}
}
