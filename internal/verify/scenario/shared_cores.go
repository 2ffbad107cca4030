package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"

	"example.com/lodestar/internal/verify/affinity"
)

// coreAssignment holds the cores of a run with Scenario.SharedCores. The zero value confines nothing.
type coreAssignment struct {
	all []int
	// remaining are for the load generator, and for the processes that byProcess lacks.
	remaining []int
	byProcess map[*process]int
}

// getSharedCores returns none at the small size, which has no speed target.
func (s *Scenario) getSharedCores() []string {
	if s.Size == SizeSmall {
		return nil
	}
	return s.SharedCores
}

// assignCores gives each group of Scenario.SharedCores a core that nothing else of the run uses.
func (r *run) assignCores(ctx context.Context) error {
	groups := r.scenario.getSharedCores()
	if len(groups) == 0 {
		return nil
	}
	cores, err := affinity.ListCores(os.Getpid())
	if err != nil {
		return fmt.Errorf("shared_cores: %w", err)
	}
	remainingCount := len(cores) - len(groups)
	if remainingCount < 1 {
		return fmt.Errorf("shared_cores has %d groups, expected fewer than the %d cores of this process", len(groups), len(cores))
	}
	r.cores = coreAssignment{all: cores, remaining: cores[:remainingCount], byProcess: map[*process]int{}}
	for index, selectors := range groups {
		processes, err := r.selectProcesses(ctx, selectors)
		if err != nil {
			return err
		}
		for _, p := range processes {
			r.cores.byProcess[p] = cores[remainingCount+index]
		}
	}
	return r.applyCores()
}

func (r *run) releaseCores() {
	if r.cores.all != nil {
		r.cores.remaining, r.cores.byProcess = r.cores.all, nil
		_ = r.applyCores() // It fails only for a process that has just exited.
	}
}

func (r *run) applyCores() error {
	return errors.Join(affinity.SetCores(os.Getpid(), r.cores.remaining), (&invocation{processes: r.getRunning()}).applyToProcesses(r.cores.confineProcess))
}

func (a *coreAssignment) confineProcess(p *process) error {
	if a.all == nil {
		return nil
	}
	if core, isShared := a.byProcess[p]; isShared {
		return affinity.SetCores(p.GetLatestPID(), []int{core})
	}
	return affinity.SetCores(p.GetLatestPID(), a.remaining)
}
