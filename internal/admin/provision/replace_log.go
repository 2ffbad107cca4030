package provision

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector"
	"example.com/lodestar/internal/security/pki"
)

// ReplaceLog is CreateLog for the running processes of one shard, whose log replicas are empty. It also empties every origin replica but one.
func (c *Coordinator) ReplaceLog(ctx context.Context, fleet *config.Fleet, replacement Replacement) (Plan, error) {
	index := fleet.GetShard().GetIndex()
	plans, err := c.reconcile(ctx, []*config.Fleet{fleet}, func(probes []*shardProbe) error {
		shard := probes[0]
		if holder := shard.findLogHolder(); holder != nil {
			if err := c.releaseOrigins(ctx, shard.listMembers(pki.RoleOrigin)); err != nil {
				return err
			}
			if plan, hasPlan := c.plansByShard[index]; hasPlan && holder.state.LogID == plan.LogID {
				return shard.checkLogComplete()
			}
			return newRefusal("%s has a log: if that has lost its majority for good, restart every log replica on an empty directory first", holder.process.Name)
		}
		origins := shard.listMembers(pki.RoleOrigin)
		if err := checkReplies(slices.Concat(origins, shard.listMembers(pki.RoleLog))); err != nil {
			return err
		}
		if err := c.holdOrigins(ctx, origins); err != nil {
			return err
		}
		source, err := selectSource(shard, replacement.AcceptsStandby)
		if err != nil {
			return err
		}
		if err := checkSource(shard, source, &replacement); err != nil {
			return err
		}
		plan, err := c.stageLog(ctx, shard, source, &replacement)
		if err == nil {
			err = c.sendSteps(ctx, slices.DeleteFunc(origins, func(m *member) bool { return m == source }), step{Kind: stepDiscard})
		}
		if err == nil {
			_, err = c.sendStep(ctx, source, step{Kind: stepCommit, Plan: plan})
		}
		return cmp.Or(err, errCommitting)
	})
	return plans[index], err
}

// checkSource compares source with what the running cache nodes have applied, once they have had time to connect to the empty log replicas.
func checkSource(shard *shardProbe, source *member, replacement *Replacement) error {
	var seen []SeenIndex
	logs, isSimulated := shard.listMembers(pki.RoleLog), connector.FindProvisioner(&shard.fleet.Origin) == nil
	for _, m := range logs {
		if m.state.IsAwaitingNodes && isSimulated {
			return fmt.Errorf("%s has just started, and cache nodes may still connect to it", m.process.Name)
		}
		seen = append(seen, SeenIndex{m.state.SubscribedIndex, "a cache node"})
	}
	if err := replacement.checkLaterState(shard.fleet, "the store of "+source.process.Name, &source.state, seen); err != nil {
		return refusalError{err}
	}
	// A restarted node's snapshots may be as old as a snapshot of the origin's volume, which State.IsCopy does not reveal.
	if isSimulated && !replacement.acceptsLostWrites(shard.fleet) && findMember(logs, func(state *State) bool { return state.HasSeenFollowingNode }) == nil {
		return fmt.Errorf("no cache node that has run since the log was lost has connected, so nothing shows that the store of %s is current: "+
			"if every node has stopped since, add --restore-backup, which loses any writes that the store lacks", source.process.Name)
	}
	return nil
}

// selectSource returns the origin replica whose store the new log continues. All are held.
func selectSource(shard *shardProbe, acceptsStandby bool) (*member, error) {
	origins, prepared := shard.listMembers(pki.RoleOrigin), shard.findPreparedOrigin()
	source := origins[0]
	for _, m := range origins {
		if m.state.IsComplete && (!source.state.IsComplete || m.state.isAheadOf(&source.state)) {
			source = m
		}
	}
	logID := source.state.LogID
	var later *member
	if prepared != nil {
		plan := prepared.state.Plan
		source, logID = prepared, plan.ReplacedLogID
		later = findMember(origins, func(state *State) bool {
			return state != &prepared.state && state.IsComplete && state.isAheadOf(&State{Epoch: plan.ReplacedEpoch, LastIndex: plan.ReplacedIndex})
		})
	}
	lost := findMember(origins, func(state *State) bool { return !state.IsComplete })
	otherLog := findMember(origins, func(state *State) bool { return state != &source.state && state.IsComplete && state.LogID != logID })
	switch {
	case connector.FindProvisioner(&shard.fleet.Origin) != nil: // The database has every write.
	case !source.state.IsComplete:
		return nil, newRefusal("no replica of the simulated origin has a complete store: restore a backup of one")
	case otherLog != nil:
		return nil, newRefusal("%s", describeOtherLogs(source.process.Name, otherLog.process.Name))
	case later != nil:
		return nil, newRefusal("an interrupted create-log has prepared the store of %s, but that of %s is further ahead: restart %[1]s on an empty directory, and add --accept-standby", source.process.Name, later.process.Name)
	case acceptsStandby, prepared != nil:
	case source.state.WasStandby:
		return nil, newRefusal("%s has the latest store, but was a standby, and may lack acknowledged writes: if the active replica's store is lost, add --accept-standby", source.process.Name)
	case lost != nil:
		return nil, newRefusal("%s has the latest store, but lacks acknowledged writes if %s, which has no complete store, was active after it: to continue from %[1]s, add --accept-standby", source.process.Name, lost.process.Name)
	}
	return source, nil
}
