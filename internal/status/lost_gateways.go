package status

import (
	"maps"
	"slices"

	"example.com/lodestar/internal/security/pki"
)

// lostGatewayReports joins the log replicas' lists of lost gateways.
type lostGatewayReports struct {
	replicaCount int
	// byName has an element for each replica that lists the name.
	byName map[string][]Member
}

// addReport takes a process that has a Placement.
func (r *lostGatewayReports) addReport(process *Process) {
	if process.Role == pki.RoleLog {
		r.replicaCount++
	}
	for _, gateway := range process.Placement.LostGateways {
		r.byName[gateway.Name] = append(r.byName[gateway.Name], gateway)
	}
}

// listAgreed needs a majority, because a replica that was paused or cut off has missed a stop or a removal. It omits the names of current.
func (r *lostGatewayReports) listAgreed(current []Process) (lost []Member) {
	for _, name := range slices.Sorted(maps.Keys(r.byName)) {
		if reports := r.byName[name]; 2*len(reports) > r.replicaCount && !slices.ContainsFunc(current, func(gateway Process) bool { return gateway.Name == name }) {
			lost = append(lost, reports[0])
		}
	}
	return lost
}
