package operate

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// DrainNode makes a cache node hand its partitions to the other nodes of its
// region, and waits until it has exited. It returns how many it owned. The node
// continues if ctx ends.
func (o *Operator) DrainNode(ctx context.Context, name string) (partitionCount int, err error) {
	placement, node, err := o.findDrainTarget(ctx, name)
	if err != nil {
		return 0, err
	}
	if process := o.Client.FetchProcess(ctx, node, false); process.State == status.StateUnreachable {
		return 0, fmt.Errorf("%s; a dead node needs no drain: use lodestar remove-node", describeState(&process))
	}
	if !slices.ContainsFunc(placement.Nodes, func(other status.Member) bool {
		return other.Region == node.Region && placement.OwnedPartitions[other.Name] > 0
	}) {
		return 0, fmt.Errorf("the log has not assigned the partitions of region %s yet; repeat the command after lodestar status --wait", node.Region)
	}
	others := slices.DeleteFunc(slices.Clone(placement.Nodes), func(other status.Member) bool { return other.Name == name || other.Region != node.Region })
	if _, err := o.findFirst(ctx, others, false, func(other *status.Process) bool {
		return other.State == status.StateReady || other.State == status.StateWarming
	}); err != nil {
		return 0, fmt.Errorf("region %s has no other ready node to take the partitions of %s, in its shard; add one, or stop the node with SIGTERM", node.Region, name)
	}
	if err := o.Client.Call(ctx, http.MethodPost, node.HTTPAddr, status.DrainPath, nil, new(struct{})); err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	partitionCount = placement.OwnedPartitions[name]
	// abandonedCount is what the node owned when it stopped answering.
	var abandonedCount int
	err = waitUntil(ctx, func() (string, error) {
		// In this order, the map is no older than the one that made the node exit.
		process := o.Client.FetchProcess(ctx, node, false)
		if process.State != status.StateDraining && process.State != status.StateUnreachable {
			return "", fmt.Errorf("%s has stopped draining, after a restart or a cancellation", name)
		}
		leader, err := o.findFirst(ctx, o.listReplicas(node.Shard), true, func(replica *status.Process) bool {
			return replica.Log != nil && replica.Log.IsLeader && replica.Placement != nil
		})
		if err != nil {
			o.Progress.ReportText("Waiting for the log's leader.")
			return err.Error(), nil //nolint:nilerr // the log may return
		}
		remainingCount := leader.Placement.OwnedPartitions[name]
		partitionCount = max(partitionCount, remainingCount)
		isRunning := process.State != status.StateUnreachable
		if abandonedCount = max(abandonedCount, remainingCount); isRunning {
			abandonedCount = 0
		}
		switch {
		case isRunning && remainingCount > 0:
			o.Progress.ReportCount("Draining "+name, int64(partitionCount-remainingCount), int64(partitionCount), "partitions")
		case isRunning:
			o.Progress.ReportText(fmt.Sprintf("Waiting: %s owns no partition, and exits after its --drain-delay.", name))
		case remainingCount == 0 && abandonedCount > 0:
			return "", fmt.Errorf("%s stopped answering before it had handed over %d of its %d partitions; they have moved, but may have lost entries", name, abandonedCount, partitionCount)
		case remainingCount == 0:
			return "", nil
		default:
			o.Progress.ReportText(fmt.Sprintf("%s; its %d partitions move when the failure grace ends.", describeState(&process), remainingCount))
		}
		return fmt.Sprintf("%s still owns %d partitions, and goes on draining unless you run drain --cancel", name, remainingCount), nil
	})
	return partitionCount, err
}

// CancelDrain makes a draining node stay. The controller gives it partitions again.
func (o *Operator) CancelDrain(ctx context.Context, name string) error {
	_, node, err := o.findDrainTarget(ctx, name)
	if err != nil {
		return err
	}
	if err := o.Client.CallMember(ctx, http.MethodDelete, node, status.DrainPath, nil, new(struct{})); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (o *Operator) findDrainTarget(ctx context.Context, name string) (*status.Placement, status.Member, error) {
	if slices.ContainsFunc(o.Client.Seeds, func(seed status.Member) bool { return seed.Name == name && seed.Role != pki.RoleCache }) {
		return nil, status.Member{}, fmt.Errorf("%s is not a cache node; SIGTERM drains the other roles", name)
	}
	return o.locateNode(ctx, name)
}
