// Package operate carries out an operator's commands through the HTTP endpoints
// of a running fleet.
package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const pollInterval = 100 * time.Millisecond

// Operator runs commands on one fleet. All fields but NodeShard are required.
type Operator struct {
	Client *status.Client
	// RPCAddresses holds the host:port of each log replica and admission server, by name.
	RPCAddresses map[string]string
	Progress     *progress.Reporter
	// NodeShard, unless nil, is the only shard in which to look for a cache node by its name.
	NodeShard *int
}

// listSeeds returns the seeds that have one of roles.
func (o *Operator) listSeeds(roles ...pki.Role) []status.Member {
	return slices.DeleteFunc(slices.Clone(o.Client.Seeds), func(seed status.Member) bool { return !slices.Contains(roles, seed.Role) })
}

// findFirst asks members at once, and returns the first status that isAccepted,
// without waiting for a hung process. Its error describes the others.
func (o *Operator) findFirst(ctx context.Context, members []status.Member, needsPlacement bool, isAccepted func(*status.Process) bool) (status.Process, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan status.Process, len(members))
	for _, member := range members {
		go func() { results <- o.Client.FetchProcess(ctx, member, needsPlacement) }()
	}
	problems := []error{errors.New("none answered usefully")}
	for range members {
		process := <-results
		if isAccepted(&process) {
			return process, nil
		}
		problems = append(problems, errors.New(describeState(&process)))
	}
	return status.Process{}, errors.Join(problems...)
}

// runConcurrently calls run for all items at once, and joins their errors.
func runConcurrently[T any](items []T, run func(T) error) error {
	problems := make([]error, len(items))
	var group sync.WaitGroup
	for index, item := range items {
		group.Go(func() { problems[index] = run(item) })
	}
	group.Wait()
	return errors.Join(problems...)
}

func listNodes(placement *status.Placement) []status.Member {
	return slices.Concat(placement.Nodes, placement.Lost)
}

func findNode(placement *status.Placement, name string) (status.Member, error) {
	nodes := listNodes(placement)
	index := slices.IndexFunc(nodes, func(node status.Member) bool { return node.Name == name })
	if index < 0 {
		return status.Member{}, newUnknownNodeError(name)
	}
	return nodes[index], nil
}

func newUnknownNodeError(name string) error {
	return fmt.Errorf("the fleet has no cache node named %q; lodestar status --nodes lists them", name)
}

func describeState(process *status.Process) string {
	text := fmt.Sprintf("%s is %s", process.Name, process.State.FormatName())
	if process.Reason != "" {
		text += ": " + process.Reason
	}
	if c := process.Cache; c != nil && c.WarmFraction < 1 {
		text += " (" + formatWarmUp(c.WarmFraction, c.WarmRemainingSeconds) + ")"
	}
	return text
}

// waitUntil polls check until it returns no reason to wait. If ctx ends, the error names the last one.
func waitUntil(ctx context.Context, check func() (waitReason string, err error)) error {
	for lastWaitReason := "no reply yet"; ; {
		waitReason, err := check()
		if ctx.Err() == nil {
			if err != nil || waitReason == "" {
				return err
			}
			lastWaitReason = waitReason
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %s", context.Cause(ctx), lastWaitReason)
		case <-time.After(pollInterval):
		}
	}
}

// WaitUntilReady returns the fleet's status once every process is ready and warm.
// It fails if a gateway leaves the list without a replacement, as one that stays down does after the failure grace.
func (o *Operator) WaitUntilReady(ctx context.Context) (fleet *status.Fleet, err error) {
	var firstGateways []status.Process
	err = waitUntil(ctx, func() (string, error) {
		fleet = status.Collect(ctx, o.Client)
		gateways := fleet.GetProcesses(pki.RoleGateway)
		if len(firstGateways) == 0 {
			firstGateways = gateways
		}
		unready := slices.DeleteFunc(slices.Clone(fleet.Processes), func(process status.Process) bool { return process.State == status.StateReady })
		waitReason := ""
		if len(unready) > 0 {
			waitReason = fmt.Sprintf("waiting for %d of %d processes; %s", len(unready), len(fleet.Processes), describeState(&unready[0]))
		} else if len(fleet.ListShardsWithoutNodes()) > 0 {
			waitReason = "waiting for the first placement of cache nodes"
		} else if down := slices.IndexFunc(firstGateways, isDown); down >= 0 && len(gateways) < len(firstGateways) {
			return "", fmt.Errorf("only %d of %d gateways are left; %s has not returned", len(gateways), len(firstGateways), firstGateways[down].Name)
		}
		if waitReason != "" {
			o.Progress.ReportText(waitReason)
		}
		return waitReason, nil
	})
	return fleet, err
}

func isDown(process status.Process) bool {
	return process.State == status.StateUnreachable || process.State == status.StateDraining
}
