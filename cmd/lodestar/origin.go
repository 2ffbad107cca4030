package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/simulated"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

type originCommand struct {
	daemon.Options   `embed:""`
	config.ShardFlag `embed:""`
}

func (c *originCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadShard(c.FileFlags)
	if err != nil {
		return err
	}
	process, err := daemon.Start(c.Options, fleet, fleet.GetOrigin())
	if err != nil {
		return err
	}
	// Pebble keeps its memory off the heap, which is so small that it would be collected 17 times a second.
	debug.SetGCPercent(400)
	settings := fleet.Origin
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	server, closeOrigin, err := startOrigin(process, &c.FileFlags, host.Options{
		Options: origin.Options{
			Shard: fleet.GetShard(), Logs: fleet.ListRPCAddresses(pki.RoleLog), Budget: fleet.GetWhole().Origin.Budget,
			Peers: listOtherOrigins(fleet), Address: process.Self.RPCAddr,
			Latency: settings.Simulated.Latency.Duration, SlowLatency: settings.Simulated.SlowLatency.Duration, SlowShare: settings.Simulated.SlowShare,
			OnFatal: func(cause error) { stop(fmt.Errorf("%w: %w", daemon.ErrFatal, cause)) },
			Logger:  process.Logger, Registerer: process.Registry,
		},
		FS: vfs.Default, Directory: process.DataDirectory, InlineLimit: int(settings.InlineLimit), StartedAt: time.Now(),
	})
	if err != nil {
		return fmt.Errorf("%w: %w", daemon.ErrFatal, err)
	}
	process.Registry.MustRegister(server.NewAuditCollector())
	routes := http.NewServeMux()
	server.RegisterRoutes(routes)
	process.Handle(auth.AccessMonitor, "GET /v1/audit", routes)
	process.Handle(auth.AccessAdmin, "/v1/", routes)
	process.HandleLogReplicas(server.SetLogReplicas)
	daemon.HandleOperation(process, auth.AccessAdmin, "PUT "+status.BudgetPath, func(request *status.BudgetRequest, reply func(any, error)) {
		server.SetBudget(request.Budget, func(err error) {
			if err == nil && server.CheckReady() != nil {
				err = status.ErrBudgetUnconfirmed
			}
			reply(request, err)
		})
	})
	handleOriginScans(process, server.GetScanner())
	process.HTTPServer.BaseContext = func(net.Listener) context.Context { return ctx }
	err = process.Serve(ctx, server, server.CheckAvailable)
	stop(nil)
	return errors.Join(err, closeOrigin())
}

func listOtherOrigins(own *config.Fleet) (addresses []rpc.Address) {
	for _, shard := range own.GetWhole().ListShards() {
		if shard.GetShard() != own.GetShard() {
			addresses = append(addresses, shard.ListRPCAddresses(pki.RoleOrigin)...)
		}
	}
	return addresses
}

// startOrigin starts the kind of origin that the config file selects.
func startOrigin(process *daemon.Process, files *config.FileFlags, options host.Options) (_ *host.Host, closeOrigin func() error, _ error) {
	settings := &process.Fleet.Origin
	if settings.Postgres != nil {
		started, err := postgres.Start(process.Loop, options, settings.Postgres)
		if err != nil {
			return nil, nil, err
		}
		daemon.HandleOperation(process, auth.AccessAdmin, "POST "+operate.ReloadPath, func(_ *struct{}, reply func(any, error)) {
			var mappings *operate.Mappings
			var err error
			process.Loop.Go(func() { mappings, err = reloadMappings(started, files, options.Shard.GetIndex()) }, func() { reply(mappings, err) })
		})
		handleStandbyOperations(process, started)
		return started.Host, started.Close, nil
	}
	started, err := simulated.Start(process.Loop, options)
	if err != nil {
		return nil, nil, err
	}
	return started.Host, started.Close, nil
}
