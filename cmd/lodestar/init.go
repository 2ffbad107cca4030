package main

import (
	"fmt"
	"os"
	"text/tabwriter"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/provision"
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

type checkConfigCommand struct {
	config.FileFlags `embed:""`
}

func (c *checkConfigCommand) Run() error {
	fleet, err := c.LoadFleet()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tREGION\tHTTP\tRPC")
	for _, process := range fleet.ListServers() {
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", process.Name, process.Region, process.HTTPAddr, process.RPCAddr)
	}
	return table.Flush()
}
