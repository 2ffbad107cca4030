package localcluster

import (
	"errors"
	"io/fs"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/simulated"
	"example.com/lodestar/internal/security/pki"
)

const (
	maxStale = 10 * time.Minute
	// priorityWeight is the admission weight of price and stock.
	priorityWeight = 4
	// maxLockedNodeCount bounds the present and earlier cache addresses that the config file lists.
	maxLockedNodeCount = 4096
)

// GetConfigPath returns the config file that the processes read.
func (f *Fleet) GetConfigPath() string { return filepath.Join(f.directory, config.FileName) }

// GetSettings returns the content of that file.
func (f *Fleet) GetSettings() *config.Fleet { return f.settings }

// LoadOperator returns the TLS configuration and the administrative token of the fleet.
func (f *Fleet) LoadOperator() (*config.Operator, error) { return f.settings.LoadOperator("") }

// writeSettings writes the config file, and creates or renews the certificates.
func (f *Fleet) writeSettings() (err error) {
	if f.settings, err = f.buildSettings().Save(f.GetConfigPath(), "lodestar up rewrites this file from its flags at each start."); err != nil {
		return err
	}
	directory, hosts := f.settings.GetSecrets(), f.settings.ListCertificateHosts()
	if err = directory.Create(hosts); errors.Is(err, fs.ErrExist) {
		err = directory.RenewCertificates(hosts, pki.DefaultValidity)
	}
	if err != nil {
		return err
	}
	operator, err := f.LoadOperator()
	if err != nil {
		return err
	}
	// The client keeps no connection to a process that may restart.
	f.httpClient = operator.NewHTTPClient(&http.Transport{DisableKeepAlives: true})
	for _, process := range f.processes {
		if process.HTTPClient = f.httpClient; process.Role == RoleSidecar {
			process.HTTPClient = sidecarHTTPClient
		}
	}
	return nil
}

// flagNamesBySetting names the flag behind each setting of buildLimits.
var flagNamesBySetting = map[string]string{
	"partitions": "partitions", "origin.budget": "origin-budget", "origin.inline_limit": "log-inline-limit",
	"origin.simulated.items": "items", "origin.simulated.latency": "origin-latency",
	"origin.simulated.slow_share": "origin-slow-share", "origin.simulated.slow_latency": "origin-slow-latency",
	"log.retention": "log-retention", "cache.memory": "cache-memory", "cache.transfer_rate": "transfer-rate",
	"cache.failure_grace": "failure-grace", "gateway.memory": "gateway-memory", "emulation.region_rtt": "region-rtt",
}

// buildLimits returns the default settings with the flags whose range the config file checks.
func (c *Config) buildLimits(directory string) *config.Fleet {
	settings := config.NewFleet(directory)
	settings.Partitions, settings.Log.Retention, settings.Emulation.RegionRTT = c.Partitions, c.LogRetention, c.RegionRTT
	settings.Origin = config.Origin{Budget: c.OriginBudget, InlineLimit: c.LogInlineLimit, Simulated: config.SimulatedOrigin{
		BaseData: c.BaseData, Latency: c.OriginLatency, SlowShare: c.OriginSlowShare, SlowLatency: c.OriginSlowLatency,
	}}
	settings.Cache.Memory, settings.Cache.TransferRate, settings.Cache.FailureGrace = c.CacheMemory, c.TransferRate, c.FailureGrace
	if c.GatewaysPerRegion > 0 {
		settings.Gateway.Memory = c.GatewayMemory
	}
	if c.Shards > 1 {
		settings.Shards = make([]config.Shard, min(c.Shards, keyspace.MaxShardCount))
	}
	return settings
}

func (f *Fleet) buildSettings() *config.Fleet {
	flags, settings := &f.config, f.config.buildLimits(f.directory)
	settings.Regions, settings.Profiling = flags.GetRegionNames(), flags.Profiling
	settings.Origin.Postgres, settings.Cache.InitialNodes = flags.Postgres, flags.NodesPerRegion
	settings.Clients.TLS, settings.Clients.RequireCredentials = flags.SecureClients, flags.SecureClients
	settings.Emulation.NetworkFaults, settings.Emulation.LockedNodes = f.GetFaultsPath(), f.listLockedNodes()
	settings.Families = map[string]config.Family{"price": {Weight: new(priorityWeight)}, "stock": {Weight: new(priorityWeight)}}
	for _, family := range flags.GetStaleFamilies() {
		settings.Families[family] = config.Family{MaxStale: &config.Duration{Duration: maxStale}}
	}
	if shards := f.listShardServers(); len(shards) > 1 || shards[0].Postgres != nil {
		settings.Shards = shards
	} else {
		settings.Origin.Server, settings.Log.Replicas, settings.Admission.Servers = shards[0].Origin, shards[0].LogReplicas, shards[0].AdmissionServers
		settings.Origin.Replicas, settings.Log.Spare = shards[0].OriginReplicas, shards[0].LogSpare
	}
	return settings
}

func (f *Fleet) listShardServers() []config.Shard {
	shards := make([]config.Shard, f.config.Shards)
	for index, database := range f.shardDatabases {
		shards[index].Postgres = database
	}
	for _, process := range f.processes {
		if process.Role == RoleSidecar {
			continue
		}
		server := config.Server{Region: process.Region, Host: loopbackHost, HTTPPort: getPort(process.HTTPAddr), RPCPort: getPort(process.RPCAddr)}
		switch shard := &shards[process.GetShardIndex()]; {
		case process.Role == pki.RoleOrigin && f.config.OriginReplicas == 1:
			shard.Origin = server
		case process.Role == pki.RoleOrigin:
			shard.OriginReplicas = append(shard.OriginReplicas, server)
		case process.Role == pki.RoleLog && len(shard.LogReplicas) == logReplicaCount:
			shard.LogSpare = server
		case process.Role == pki.RoleLog:
			shard.LogReplicas = append(shard.LogReplicas, server)
		case process.Role == pki.RoleAdmission:
			shard.AdmissionServers = append(shard.AdmissionServers, server)
		}
	}
	return shards
}

// listLockedNodes returns the RPC addresses of the cache nodes, and then those of earlier starts.
// Without a readable config file, a node at a new address waits for its name's lease.
func (f *Fleet) listLockedNodes() (addresses []string) {
	for _, process := range f.processes {
		if process.Role == pki.RoleCache {
			addresses = append(addresses, process.RPCAddr)
		}
	}
	if previous, err := config.Load(f.GetConfigPath()); err == nil {
		for _, address := range previous.Emulation.LockedNodes {
			if len(addresses) < maxLockedNodeCount && !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// getPort returns the port of an address from allocateAddress.
func getPort(address string) int { return int(netip.MustParseAddrPort(address).Port()) }

// GetDataset returns the base data set.
func (c Config) GetDataset() dataset.Dataset { return simulated.NewBase(c.BaseData) }
