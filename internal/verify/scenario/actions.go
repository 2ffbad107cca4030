package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/localcluster"
)

// writeBatchSize bounds a write step's pending writes, so that it does not fill
// a node's write queue and cause refusals of the scored load.
const writeBatchSize = 128

// actionName is a struct because the TOML decoder sets a string type without calling UnmarshalText.
type actionName struct{ name string }

func (n *actionName) UnmarshalText(text []byte) error {
	n.name = string(text)
	if _, exists := actions[n.name]; !exists {
		return fmt.Errorf("action is %q, expected one of %v", text, slices.Sorted(maps.Keys(actions)))
	}
	return nil
}

// invocation is one step, with its selectors resolved.
type invocation struct {
	*run
	step      *Step
	processes []*localcluster.Process
}

type action struct {
	// required and optional name the keys of a step that the action takes.
	required, optional string
	perform            func(i *invocation, ctx context.Context) error
}

type process = localcluster.Process

var actions = map[string]action{
	"kill":  newEndAction((*process).Kill),
	"stop":  newEndAction((*process).Stop),
	"leave": newEndAction((*process).Leave),

	"begin_leave":  newProcessAction((*process).BeginLeave),
	"finish_leave": newEndAction(allowEarlierExit((*process).Leave)),
	"abort_leave":  newEndAction(allowEarlierExit((*process).Kill)),

	"start":        newQuotaAction((*run).startProcess),
	"pause":        newQuotaAction((*run).pauseProcess),
	"resume":       newQuotaAction((*run).resumeProcess),
	"wipe":         newProcessAction((*process).WipeDisk),
	"corrupt_disk": newProcessAction((*process).CorruptDisk),
	"fill_disk":    newProcessAction(func(p *process) error { return p.SetDiskFull(true) }),
	"free_disk":    newProcessAction(func(p *process) error { return p.SetDiskFull(false) }),

	"move":            {required: "on", perform: (*invocation).moveProcesses},
	"copy_disk":       {required: "on", perform: (*invocation).copyDisks},
	"restore_disk":    {required: "on", perform: (*invocation).restoreDisks},
	"export":          {perform: (*invocation).exportOrigin},
	"install_export":  {required: "on", perform: (*invocation).installExport},
	"rolling_restart": {required: "on", optional: "interval", perform: (*invocation).restartInSequence},

	"start_scan": {optional: "count", perform: (*invocation).startScan},
	"kill_scan":  {perform: (*invocation).killScan},
	"wait_scan":  {perform: (*invocation).waitForScan},

	"stall":      {required: "on", optional: "count share", perform: (*invocation).startStalls},
	"end_stalls": {perform: func(i *invocation, _ context.Context) error { return i.endStalls() }},

	"promote":     {required: "on", perform: (*invocation).promoteOrigins},
	"wait_active": {required: "on", perform: (*invocation).waitUntilActive},

	"raise_budget": {required: "count", perform: (*invocation).setBudget},
	"reset_budget": {perform: (*invocation).setBudget},

	"cut":        {required: "routes", perform: (*invocation).blockRoutes},
	"heal":       {perform: (*invocation).blockRoutes},
	"add_load":   {required: "load", perform: (*invocation).setLoad},
	"surge":      {required: "load interval", perform: (*invocation).offerSurge},
	"scale_load": {required: "factor", optional: "regions", perform: (*invocation).scaleLoad},
	"scale_cpu":  {required: "on factor", perform: (*invocation).scaleQuotas},
	"reset_load": {perform: (*invocation).setLoad},

	"burst":  {required: "key count", perform: (*invocation).sendBurst},
	"read":   {required: "on key", optional: "count", perform: (*invocation).sendReads},
	"write":  {required: "on key", optional: "count value_bytes", perform: (*invocation).writeKeys},
	"delete": {required: "on key", optional: "count", perform: (*invocation).writeKeys},

	"client_burst": {required: "key count", perform: (*invocation).offerClientBurst},
	"strict_read":  {required: "on key", optional: "count", perform: (*invocation).readKeysStrictly},

	"wait_ready":       {required: "on", perform: (*invocation).waitUntilReady},
	"wait_warm":        {required: "on", perform: (*invocation).waitUntilWarm},
	"wait_origin_read": {perform: (*invocation).waitForOriginRead},
	"wait_replies":     {perform: (*invocation).waitForReplies},
}

func newProcessAction(perform func(*process) error) action {
	return action{required: "on", perform: func(i *invocation, _ context.Context) error { return i.applyToProcesses(perform) }}
}

// newQuotaAction is newProcessAction for an action that also concerns the process's CPU quota.
func newQuotaAction(perform func(*run, *process) error) action {
	return action{required: "on", perform: func(i *invocation, _ context.Context) error {
		return i.applyToProcesses(func(p *process) error { return perform(i.run, p) })
	}}
}

func newEndAction(end func(*process, context.Context) error) action {
	return action{required: "on", perform: func(i *invocation, ctx context.Context) error {
		return i.applyToProcesses(func(p *process) error { return i.endProcess(ctx, p, end) })
	}}
}

// allowEarlierExit makes end succeed for a process that has already exited on request.
func allowEarlierExit(end func(*process, context.Context) error) func(*process, context.Context) error {
	return func(p *process, ctx context.Context) error {
		if err := end(p, ctx); p.IsRunning() {
			return err
		}
		return p.CheckUnexpectedExit()
	}
}

// applyToProcesses runs perform on all the step's processes at once.
func (i *invocation) applyToProcesses(perform func(*process) error) error {
	var group errgroup.Group
	for _, p := range i.processes {
		group.Go(func() error { return perform(p) })
	}
	return group.Wait()
}

// endProcess saves an origin's audit first, because the audit ends with the process.
func (i *invocation) endProcess(ctx context.Context, p *process, end func(*process, context.Context) error) error {
	if p.Role == pki.RoleOrigin && p.IsResponsive() {
		// An origin that has just started may not be listening yet.
		if err := i.fleet.WaitUntil(ctx, func() error { return i.monitor.fetchOriginAudit(ctx, p) }); err != nil {
			return err
		}
	}
	return end(p, ctx)
}

func (i *invocation) moveProcesses(context.Context) error {
	return i.fleet.MoveRPCAddresses(i.processes)
}

func (i *invocation) getCopyDirectory(p *process) string {
	return filepath.Join(i.directory, "copy-of-"+p.Name)
}

func (i *invocation) copyDisks(context.Context) error {
	return i.applyToProcesses(func(p *process) error {
		return errors.Join(os.RemoveAll(i.getCopyDirectory(p)), p.CopyDisk(i.getCopyDirectory(p)))
	})
}

func (i *invocation) restoreDisks(context.Context) error {
	return i.applyToProcesses(func(p *process) error { return p.RestoreDisk(i.getCopyDirectory(p)) })
}

func (i *invocation) getExportDirectory() string { return filepath.Join(i.directory, "export") }

func (i *invocation) exportOrigin(ctx context.Context) error {
	return errors.Join(os.RemoveAll(i.getExportDirectory()), i.fleet.ExportOrigin(ctx, i.getExportDirectory()))
}

func (i *invocation) installExport(context.Context) error {
	return i.applyToProcesses(func(p *process) error { return p.InstallExport(i.getExportDirectory()) })
}

func (i *invocation) restartInSequence(ctx context.Context) error {
	for _, p := range i.processes {
		if err := i.endProcess(ctx, p, (*process).Stop); err != nil {
			return err
		}
		if err := i.startProcess(p); err != nil {
			return err
		}
		if err := i.fleet.WaitUntilReady(ctx, []*process{p}); err != nil {
			return err
		}
		if err := clock.Sleep(ctx, i.scenario.scaleDuration(i.step.Interval)); err != nil {
			return err
		}
	}
	return nil
}

func (i *invocation) blockRoutes(context.Context) error {
	var routes []netem.Route
	for _, route := range i.step.Routes {
		routes = append(routes, netem.Route{From: route.from, To: route.to})
	}
	return i.fleet.BlockRoutes(routes)
}

func (i *invocation) setLoad(context.Context) error {
	return i.generator.SetMix(i.scenario.getMix(i.step.Load))
}

func (i *invocation) scaleLoad(context.Context) error {
	i.generator.SetLoadFactor(i.step.Factor, i.step.Regions...)
	return nil
}

func (i *invocation) offerSurge(ctx context.Context) error {
	return errors.Join(i.setLoad(ctx), clock.Sleep(ctx, i.step.Interval.Duration), i.generator.SetMix(i.scenario.getMix(loadgen.Mix{})))
}

func (i *invocation) sendBurst(ctx context.Context) error {
	i.generator.Burst(ctx, i.step.Key.key, i.step.Count)
	return nil
}

func (i *invocation) offerClientBurst(context.Context) error {
	count := i.step.Count
	if i.scenario.Size == SizeSmall {
		count = int(math.Ceil(float64(count) * i.scenario.LoadScale))
	}
	i.generator.OfferClientBurst(i.step.Key.key, count, time.Now())
	return nil
}

// buildRequests returns a request for each of count consecutive items, from the step's key.
func (i *invocation) buildRequests(kind history.Kind) []loadgen.Request {
	requests := make([]loadgen.Request, max(i.step.Count, 1))
	first := i.step.Key.key
	for index := range requests {
		key := history.NewKey(first.FamilyIndex(), first.Item()+uint64(index))
		requests[index] = loadgen.Request{Kind: kind, Key: key, ValueBytes: i.step.ValueBytes}
	}
	return requests
}

// sendReads sends each node the keys of its shard, and does not wait for the replies. Each read step has its own connection.
func (i *invocation) sendReads(ctx context.Context) error {
	// A failure leaves an older count, and only wait_origin_read needs it.
	_ = i.monitor.fetchAudit(ctx)
	i.originReadsBeforeProbe = i.monitor.getOriginReadTotal()
	for _, node := range i.processes {
		session, err := i.generator.OpenSession(ctx, node.Name)
		if err != nil {
			return err
		}
		requests := slices.DeleteFunc(i.buildRequests(history.KindGet), func(request loadgen.Request) bool {
			return !i.history.GetNode(node.Name).ServesKey(request.Key)
		})
		i.pendingProbes = append(i.pendingProbes, session.Send(requests...))
	}
	return nil
}

func (i *invocation) writeKeys(ctx context.Context) error {
	kind := history.KindSet
	if i.step.Do.name == "delete" {
		kind = history.KindDelete
	}
	return i.completeOnEachNode(ctx, kind)
}

func (i *invocation) readKeysStrictly(ctx context.Context) error {
	return i.completeOnEachNode(ctx, history.KindStrictGet)
}

func (i *invocation) completeOnEachNode(ctx context.Context, kind history.Kind) error {
	return i.applyToProcesses(func(node *process) error {
		for batch := range slices.Chunk(i.buildRequests(kind), writeBatchSize) {
			if err := i.completeInShards(ctx, node, batch); err != nil {
				return err
			}
		}
		return nil
	})
}

func (i *invocation) waitUntilReady(ctx context.Context) error {
	return i.fleet.WaitUntilReady(ctx, i.processes)
}

func (i *invocation) waitUntilWarm(ctx context.Context) error {
	return i.fleet.WaitUntilWarm(ctx, i.processes)
}

func (i *invocation) waitForOriginRead(ctx context.Context) error {
	return i.fleet.WaitUntil(ctx, func() error {
		if err := i.monitor.fetchAudit(ctx); err != nil || i.monitor.getOriginReadTotal() > i.originReadsBeforeProbe {
			return err
		}
		return errors.New("the origin has had no read since the last read step")
	})
}

func (i *invocation) waitForReplies(ctx context.Context) error {
	for _, pipeline := range i.pendingProbes {
		if _, err := pipeline.Wait(ctx); err != nil {
			return err
		}
	}
	i.pendingProbes = nil
	return nil
}
