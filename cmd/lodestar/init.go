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
	start, err := provision.Initialize(fleet)
	if err != nil {
		return err
	}
	fmt.Printf(`Created a log that starts after offset %v.
Copy the config file and %[2]s/ROLE to each machine. Keep %[2]s/authority here.
Move each directory in %s to the machine of the process of that name, and keep no copy.
The operator's token is in %s.
`, start, fleet.GetSecrets(), fleet.GetDataRoot(), fleet.GetSecrets().GetTokenPath())
	return nil
}
