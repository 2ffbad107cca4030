package provision

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/status"
)

const (
	probeInterval = 100 * time.Millisecond
	// stepTimeout allows for the database's part in stepPrepare, and for the verification of a large store.
	stepTimeout = 40 * time.Second
)

// Coordinator creates logs on running processes. It keeps no state that a later command would need.
type Coordinator struct {
	Client   *status.Client
	Progress *progress.Reporter

	// plansByShard holds the logs for which this command has taken a step.
	plansByShard map[int]Plan
	// heldNames holds the origin replicas to which this command has sent stepHold, and no later step that restarts them.
	heldNames map[string]bool
}

// refusalError ends a command, once two consecutive probes have led to it. One alone may mix states from before and after a concurrent command.
type refusalError struct{ error }

func (e refusalError) Unwrap() error { return e.error }

func newRefusal(format string, values ...any) error {
	return refusalError{fmt.Errorf(format, values...)}
}

// reconcile calls advance with a new probe until it returns nil. An error that is not final is a reason to wait.
func (c *Coordinator) reconcile(ctx context.Context, shards []*config.Fleet, advance func([]*shardProbe) error) (map[int]Plan, error) {
	c.plansByShard, c.heldNames = map[int]Plan{}, map[string]bool{}
	for previous := errors.New("no reply yet"); ; {
		probes := probeShards(ctx, c.Client, shards)
		err := c.commitReplicas(ctx, probes)
		if err == nil {
			err = advance(probes)
		}
		if err == nil {
			return c.plansByShard, nil
		}
		if ctx.Err() == nil {
			_, isRefusal := errors.AsType[refusalError](err)
			if reply, isReply := errors.AsType[*status.ReplyError](err); isReply && reply.StatusCode < http.StatusInternalServerError || isRefusal && err.Error() == previous.Error() {
				return nil, err
			}
			previous = err
			c.Progress.ReportText("Waiting: " + err.Error())
		}
		if clock.Sleep(ctx, probeInterval) != nil {
			return nil, fmt.Errorf("%w: %w", context.Cause(ctx), previous)
		}
	}
}

func (c *Coordinator) sendStep(ctx context.Context, m *member, next step) (plan Plan, _ error) {
	client := *c.Client
	client.Timeout, next.RunID, next.PlannedLogID = stepTimeout, m.state.RunID, m.state.getPlannedLogID()
	if err := client.Call(ctx, http.MethodPost, m.process.HTTPAddr, Path, next, &plan); err != nil {
		return plan, fmt.Errorf("%s: %w", m.process.Name, err)
	}
	if next.Kind != stepHold && next.Kind != stepPrepare {
		delete(c.heldNames, m.process.Name)
	}
	return plan, nil
}

// sendSteps sends next to each of members.
func (c *Coordinator) sendSteps(ctx context.Context, members []*member, next step) error {
	for _, m := range members {
		if _, err := c.sendStep(ctx, m, next); err != nil {
			return err
		}
	}
	return nil
}

// commitReplicas returns nil if no log replica waits for its commit.
func (c *Coordinator) commitReplicas(ctx context.Context, probes []*shardProbe) (waitReason error) {
	for _, shard := range probes {
		for _, m := range shard.listCommittedMembers() {
			c.plansByShard[m.process.Shard.GetIndex()] = *m.state.Plan
			if _, err := c.sendStep(ctx, m, step{Kind: stepCommit, Plan: *m.state.Plan}); err != nil {
				return err
			}
			waitReason = fmt.Errorf("%s is creating the log", m.process.Name)
		}
	}
	return waitReason
}

// holdOrigins returns nil if each of origins is held.
func (c *Coordinator) holdOrigins(ctx context.Context, origins []*member) (waitReason error) {
	for _, m := range origins {
		if !m.state.IsHeld {
			c.heldNames[m.process.Name] = true
			if _, err := c.sendStep(ctx, m, step{Kind: stepHold}); err != nil {
				return err
			}
			waitReason = fmt.Errorf("%s is closing its store", m.process.Name)
		}
	}
	return waitReason
}

// releaseOrigins ends the holds that this command has sent while a concurrent one finished the log.
func (c *Coordinator) releaseOrigins(ctx context.Context, origins []*member) error {
	origins = slices.DeleteFunc(origins, func(m *member) bool {
		return !c.heldNames[m.process.Name] || m.err == nil && (!m.state.IsHeld || m.state.Plan != nil)
	})
	if err := checkReplies(origins); err != nil {
		return err
	}
	return c.sendSteps(ctx, origins, step{Kind: stepRelease})
}

// stageLog prepares source, and stores its plan on the log replicas of shard.
func (c *Coordinator) stageLog(ctx context.Context, shard *shardProbe, source *member, replacement *Replacement) (Plan, error) {
	plan, err := c.sendStep(ctx, source, step{Kind: stepPrepare, Replacement: replacement})
	if err != nil {
		return plan, err
	}
	c.plansByShard[source.process.Shard.GetIndex()] = plan
	if count := len(shard.fleet.Log.Replicas); plan.ReplicaCount != count {
		return plan, newRefusal("the config file of %s has %d log replicas, expected the %d of this command's", source.process.Name, plan.ReplicaCount, count)
	}
	return plan, c.sendSteps(ctx, shard.listFirstMembers(), step{Kind: stepStage, Plan: plan})
}

var errCommitting = errors.New("the origin is starting")
