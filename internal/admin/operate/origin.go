package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/security/pki"
)

// saveTimeout bounds a request that waits for the origin's disk.
const saveTimeout = 10 * time.Second

// FetchOrigin returns the origin's status.
func (o *Operator) FetchOrigin(ctx context.Context) (*status.Origin, error) {
	process := o.Client.FetchProcess(ctx, o.listSeeds(pki.RoleOrigin)[0], false)
	if process.Origin == nil {
		return nil, errors.New(describeState(&process))
	}
	return process.Origin, nil
}

// SetBudget changes the budget, and waits until it is in force.
func (o *Operator) SetBudget(ctx context.Context, budget int) (origin *status.Origin, err error) {
	client := *o.Client
	client.Timeout = saveTimeout
	err = client.Call(ctx, http.MethodPut, o.listSeeds(pki.RoleOrigin)[0].HTTPAddr, status.BudgetPath, status.BudgetRequest{Budget: budget}, new(struct{}))
	if _, isRefused := errors.AsType[*status.ReplyError](err); isRefused {
		return nil, fmt.Errorf("origin: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("the origin may or may not have saved the budget; check with lodestar budget: %w", err)
	}
	err = waitUntil(ctx, func() (string, error) {
		waitReason := "the budget is saved, and is in force one second after the admission servers confirm it"
		var fetchError error
		switch origin, fetchError = o.FetchOrigin(ctx); {
		case fetchError != nil:
			waitReason = "the budget is saved, but " + fetchError.Error()
		case origin.TargetBudget != budget:
			return "", fmt.Errorf("another change has set the budget to %d", origin.TargetBudget)
		case origin.Budget == budget:
			return "", nil
		}
		o.Progress.ReportText("Waiting: " + waitReason + ".")
		return waitReason, nil
	})
	return origin, err
}

// FollowExport runs export, which waits for the running origin, and reports its progress.
func (o *Operator) FollowExport(ctx context.Context, export func() error) error {
	done := make(chan error, 1)
	go func() { done <- export() }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(pollInterval):
		}
		if origin, err := o.FetchOrigin(ctx); err == nil && origin.Export != nil {
			o.Progress.ReportCount("Exporting", int64(origin.Export.DonePartitions), int64(origin.Export.Partitions), "partitions")
		}
	}
}
