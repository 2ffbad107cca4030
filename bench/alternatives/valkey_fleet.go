package alternatives

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/client"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/localcluster"
)

const loadBatchArguments = 2000

// valkeyFleet is what both Valkey designs have: a database, and in each region
// as many Valkey shards as Lodestar has nodes.
type valkeyFleet struct {
	system
	env      *harness.Env
	config   localcluster.Config
	database *database
	// shards is indexed by region and then by shard.
	shards map[string][]history.Node
	// applications holds one process for each region.
	applications map[string]*application
}

func newValkeyFleet(env *harness.Env, config localcluster.Config) (*valkeyFleet, error) {
	directory, err := env.MakeDirectory()
	if err != nil {
		return nil, err
	}
	f := &valkeyFleet{env: env, config: config, shards: map[string][]history.Node{}, applications: map[string]*application{}, database: &database{
		dataset: config.GetDataset(), latency: config.OriginLatency.Duration, roundTrip: config.RegionRTT.Duration, rows: map[string]row{},
	}}
	f.options.FaultsPath, f.countOriginReads = filepath.Join(directory, "faults"), f.database.countReads
	f.blockRoutes = func(routes []netem.Route) error {
		f.database.isCut.Store(len(routes) > 0)
		return netem.WriteFaults(f.options.FaultsPath, routes)
	}
	f.options.Connect = func(_ context.Context, options client.Options) (loadgen.Client, error) {
		return f.applications[options.Region], nil
	}
	return f, nil
}

// startShard starts the next shard of region.
func (f *valkeyFleet) startShard(ctx context.Context, region string, arguments ...string) error {
	server, err := f.env.StartValkey(ctx, f.env.Cores, arguments...)
	if err != nil {
		return err
	}
	node := history.Node{Name: "valkey-" + region + "-" + strconv.Itoa(len(f.shards[region])), Region: region, Addr: server.Address}
	f.shards[region], f.options.Nodes = append(f.shards[region], node), append(f.options.Nodes, node)
	if region == faultRegion {
		f.servers = append(f.servers, server.Process)
	}
	return nil
}

func (f *valkeyFleet) newNetwork(region string) *netem.Network {
	network := netem.NewNetwork(region, f.config.RegionRTT.Duration, f.options.FaultsPath)
	f.env.AddCleanup(func() error { network.Close(); return nil })
	return network
}

func (f *valkeyFleet) getShardIndex(key []byte) int {
	return int(keyspace.GetSlot(key)) % f.config.NodesPerRegion
}

// loadRegion stores the whole base data set in the shards of region.
func (f *valkeyFleet) loadRegion(ctx context.Context, region string) error {
	group, ctx := errgroup.WithContext(ctx)
	for shardIndex, shard := range f.applications[region].shards[region] {
		group.Go(func() error {
			var arguments []string
			for item := range f.config.Items {
				for familyIndex := range dataset.Families {
					if key := dataset.AppendKey(nil, familyIndex, item); f.getShardIndex(key) == shardIndex {
						arguments = append(arguments, string(key), string(f.database.computeBaseRow(key)))
					}
				}
				if len(arguments) >= loadBatchArguments || item == f.config.Items-1 && len(arguments) > 0 {
					if err := shard.Do(ctx, buildCommand(shard, "MSET", arguments...)).Error(); err != nil {
						return fmt.Errorf("load %s: %w", shard.name, err)
					}
					arguments = nil
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func buildCommand(target rueidis.Client, name string, arguments ...string) rueidis.Completed {
	return target.B().Arbitrary(name).Args(arguments...).Build()
}
