package alternatives

import (
	"context"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/localcluster"
)

func startLodestar(ctx context.Context, env *harness.Env, config localcluster.Config) (*system, error) {
	config.NetworkFaults = true
	fleet, err := env.StartFleet(ctx, config, nil)
	if err != nil {
		return nil, err
	}
	s := &system{blockRoutes: fleet.BlockRoutes, countOriginReads: func(ctx context.Context) (float64, error) {
		audit, err := checker.FetchAudit(ctx, fleet.GetProcesses(pki.RoleOrigin)[0].HTTPAddr, time.Now())
		return float64(audit.ReadsTotal), err
	}}
	s.options.FaultsPath = fleet.GetFaultsPath()
	for _, node := range fleet.GetProcesses(pki.RoleCache) {
		s.options.Nodes = append(s.options.Nodes, history.Node{Name: node.Name, Region: node.Region, Addr: node.RESPAddr})
		if node.Region == faultRegion {
			s.servers = append(s.servers, node)
		}
	}
	return s, nil
}
