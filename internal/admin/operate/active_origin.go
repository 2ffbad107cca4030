package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const (
	// failoverTimeout is how long a command waits for a shard to have an active origin replica.
	failoverTimeout = 5 * time.Second
	// minOriginAttempts lets a request that outlasts failoverTimeout, such as an export, follow a handover too.
	minOriginAttempts = 3
	// promotionTimeout bounds the request that waits for a handover.
	promotionTimeout = 20 * time.Second
)

// listOrigins returns the origin replicas of one shard.
func (o *Operator) listOrigins(shardIndex int) []status.Member {
	return slices.DeleteFunc(o.listSeeds(pki.RoleOrigin), func(seed status.Member) bool { return seed.Shard != shardIndex })
}

// findActiveOrigin returns the shard's only origin without asking it, or else the replica that is active now.
func (o *Operator) findActiveOrigin(ctx context.Context, shardIndex int) (status.Member, error) {
	replicas := o.listOrigins(shardIndex)
	if len(replicas) == 1 {
		return replicas[0], nil
	}
	// One that is not ready may be cut off and superseded, so the others' replies are awaited.
	var latest *status.Process
	_, err := o.findFirst(ctx, replicas, false, func(process *status.Process) bool {
		if !process.Origin.IsActive() {
			return false
		}
		if latest == nil || process.Origin.Epoch > latest.Origin.Epoch {
			latest = process
		}
		return process.State == status.StateReady
	})
	if latest == nil {
		return status.Member{}, fmt.Errorf("no origin replica is active: %w", err)
	}
	return latest.Member, nil
}

// WaitForActiveOrigin is findActiveOrigin, but waits for a failover that is in progress.
func (o *Operator) WaitForActiveOrigin(ctx context.Context, shardIndex int) (active status.Member, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, failoverTimeout, fmt.Errorf("timeout after %v", failoverTimeout))
	defer cancel()
	err := waitUntil(ctx, func() (waitReason string, err error) {
		if active, err = o.findActiveOrigin(ctx, shardIndex); err != nil {
			waitReason = err.Error()
		}
		return waitReason, nil
	})
	return active, err
}

// isStandbyRefusal reports whether a request has reached a replica that had just ceased to be the active one, and so had no effect.
func isStandbyRefusal(err error) bool {
	reply, isReply := errors.AsType[*status.ReplyError](err)
	return isReply && strings.Contains(reply.Message, origin.ErrStandby.Error())
}

// runAtOrigin calls run for the shard's active origin replica, and again for the successor of one that has handed over.
func (o *Operator) runAtOrigin(ctx context.Context, shardIndex int, run func(origin status.Member) error) error {
	deadline, attemptCount := time.Now().Add(failoverTimeout), 0
	return waitUntil(ctx, func() (string, error) {
		active, err := o.WaitForActiveOrigin(ctx, shardIndex)
		if err == nil {
			err = run(active)
		}
		if attemptCount++; isStandbyRefusal(err) && (attemptCount < minOriginAttempts || time.Now().Before(deadline)) {
			return err.Error(), nil
		}
		return "", err
	})
}

// PromoteOrigin makes the origin replica name the active and the preferred one of its shard. It returns once that is ready.
func (o *Operator) PromoteOrigin(ctx context.Context, name string) error {
	replicas := o.listSeeds(pki.RoleOrigin)
	index := slices.IndexFunc(replicas, func(replica status.Member) bool { return replica.Name == name })
	if index < 0 {
		return fmt.Errorf("the config file has no origin replica named %q; lodestar check-config lists them", name)
	}
	target := replicas[index]
	if len(o.listOrigins(target.Shard)) == 1 {
		return fmt.Errorf("%s is its shard's only origin, expected several in origin.replicas", name)
	}
	if process := o.Client.FetchProcess(ctx, target, false); process.State != status.StateReady {
		return fmt.Errorf("nothing was changed, because %s", describeState(&process))
	}
	client := *o.Client
	client.Timeout = promotionTimeout
	if err := o.runAtOrigin(ctx, target.Shard, func(active status.Member) error {
		if err := client.CallMember(ctx, http.MethodPost, active, status.PromotionPath, status.Promotion{Name: name}, new(struct{})); err != nil {
			return fmt.Errorf("%s: %w", active.Name, err)
		}
		return nil
	}); err != nil {
		return err
	}
	return waitUntil(ctx, func() (string, error) {
		if process := o.Client.FetchProcess(ctx, target, false); !process.Origin.IsActive() || process.State != status.StateReady {
			return "the handover has ended, but " + name + " does not serve as the active replica: " + describeState(&process), nil
		}
		return "", nil
	})
}
