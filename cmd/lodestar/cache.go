package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/httpapi"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/native"
	"example.com/lodestar/internal/resp"
	"example.com/lodestar/internal/rpc"
	"example.com/lodestar/internal/service"
	"example.com/lodestar/internal/wire"
)

type cacheCommand struct {
	daemon.Options `embed:""`
	RESPAddr       string          `required:"" name:"resp-addr" help:"host:port to listen on for RESP and the Go client."`
	Origin         rpc.Address     `required:"" help:"The origin, as region@host:port. A cache node sends it writes only."`
	Logs           []rpc.Address   `required:"" help:"Log replicas, as region@host:port."`
	Admissions     []rpc.Address   `required:"" help:"Admission servers, as region@host:port, in the same order on every node."`
	Partitions     int             `default:"256" help:"Partition count of the log."`
	Memory         daemon.ByteSize `default:"256MiB" help:"Limit on the resident memory of the process."`
	StaleFamilies  []string        `default:"catalog" help:"Key families that allow marked-stale replies."`
	MaxStale       time.Duration   `default:"10m" help:"Greatest age of a marked-stale reply."`
	RequestTimeout time.Duration   `default:"1s" help:"Time within which every request is answered or refused."`
	TransferRate   daemon.ByteSize `default:"64MiB" help:"Bytes per second that this node sends as a donor."`
}

// Run serves until ctx ends or, after SIGUSR1, until the node has handed over
// its partitions. The client servers stop first, so pending requests are answered.
func (c *cacheCommand) Run(ctx context.Context) error {
	plan, err := cache.PlanMemory(int64(c.Memory))
	if err != nil {
		return fmt.Errorf("--memory: %w", err)
	}
	member, err := c.buildMember()
	if err != nil {
		return err
	}
	// The heap is small and holds no entries, so its limit paces the collector.
	debug.SetMemoryLimit(plan.HeapBytes)
	debug.SetGCPercent(400)
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), plan.MaxThreadCount))
	respListener, err := daemon.Listen("--resp-addr", c.RESPAddr)
	if err != nil {
		return err
	}
	process, err := daemon.Start(c.Options)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	processContext, stopProcess := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopProcess(nil)

	var node *cache.Node
	process.Loop.Do(func() {
		options := c.makeOptions(process, member, plan)
		options.OnFatal = func(cause error) { stopProcess(fmt.Errorf("%w: %w", daemon.ErrFatal, cause)) }
		node, err = cache.New(process.Loop, options)
	})
	if err != nil {
		return err
	}
	budget := service.NewBufferBudget(plan.ClientBytes)
	httpapi.Register(process.Mux, node, budget, process.Authenticator)
	process.HTTPServer.Handler = httpapi.PreserveKeyPaths(process.Mux)
	httpapi.LimitHeaderLines(process.HTTPServer)
	process.HTTPListener = httpapi.LimitListener(process.HTTPListener, budget)
	respServer := resp.NewServer(resp.Options{
		Node: node, Budget: budget, Logger: process.Logger, Registerer: process.Registry, Authenticator: process.Authenticator,
		ServeNative: native.NewServer(node, budget, process.Logger).ServeAuthorizedConn,
	})

	leaveSignals := make(chan os.Signal, 1)
	signal.Notify(leaveSignals, syscall.SIGUSR1)
	group, groupContext := errgroup.WithContext(ctx)
	context.AfterFunc(groupContext, func() { process.Loop.Do(node.BeginDrain) })
	group.Go(func() error { return process.Serve(processContext, node, node.CheckReady) })
	group.Go(func() error {
		defer stopProcess(nil)
		return respServer.Serve(groupContext, respListener)
	})
	select {
	case <-leaveSignals:
		process.Logger.Info("handing partitions over before leaving")
		node.Leave(stop)
	case <-groupContext.Done():
	}
	return group.Wait()
}

func (c *cacheCommand) buildMember() (member wire.Member, err error) {
	member = wire.Member{Name: c.Name, Region: c.Region}
	if member.RPCAddr, err = c.GetAdvertisedAddress("--rpc-addr", c.RPCAddr); err != nil {
		return member, err
	}
	if member.RESPAddr, err = c.GetAdvertisedAddress("--resp-addr", c.RESPAddr); err != nil {
		return member, err
	}
	member.HTTPAddr, err = c.GetAdvertisedAddress("--http-addr", c.HTTPAddr)
	return member, err
}

func (c *cacheCommand) makeOptions(process *daemon.Process, member wire.Member, plan cache.MemoryPlan) cache.Options {
	maxStaleByFamily := map[string]time.Duration{}
	for _, family := range c.StaleFamilies {
		maxStaleByFamily[family] = c.MaxStale
	}
	return cache.Options{
		Member:         member,
		PartitionCount: keyspace.PartitionCount(c.Partitions),
		Origin:         c.Origin, Logs: c.Logs, Admissions: c.Admissions,
		Memory: plan, MaxStaleByFamily: maxStaleByFamily,
		RequestTimeout: c.RequestTimeout, TransferRate: int64(c.TransferRate),
		FS: vfs.Default, DataDirectory: c.DataDir, Logger: process.Logger, Registerer: process.Registry,
	}
}
