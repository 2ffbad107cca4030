package daemon

import (
	"context"
	"errors"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/status"
)

// ServeWithoutRole is Serve for a process whose role cannot start, for the reason in report. To other roles it looks stopped.
func (p *Process) ServeWithoutRole(ctx context.Context, report status.Process) error {
	if err := p.rpcListener.Close(); err != nil {
		return err
	}
	return p.Serve(ctx, absentRole{report: report}, func() error { return errors.New(report.Reason) })
}

type absentRole struct {
	// Handler is nil, because no connection reaches it.
	rpc.Handler
	report status.Process
}

func (r absentRole) GetStatus(bool) status.Process { return r.report }

func (absentRole) BeginDrain() {}

func (absentRole) IsDrained() bool { return true }
