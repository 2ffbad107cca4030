package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// maxNamedProcesses bounds the processes that one message describes.
const maxNamedProcesses = 3

// ReplaceLogReplica points the fleet at the address that the config file gives the
// named replica, and waits until the replica there is a voter that has caught up.
// It can be repeated. It returns the unreachable processes, which it could not notify.
func (o *Operator) ReplaceLogReplica(ctx context.Context, name string) (unreachableNames []string, err error) {
	replicas := o.listSeeds(pki.RoleLog)
	index := slices.IndexFunc(replicas, func(replica status.Member) bool { return replica.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("replica is %q, expected %s to %s", name, replicas[0].Name, replicas[len(replicas)-1].Name)
	}
	var addresses []string
	for _, replica := range replicas {
		addresses = append(addresses, o.RPCAddresses[replica.Name])
	}
	// The leader may be the replica that has just stopped.
	if err := o.waitWithText(ctx, func() (string, error) { return o.checkSurvivors(status.Collect(ctx, o.Client), replicas[index]) }); err != nil {
		return nil, err
	}
	if err := o.waitWithText(ctx, func() (waitReason string, err error) {
		waitReason, unreachableNames, err = o.announceAddresses(ctx, addresses)
		return waitReason, err
	}); err != nil {
		return nil, err
	}
	return unreachableNames, o.waitForVoter(ctx, replicas[index])
}

func (o *Operator) waitWithText(ctx context.Context, check func() (string, error)) error {
	return waitUntil(ctx, func() (string, error) {
		waitReason, err := check()
		if waitReason != "" {
			o.Progress.ReportText("Waiting: " + waitReason + ".")
		}
		return waitReason, err
	})
}

// checkSurvivors requires that the other replicas of its shard hold the log without
// replaced, and that no replica at a replaced address still runs (I8).
func (o *Operator) checkSurvivors(fleet *status.Fleet, replaced status.Member) (waitReason string, err error) {
	name, configured := replaced.Name, o.listReplicas(replaced.Shard)
	hasLeader := slices.ContainsFunc(fleet.GetProcesses(pki.RoleLog), func(replica status.Process) bool {
		return replica.Shard == replaced.Shard && replica.Log != nil && replica.Log.IsLeader
	})
	for _, replica := range fleet.GetProcesses(pki.RoleLog) {
		if replica.Name == name || replica.Shard != replaced.Shard {
			continue
		}
		if replica.Log == nil && isOutsideQuorum(fleet, configured, replica.Name) {
			continue
		}
		if replica.Log == nil {
			return "", fmt.Errorf("a replacement needs every other replica, but %s", describeState(&replica))
		}
		for _, peer := range replica.Log.Peers {
			switch {
			case peer.ReplicaIndex >= len(configured):
				return "", fmt.Errorf("%s has more replicas than the %d of the config file", replica.Name, len(configured))
			case peer.RPCAddr == o.RPCAddresses[configured[peer.ReplicaIndex].Name]:
			case configured[peer.ReplicaIndex].Name != name:
				return "", fmt.Errorf("the config file also moves %s; replace one replica at a time", configured[peer.ReplicaIndex].Name)
			case peer.IsResponsive:
				waitReason = fmt.Sprintf("%s still runs at %s; stop it", name, peer.RPCAddr)
			}
		}
		// Without a leader, a voter cannot become ready until it hears the new replica.
		if replica.State != status.StateReady && (hasLeader || !replica.Log.IsVoter) {
			waitReason = describeState(&replica)
		}
	}
	return waitReason, nil
}

// isOutsideQuorum reports whether a replica of the configured log says that no quorum includes the named one.
func isOutsideQuorum(fleet *status.Fleet, configured []status.Member, name string) bool {
	index := slices.IndexFunc(configured, func(member status.Member) bool { return member.Name == name })
	return index >= 0 && slices.ContainsFunc(fleet.GetProcesses(pki.RoleLog), func(replica status.Process) bool {
		return replica.Shard == configured[index].Shard && replica.Log != nil &&
			slices.ContainsFunc(replica.Log.Peers, func(peer status.LogPeer) bool { return peer.ReplicaIndex == index && peer.IsOutsideQuorum })
	})
}

// announceAddresses makes each process that uses the log read its own config file.
// A move therefore cannot be undone by a restart.
func (o *Operator) announceAddresses(ctx context.Context, expected []string) (waitReason string, unreachableNames []string, err error) {
	processes := status.Collect(ctx, o.Client).ListAllProcesses()
	problems := make([]error, len(processes))
	var group sync.WaitGroup
	for index, process := range processes {
		switch {
		case process.Role == pki.RoleAdmission:
		case process.State != status.StateUnreachable:
			group.Go(func() {
				var addresses []string
				err := o.Client.Call(ctx, http.MethodPost, process.HTTPAddr, status.LogReplicasPath, nil, &addresses)
				if err == nil && !slices.Equal(addresses, expected) {
					err = errors.New("its config file lists the replicas " + strings.Join(addresses, " "))
				}
				problems[index] = err
			})
		case process.Role != pki.RoleLog:
			unreachableNames = append(unreachableNames, process.Name)
		}
	}
	group.Wait()
	var descriptions []string
	for index, problem := range problems {
		if reply, isReply := errors.AsType[*status.ReplyError](problem); isReply && reply.StatusCode == http.StatusForbidden {
			return "", nil, fmt.Errorf("%s: %w", processes[index].Name, problem)
		}
		if problem != nil {
			descriptions = append(descriptions, fmt.Sprintf("%s (%v)", processes[index].Name, problem))
		}
	}
	if len(descriptions) == 0 {
		return "", unreachableNames, nil
	}
	return fmt.Sprintf("%d processes need the new config file, such as %s", len(descriptions), strings.Join(descriptions[:min(len(descriptions), maxNamedProcesses)], ", ")), unreachableNames, nil
}

func (o *Operator) waitForVoter(ctx context.Context, member status.Member) error {
	return waitUntil(ctx, func() (string, error) {
		replica := o.Client.FetchProcess(ctx, member, false)
		if replica.State == status.StateReady {
			return "", nil
		}
		// A replica loses the announcement when it restarts. The next poll retries a failed call.
		_ = runConcurrently(o.listReplicas(member.Shard), func(recipient status.Member) error {
			return o.Client.CallMember(ctx, http.MethodPost, recipient, status.LogReplicasPath, nil, new([]string))
		})
		leader, err := o.findLeader(ctx, member.Shard)
		switch {
		case replica.Log == nil:
			o.Progress.ReportText(fmt.Sprintf("Waiting: start %s at %s, on an empty directory.", member.Name, o.RPCAddresses[member.Name]))
		case err == nil && replica.Log.Head < leader.Log.Head:
			first := leader.Log.TrimPoint
			o.Progress.ReportCount("Copying the log to "+member.Name, int64(max(replica.Log.Head, first)-first), int64(leader.Log.Head-first), "records")
		default:
			o.Progress.ReportText("Waiting: " + describeState(&replica) + ".")
		}
		return describeState(&replica), nil
	})
}
