package status

import (
	"fmt"

	"example.com/lodestar/internal/security/pki"
)

// PromotionPath takes a Promotion at the active origin replica.
const PromotionPath = "/v1/promotion"

// Promotion names the origin replica that is to be active.
type Promotion struct {
	Name string `json:"name"`
}

// IsActive reports whether o is the status of a single origin, or of a replica that holds an epoch. It is false for nil.
func (o *Origin) IsActive() bool { return o != nil && !o.IsStandby }

// FormatRole returns the role of a replica, or "" for a single origin.
func (o *Origin) FormatRole() string {
	switch {
	case o.IsStandby:
		return "standby"
	case o.PreferredReplica != "":
		return "active"
	default:
		return ""
	}
}

// addOrigin keeps the active replica with the highest epoch: one that is cut off may not know that it is superseded.
func (s *Shard) addOrigin(process *Process) {
	if process.Origin.IsActive() && (s.Origin == nil || process.Origin.Epoch > s.Origin.Epoch) {
		s.Origin, s.ActiveOrigin = process.Origin, process.Name
	}
}

// addReplicaCauses describes each shard that has no active origin, or whose replicas have no successor or not the preferred one active.
func (h *Headline) addReplicaCauses(fleet *Fleet) {
	for _, shard := range fleet.Shards {
		replicaCount, readyStandbyCount := 0, 0
		for _, replica := range fleet.GetProcesses(pki.RoleOrigin) {
			if replica.Shard != shard.Index {
				continue
			}
			replicaCount++
			if replica.Origin != nil && replica.Origin.IsStandby && replica.State == StateReady {
				readyStandbyCount++
			}
		}
		subject := "origin"
		if replicaCount > 1 {
			subject += " replica"
		}
		if fleet.IsSharded() {
			subject += fmt.Sprint(" of shard ", shard.Index)
		}
		switch {
		case shard.Origin == nil:
			h.addCause(HealthFailing, "No %s is active, so writes and misses fail.", subject)
		case replicaCount < 2:
		case readyStandbyCount == 0:
			h.addCause(HealthImpaired, "No %s is ready to take over from %s.", subject, shard.ActiveOrigin)
		case shard.Origin.PreferredReplica != "" && shard.Origin.PreferredReplica != shard.ActiveOrigin:
			h.addCause(HealthGood, "%s is active in place of %s.", shard.ActiveOrigin, shard.Origin.PreferredReplica)
		}
	}
}
