package main

import (
	"context"
	"log/slog"
	"time"

	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/daemon/statefulset"
)

// scaleQueryTimeout bounds the delay that an unreachable API server adds to a restart.
const scaleQueryTimeout = 5 * time.Second

type scaleDownFlags struct {
	StatefulSetPod   *statefulset.Pod `env:"LODESTAR_STATEFUL_SET_POD" placeholder:"NAME" help:"Name of this Kubernetes pod. If SIGTERM follows a scale-down of its StatefulSet, the process leaves the fleet, a cache node after handing over its partitions."`
	ScaleDownTimeout time.Duration    `env:"LODESTAR_SCALE_DOWN_TIMEOUT" default:"10m" help:"Time after which that cache node stops with the partitions that it still owns."`
}

// scalableRole is a role whose processes can leave the fleet.
type scalableRole interface {
	daemon.Role
	// Leave calls onLeft, at least once, when the process may drain.
	Leave(onLeft func())
}

// leaveIfScaledDown returns at once for a restart, in which the process stays a member.
func (f *scaleDownFlags) leaveIfScaledDown(ctx context.Context, role scalableRole, logger *slog.Logger) {
	if f.StatefulSetPod == nil {
		return
	}
	queryContext, cancelQuery := context.WithTimeout(ctx, scaleQueryTimeout)
	defer cancelQuery()
	isScaledDown, err := statefulset.GetInClusterServer().IsScaledDown(queryContext, *f.StatefulSetPod)
	if err != nil {
		logger.Warn("cannot read the StatefulSet's scale; the process stays a member of the fleet, as in a restart", "error", err)
	}
	if !isScaledDown {
		return
	}
	logger.Info("the StatefulSet was scaled down; the process leaves the fleet")
	ctx, onLeft := context.WithCancel(ctx)
	defer onLeft()
	role.Leave(onLeft)
	select {
	case <-ctx.Done():
	case <-time.After(f.ScaleDownTimeout):
		logger.Warn("the node still owns partitions after --scale-down-timeout; they move without their entries", "timeout", f.ScaleDownTimeout)
	}
}
