package config

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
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
	// Index is the process's position among those of its role.
	Index int

	// setting is the path of its table in the file.
	setting string
}

// JoinHostPort returns host:port.
func JoinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// IsLoopback reports whether host is localhost or a loopback address.
func IsLoopback(host string) bool {
	address, _ := netip.ParseAddr(host)
	return address.IsLoopback() || strings.EqualFold(host, "localhost")
}

// ListServers returns the origin, the log replicas and the admission servers,
// or only those of the given roles.
func (f *Fleet) ListServers(roles ...pki.Role) (processes []Process) {
	add := func(server Server, role pki.Role, index, defaultHTTPPort int, name, setting string) {
		if len(roles) == 0 || slices.Contains(roles, role) {
			processes = append(processes, Process{
				Name: name, Role: role, Region: server.Region, Host: server.Host, Index: index, setting: setting,
				HTTPAddr: JoinHostPort(server.Host, cmp.Or(server.HTTPPort, defaultHTTPPort)),
				RPCAddr:  JoinHostPort(server.Host, cmp.Or(server.RPCPort, defaultHTTPPort+1)),
			})
		}
	}
	add(f.Origin.Server, pki.RoleOrigin, 0, defaultOriginHTTPPort, "origin", "origin.server")
	for index, server := range f.Log.Replicas {
		add(server, pki.RoleLog, index, defaultLogHTTPPort, fmt.Sprintf("log-%d", index), fmt.Sprintf("log.replicas[%d]", index))
	}
	for index, server := range f.Admission.Servers {
		add(server, pki.RoleAdmission, index, defaultAdmissionHTTPPort, fmt.Sprintf("admission-%d", index), fmt.Sprintf("admission.servers[%d]", index))
	}
	return processes
}

// GetOrigin returns the origin's process.
func (f *Fleet) GetOrigin() Process { return f.ListServers(pki.RoleOrigin)[0] }

// FindServer returns the process of role that has name.
func (f *Fleet) FindServer(role pki.Role, name string) (Process, error) {
	var names []string
	for _, process := range f.ListServers(role) {
		if process.Name == name {
			return process, nil
		}
		names = append(names, process.Name)
	}
	return Process{}, fmt.Errorf("name is %q, expected one of %s", name, strings.Join(names, ", "))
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
