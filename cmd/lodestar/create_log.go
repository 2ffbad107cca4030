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
	Budget           *int   `placeholder:"N" help:"The fleet's budget, as for lodestar budget. It is required, because the origin's directory may be lost or an old copy."`
}

func (c *createLogCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadShard(c.FileFlags)
	if err != nil {
		return err
	}
	originDirectory := cmp.Or(c.OriginDir, filepath.Join(fleet.GetDataRoot(), fleet.GetOrigin().Name))
	if err := c.checkBudget(fleet, originDirectory); err != nil {
		return err
	}
	output := cmp.Or(c.Output, fleet.GetDataRoot())
	start, err := provision.CreateLog(ctx, fleet, originDirectory, output)
	if err != nil {
		return err
	}
	if err := provision.SaveBudget(fleet, originDirectory, *c.Budget); err != nil {
		return fmt.Errorf("save the budget; empty the replicas' directories and repeat the command: %w", err)
	}
	fmt.Printf("Created a log that starts after offset %v. Each replica's data directory is in %s.\n", start, output)
	fmt.Printf("%s starts with a budget of %d reads/s.\n", fleet.GetOrigin().Name, fleet.GetShard().GetPart(*c.Budget))
	return nil
}

// checkBudget accepts no default. An operator may have lowered the configured budget, and only the lost log could show that the stored one is the last.
func (c *createLogCommand) checkBudget(fleet *config.Fleet, originDirectory string) error {
	if c.Budget != nil {
		return origin.CheckFleetBudget(*c.Budget, fleet.GetShard().GetCount())
	}
	part, err := provision.LoadBudget(fleet, originDirectory)
	if err != nil {
		return err
	}
	stored := "no budget"
	if part != 0 {
		stored = fmt.Sprintf("a budget of %d for %s, but may be an old copy", part, fleet.GetOrigin().Name)
	}
	return fmt.Errorf("%s holds %s: repeat with --budget N, where N is %d unless lodestar budget has changed it", originDirectory, stored, fleet.GetWhole().Origin.Budget)
}
