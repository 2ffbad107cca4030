package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"example.com/lodestar/internal/connector/postgres"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/status"
)

type standbyCommand struct {
	List     standbyListCommand     `cmd:"" default:"withargs" help:"List the standbys that must acknowledge each marker."`
	Withdraw standbyWithdrawCommand `cmd:"" help:"State that a standby is not and will not be promoted, so that reads continue without it. It returns when it next attaches and has caught up."`
	Restore  standbyRestoreCommand  `cmd:"" help:"Undo the withdrawal of a standby."`
}

type standbyFlags struct {
	fleetFlags `embed:""`
	Shard      *int `placeholder:"INDEX" help:"Ask only this shard's origin. The default is all that have the standby."`
}

type standbyListCommand struct {
	standbyFlags `embed:""`
}

func (c *standbyListCommand) Run(ctx context.Context) error {
	return c.callStandbys(ctx, status.StandbysPath, nil)
}

type standbyArguments struct {
	standbyFlags `embed:""`
	Target       string `arg:"" name:"standby" help:"The standby's HOST or HOST:PORT in url, or another name that list prints."`
}

type standbyWithdrawCommand struct {
	standbyArguments `embed:""`
}

func (c *standbyWithdrawCommand) Run(ctx context.Context) error {
	return c.callStandbys(ctx, status.WithdrawStandbyPath, &status.StandbyRequest{Target: c.Target})
}

type standbyRestoreCommand struct {
	standbyArguments `embed:""`
}

func (c *standbyRestoreCommand) Run(ctx context.Context) error {
	return c.callStandbys(ctx, status.RestoreStandbyPath, &status.StandbyRequest{Target: c.Target})
}

// callStandbys prints the standbys after request.
func (f *standbyFlags) callStandbys(ctx context.Context, path string, request *status.StandbyRequest) error {
	operator, err := f.connect()
	if err != nil {
		return err
	}
	replies, err := operator.CallStandbys(ctx, f.Shard, path, request)
	if len(replies) == 0 {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ORIGIN\tSTANDBY\tSTATE")
	for _, origin := range slices.Sorted(maps.Keys(replies)) {
		for _, standby := range replies[origin] {
			fmt.Fprintf(table, "%s\t%s\t%s\n", origin, standby.Name, describeStandby(&standby))
		}
	}
	return errors.Join(err, table.Flush())
}

func describeStandby(standby *status.Standby) string {
	if standby.Problem != "" {
		return "missing: " + strings.Join(strings.Fields(standby.Problem), " ")
	}
	return string(standby.State)
}

// handleStandbyOperations runs in the origin's process.
func handleStandbyOperations(process *daemon.Process, origin *postgres.Origin) {
	handleOperation := func(access auth.Access, pattern string, perform func(target string) ([]status.Standby, error)) {
		daemon.HandleOperation(process, access, pattern, func(request *status.StandbyRequest, reply func(any, error)) {
			var standbys []status.Standby
			var err error
			process.Loop.Go(func() { standbys, err = perform(request.Target) }, func() { reply(standbys, err) })
		})
	}
	handleOperation(auth.AccessMonitor, "GET "+status.StandbysPath, func(string) ([]status.Standby, error) { return origin.ListStandbys() })
	handleOperation(auth.AccessAdmin, "POST "+status.WithdrawStandbyPath, origin.WithdrawStandby)
	handleOperation(auth.AccessAdmin, "POST "+status.RestoreStandbyPath, origin.RestoreStandby)
}
