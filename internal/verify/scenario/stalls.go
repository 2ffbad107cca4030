package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/verify/stall"
)

// stallGroup pauses and resumes processes while later steps run.
type stallGroup struct {
	// random follows from the scenario's seed. It is nil before the first stall step.
	random *rand.Rand
	// cancels has an element for each process that stalls.
	cancels map[*process]context.CancelFunc
	running *errgroup.Group
}

// stallTarget is a process as repeatStalls sees it.
type stallTarget struct {
	isResponsive, isRunning func() bool
	pause, resume           func() error
}

func (i *invocation) startStalls(context.Context) error {
	g := &i.stalls
	if g.random == nil {
		g.random = rand.New(rand.NewPCG(i.scenario.Seed, 0))
	}
	if g.running == nil {
		g.cancels, g.running = map[*process]context.CancelFunc{}, new(errgroup.Group)
	}
	processes := slices.Clone(i.processes)
	if i.step.Count > len(processes) {
		return fmt.Errorf("count is %d, expected at most the %d selected processes", i.step.Count, len(processes))
	}
	g.random.Shuffle(len(processes), func(first, second int) { processes[first], processes[second] = processes[second], processes[first] })
	for _, p := range processes[:cmp.Or(i.step.Count, len(processes))] {
		if g.cancels[p] != nil {
			return fmt.Errorf("%s already stalls, expected end_stalls first", p.Name)
		}
		if i.step.Count > 0 {
			i.printer.printLine("         %s stalls", p.Name)
		}
		// The stalls outlast this step's context.
		ctx, cancel := context.WithCancel(context.Background())
		g.cancels[p] = cancel
		random := rand.New(rand.NewPCG(g.random.Uint64(), 0))
		target := stallTarget{p.IsResponsive, p.IsRunning, func() error { return i.pauseProcess(p) }, func() error { return i.resumeProcess(p) }}
		g.running.Go(func() error { return repeatStalls(ctx, random, cmp.Or(i.step.Share, stall.DefaultShare), target) })
	}
	return nil
}

// repeatStalls leaves target running. It skips the stalls of one that another step has ended or paused.
func repeatStalls(ctx context.Context, random *rand.Rand, share float64, target stallTarget) error {
	// Each time follows from the first, so that late wake-ups do not add up.
	for endAt := time.Now(); ctx.Err() == nil; {
		running, stalled := stall.DrawCycle(random, share)
		endAt = endAt.Add(running + stalled)
		if clock.Sleep(ctx, time.Until(endAt)-stalled) != nil || !target.isResponsive() {
			continue
		}
		err := target.pause()
		_ = clock.Sleep(ctx, time.Until(endAt)) // The process resumes in either case.
		if err = errors.Join(err, target.resume()); err != nil && target.isRunning() {
			return err
		}
	}
	return nil
}

// endStalls returns once every process that stalled runs.
func (r *run) endStalls() error {
	g := &r.stalls
	if g.running == nil {
		return nil
	}
	for _, cancel := range g.cancels {
		cancel()
	}
	err := g.running.Wait()
	g.cancels, g.running = nil, nil
	return err
}
