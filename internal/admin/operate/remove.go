package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// RemoveNode removes a dead cache node, or else a stopped gateway, from the fleet.
func (o *Operator) RemoveNode(ctx context.Context, name string) error {
	_, node, err := o.locateNode(ctx, name)
	if err == nil {
		return o.removeNodes(ctx, []status.Member{node})
	}
	fleet := status.Collect(ctx, o.Client)
	gateways := append(fleet.GetProcesses(pki.RoleGateway), fleet.ListLostGateways()...)
	index := slices.IndexFunc(gateways, func(gateway status.Process) bool { return gateway.Name == name })
	if index < 0 {
		return err
	}
	return o.removeGateway(ctx, &gateways[index])
}

// removeGateway skips a replica that does not answer, which lists the gateway alone only until the failure grace ends.
func (o *Operator) removeGateway(ctx context.Context, gateway *status.Process) error {
	if gateway.State != status.StateUnreachable {
		return fmt.Errorf("%s, expected a stopped gateway", describeState(gateway))
	}
	return runConcurrently(o.listSeeds(pki.RoleLog), func(replica status.Member) error {
		err := o.Client.CallMember(ctx, http.MethodPost, replica, status.RemovalPath, status.Removal{GatewayNames: []string{gateway.Name}}, new(struct{}))
		if _, isRefused := errors.AsType[*status.ReplyError](err); isRefused {
			return fmt.Errorf("%s: %w", replica.Name, err)
		}
		return nil
	})
}

// RemoveRegion removes all cache nodes of a region, which must be dead, and returns their count.
func (o *Operator) RemoveRegion(ctx context.Context, region string) (nodeCount int, err error) {
	placements, err := o.fetchPlacements(ctx)
	if err != nil {
		return 0, err
	}
	var nodes []status.Member
	for _, placement := range placements {
		nodes = append(nodes, slices.DeleteFunc(listNodes(placement), func(node status.Member) bool { return node.Region != region })...)
	}
	if len(nodes) == 0 {
		return 0, fmt.Errorf("the fleet has no cache node in region %q; lodestar status lists the regions", region)
	}
	return len(nodes), o.removeNodes(ctx, nodes)
}

func (o *Operator) checkNodesDead(ctx context.Context, nodes []status.Member) error {
	isRunning := func(process *status.Process) bool {
		return process.State != status.StateUnreachable && slices.Contains(nodes, process.Member)
	}
	if running, err := o.findFirst(ctx, nodes, false, isRunning); err == nil {
		return fmt.Errorf("%s, expected a dead node: drain or stop it first", describeState(&running))
	}
	return nil
}

// removeNodes removes none of the nodes unless all are dead.
func (o *Operator) removeNodes(ctx context.Context, nodes []status.Member) error {
	if err := o.checkNodesDead(ctx, nodes); err != nil {
		return err
	}
	namesByShard := make([][]string, o.countShards())
	for _, node := range nodes {
		namesByShard[node.Shard] = append(namesByShard[node.Shard], node.Name)
	}
	for shardIndex, names := range namesByShard {
		if len(names) == 0 {
			continue
		}
		if err := o.commitRemoval(ctx, shardIndex, names); err != nil {
			return err
		}
	}
	return nil
}

// commitRemoval repeats its request until a committed map of the shard lacks the nodes.
func (o *Operator) commitRemoval(ctx context.Context, shardIndex int, names []string) error {
	return o.waitWithText(ctx, func() (string, error) {
		if err := o.sendRemoval(ctx, shardIndex, status.Removal{Names: names}); err != nil {
			return classifyRemovalError(err)
		}
		placement, err := o.fetchPlacement(ctx, shardIndex)
		if err == nil && !slices.ContainsFunc(listNodes(placement), func(node status.Member) bool { return slices.Contains(names, node.Name) }) {
			return "", nil
		}
		return "the log has not yet committed the removal", nil
	})
}

// classifyRemovalError waits through a change of leader, and until the log notices that a node is dead.
func classifyRemovalError(cause error) (waitReason string, err error) {
	if reply, isReply := errors.AsType[*status.ReplyError](cause); isReply && reply.StatusCode != http.StatusConflict {
		return "", cause
	}
	return cause.Error(), nil
}

func (o *Operator) sendRemoval(ctx context.Context, shardIndex int, removal status.Removal) error {
	leader, err := o.findLeader(ctx, shardIndex)
	if err != nil {
		return fmt.Errorf("find the log's leader: %w", err)
	}
	if err := o.Client.Call(ctx, http.MethodPost, leader.HTTPAddr, status.RemovalPath, removal, new(struct{})); err != nil {
		return fmt.Errorf("%s: %w", leader.Name, err)
	}
	return nil
}
