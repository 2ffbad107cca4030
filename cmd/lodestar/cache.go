package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/daemon/heaplimit"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/httpapi"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
)

type cacheCommand struct {
	daemon.Options `embed:""`
	Region         string        `required:"" env:"LODESTAR_REGION" help:"Region of this node, one of the config file's regions."`
	Host           string        `env:"LODESTAR_HOST" default:"${hostname}" help:"Host name or IP address by which other nodes and clients reach this one."`
	Name           string        `env:"LODESTAR_NAME" default:"${hostname}" help:"Name of this node, unique in the fleet and the same at each start."`
	RESPPort       uint16        `env:"LODESTAR_RESP_PORT" name:"resp-port" default:"7400" help:"Port for RESP and the Go client."`
	HTTPPort       uint16        `env:"LODESTAR_HTTP_PORT" name:"http-port" default:"7401" help:"Port for HTTP."`
	RPCPort        uint16        `env:"LODESTAR_RPC_PORT" name:"rpc-port" default:"7402" help:"Port for other cache nodes."`
	DrainDelay     time.Duration `env:"LODESTAR_DRAIN_DELAY" default:"3s" help:"Time to keep serving after a drain, in which load balancers notice /readyz and cluster clients refresh their slot maps."`
}

// Run serves until ctx ends or, after lodestar drain, until the node has handed over
// its partitions. It drains, and the client servers stop first, so pending requests are answered.
func (c *cacheCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadFleet()
	if err != nil {
		return err
	}
	member, err := c.buildMember(fleet)
	if err != nil {
		return err
	}
	plan, err := cache.PlanMemory(int64(fleet.Cache.Memory))
	if err != nil {
		return err
	}
	plan.ReserveForPeers(len(fleet.Regions) * fleet.Cache.InitialNodes)
	// The heap is small and holds no entries, so its limit paces the collector.
	debug.SetGCPercent(400)
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), plan.MaxThreadCount))
	budget := frontend.NewBufferBudget(plan.ClientBytes)
	c.ClientBudget = budget
	process, err := daemon.Start(c.Options, fleet, config.Process{
		Name: c.Name, Role: pki.RoleCache, Region: c.Region, Host: c.Host, HTTPAddr: member.HTTPAddr, RPCAddr: member.RPCAddr,
	})
	if err != nil {
		return err
	}
	var heapBytes atomic.Int64
	heapBytes.Store(plan.HeapBytes)
	defer heaplimit.Enforce(heapBytes.Load, func(excessBytes int64) {
		process.Logger.Warn("the live heap needs more than its share of cache.memory; raise cache.memory, or set cache.initial_nodes to the size of a region",
			"share_bytes", heapBytes.Load(), "excess_bytes", excessBytes)
	})()
	var lock wire.DirectoryLock
	switch unlock, err := lockDataDirectory(process.DataDirectory); {
	case errors.Is(err, errDirectoryInUse):
		return err
	case err != nil:
		// Snapshots are optional, so a broken disk does not stop the node.
		process.Logger.Warn("cannot lock the data directory", "error", err)
	default:
		defer unlock()
		lock = describeDirectoryLock(process.DataDirectory)
	}
	if !process.IsHostInCertificate() {
		process.Logger.Warn("cluster clients will reject this node's certificate; change --host, or add it to cache.hosts and run lodestar certs renew", "host", c.Host)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	processContext, stopProcess := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopProcess(nil)
	// The node runs until the RESP server has stopped, also after a fatal error, to complete the pending requests.
	clientContext, closeClients := context.WithCancelCause(processContext)
	defer closeClients(nil)

	var node *cache.Node
	respListeners := make(chan net.Listener, 1)
	process.Loop.Do(func() {
		options := makeCacheOptions(process, member, plan)
		options.DirectoryLock = lock
		options.OnHeapGrowth = func(addedBytes int64) { heapBytes.Add(addedBytes) }
		options.OnFatal = func(cause error) { closeClients(fmt.Errorf("%w: %w", daemon.ErrFatal, cause)) }
		options.OpenClientPort = func() {
			listener, err := process.ListenRESP(member.RESPAddr)
			if err != nil {
				options.OnFatal(err)
				return
			}
			respListeners <- listener
		}
		node, err = cache.New(process.Loop, options)
	})
	if err != nil {
		return err
	}
	process.HTTPListener = httpapi.Attach(process.HTTPServer, process.Mux, process.HTTPListener, node, budget, process.Authenticator)
	nativeServer := native.NewServer(node, budget, process.Logger)
	nativeServer.Shedder = node.GetShedder()
	nativeServer.CanAnnounce = func(_ net.Conn, grant *auth.Grant) bool {
		// A fleet that needs no credentials cannot tell a gateway from an application.
		return grant.GetUser() == secrets.GatewayUser || grant == process.Authenticator.GetAnonymousGrant() && grant.GetAccess() >= auth.AccessWrite
	}
	respServer := resp.NewServer(resp.Options{
		Node: node, Shedder: node.GetShedder(), Budget: budget, Logger: process.Logger, Registerer: process.Registry, Authenticator: process.Authenticator,
		AdoptNative: nativeServer.Adopt,
	})

	handleCacheOperations(process, node, stop)

	context.AfterFunc(ctx, func() {
		process.Drain(node)
		time.Sleep(c.DrainDelay)
		closeClients(nil)
	})
	var group errgroup.Group
	group.Go(func() error {
		defer closeClients(nil)
		return process.Serve(processContext, node, node.CheckServing)
	})
	group.Go(func() error {
		defer func() { stopProcess(context.Cause(clientContext)) }()
		select {
		case listener := <-respListeners:
			return respServer.Serve(clientContext, listener)
		case <-clientContext.Done():
			return nil
		}
	})
	return group.Wait()
}

// handleCacheOperations adds the operator's routes. A drained node calls stop.
func handleCacheOperations(process *daemon.Process, node *cache.Node, stop func()) {
	process.HandleLogReplicas(node.SetLogReplicas)
	daemon.HandleOperation(process, auth.AccessRead, "POST "+status.ExplainPath, func(request *status.ExplainRequest, reply func(any, error)) {
		reply(node.ExplainKey(request), nil)
	})
	for method, onLeft := range map[string]func(){http.MethodPost: stop, http.MethodDelete: nil} {
		daemon.HandleOperation(process, auth.AccessAdmin, method+" "+status.DrainPath, func(request *struct{}, reply func(any, error)) {
			reply(request, node.SetLeaving(onLeft))
		})
	}
}

func (c *cacheCommand) buildMember(fleet *config.Fleet) (member wire.Member, err error) {
	switch {
	case !slices.Contains(fleet.Regions, c.Region):
		return member, fmt.Errorf("--region is %q, expected one of the config file's regions %q", c.Region, fleet.Regions)
	case !config.IsValidName(c.Name):
		return member, fmt.Errorf("--name is %q, expected %s", c.Name, config.ExpectedName)
	case slices.ContainsFunc(fleet.ListServers(), func(server config.Process) bool { return server.Name == c.Name }):
		return member, fmt.Errorf("--name is %q, which is the name of another role's process", c.Name)
	case !config.IsValidHost(c.Host):
		return member, fmt.Errorf("--host is %q, expected %s", c.Host, config.ExpectedHost)
	case config.IsLoopback(c.Host) != config.IsLoopback(fleet.GetOrigin().Host):
		return member, fmt.Errorf("--host is %q and origin.server.host is %q, expected both or neither to be a loopback address", c.Host, fleet.GetOrigin().Host)
	case min(c.RESPPort, c.HTTPPort, c.RPCPort) == 0:
		return member, fmt.Errorf("--resp-port, --http-port and --rpc-port are %d, %d and %d, expected each above 0", c.RESPPort, c.HTTPPort, c.RPCPort)
	}
	return wire.Member{
		Name: c.Name, Region: c.Region, RESPAddr: config.JoinHostPort(c.Host, int(c.RESPPort)),
		HTTPAddr: config.JoinHostPort(c.Host, int(c.HTTPPort)), RPCAddr: config.JoinHostPort(c.Host, int(c.RPCPort)),
	}, nil
}

func makeCacheOptions(process *daemon.Process, member wire.Member, plan cache.MemoryPlan) cache.Options {
	fleet := process.Fleet
	return cache.Options{
		Member: member, PartitionCount: fleet.GetPartitionCount(),
		Origin: fleet.ListRPCAddresses(pki.RoleOrigin)[0], Logs: fleet.ListRPCAddresses(pki.RoleLog), Admissions: fleet.ListRPCAddresses(pki.RoleAdmission),
		Memory: plan, MaxStaleByFamily: fleet.GetMaxStaleByFamily(), IsCanonicalKey: fleet.Origin.Postgres.BuildKeyCheck(),
		RequestTimeout: fleet.Cache.RequestTimeout.Duration, TransferRate: int64(fleet.Cache.TransferRate),
		FS: vfs.Default, DataDirectory: process.DataDirectory, Logger: process.Logger, Registerer: process.Registry,
	}
}
