package provision

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/fileutil"
	"example.com/lodestar/internal/security/pki"
)

const lostLogAdvice = "bootstrap creates no second log: restore the lost volumes, or replace the log with lodestar create-log"

// Bootstrap creates the first log and the origin of every shard, or finishes their creation, and returns the plans for which it took a step, by
// shard. It starts one only if no process has a record of a log, and only before notAfter or, if that is zero, with the permit in the secrets directory.
func (c *Coordinator) Bootstrap(ctx context.Context, fleet *config.Fleet, notAfter time.Time) (map[int]Plan, error) {
	allowed := permit{fleet.GetSecrets().GetBootstrapPermitPath(), notAfter}
	return c.reconcile(ctx, fleet.ListShards(), func(probes []*shardProbe) error {
		var pending []*shardProbe
		for _, shard := range probes {
			if shard.findLogHolder() == nil || shard.findPreparedOrigin() != nil {
				pending = append(pending, shard)
			} else if err := shard.checkLogComplete(); err != nil {
				return err
			}
		}
		if len(pending) == 0 {
			return allowed.consumePermit()
		}
		if err := checkBootstrap(probes, pending, allowed); err != nil {
			return err
		}
		return c.createFirstLogs(ctx, pending, allowed)
	})
}

// checkBootstrap returns nil if each of pending may get its first log.
func checkBootstrap(probes, pending []*shardProbe, allowed permit) error {
	checkedShards, isNew := pending, false
	for _, shard := range pending {
		if err := checkReplies(shard.members); err != nil {
			return err
		}
		if prepared := shard.findPreparedOrigin(); prepared == nil {
			// No origin commits before all are prepared, so a log of any shard shows that this one has lost its own.
			checkedShards, isNew = probes, true
		} else if prepared.state.Plan.LogID.IsReplacement() {
			return newRefusal("%s waits for an interrupted lodestar create-log: run that again", prepared.process.Name)
		}
	}
	for _, shard := range checkedShards {
		if earlierLog := shard.findEarlierLog(); earlierLog != "" {
			return newRefusal("%s has no log, but %s; %s", pending[0].listFirstMembers()[0].process.Name, earlierLog, lostLogAdvice)
		}
	}
	if !isNew {
		return nil
	}
	if err := allowed.checkPermit(); err != nil {
		return err
	}
	for _, shard := range pending {
		if m := findMember(shard.members, func(state *State) bool { return state.IsAwaitingNodes }); m != nil {
			return fmt.Errorf("%s has just started", m.process.Name)
		}
	}
	return nil
}

func (c *Coordinator) createFirstLogs(ctx context.Context, shards []*shardProbe, allowed permit) (err error) {
	var sources []*member
	for _, shard := range shards {
		sources = append(sources, shard.listMembers(pki.RoleOrigin)[0])
	}
	if err := c.holdOrigins(ctx, sources); err != nil {
		return err
	}
	plans := make([]Plan, len(shards))
	for index, shard := range shards {
		if plans[index], err = c.stageLog(ctx, shard, sources[index], nil); err != nil {
			return err
		}
	}
	if err := allowed.consumePermit(); err != nil {
		return err
	}
	for index, source := range sources {
		if _, err := c.sendStep(ctx, source, step{Kind: stepCommit, Plan: plans[index]}); err != nil {
			return err
		}
	}
	return errCommitting
}

// permit tells a new fleet from one that has lost every disk and restarted every process, which no process can. It is
// a file that the first bootstrap removes or, for a job that cannot write, a time. Neither returns through a loss.
type permit struct {
	path     string
	notAfter time.Time
}

func (p permit) checkPermit() error {
	if p.notAfter.IsZero() {
		if _, err := os.Stat(p.path); err != nil {
			return newRefusal("no process has a log, but the permit of a new fleet is used up or missing (%w); %s. If the fleet has never had a log, pass --not-after", err, lostLogAdvice)
		}
	} else if time.Now().After(p.notAfter) {
		return newRefusal("no process has a log, but --not-after is %s, which has passed; %s. If the fleet has never had a log, pass a later time", p.notAfter.Format(time.RFC3339), lostLogAdvice)
	}
	return nil
}

func (p permit) consumePermit() error {
	if _, err := os.Stat(p.path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	// Only a command that can remove the file gets past this step with it, so a read-only copy permits nothing.
	if err := fileutil.Remove(p.path); err != nil && p.notAfter.IsZero() {
		return newRefusal("use up the permit: %w; with a read-only secrets directory, pass --not-after", err)
	}
	return nil
}
