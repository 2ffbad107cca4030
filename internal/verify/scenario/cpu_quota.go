package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"strconv"
	"strings"
	"sync"

	"example.com/lodestar/internal/security/pki"
)

// CPUQuotas holds the share of one core that each process of a role may use. 0 is no limit.
type CPUQuotas struct {
	Cache   float64 `toml:"cache"`
	Gateway float64 `toml:"gateway"`
}

func (s *Scenario) getQuotas() map[pki.Role]float64 {
	quotas := map[pki.Role]float64{pki.RoleCache: s.CPUQuota.Cache, pki.RoleGateway: s.CPUQuota.Gateway}
	maps.DeleteFunc(quotas, func(_ pki.Role, coreShare float64) bool { return coreShare == 0 })
	return quotas
}

// getEnvironments gives each limited process one thread, as on a one-core machine, and applies HostCores to the others.
func (s *Scenario) getEnvironments() map[pki.Role][]string {
	environments := map[pki.Role][]string{}
	for _, role := range servingRoles {
		if s.getQuotas()[role] > 0 || len(s.getSharedCores()) > 0 {
			environments[role] = []string{"GOMAXPROCS=1"}
		} else if s.HostCores > 0 {
			environments[role] = []string{fmt.Sprint("GOMAXPROCS=", s.HostCores)}
		}
	}
	return environments
}

// quotaEnforcers runs `lodestar verify-quota` for each limited process. It is safe for concurrent use.
type quotaEnforcers struct {
	executable string
	byRole     map[pki.Role]float64
	// factors maps a *process to the factor on its role's quota, and commands to its *exec.Cmd.
	factors, commands sync.Map
}

// enforce replaces the enforcer of p, and returns once its quota applies.
func (q *quotaEnforcers) enforce(p *process) error {
	q.release(p)
	factor, _ := q.factors.LoadOrStore(p, 1.0)
	coreShare := q.byRole[p.Role] * factor.(float64)
	if coreShare == 0 {
		return nil
	}
	command := exec.CommandContext(context.Background(), q.executable, "verify-quota", strconv.Itoa(p.GetLatestPID()), fmt.Sprint(coreShare))
	var problems strings.Builder
	command.Stderr = &problems
	output, err := command.StdoutPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		return err
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("cpu_quota of %s: %w: %s", p.Name, command.Wait(), &problems)
	}
	q.commands.Store(p, command)
	return nil
}

// release ends the enforcer of p, which may leave p stopped.
func (q *quotaEnforcers) release(p *process) {
	if stored, exists := q.commands.LoadAndDelete(p); exists {
		command := stored.(*exec.Cmd)
		_ = command.Process.Kill() // It has exited by itself if p has.
		_ = command.Wait()
	}
}

func (r *run) applyCPULimits(ctx context.Context) error {
	return errors.Join(r.assignCores(ctx), (&invocation{processes: r.getRunning()}).applyToProcesses(r.quotas.enforce))
}

// liftCPULimits lets the final checks run at full speed.
func (r *run) liftCPULimits() {
	r.releaseCores()
	for _, p := range r.fleet.GetProcesses() {
		r.quotas.release(p)
		if p.IsResponsive() {
			_ = p.Resume() // It fails only if p has just exited.
		}
	}
}

func (r *run) startProcess(p *process) error {
	if err := p.Start(); err != nil {
		return err
	}
	return errors.Join(r.cores.confineProcess(p), r.quotas.enforce(p))
}

func (r *run) pauseProcess(p *process) error {
	r.quotas.release(p)
	return p.Pause()
}

func (r *run) resumeProcess(p *process) error { return errors.Join(r.quotas.enforce(p), p.Resume()) }

func (i *invocation) scaleQuotas(context.Context) error {
	return i.applyToProcesses(func(p *process) error {
		i.quotas.factors.Store(p, i.step.Factor)
		return i.quotas.enforce(p)
	})
}
