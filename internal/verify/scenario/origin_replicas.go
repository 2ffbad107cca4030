package scenario

import (
	"context"
	"fmt"
	"os/exec"
)

const activeOriginSeries = "lodestar_origin_active"

// promoteOrigins runs lodestar promote-origin for each of the step's processes.
func (i *invocation) promoteOrigins(ctx context.Context) error {
	return i.applyToProcesses(func(p *process) error {
		command := exec.CommandContext(ctx, i.executable, "promote-origin", "--dir", i.directory, "--reply-timeout=20s", p.Name)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("lodestar promote-origin %s: %w: %s", p.Name, err, output)
		}
		return nil
	})
}

func (i *invocation) waitUntilActive(ctx context.Context) error {
	return i.applyToProcesses(func(p *process) error {
		return i.fleet.WaitUntil(ctx, func() error {
			metrics, err := p.ScrapeMetrics(ctx)
			if err == nil && metrics[activeOriginSeries] != 1 {
				return fmt.Errorf("%s is a standby", p.Name)
			}
			return err
		})
	})
}
