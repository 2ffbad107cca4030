package localcluster

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

const maxCacheNodeCount = 1000

// Layout holds the settings that the stored data depends on. They are fixed
// when a directory is set up.
type Layout struct {
	Regions         int `toml:"regions" json:"regions" default:"3" help:"Number of regions, named r0, r1, ...; the origin is in r0."`
	NodesPerRegion  int `toml:"nodes_per_region" json:"nodes_per_region" default:"2" help:"Cache nodes in each region."`
	config.BaseData `embed:""`
	Partitions      int `toml:"partitions" json:"partitions" default:"256" help:"Partition count, a power of two."`
	Shards          int `toml:"shards" json:"shards" default:"1" help:"Number of shards, among which --nodes-per-region and --origin-budget are divided."`
}

// Config describes a fleet. Its fields are the flags of `lodestar up` and the
// keys of a scenario's [fleet] table. Start from NewConfig.
type Config struct {
	Layout `embed:""`

	Preload           float64         `toml:"preload" default:"1.0" help:"Start warm with the item ids below this fraction of --items. Applies to the first start only."`
	OriginReplicas    int             `toml:"origin_replicas" default:"1" help:"Origin replicas of each shard, one to a region from r0. Each of those regions has admission servers."`
	LogSpare          bool            `toml:"log_spare" help:"Give each shard's log a spare, which replaces a dead replica."`
	OriginBudget      int             `toml:"origin_budget" default:"40000" help:"Key reads that the origin allows in any second."`
	OriginLatency     config.Duration `toml:"origin_latency" default:"1ms" help:"Delay between an origin read and its reply."`
	OriginSlowShare   float64         `toml:"origin_slow_share" default:"0" help:"Share of origin replies that use --origin-slow-latency instead."`
	OriginSlowLatency config.Duration `toml:"origin_slow_latency" default:"0ms" help:"Delay of slow origin replies."`
	StaleFamilies     string          `toml:"stale_families" default:"catalog" help:"Comma-separated key families that allow marked-stale replies; empty for none."`
	GatewaysPerRegion int             `toml:"gateways_per_region" default:"0" help:"Gateways in each region. Their ports follow those of the other roles."`
	SidecarsPerRegion int             `toml:"sidecars_per_region" default:"0" help:"Sidecars in each region, which need no password. Their ports follow those of the gateways."`
	GatewayMemory     config.ByteSize `toml:"gateway_memory" default:"1GiB" help:"Limit on the resident memory of each gateway."`
	CacheMemory       config.ByteSize `toml:"cache_memory" default:"256MiB" help:"Limit on the resident memory of each cache node."`
	TransferRate      config.ByteSize `toml:"transfer_rate" default:"1GiB" help:"The most bytes per second that each cache node sends as a donor."`
	LogRetention      config.Duration `toml:"log_retention" default:"15m" help:"Age at which log records are trimmed."`
	FailureGrace      config.Duration `toml:"failure_grace" default:"5m" help:"How long an unreachable cache node keeps its partitions."`
	LogInlineLimit    config.ByteSize `toml:"log_inline_limit" default:"4KiB" help:"Largest value that a record carries; 0 makes every record a plain invalidation."`
	RegionRTT         config.Duration `toml:"region_rtt" name:"region-rtt" default:"0ms" help:"Round trip to add between processes of different regions."`
	BasePort          int             `toml:"-" default:"7400" help:"First of the consecutive loopback ports to use; 0 picks free ports."`
	NetworkFaults     bool            `toml:"-" help:"Block the routes listed in DIR/network-faults, one per line, such as r1>r0."`
	Profiling         bool            `toml:"-" help:"Serve Go profiles under /debug/pprof/ in every process, to the holder of DIR/secrets/operator/token."`
	SecureClients     bool            `toml:"secure_clients" help:"Require TLS and credentials of clients, as a deployed fleet does. DIR/secrets/operator has the CA and a token."`
	// KeepsMemory sets Process.KeepsMemory of the cache nodes. It is no flag, because `lodestar up` restarts no process.
	KeepsMemory bool `toml:"keep_memory" kong:"-"`
	// Postgres, unless nil, replaces the simulated origin. Preload then needs a scan of its tables.
	Postgres *config.Postgres `toml:"-" kong:"-"`
}

// NewConfig returns the defaults of `lodestar up`.
func NewConfig() Config {
	var defaults Config
	if err := kong.ApplyDefaults(&defaults); err != nil {
		panic(fmt.Sprintf("default tags of Config: %v", err))
	}
	return defaults
}

// Check returns an error that names each invalid setting by its flag.
func (c *Config) Check() error {
	var problems []error
	require := func(isValid bool, flagName string, value any, expected string) {
		if !isValid {
			problems = append(problems, fmt.Errorf("--%s is %v, expected %s", flagName, value, expected))
		}
	}
	require(c.Regions >= 1 && c.Regions <= maxCacheNodeCount, "regions", c.Regions, fmt.Sprintf("1 to %d", maxCacheNodeCount))
	maxNodesPerRegion := maxCacheNodeCount / min(max(c.Regions, 1), maxCacheNodeCount)
	require(c.NodesPerRegion >= 1 && c.NodesPerRegion <= maxNodesPerRegion, "nodes-per-region", c.NodesPerRegion,
		fmt.Sprintf("1 to %d", maxNodesPerRegion))
	maxShardCount := min(max(c.NodesPerRegion, 1), keyspace.MaxShardCount)
	require(c.Shards >= 1 && c.Shards <= maxShardCount, "shards", c.Shards,
		fmt.Sprintf("1 to %d, and at most --nodes-per-region, which is %d", keyspace.MaxShardCount, c.NodesPerRegion))
	require(c.GatewaysPerRegion >= 0 && c.GatewaysPerRegion <= maxNodesPerRegion, "gateways-per-region", c.GatewaysPerRegion,
		fmt.Sprintf("0 to %d", maxNodesPerRegion))
	require(c.SidecarsPerRegion >= 0 && c.SidecarsPerRegion <= maxNodesPerRegion, "sidecars-per-region", c.SidecarsPerRegion,
		fmt.Sprintf("0 to %d", maxNodesPerRegion))
	require(c.OriginReplicas >= 1 && c.OriginReplicas <= min(max(c.Regions, 1), config.MaxReplicaCount), "origin-replicas", c.OriginReplicas,
		fmt.Sprintf("1 to %d, and at most --regions, which is %d", config.MaxReplicaCount, c.Regions))
	require(c.Preload >= 0 && c.Preload <= 1, "preload", c.Preload, "0 to 1")
	require(!strings.ContainsAny(c.StaleFamilies, ": "), "stale-families", strconv.Quote(c.StaleFamilies),
		"comma-separated names without colons or spaces")
	require(c.BasePort >= 0 && c.BasePort <= config.MaxPort, "base-port", c.BasePort, fmt.Sprintf("0 to %d", config.MaxPort))
	c.buildLimits("").CheckLimits(func(setting, text string) {
		problems = append(problems, fmt.Errorf("--%s %s", flagNamesBySetting[setting], text))
	})
	return errors.Join(problems...)
}

// GetStaleFamilies returns the families that allow marked-stale replies.
func (c *Config) GetStaleFamilies() []string {
	return strings.FieldsFunc(c.StaleFamilies, func(character rune) bool { return character == ',' })
}

// GetShardCount returns the number of shards.
func (l Layout) GetShardCount() keyspace.ShardCount { return keyspace.ShardCount(l.Shards) }

// GetRegionNames returns r0, r1 and so on.
func (l Layout) GetRegionNames() []string {
	names := make([]string, l.Regions)
	for index := range names {
		names[index] = "r" + strconv.Itoa(index)
	}
	return names
}
