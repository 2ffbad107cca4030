package operate

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"

	"example.com/lodestar/internal/status"
)

var errHolderReachable = errors.New("expected a dead node: stop it first")

// CheckNameReleased returns an error if this process or a cache node of the name's shard reaches
// a former holder of name or, if the name has yet to move, its current holder.
func (o *Operator) CheckNameReleased(ctx context.Context, name string) error {
	return o.waitWithText(ctx, func() (string, error) {
		placements, _ := o.fetchPlacements(ctx) // locateNode reports a missing map.
		hasMoved := slices.ContainsFunc(placements, func(placement *status.Placement) bool { return len(listHolders(placement, name, true)) > 0 })
		if !hasMoved {
			placement, node, err := o.locateNode(ctx, name)
			if err == nil {
				err = o.checkNodesDead(ctx, []status.Member{node})
			}
			if err != nil {
				return "", err
			}
			placements = []*status.Placement{placement}
		}
		err := runConcurrently(placements, func(placement *status.Placement) error {
			if err := o.checkNameUncontested(ctx, placement, name); err != nil {
				return err
			}
			return runConcurrently(listHolders(placement, name, hasMoved), func(holder status.NameHolder) error { return o.probeHolder(ctx, placement, holder) })
		})
		if err != nil && !errors.Is(err, errHolderReachable) {
			return err.Error(), nil
		}
		return "", err
	})
}

// checkNameUncontested returns errHolderReachable if a second process waits for the name of a live node.
func (o *Operator) checkNameUncontested(ctx context.Context, placement *status.Placement, name string) error {
	holders := listHolders(placement, name, false)
	if len(holders) == 0 || !holders[0].IsAlive {
		return nil
	}
	node, err := findNode(placement, name)
	if err != nil {
		return err
	}
	leader, err := o.findLeader(ctx, node.Shard)
	if err != nil {
		return fmt.Errorf("find the log's leader: %w", err)
	}
	if slices.Contains(leader.Log.ContestedNames, name) {
		return newReachableError(leader.Name, holders[0])
	}
	return nil
}

func newReachableError(source string, holder status.NameHolder) error {
	return fmt.Errorf("%s still reaches %s at %s, %w", source, holder.Name, holder.RPCAddr, errHolderReachable)
}

func listHolders(placement *status.Placement, name string, isFormer bool) []status.NameHolder {
	return slices.DeleteFunc(slices.Clone(placement.Holders), func(holder status.NameHolder) bool { return holder.Name != name || holder.IsFormer != isFormer })
}

// probeHolder returns errHolderReachable, or another error if a live node gives no result.
func (o *Operator) probeHolder(ctx context.Context, placement *status.Placement, holder status.NameHolder) error {
	if slices.ContainsFunc(placement.Holders, func(other status.NameHolder) bool {
		return other.IsAlive && other.RPCAddr == holder.RPCAddr && other.Name != holder.Name
	}) {
		return nil // Another node has bound the holder's port.
	}
	checkProbe := func(source string, probe status.HolderProbe) error {
		if probe.IsReachable {
			return newReachableError(source, holder)
		}
		return nil
	}
	dial := func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", holder.RPCAddr)
	}
	if err := checkProbe("this command", status.ProbeHolder(ctx, dial)); err != nil {
		return err
	}
	return runConcurrently(listNodes(placement), func(node status.Member) error {
		var probe status.HolderProbe
		err := o.Client.CallMember(ctx, http.MethodPost, node, status.HolderProbePath, holder, &probe)
		isAlive := slices.ContainsFunc(placement.Holders, func(other status.NameHolder) bool { return other.Name == node.Name && other.IsAlive })
		if err != nil && isAlive {
			return fmt.Errorf("ask %s whether it reaches %s: %w", node.Name, holder.RPCAddr, err)
		}
		return checkProbe(node.Name, probe)
	})
}
