package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"syscall"
	"time"

	"example.com/lodestar/internal/status"
)

// leaveRequestTimeout covers the start of a node that is not yet listening.
const leaveRequestTimeout = time.Minute

// Leave makes a cache node hand its partitions over, and waits for its exit.
func (p *Process) Leave(ctx context.Context) error {
	if err := p.BeginLeave(); err != nil {
		return err
	}
	return p.waitForExit(ctx)
}

// BeginLeave is Leave without the wait. It resumes a paused node.
func (p *Process) BeginLeave() error {
	if err := p.requestExit(syscall.SIGCONT); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), leaveRequestTimeout)
	defer cancel()
	client := status.Client{HTTP: p.HTTPClient, Timeout: probeTimeout}
	return Poll(ctx, func() error {
		// A node that owns nothing may exit before it replies.
		if err := client.Call(ctx, http.MethodPost, p.HTTPAddr, status.DrainPath, nil, new(struct{})); err != nil && p.IsRunning() {
			return fmt.Errorf("drain %s: %w", p.Name, err)
		}
		return nil
	}, func() error { return nil })
}
