package config

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
)

const (
	// MaxPort is the largest TCP port.
	MaxPort = 65535
	// ExpectedName describes the names of regions and processes, for error messages.
	ExpectedName = "1 to 128 letters, digits or characters of ._-"
	// ExpectedHost describes the hosts that IsValidHost accepts, for error messages.
	ExpectedHost = "a host name or an IP address that others can reach, without a port"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// IsValidName reports whether name can name a region or a process.
func IsValidName(name string) bool { return namePattern.MatchString(name) }

// IsValidHost reports whether host identifies one machine.
func IsValidHost(host string) bool {
	address, _ := netip.ParseAddr(host)
	return pki.CheckHost(host) == nil && !strings.ContainsAny(host, "*/") && !address.IsUnspecified()
}

type checker struct {
	*Fleet
	lines    lineIndex
	problems []problem
	// settingsByAddress finds ports that are used twice.
	settingsByAddress map[string]string
}

func (c *checker) require(isValid bool, setting string, value any, expected string, arguments ...any) {
	if isValid {
		return
	}
	if _, isText := value.(string); isText {
		value = fmt.Sprintf("%q", value)
	}
	c.report(setting, fmt.Sprintf("is %v, expected %s", value, fmt.Sprintf(expected, arguments...)))
}

func (c *checker) report(setting, text string) {
	c.problems = append(c.problems, problem{c.lines.findLine(setting), setting + " " + text})
}

func (f *Fleet) findProblems(lines lineIndex) []problem {
	c := &checker{Fleet: f, lines: lines, settingsByAddress: map[string]string{}}
	c.checkTopology()
	c.checkLimits()
	c.checkFamilies()
	c.checkPostgres()
	slices.SortStableFunc(c.problems, func(a, b problem) int { return cmp.Compare(a.line, b.line) })
	return c.problems
}

// CheckLimits calls report for each number that is out of range, with its setting
// and a text such as "is 0, expected at least 1".
func (f *Fleet) CheckLimits(report func(setting, text string)) {
	c := &checker{Fleet: f}
	c.checkLimits()
	for _, found := range c.problems {
		setting, text, _ := strings.Cut(found.text, " ")
		report(setting, text)
	}
}

func (c *checker) checkTopology() {
	c.require(len(c.Regions) > 0, "regions", c.Regions, "at least one name")
	for index, region := range c.Regions {
		setting := fmt.Sprintf("regions[%d]", index)
		c.require(IsValidName(region), setting, region, ExpectedName)
		c.require(slices.Index(c.Regions, region) == index, setting, region, "each region once")
	}
	if c.checkShards() {
		for _, shard := range c.ListShards() {
			c.checkServers(shard)
		}
	}
	c.checkHosts("cache.hosts", c.Cache.Hosts)
	c.checkHosts("gateway.hosts", c.Gateway.Hosts)
}

func (c *checker) checkServers(shard *Fleet) {
	if count := len(shard.Origin.Replicas); count > 0 {
		setting := shard.getServerSetting(pki.RoleOrigin)
		c.require(count <= MaxReplicaCount, setting, listLength(count), "1 to %d", MaxReplicaCount)
		c.require(shard.Origin.Server == Server{}, setting, listLength(count), "either it or the single origin %q, which belongs first in this list", shard.Origin.Server.Host)
	}
	replicaCount := len(shard.Log.Replicas)
	c.require(replicaCount >= 1 && replicaCount <= MaxReplicaCount, shard.getServerSetting(pki.RoleLog), listLength(replicaCount), "1 to %d", MaxReplicaCount)
	c.require(!shard.Log.HasSpare() || replicaCount >= MinReplicaCountWithSpare, shard.getServerSetting(pki.RoleLog), listLength(replicaCount),
		"at least %d, because %s is set", MinReplicaCountWithSpare, shard.getSpareSetting())
	c.require(len(shard.Admission.Servers) >= 1, shard.getServerSetting(pki.RoleAdmission), listLength(0), "at least 1")
	for _, process := range shard.ListServers() {
		c.checkLocation(process.setting, process.Region, process.Host)
		c.checkAddress(process.setting+".http_port", process.HTTPAddr)
		c.checkAddress(process.setting+".rpc_port", process.RPCAddr)
	}
}

func (c *checker) checkHosts(listSetting string, hosts []string) {
	for index, host := range hosts {
		if err := pki.CheckHost(host); err != nil {
			setting := fmt.Sprintf("%s[%d]", listSetting, index)
			c.problems = append(c.problems, problem{c.lines.findLine(setting), setting + ": " + err.Error()})
		}
	}
}

type listLength int

func (n listLength) String() string { return "a list of " + strconv.Itoa(int(n)) }

func (c *checker) checkLocation(setting, region, host string) {
	c.require(slices.Contains(c.Regions, region), setting+".region", region, "one of regions %q", c.Regions)
	c.require(IsValidHost(host), setting+".host", host, ExpectedHost)
	if !IsValidHost(host) {
		return
	}
	c.require(c.Clients.RequireCredentials || IsLoopback(host), setting+".host", host,
		"a loopback address, because clients.require_credentials is false on line %d", c.lines.findLine("clients.require_credentials"))
	origin := c.ListShards()[0].GetOrigin()
	originSetting := origin.setting + ".host"
	c.require(!IsValidHost(origin.Host) || IsLoopback(host) == IsLoopback(origin.Host), setting+".host", host,
		"all hosts or none to be loopback addresses, but %s is %q on line %d", originSetting, origin.Host, c.lines.findLine(originSetting))
}

func (c *checker) checkAddress(setting, address string) {
	_, portText, _ := net.SplitHostPort(address)
	port, err := strconv.Atoi(portText)
	if err != nil {
		return // The host is wrong, and has been reported.
	}
	c.require(port >= 1 && port <= MaxPort, setting, port, "1 to %d", MaxPort)
	address = strings.ToLower(address)
	other, isTaken := c.settingsByAddress[address]
	c.require(!isTaken, setting, port, "a port that is free on its host, but %s on line %d has it", other, c.lines.findLine(other))
	c.settingsByAddress[address] = setting
}

func (c *checker) checkLimits() {
	requireAtLeast := func(setting string, value Duration, least time.Duration) {
		c.require(value.Duration >= least, setting, value, "at least %v", least)
	}
	c.require(c.Partitions <= keyspace.SlotCount && c.Partitions > 0 && c.GetPartitionCount().Validate() == nil,
		"partitions", c.Partitions, "a power of two from 1 to %d", keyspace.SlotCount)
	c.require(c.SecretsDirectory != "", "secrets_directory", c.SecretsDirectory, "a path")
	c.checkShardLimits()

	c.require(c.Origin.Budget >= 1 && c.Origin.Budget <= MaxBudget, "origin.budget", c.Origin.Budget, "at least 1 and at most %d", MaxBudget)
	c.require(c.Origin.InlineLimit >= 0, "origin.inline_limit", c.Origin.InlineLimit, "at least 0")
	simulated := c.Origin.Simulated
	c.require(simulated.Items <= MaxItems, "origin.simulated.items", simulated.Items, "at most %d", uint64(MaxItems))
	c.require(simulated.SlowShare >= 0 && simulated.SlowShare <= 1, "origin.simulated.slow_share", simulated.SlowShare, "0 to 1")
	requireAtLeast("origin.simulated.latency", simulated.Latency, 0)
	requireAtLeast("origin.simulated.slow_latency", simulated.SlowLatency, 0)

	c.require(c.Log.Retention.Duration > 0, "log.retention", c.Log.Retention, "more than 0")
	c.require(c.Log.RetentionBytes > 0, "log.retention_bytes", c.Log.RetentionBytes, "more than 0")

	c.require(c.Cache.Memory == 0 || c.Cache.Memory >= MinCacheMemory && c.Cache.Memory <= MaxCacheMemory, "cache.memory", c.Cache.Memory,
		"at least %dMiB and at most %dGiB", MinCacheMemory>>20, MaxCacheMemory>>30)
	c.require(c.Cache.TransferRate >= MinTransferRate, "cache.transfer_rate", c.Cache.TransferRate, "at least %d", MinTransferRate)
	requireAtLeast("cache.request_timeout", c.Cache.RequestTimeout, MinRequestTimeout)
	c.require(c.Cache.InitialNodes >= 0, "cache.initial_nodes", c.Cache.InitialNodes, "at least 0")
	c.require(c.Cache.FailureGrace.Duration > 0, "cache.failure_grace", c.Cache.FailureGrace, "more than 0")

	c.require(c.Gateway.Memory == 0 || c.Gateway.Memory >= MinGatewayMemory, "gateway.memory", c.Gateway.Memory, "at least %dMiB", MinGatewayMemory>>20)
	c.require(c.Gateway.MaxConnections >= 0, "gateway.max_connections", c.Gateway.MaxConnections, "at least 1")

	// A shorter timeout would close the connection of a client that waits for its reply.
	c.require(c.Clients.IdleTimeout.Duration >= 2*c.Cache.RequestTimeout.Duration, "clients.idle_timeout", c.Clients.IdleTimeout,
		"at least twice cache.request_timeout, which is %v", c.Cache.RequestTimeout)
	c.require(c.Clients.MaxConnections >= 1, "clients.max_connections", c.Clients.MaxConnections, "at least 1")
	requireAtLeast("emulation.region_rtt", c.Emulation.RegionRTT, 0)
	// A directory's lock excludes no process on another machine.
	for _, address := range c.Emulation.LockedNodes {
		host, port, _ := net.SplitHostPort(address) // both are empty after an error
		_, err := strconv.ParseUint(port, 10, 16)
		c.require(err == nil && IsLoopback(host), "emulation.locked_nodes", address, "a loopback address and a port")
	}
}

func (c *checker) checkFamilies() {
	for _, name := range slices.Sorted(maps.Keys(c.Families)) {
		setting, family := "families."+name, c.Families[name]
		c.require(name != "" && !strings.Contains(name, ":"), setting, name, "the text before a key's first colon")
		if maxStale := family.MaxStale; maxStale != nil {
			c.require(maxStale.Duration >= 0, setting+".max_stale", maxStale, "at least 0s")
			c.require(maxStale.Duration <= 0 || CanServeFamilyStale(name), setting+".max_stale", maxStale,
				"0s, because price and stock are never served marked-stale")
		}
		if weight := family.Weight; weight != nil {
			c.require(*weight >= 1 && *weight <= MaxFamilyWeight, setting+".weight", *weight, "1 to %d", MaxFamilyWeight)
		}
	}
}
