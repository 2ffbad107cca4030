package provision

import (
	"cmp"
	"context"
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
	if prepared != nil {
		source, logID = prepared, prepared.state.Plan.ReplacedLogID
	}
	lost := findMember(origins, func(state *State) bool { return !state.IsComplete })
	otherLog := findMember(origins, func(state *State) bool { return state != &source.state && state.IsComplete && state.LogID != logID })
	switch {
	case connector.FindProvisioner(&shard.fleet.Origin) != nil: // The database has every write.
	case !source.state.IsComplete:
		return nil, newRefusal("no replica of the simulated origin has a complete store: restore a backup of one")
	case otherLog != nil:
		return nil, newRefusal("%s", describeOtherLogs(source.process.Name, otherLog.process.Name))
	case acceptsStandby, prepared != nil:
	case source.state.WasStandby:
		return nil, newRefusal("%s has the latest store, but was a standby, and may lack acknowledged writes: if the active replica's store is lost, add --accept-standby", source.process.Name)
	case lost != nil:
		return nil, newRefusal("%s has the latest store, but lacks acknowledged writes if %s, which has no complete store, was active after it: to continue from %[1]s, add --accept-standby", source.process.Name, lost.process.Name)
	}
	return source, nil
}
