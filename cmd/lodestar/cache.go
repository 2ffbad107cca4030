package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/daemon/fdstore"
	"example.com/lodestar/internal/daemon/heaplimit"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement/follower"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

type cacheCommand struct {
	keyServerFlags   `embed:""`
	config.ShardFlag `embed:""`
}

// Run serves until ctx ends or, after lodestar drain, until the node has handed over
// its partitions. It drains, and the client servers stop first, so pending requests are answered.
func (c *cacheCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadShard(c.FileFlags)
	if err != nil {
		return err
	}
	member, err := c.buildMember(fleet)
	if err != nil {
		return err
	}
	memoryBytes, err := fleet.ResolveMemory(pki.RoleCache)
	if err != nil {
		return err
	}
	plan, err := cache.PlanMemory(memoryBytes)
	if err != nil {
		return err
	}
	plan.ReserveForPeers(len(fleet.Regions) * fleet.Cache.InitialNodes)
	if fleet.Clients.TLS {
		plan.ReserveForTLS()
	}
	rpc.LimitIdleBuffers(plan.PeerBytes)
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), plan.MaxThreadCount))
	process, err := c.startProcess(fleet, pki.RoleCache, member, plan.ClientBytes)
	if err != nil {
		return err
	}
	instanceID, unlockInstance := lockInstance(ctx, member)
	defer unlockInstance()
	logResources(process, memoryBytes)
	var heapBytes atomic.Int64
	heapBytes.Store(plan.HeapBytes)
	var node *cache.Node
	growHeap := func(requiredBytes int64) {
		go process.Loop.Do(func() {
			if node != nil {
				node.ShrinkStore(requiredBytes - heapBytes.Load())
			}
		})
	}
	defer heaplimit.Enforce(heapBytes.Load, heaplimit.MaxExcessBytes, growHeap, func(excessBytes int64) {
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
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	server := newKeyServer(ctx, process, &c.keyServerFlags)
	process.Loop.Do(func() {
		options := makeCacheOptions(process, member, plan)
		options.DirectoryLock, options.InstanceID = lock, instanceID
		options.OnHeapGrowth = func(addedBytes int64) { heapBytes.Add(addedBytes) }
		options.OnFatal, options.OpenClientPort = server.handleFatalError, server.openClientPort
		inheritMemory(&options)
		node, err = cache.New(process.Loop, options)
	})
	if err != nil {
		return err
	}
	process.Loop.Do(node.ScheduleSnapshotReport)
	otherShards := followLogs(process, node)
	server.attachNode(node, plan.TLSBytes, resp.Options{Shedder: node.GetShedder(), CountRefusals: node.CountRefusals, GetStatistics: node.GetStatistics, Shard: fleet.GetShard(), OtherShards: otherShards})
	server.native.CoreCount = runtime.GOMAXPROCS(0)
	handleCacheOperations(process, node, stop)
	server.native.GetShardPlacement = otherShards.GetPlacement
	if err := server.serve(ctx, node, node.CheckServing); err != nil || !fdstore.IsAvailable() {
		return err
	}
	handOverMemory(node, process.Logger)
	return nil
}

// followLogs returns the follower of the other shards' maps, and keeps its and the node's log addresses current.
func followLogs(process *daemon.Process, node *cache.Node) (otherShards *follower.Follower) {
	var logs [][]rpc.Address
	for _, shard := range process.Fleet.ListShards() {
		logs = append(logs, shard.ListRPCAddresses(pki.RoleLog))
	}
	process.Loop.Do(func() { otherShards = follower.New(process.Loop, logs, process.Logger) })
	process.HandleAllLogReplicas(func(shardIndex int, addresses []rpc.Address) error {
		otherShards.SetLogReplicas(shardIndex, addresses)
		if shardIndex != process.Fleet.GetShard().GetIndex() {
			return nil
		}
		return node.SetLogReplicas(addresses)
	})
	return otherShards
}

// handleCacheOperations adds the operator's routes. A drained node calls stop.
func handleCacheOperations(process *daemon.Process, node *cache.Node, stop func()) {
	handleNodeScans(process, node.GetScanClient())
	daemon.HandleOperation(process, auth.AccessRead, "POST "+status.ExplainPath, func(request *status.ExplainRequest, reply func(any, error)) {
		reply(node.ExplainKey(request), nil)
	})
	handleHolderProbes(process, node)
	for method, onLeft := range map[string]func(){http.MethodPost: stop, http.MethodDelete: nil} {
		daemon.HandleOperation(process, auth.AccessAdmin, method+" "+status.DrainPath, func(request *struct{}, reply func(any, error)) {
			reply(request, node.SetLeaving(onLeft))
		})
	}
}

// handleHolderProbes dials only the addresses of the node's own map.
func handleHolderProbes(process *daemon.Process, node *cache.Node) {
	daemon.HandleOperation(process, auth.AccessAdmin, "POST "+status.HolderProbePath, func(holder *status.NameHolder, reply func(any, error)) {
		current := node.GetPlacement()
		if current == nil || !slices.Contains(current.ListHolders(), wire.NameHolder{Name: holder.Name, RPCAddr: holder.RPCAddr}) {
			reply(nil, fmt.Errorf("name is %q and rpc_addr is %q, expected a holder in this node's placement map", holder.Name, holder.RPCAddr))
			return
		}
		dial := func(ctx context.Context) (net.Conn, error) {
			return process.DialStream(ctx, node.GetMember().Region, holder.RPCAddr)
		}
		var probe status.HolderProbe
		process.Loop.Go(func() { probe = status.ProbeHolder(process.Loop.GetContext(), dial) }, func() { reply(probe, nil) })
	})
}

func makeCacheOptions(process *daemon.Process, member wire.Member, plan cache.MemoryPlan) cache.Options {
	fleet := process.Fleet
	return cache.Options{
		Member: member, PartitionCount: fleet.GetPartitionCount(), Shard: fleet.GetShard(),
		Origins: fleet.ListRPCAddresses(pki.RoleOrigin), Logs: fleet.ListRPCAddresses(pki.RoleLog), Admissions: fleet.ListRPCAddresses(pki.RoleAdmission),
		Memory: plan, WorkerCount: plan.ComputeWorkerCount(runtime.GOMAXPROCS(0)), MaxStaleByFamily: fleet.GetMaxStaleByFamily(),
		RequestTimeout: fleet.Cache.RequestTimeout.Duration, TransferRate: int64(fleet.Cache.TransferRate),
		FS: vfs.Default, DataDirectory: process.DataDirectory, Logger: process.Logger, Registerer: process.Registry, Traffic: process.Traffic,
	}
}
