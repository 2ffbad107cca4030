package daemon

import (
	"context"
	"errors"
	"net/http"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/status"
)

// ServeWithoutRole is Serve for a process whose role cannot start, for the reason in report. To other roles it looks stopped,
// and an operator's command gets that reason.
func (p *Process) ServeWithoutRole(ctx context.Context, report status.Process) error {
	if err := p.rpcListener.Close(); err != nil {
		return err
	}
	p.Handle(auth.AccessMonitor, "/v1/", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, report.Reason, http.StatusServiceUnavailable)
	}))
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
