package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/config"
)

type createLogCommand struct {
	config.FileFlags `embed:""`
	config.ShardFlag `embed:""`
	OriginDir        string `placeholder:"DIR" help:"Data directory of the origin, which must be stopped. The default is data/origin beside the config file."`
	Output           string `placeholder:"DIR" help:"Directory in which to create log-0, log-1 and so on. The default is data beside the config file."`
}

func (c *createLogCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadShard(c.FileFlags)
	if err != nil {
		return err
	}
	output := cmp.Or(c.Output, fleet.GetDataRoot())
	start, err := provision.CreateLog(ctx, fleet, cmp.Or(c.OriginDir, filepath.Join(fleet.GetDataRoot(), fleet.GetOrigin().Name)), output)
	if err != nil {
		return err
	}
	fmt.Printf("Created a log that starts after offset %v. Each replica's data directory is in %s.\n", start, output)
	return nil
}
