package main

import (
	"fmt"

	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/config"
)

type initCommand struct {
	config.FileFlags `embed:""`
}

func (c *initCommand) Run() error {
	fleet, err := c.LoadFleet()
	if err != nil {
		return err
	}
	starts, err := provision.Initialize(fleet)
	if err != nil {
		return err
	}
	for _, start := range starts {
		printCreatedLog(start)
	}
	fmt.Printf(`Copy the config file and %[1]s/ROLE to each machine. Keep %[1]s/authority here.
Move each directory in %s to the machine of the process of that name, and keep no copy.
The operator's token is in %s.
`, fleet.GetSecrets(), fleet.GetDataRoot(), fleet.GetSecrets().GetTokenPath())
	return nil
}
