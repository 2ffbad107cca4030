package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/status"
)

// saveTimeout bounds a request that waits for the origin's disk.
const saveTimeout = 10 * time.Second

const budgetLimitNotice = "The origin's read budget limits the rate. If the database has capacity, raise it with lodestar budget N."

func (o *Operator) fetchOrigin(ctx context.Context, member status.Member) (*status.Origin, error) {
	process := o.Client.FetchProcess(ctx, member, false)
	if process.Origin == nil {
		return nil, errors.New(describeState(&process))
	}
	return process.Origin, nil
}

// FetchOrigins returns the status of each shard's origin.
func (o *Operator) FetchOrigins(ctx context.Context) (status.Origins, error) {
	origins := make(status.Origins, o.countShards())
	return origins, o.runAtOrigins(ctx, func(member status.Member) (err error) {
		origins[member.Shard], err = o.fetchOrigin(ctx, member)
		return err
	})
}

// SetBudget changes the fleet's budget, and waits until it is in force and in the log. The origins need no order and
// no common commit: each takes its part, and no part of a lower budget is higher. So wherever the
// change stops, the parts sum to at most the higher of the two budgets (I6).
func (o *Operator) SetBudget(ctx context.Context, budget int) (status.Origins, error) {
	origins, startedAt := make(status.Origins, o.countShards()), time.Now()
	err := o.runAtOrigins(ctx, func(member status.Member) (err error) {
		if err := o.saveBudget(ctx, member, budget, startedAt); err != nil {
			return err
		}
		origins[member.Shard], err = o.waitForBudget(ctx, member, o.countShards().GetShard(member.Shard).GetPart(budget))
		return err
	})
	if err != nil && origins.Sum() != nil {
		err = fmt.Errorf("the new budget is in force in only some shards; repeat the command once the others answer: %w", err)
	}
	return origins, err
}

// saveBudget names the change's revision, so that a request which outlives its command cannot replace a later one.
func (o *Operator) saveBudget(ctx context.Context, member status.Member, budget int, startedAt time.Time) error {
	client := *o.Client
	client.Timeout = saveTimeout
	process, request := client.FetchProcess(ctx, member, false), status.BudgetRequest{Budget: budget}
	if process.Origin == nil {
		return errors.New(describeState(&process))
	}
	if last := process.Origin.BudgetRevision; last != nil && *last < wire.MaxBudgetRevision {
		request.Revision = wire.GetNextBudgetRevision(*last, startedAt)
	}
	err := client.CallMember(ctx, http.MethodPut, member, status.BudgetPath, request, new(struct{}))
	if refusal, isRefused := errors.AsType[*status.ReplyError](err); isRefused {
		if refusal.Message == status.ErrBudgetUnconfirmed.Error() {
			return nil // waitForBudget waits for the log.
		}
		return fmt.Errorf("%s: %w", member.Name, err)
	} else if err != nil {
		return fmt.Errorf("%s may or may not have saved the budget; check with lodestar budget: %w", member.Name, err)
	}
	return nil
}

func (o *Operator) waitForBudget(ctx context.Context, member status.Member, part int) (origin *status.Origin, err error) {
	err = o.waitWithText(ctx, func() (string, error) {
		var fetchError error
		if active, err := o.findActiveOrigin(ctx, member.Shard); err == nil {
			member = active
		}
		switch origin, fetchError = o.fetchOrigin(ctx, member); {
		case fetchError != nil:
			return "the budget is saved, but " + fetchError.Error(), nil //nolint:nilerr // the origin may return
		case origin.IsStandby:
			return "the budget is saved, but no origin replica is active", nil
		case origin.TargetBudget != part:
			return "", fmt.Errorf("another change has set the budget to %d at %s", origin.TargetBudget, member.Name)
		case origin.Budget == part && origin.IsBudgetAwaitingLog:
			return "the budget is saved and in force, but a restore of the origin's directory would undo it until the log has recorded it", nil
		case origin.Budget == part:
			return "", nil
		case origin.IsBudgetAwaitingLog:
			return "the budget is saved, but is not yet in force, and the log has not recorded it", nil
		default:
			return "the budget is saved, and is in force one second after the admission servers confirm it", nil
		}
	})
	if err != nil {
		return nil, err
	}
	return origin, nil
}

// ExportOrigin makes the active origin of options.Shard write an export on its own machine, and returns its name.
func (o *Operator) ExportOrigin(ctx context.Context, options host.ExportOptions) (originName string, _ error) {
	err := o.runAtOrigin(ctx, options.Shard.GetIndex(), func(active status.Member) error {
		if originName != "" {
			o.Progress.ReportNotice(originName + " has become a standby and has removed its files, so the export starts again.")
		}
		originName = active.Name
		return o.followExport(ctx, active, options)
	})
	return originName, err
}

// followExport requests an export from member, and reports its progress.
func (o *Operator) followExport(ctx context.Context, member status.Member, options host.ExportOptions) error {
	done := make(chan error, 1)
	go func() { done <- host.RequestExport(ctx, o.Client.HTTP, member.HTTPAddr, options) }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(pollInterval):
		}
		if origin, err := o.fetchOrigin(ctx, member); err == nil && origin.Export != nil {
			o.reportExport(origin.Export)
		}
	}
}

func (o *Operator) reportExport(export *status.Export) {
	if export.IsBudgetLimited {
		o.Progress.ReportNotice(budgetLimitNotice)
	}
	if export.DonePartitions == 0 {
		o.Progress.ReportText("Exporting: about " + humanize.Comma(export.RowCount) + " rows read")
	} else {
		o.Progress.ReportCount("Exporting", int64(export.DonePartitions), int64(export.Partitions), "partitions")
	}
}
