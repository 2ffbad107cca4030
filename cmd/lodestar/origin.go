package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/origin/simulated"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

type originCommand struct {
	daemon.Options   `embed:""`
	config.ShardFlag `embed:""`
	Name             string `env:"LODESTAR_NAME" help:"origin for the first of origin.replicas, which is the default, and then origin-1 and so on. With shards, origin-sS and origin-sS-N."`
}

func (c *originCommand) startProcess() (*daemon.Process, error) {
	if c.Name != "" && c.Shard == nil {
		return daemon.StartServer(c.Options, pki.RoleOrigin, c.Name)
	}
	fleet, err := c.LoadShard(c.FileFlags)
	if err != nil {
		return nil, err
	}
	self, err := fleet.FindServer(pki.RoleOrigin, cmp.Or(c.Name, fleet.GetOrigin().Name))
	if err != nil {
		return nil, err
	}
	return daemon.Start(c.Options, fleet, self)
}

func (c *originCommand) Run(ctx context.Context) error {
	participant := new(provision.OriginParticipant)
	return repeatRuns(ctx, func() error { return c.runOrigin(ctx, participant) })
}

func (c *originCommand) runOrigin(ctx context.Context, participant *provision.OriginParticipant) error {
	process, err := c.startProcess()
	if err != nil {
		return err
	}
	fleet := process.Fleet
	defer limitOriginHeap(process.Logger)()
	settings := fleet.Origin
	var lockID uint64
	// Opening the store reports a directory that is in use or unusable.
	if unlock, err := lockDataDirectory(process.DataDirectory); err == nil {
		defer unlock()
		lockID = describeDirectoryLock(process.DataDirectory).ID
	}
	if reason, err := participant.FindHoldReason(process); err != nil {
		return err
	} else if reason != nil {
		return participant.ServeHeld(ctx, process, reason)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	server, closeOrigin, err := startOrigin(process, &c.FileFlags, host.Options{
		Options: origin.Options{
			Shard: fleet.GetShard(), Logs: fleet.ListRPCAddresses(pki.RoleLog), Budget: fleet.GetWhole().Origin.Budget,
			Peers: listOtherOrigins(fleet), Address: process.Self.RPCAddr,
			Replicas: listOriginReplicas(fleet), ReplicaIndex: process.Self.Index, LockID: lockID,
			Latency: settings.Simulated.Latency.Duration, SlowLatency: settings.Simulated.SlowLatency.Duration, SlowShare: settings.Simulated.SlowShare,
			OnFatal: func(cause error) { stop(fmt.Errorf("%w: %w", daemon.ErrFatal, cause)) },
			Logger:  process.Logger, Registerer: process.Registry,
		},
		FS: vfs.Default, Directory: process.DataDirectory, InlineLimit: int(settings.InlineLimit), GetWallTime: time.Now,
	})
	if errors.Is(err, rowstore.ErrNoDatabase) || errors.Is(err, rowstore.ErrNotBound) {
		return participant.ServeHeld(ctx, process, fmt.Errorf("%w; a new fleet needs lodestar bootstrap, and one that has lost this disk needs lodestar create-log", err))
	} else if err != nil {
		return fmt.Errorf("%w: %w", daemon.ErrFatal, err)
	}
	process.Registry.MustRegister(server.NewAuditCollector())
	routes := http.NewServeMux()
	server.RegisterRoutes(routes)
	process.Handle(auth.AccessMonitor, "GET /v1/audit", routes)
	process.Handle(auth.AccessAdmin, "/v1/", routes)
	process.HandleLogReplicas(server.SetLogReplicas)
	daemon.HandleOperation(process, auth.AccessAdmin, "PUT "+status.BudgetPath, func(request *status.BudgetRequest, reply func(any, error)) {
		server.SetBudgetAtRevision(request.Budget, request.Revision, func(err error) {
			if err == nil && server.CheckReady() != nil {
				err = status.ErrBudgetUnconfirmed
			}
			reply(request, err)
		})
	})
	daemon.HandleOperation(process, auth.AccessAdmin, "POST "+status.PromotionPath, func(request *status.Promotion, reply func(any, error)) {
		server.Promote(request.Name, func(err error) { reply(struct{}{}, err) })
	})
	handleOriginScans(process, server.GetScanner())
	defer participant.ServeOrigin(process, server.Server, stop)()
	process.HTTPServer.BaseContext = func(net.Listener) context.Context { return ctx }
	err = process.Serve(ctx, server, server.CheckAvailable)
	stop(nil)
	return errors.Join(err, closeOrigin())
}

func listOriginReplicas(fleet *config.Fleet) (replicas []origin.ReplicaAddress) {
	addresses := fleet.ListRPCAddresses(pki.RoleOrigin)
	for index, server := range fleet.ListServers(pki.RoleOrigin) {
		replicas = append(replicas, origin.ReplicaAddress{Name: server.Name, Address: addresses[index]})
	}
	return replicas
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
		handleSamples(process, started.GetBackend())
		return started.Host, started.Close, nil
	}
	started, err := simulated.Start(process.Loop, options)
	if err != nil {
		return nil, nil, err
	}
	return started.Host, started.Close, nil
}
