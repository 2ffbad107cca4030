package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/scoring"
)

// recoveryInterval is the length of each interval in which waitForRecovery judges the load.
const recoveryInterval = time.Second

// waitForRecovery continues the load until, in one interval, every region and every running node meets
// Scenario.RecoveryChecks. It sets no time for that but the timeout, so it holds at any speed.
func (r *run) waitForRecovery(ctx context.Context) error {
	ctx, cancel := withTimeout(ctx, r.scenario.RecoveryTimeout.Duration)
	defer cancel()
	var missed error
	nodes := r.getRunning(servingRoles...)
	for {
		filter := history.Filter{From: time.Now()}
		filter.To = filter.From.Add(recoveryInterval)
		r.watchRegions(filter)
		r.watchNodes(filter, nodes)
		if err := errors.Join(clock.Sleep(ctx, recoveryInterval), r.generator.Flush(ctx)); err != nil {
			return errors.Join(context.Cause(ctx), missed)
		}
		if missed = r.checkRecovery(filter, nodes); missed == nil {
			return nil
		}
	}
}

func (r *run) checkRecovery(filter history.Filter, nodes []*process) error {
	for index, score := range r.scoreWatchedRegions() {
		for _, target := range r.scenario.RecoveryChecks {
			if result := target.Evaluate(&scoring.Window{Filter: filter, Score: score}); !result.IsMet {
				return fmt.Errorf("in %s, %s is missed: %s", r.history.Regions()[index], result.Target, result.Measured)
			}
		}
	}
	// A region's share can hide a node that refuses everything. A node that got no request has no share.
	for index, score := range r.scoreTallies(r.scenario.getFirstNodeTally(), len(nodes)) {
		for _, target := range r.scenario.RecoveryChecks {
			if result := target.Evaluate(&scoring.Window{Filter: filter, Score: score}); target.IsShare() && result.Value != nil && !result.IsMet {
				return fmt.Errorf("at %s, %s is missed: %s", nodes[index].Name, result.Target, result.Measured)
			}
		}
	}
	return nil
}
