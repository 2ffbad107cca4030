package alternatives

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/client"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/verify/localcluster"
)

// setIfNewer keeps concurrent writes of one key in version order.
const setIfNewer = `local old = redis.call('GET', KEYS[1])
if not old or struct.unpack('>I8', old) < struct.unpack('>I8', ARGV[1]) then redis.call('SET', KEYS[1], ARGV[1]) end`

// replicationSettings start a sync at once, and make a replica stop answering as
// soon as Valkey can notice a silent primary.
var replicationSettings = []string{
	"--repl-diskless-sync", "yes", "--repl-diskless-sync-delay", "0", "--repl-diskless-load", "flush-before-load",
	"--repl-backlog-size", "256mb", "--rdbcompression", "no",
	"--replica-serve-stale-data", "no", "--repl-ping-replica-period", "1", "--repl-timeout", "2",
}

// replicas keeps the whole data set in primaries beside the database, each with a replica in every other region.
type replicas struct{ fleet *valkeyFleet }

func startReplicas(ctx context.Context, env *harness.Env, config localcluster.Config) (*system, error) {
	f, err := newValkeyFleet(env, config)
	if err != nil {
		return nil, err
	}
	for _, region := range config.GetRegionNames() {
		network := f.newNetwork(region)
		for shardIndex := range config.NodesPerRegion {
			var arguments []string
			if region != originRegion {
				port, err := f.startRelay(ctx, network, f.shards[originRegion][shardIndex].Addr)
				if err != nil {
					return nil, err
				}
				arguments = []string{"--replicaof", "127.0.0.1", strconv.Itoa(port)}
			}
			if err := f.startShard(ctx, region, append(arguments, replicationSettings...)...); err != nil {
				return nil, err
			}
		}
	}
	if err := f.startApplications(replicas{f}); err != nil {
		return nil, err
	}
	if err := f.loadRegion(ctx, originRegion); err != nil {
		return nil, err
	}
	return &f.system, localcluster.Poll(ctx, func() error { return f.checkReplicasAreLoaded(ctx) }, func() error { return nil })
}

func (f *valkeyFleet) checkReplicasAreLoaded(ctx context.Context) error {
	for region, a := range f.applications {
		var keyCount int64
		for _, target := range a.shards[region] {
			size, err := target.Do(ctx, buildCommand(target, "DBSIZE")).AsInt64()
			if err != nil {
				return err
			}
			keyCount += size
		}
		if expected := int64(f.config.GetDataset().CountKeys()); keyCount != expected {
			return fmt.Errorf("region %s holds %d keys, expected %d", region, keyCount, expected)
		}
	}
	return nil
}

// startRelay returns a port that leads to a primary through the emulated network.
func (f *valkeyFleet) startRelay(ctx context.Context, network *netem.Network, primaryAddress string) (int, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithCancel(ctx)
	f.env.AddCleanup(func() error { cancel(); return listener.Close() })
	go func() {
		for replica, err := listener.Accept(); err == nil; replica, err = listener.Accept() {
			go func() {
				defer func() { _ = replica.Close() }()
				if primary, err := network.Dial(ctx, originRegion, primaryAddress); err == nil {
					go func() { _, _ = io.Copy(primary, replica); _ = primary.Close() }()
					_, _ = io.Copy(replica, primary)
				}
			}()
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port, nil
}

func (replicas) fillMiss(context.Context, string, *shard, string) client.KeyResult {
	return client.KeyResult{Err: errors.New("a replica lacks a key of the base data set")}
}

func (r replicas) propagateWrite(key string, written row) {
	primary := r.fleet.applications[originRegion].shards[originRegion][r.fleet.getShardIndex([]byte(key))]
	// A failure shows as stale reads.
	_ = primary.Do(context.Background(), buildCommand(primary, "EVAL", setIfNewer, "1", key, string(written)))
}
