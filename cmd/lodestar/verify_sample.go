package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/hostsample"
)

type verifySampleCommand struct {
	config.OperatorFlags `embed:""`
	Processes            []string `arg:"" optional:"" help:"Each process of this machine, as NAME,ROLE,REGION,HOST:HTTP_PORT." sep:"none"`
}

func (c *verifySampleCommand) Run(ctx context.Context) error {
	operator, err := c.Load()
	if err != nil {
		return err
	}
	var targets []hostsample.Target
	for _, process := range c.Processes {
		fields := strings.Split(process, ",")
		if len(fields) != 4 {
			return fmt.Errorf("a process is %q, expected NAME,ROLE,REGION,HOST:HTTP_PORT", process)
		}
		targets = append(targets, hostsample.Target{Name: fields[0], Role: fields[1], Region: fields[2], Addr: fields[3]})
	}
	return hostsample.WriteSamples(ctx, os.Stdout, operator.HTTPClient, targets)
}
