// Package config reads the file that describes a fleet. Every role and every
// operator command takes its settings from the same file.
package config

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
)

// FileName is the default name of the file.
const FileName = "lodestar.toml"

// Fleet is the content of the file. docs/reference/configuration.md describes each setting.
type Fleet struct {
	Regions          []string          `toml:"regions"`
	Partitions       int               `toml:"partitions"`
	SecretsDirectory string            `toml:"secrets_directory"`
	Profiling        bool              `toml:"profiling"`
	Origin           Origin            `toml:"origin"`
	Log              Log               `toml:"log"`
	Admission        Admission         `toml:"admission"`
	Cache            Cache             `toml:"cache"`
	Gateway          Gateway           `toml:"gateway,omitempty"`
	Clients          Clients           `toml:"clients"`
	Families         map[string]Family `toml:"families"`
	Emulation        Emulation         `toml:"emulation"`
	// Shards, unless empty, replaces Origin.Server, Origin.Replicas, Log.Replicas and Admission.Servers.
	Shards []Shard `toml:"shards,omitempty"`

	// directory holds the file. Relative paths start from it.
	directory string
	// whole and shard are set in the view of one element of Shards.
	whole *Fleet
	shard keyspace.Shard
}

// Server locates a process that the file lists. A zero port is the role's default.
type Server struct {
	Region   string `toml:"region"`
	Host     string `toml:"host"`
	HTTPPort int    `toml:"http_port,omitempty"`
	RPCPort  int    `toml:"rpc_port,omitempty"`
}

// Origin holds the settings of any origin, and one table for each kind of origin.
type Origin struct {
	Server Server `toml:"server,inline,omitempty"`
	// Replicas, unless empty, replaces Server. They are in order of preference.
	Replicas    []Server        `toml:"replicas,omitempty"`
	Budget      int             `toml:"budget"`
	InlineLimit ByteSize        `toml:"inline_limit"`
	Simulated   SimulatedOrigin `toml:"simulated"`
	// Postgres, unless nil, replaces the simulated origin.
	Postgres *Postgres `toml:"postgres,omitempty"`
}

// SimulatedOrigin holds the settings of the built-in origin.
type SimulatedOrigin struct {
	BaseData
	Latency     Duration `toml:"latency"`
	SlowShare   float64  `toml:"slow_share"`
	SlowLatency Duration `toml:"slow_latency"`
}

// Log holds the settings of the log replicas.
type Log struct {
	Replicas []Server `toml:"replicas,omitempty"`
	// Spare, unless zero, follows the log, and votes in place of a dead replica.
	Spare          Server   `toml:"spare,inline,omitempty"`
	Retention      Duration `toml:"retention"`
	RetentionBytes ByteSize `toml:"retention_bytes"`
}

// HasSpare reports whether the last of the log's servers is a spare.
func (l *Log) HasSpare() bool { return l.Spare != Server{} }

// Admission holds the settings of the admission servers.
type Admission struct {
	Servers []Server `toml:"servers,omitempty"`
}

// Cache holds the settings of the cache nodes.
type Cache struct {
	Hosts []string `toml:"hosts"`
	// Memory is 0 for the default of ResolveMemory.
	Memory         ByteSize `toml:"memory,omitempty"`
	TransferRate   ByteSize `toml:"transfer_rate"`
	RequestTimeout Duration `toml:"request_timeout"`
	InitialNodes   int      `toml:"initial_nodes"`
	FailureGrace   Duration `toml:"failure_grace"`
}

// Gateway holds the settings of the gateways. A zero value is the default, and is
// not saved, because builds without gateways reject the table.
type Gateway struct {
	Hosts          []string `toml:"hosts,omitempty"`
	Memory         ByteSize `toml:"memory,omitempty"`
	MaxConnections int      `toml:"max_connections,omitempty"`
}

// GetMaxConnections returns the limit on each client port of a role that serves keys.
func (f *Fleet) GetMaxConnections(role pki.Role) int {
	if role == pki.RoleGateway {
		return cmp.Or(f.Gateway.MaxConnections, 50000)
	}
	return f.Clients.MaxConnections
}

// Clients holds the settings of the RESP and HTTP ports.
type Clients struct {
	TLS                bool     `toml:"tls"`
	RequireCredentials bool     `toml:"require_credentials"`
	IdleTimeout        Duration `toml:"idle_timeout"`
	MaxConnections     int      `toml:"max_connections"`
}

// Family holds the settings of the keys that share the text before the first colon.
type Family struct {
	MaxStale *Duration `toml:"max_stale,omitempty"`
	Weight   *int      `toml:"weight,omitempty"`
}

// Emulation imitates distant regions on one machine.
type Emulation struct {
	RegionRTT     Duration `toml:"region_rtt"`
	NetworkFaults string   `toml:"network_faults"`
	// LockedNodes are the RPC addresses of a local fleet's cache nodes (placement.ControllerOptions).
	LockedNodes []string `toml:"locked_nodes,omitempty"`
}

// NewFleet returns the defaults of a file in directory. It lists no process.
func NewFleet(directory string) *Fleet {
	return &Fleet{
		directory: directory, Partitions: 256, SecretsDirectory: "secrets",
		Origin: Origin{Budget: 40000, InlineLimit: 4 << 10, Simulated: SimulatedOrigin{
			BaseData: BaseData{ValueSizes: defaultValueSizes}, Latency: Duration{time.Millisecond},
		}},
		Log: Log{Retention: Duration{15 * time.Minute}, RetentionBytes: 8 << 30},
		Cache: Cache{
			TransferRate: 1 << 30, RequestTimeout: Duration{time.Second}, FailureGrace: Duration{5 * time.Minute},
		},
		Clients: Clients{TLS: true, RequireCredentials: true, IdleTimeout: Duration{10 * time.Minute}, MaxConnections: 10000},
	}
}

// ResolvePath makes a path that the file contains absolute. An empty path stays empty.
func (f *Fleet) ResolvePath(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(f.directory, path)
}

// GetSecrets returns the directory of certificates and credentials.
func (f *Fleet) GetSecrets() secrets.Directory {
	return secrets.Directory(f.ResolvePath(f.SecretsDirectory))
}

// GetDataRoot returns the directory that holds, by default, a data directory for each process.
func (f *Fleet) GetDataRoot() string { return f.ResolvePath("data") }

// GetPartitionCount returns the partition count.
func (f *Fleet) GetPartitionCount() keyspace.PartitionCount {
	return keyspace.PartitionCount(f.Partitions)
}

// GetMaxStaleByFamily returns the families that allow marked-stale replies.
func (f *Fleet) GetMaxStaleByFamily() map[string]time.Duration {
	limits := map[string]time.Duration{}
	for name, family := range f.Families {
		if family.MaxStale != nil && family.MaxStale.Duration > 0 {
			limits[name] = family.MaxStale.Duration
		}
	}
	return limits
}

// ListFamilyNames returns, in order, the families that have settings or a mapping.
func (f *Fleet) ListFamilyNames() []string {
	names := slices.Collect(maps.Keys(f.Families))
	if f.Origin.Postgres != nil {
		for _, table := range f.Origin.Postgres.Tables {
			names = append(names, table.GetFamily())
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// GetWeightByFamily returns the families that have an admission weight of their own.
func (f *Fleet) GetWeightByFamily() map[string]int {
	weights := map[string]int{}
	for name, family := range f.Families {
		if family.Weight != nil {
			weights[name] = *family.Weight
		}
	}
	return weights
}
