package localcluster

import (
	"fmt"
	"net/http"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
)

// RoleSidecar is the Process.Role of a sidecar. It is a client of the fleet, so no certificate has that role.
const RoleSidecar pki.Role = "sidecar"

// sidecarHTTPClient needs no TLS and no token, also in a fleet with Config.SecureClients.
var sidecarHTTPClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (c Config) listSidecarMembers() (members []Member) {
	for _, region := range c.GetRegionNames() {
		for index := range c.SidecarsPerRegion {
			members = append(members, Member{RoleSidecar, fmt.Sprintf("sidecar-%s-%d", region, index), region, 0})
		}
	}
	return members
}

// buildSidecarArgv gives a sidecar the addresses of its region's gateways or, if there is none, of its cache nodes.
func (f *Fleet) buildSidecarArgv(sidecar *Process) []string {
	argv := []string{
		f.executable, "sidecar", "--name", sidecar.Name, "--region", sidecar.Region, "--resp-address", sidecar.RESPAddr, "--http-address", sidecar.HTTPAddr,
		"--emulated-region-rtt", f.config.RegionRTT.String(), "--emulated-network-faults", f.GetFaultsPath(),
	}
	seedRole := pki.RoleCache
	if f.config.GatewaysPerRegion > 0 {
		seedRole = pki.RoleGateway
	}
	for _, seed := range f.GetProcesses(seedRole) {
		if seed.Region == sidecar.Region {
			argv = append(argv, "--addrs", seed.RESPAddr)
		}
	}
	if f.config.SecureClients {
		secrets := config.NewFleet(f.directory).GetSecrets()
		argv = append(argv, "--ca-file", secrets.GetTrustPath(), "--password-file", secrets.GetTokenPath(), "--trust-local-users")
	}
	return argv
}
