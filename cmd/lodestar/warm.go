package main

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/cache/scanclient"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/origin/scanner"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/status"
)

type warmCommand struct {
	fleetFlags    `embed:""`
	Family        string        `arg:"" optional:"" help:"Family to scan, such as price. The default is all."`
	RowsPerSecond *int          `placeholder:"N" help:"Scan at most this many rows a second, within the budget. The default is all of the budget that misses leave."`
	Timeout       time.Duration `default:"10m" help:"Stop after this long without progress. 0 waits indefinitely."`
}

func (c *warmCommand) Run(ctx context.Context) error {
	options := operate.WarmOptions{Family: c.Family, Timeout: c.Timeout}
	if rate := c.RowsPerSecond; rate != nil {
		if *rate < 1 || *rate > status.MaxRowsPerSecond {
			return fmt.Errorf("--rows-per-second is %d, expected 1 to %d", *rate, status.MaxRowsPerSecond)
		}
		options.RowsPerSecond = *rate
	}
	if c.Timeout < 0 {
		return fmt.Errorf("--timeout is %v, expected at least 0", c.Timeout)
	}
	operator, err := c.connect()
	if err != nil {
		return err
	}
	result, err := operator.WarmFleet(ctx, options)
	if err == nil {
		fmt.Println(result)
	}
	return err
}

// handleOriginScans adds the origin's routes of lodestar warm.
func handleOriginScans(process *daemon.Process, scans *scanner.Scanner) {
	daemon.HandleOperation(process, auth.AccessAdmin, "POST "+status.WarmPath, func(request *status.WarmRequest, reply func(any, error)) {
		reply(scans.RenewScan(*request))
	})
	daemon.HandleOperation(process, auth.AccessAdmin, "DELETE "+status.WarmPath, func(request *status.WarmRequest, reply func(any, error)) {
		scans.PauseScan(request.ScanID)
		reply(struct{}{}, nil)
	})
}

// handleNodeScans adds a cache node's routes of lodestar warm.
func handleNodeScans(process *daemon.Process, scans *scanclient.Client) {
	daemon.HandleOperation(process, auth.AccessAdmin, "POST "+status.WarmPath, func(request *status.WarmRequest, reply func(any, error)) {
		reply(scans.RenewScan(*request))
	})
	daemon.HandleOperation(process, auth.AccessAdmin, "GET "+status.WarmPath, func(_ *struct{}, reply func(any, error)) {
		reply(scans.GetResumableProgress(), nil)
	})
}
