package config

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
	"example.com/lodestar/internal/status"
)

// The default ports differ by role, so that roles can share a machine. A role's
// RPC port follows its HTTP port.
const (
	defaultOriginHTTPPort    = 7411
	defaultLogHTTPPort       = 7421
	defaultAdmissionHTTPPort = 7431
)

// Process is a Server with its name and its addresses.
type Process struct {
	Name              string
	Role              pki.Role
	Region, Host      string
	HTTPAddr, RPCAddr string
	// Index is the process's position among those of its role in its shard.
	Index int
	Shard keyspace.Shard

	// setting is the path of its table in the file.
	setting string
}

// GetStatusMember identifies the process in a status.
func (p Process) GetStatusMember() status.Member {
	return status.Member{Name: p.Name, Role: p.Role, Region: p.Region, HTTPAddr: p.HTTPAddr, Shard: p.Shard.GetIndex()}
}

// JoinHostPort returns host:port.
func JoinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// IsLoopback reports whether host is localhost or a loopback address.
func IsLoopback(host string) bool {
	address, _ := netip.ParseAddr(host)
	return address.IsLoopback() || strings.EqualFold(host, "localhost")
}

// ListServers returns each shard's origin replicas, log replicas, log spare and admission servers,
// or only those of the given roles. The view of a shard lists only its own.
func (f *Fleet) ListServers(roles ...pki.Role) (processes []Process) {
	if len(f.Shards) > 0 {
		for _, shard := range f.ListShards() {
			processes = append(processes, shard.ListServers(roles...)...)
		}
		return processes
	}
	add := func(role pki.Role, defaultHTTPPort int, servers ...Server) {
		if len(roles) > 0 && !slices.Contains(roles, role) {
			return
		}
		for index, server := range servers {
			setting := f.getServerSetting(role)
			if role == pki.RoleLog && index == len(f.Log.Replicas) {
				setting = f.getSpareSetting()
			} else if role != pki.RoleOrigin || len(f.Origin.Replicas) > 0 {
				setting += fmt.Sprintf("[%d]", index)
			}
			processes = append(processes, Process{
				Name: FormatServerName(role, f.shard, index), Role: role, Region: server.Region, Host: server.Host,
				Index: index, Shard: f.shard, setting: setting,
				HTTPAddr: JoinHostPort(server.Host, cmp.Or(server.HTTPPort, defaultHTTPPort)),
				RPCAddr:  JoinHostPort(server.Host, cmp.Or(server.RPCPort, defaultHTTPPort+1)),
			})
		}
	}
	if len(f.Origin.Replicas) > 0 {
		add(pki.RoleOrigin, defaultOriginHTTPPort, f.Origin.Replicas...)
	} else {
		add(pki.RoleOrigin, defaultOriginHTTPPort, f.Origin.Server)
	}
	logServers := f.Log.Replicas
	if f.Log.HasSpare() {
		logServers = append(slices.Clip(logServers), f.Log.Spare)
	}
	add(pki.RoleLog, defaultLogHTTPPort, logServers...)
	add(pki.RoleAdmission, defaultAdmissionHTTPPort, f.Admission.Servers...)
	return processes
}

// FormatServerName returns a name such as origin, origin-1 or log-0 or, with several shards, origin-s2 or log-s2-0.
func FormatServerName(role pki.Role, shard keyspace.Shard, index int) string {
	name := string(role)
	if !shard.IsWhole() {
		name += fmt.Sprintf("-s%d", shard.GetIndex())
	}
	if role != pki.RoleOrigin || index > 0 {
		name += fmt.Sprintf("-%d", index)
	}
	return name
}

// serverSettingsByRole holds the setting that lists a role's servers, outside and inside [[shards]].
var serverSettingsByRole = map[pki.Role]struct{ inFleet, inShard string }{
	pki.RoleOrigin: {"origin.server", "origin"}, pki.RoleLog: {"log.replicas", "log_replicas"}, pki.RoleAdmission: {"admission.servers", "admission_servers"},
}

// getServerSetting returns the path of the setting that lists the servers of role in the view of a shard.
func (f *Fleet) getServerSetting(role pki.Role) string {
	settings := serverSettingsByRole[role]
	if role == pki.RoleOrigin && len(f.Origin.Replicas) > 0 {
		settings.inFleet, settings.inShard = "origin.replicas", "origin_replicas"
	}
	if f.whole == nil {
		return settings.inFleet
	}
	return fmt.Sprintf("shards[%d].%s", f.shard.GetIndex(), settings.inShard)
}

func (f *Fleet) getSpareSetting() string {
	return strings.TrimSuffix(f.getServerSetting(pki.RoleLog), "replicas") + "spare"
}

// GetOrigin returns the first origin replica in the view of a shard.
func (f *Fleet) GetOrigin() Process { return f.ListServers(pki.RoleOrigin)[0] }

// FindServer returns the process of role that has name, or else the only one whose host is name.
func (f *Fleet) FindServer(role pki.Role, name string) (Process, error) {
	var names []string
	for _, process := range f.ListServers(role) {
		if process.Name == name {
			return process, nil
		}
		names = append(names, process.Name)
	}
	if onHost := slices.DeleteFunc(f.ListServers(role), func(process Process) bool { return !strings.EqualFold(process.Host, name) }); len(onHost) == 1 {
		return onHost[0], nil
	}
	return Process{}, fmt.Errorf("name is %q, expected one of %s, or the host of exactly one of them", name, strings.Join(names, ", "))
}

// ListRPCAddresses returns the addresses of the listed processes of role, in order.
func (f *Fleet) ListRPCAddresses(role pki.Role) (addresses []rpc.Address) {
	for _, process := range f.ListServers(role) {
		addresses = append(addresses, rpc.Address{Region: process.Region, HostPort: process.RPCAddr})
	}
	return addresses
}

// ListCertificateHosts returns the hosts that each role's server certificate names.
func (f *Fleet) ListCertificateHosts() secrets.Hosts {
	hosts := secrets.Hosts{pki.RoleCache: slices.Clone(f.Cache.Hosts), pki.RoleGateway: slices.Clone(f.Gateway.Hosts)}
	for _, process := range f.ListServers() {
		hosts[process.Role] = append(hosts[process.Role], process.Host)
	}
	for role, names := range hosts {
		names = append(names, "localhost", "127.0.0.1", "::1")
		slices.Sort(names)
		hosts[role] = slices.Compact(names)
	}
	return hosts
}
