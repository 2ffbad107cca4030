package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/scoring"
	"example.com/lodestar/internal/verify/sqltables"
)

const (
	// stepTimeout bounds each action, so that a fleet that never recovers fails the run.
	// Only a data set whose transfer takes over half of it gets more.
	stepTimeout = 3 * time.Minute
	// finalCheckTimeout bounds each final check. The read-back gets it once more for each writesPerFinalCheckTimeout writes.
	finalCheckTimeout          = time.Minute
	writesPerFinalCheckTimeout = 2_000_000
	readBackDescription        = "the written keys can be read back"
	primeBatchItems            = 256
)

// servingRoles are the roles that clients connect to. Each is a node in the promises.
var servingRoles = []pki.Role{pki.RoleCache, pki.RoleGateway, localcluster.RoleSidecar}

// RunOptions say how to run a scenario.
type RunOptions struct {
	// Executable is the absolute path of the lodestar binary.
	Executable string
	// FleetExecutable, unless it is empty, is another build for the fleet's processes.
	FleetExecutable string
	// Progress receives a line for each second and each step. It is required.
	Progress io.Writer
	// ExplainsMisses adds the causes of each second's misses to Progress.
	ExplainsMisses bool
	// KeepsDirectory leaves the fleet's temporary directory, with its logs, in place.
	KeepsDirectory bool
	// PostgresURL, unless empty, names a database in which the run creates, and then drops, the origin's tables.
	PostgresURL string
	// OnFleetReady, if not nil, is called before the load starts. Its error ends the run.
	// ctx ends before the fleet's directory is removed.
	OnFleetReady func(ctx context.Context, fleet *localcluster.Fleet) error
	// RunBesideSteps, if not nil, runs while the steps do. It returns once ctx has ended.
	RunBesideSteps func(ctx context.Context, fleet *localcluster.Fleet)
}

// run is the state of one execution of a scenario.
type run struct {
	scenario   *Scenario
	directory  string
	executable string
	printer    *progressPrinter
	// fleet is nil in VerifyFleet, which does not own the processes.
	fleet *localcluster.Fleet
	// tables is nil with the simulated origin.
	tables    *sqltables.Tables
	generator *loadgen.Generator
	history   *history.History
	monitor   *monitor
	timeline  timeline
	quotas    quotaEnforcers
	stalls    stallGroup
	// scan is nil unless a step has started lodestar warm.
	scan  *scanCommand
	cores coreAssignment
	// fleetBudget is that of the config file, which bounds the sum of the shards' budgets.
	fleetBudget int
	budgets     budgetSchedule
	// addedBudget is what the latest step has added to the configured budget, for the progress lines.
	addedBudget atomic.Int64
	// peakRate and capacityNote are set by applyCapacityShare.
	peakRate     float64
	capacityNote string
	// runOperations is FleetOptions.RunOperations.
	runOperations func(*history.History)

	marks map[string]time.Time
	// resolvedNames maps each dynamic selector to its process.
	resolvedNames          map[string]string
	pendingProbes          []*loadgen.Pipeline
	originReadsBeforeProbe int64
}

// Run executes a scenario on a new fleet in a temporary directory. An error
// means that it could not be completed; the report says whether it passed. No
// process outlives the call.
func Run(ctx context.Context, scenario *Scenario, options RunOptions) (_ *scoring.Report, err error) {
	if err := scenario.Check(); err != nil {
		return nil, err
	}
	r := &run{
		scenario: scenario, executable: options.Executable, fleetBudget: scenario.Fleet.OriginBudget, printer: &progressPrinter{output: options.Progress},
		marks: map[string]time.Time{}, resolvedNames: map[string]string{},
		quotas: quotaEnforcers{executable: options.Executable, byRole: scenario.getQuotas()},
	}
	if r.directory, err = os.MkdirTemp("", "lodestar-"); err != nil {
		return nil, err
	}
	if !options.KeepsDirectory {
		defer func() { err = errors.Join(err, os.RemoveAll(r.directory)) }()
	}
	runContext, endRun := context.WithCancel(ctx)
	defer endRun()
	go scenario.keepHeapFloor(runContext)
	config, mix := &scenario.Fleet, scenario.getMix(loadgen.Mix{})
	r.printer.printLine("%s: %s\n%d regions x %d nodes, %v apart; %d items; %.0f key reads/s; %.0f writes/s. Starting in %s",
		scenario.Name, scenario.Description, config.Regions, config.NodesPerRegion, config.RegionRTT, config.Items,
		mix.ReadRate, mix.WriteRate, r.directory)
	if options.PostgresURL != "" {
		if err := r.createTables(ctx, options.PostgresURL); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, r.tables.Close()) }()
	}
	r.fleet, err = localcluster.Start(ctx, localcluster.Options{
		Config: *config, Directory: r.directory, Executable: cmp.Or(options.FleetExecutable, options.Executable), Environments: scenario.getEnvironments(),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.fleet.Close()) }()
	if options.OnFleetReady != nil {
		if err := options.OnFleetReady(runContext, r.fleet); err != nil {
			return nil, err
		}
	}
	if err := r.connectClients(ctx, options.ExplainsMisses); err != nil {
		return nil, err
	}
	closeClients := sync.OnceValue(r.generator.Close)
	defer func() { _ = closeClients() }()
	if err := r.primeHottestItems(ctx); err != nil {
		return nil, fmt.Errorf("primed_share: %w", err)
	}
	r.monitor = startMonitor(ctx, r.fleet)
	defer r.monitor.stopPolling()
	defer r.liftCPULimits()
	if err := r.applyCPULimits(ctx); err != nil {
		return nil, err
	}
	if err := r.applyCapacityShare(ctx); err != nil {
		return nil, err
	}
	stepContext, endSteps := context.WithCancel(ctx)
	var besideSteps sync.WaitGroup
	if options.RunBesideSteps != nil {
		besideSteps.Go(func() { options.RunBesideSteps(stepContext, r.fleet) })
	}
	stepError := r.runSteps(ctx)
	stepError = errors.Join(stepError, r.endStalls())
	endSteps()
	besideSteps.Wait()
	switch {
	case stepError == nil:
		r.liftCPULimits()
		return r.finishRun(ctx, append(r.listRecoveryCheck(ctx), r.listFinalChecks()...), closeClients)
	case ctx.Err() != nil || errors.Is(stepError, errors.ErrUnsupported):
		return nil, stepError
	default:
		return r.finishRun(ctx, r.listChecksAfterFailure(stepError), closeClients)
	}
}

func (r *run) connectClients(ctx context.Context, explainsMisses bool) (err error) {
	for _, region := range r.scenario.SpareNodes {
		if _, err := r.fleet.AddCacheNode(region); err != nil {
			return err
		}
	}
	options := loadgen.Options{
		Dataset: r.scenario.Fleet.GetDataset(), Seed: r.scenario.Seed,
		RegionRoundTrip: r.scenario.Fleet.RegionRTT.Duration, FaultsPath: r.fleet.GetFaultsPath(),
		PlannedMix: r.scenario.getMix(loadgen.Mix{}),
		Clients:    r.scenario.Clients, TallyFilters: r.scenario.listEmptyFilters(len(r.fleet.GetProcesses(servingRoles...))), ExplainsMisses: explainsMisses,
	}
	if r.scenario.IsSampled {
		options.Sample = new(loadgen.Sample)
	}
	if r.tables != nil {
		options.Database = r.tables
	}
	if r.scenario.Fleet.SecureClients {
		operator, err := r.fleet.LoadOperator()
		if err != nil {
			return err
		}
		options.TLS, options.Token = operator.TLS, operator.Token
	}
	for _, node := range r.fleet.GetProcesses(servingRoles...) {
		listed := history.Node{Name: node.Name, Region: node.Region, Addr: node.RESPAddr, IsGateway: node.Role == pki.RoleGateway, IsSidecar: node.Role == localcluster.RoleSidecar}
		if node.Role == pki.RoleCache {
			listed.Shard = r.scenario.Fleet.GetShardCount().GetShard(node.GetShardIndex())
		}
		options.Nodes = append(options.Nodes, listed)
	}
	if r.generator, err = loadgen.New(ctx, options); err != nil {
		return err
	}
	r.history = r.generator.History()
	return nil
}

// primeHottestItems writes the keys of the hottest items, hottest last. Their
// records carry the values, which makes them resident in every region.
func (r *run) primeHottestItems(ctx context.Context) error {
	nodes, err := r.selectProcesses(ctx, "r0")
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * len(nodes))
	rank := uint64(r.scenario.PrimedShare * float64(r.scenario.Fleet.Items))
	for batchIndex := 0; rank > 0 && ctx.Err() == nil; batchIndex++ {
		var requests []loadgen.Request
		for end := rank - min(rank, primeBatchItems); rank > end; rank-- {
			for familyIndex := range dataset.Families {
				requests = append(requests, loadgen.Request{Kind: history.KindSet, Key: history.NewKey(familyIndex, r.generator.GetItem(rank))})
			}
		}
		group.Go(func() error {
			ctx, cancel := withTimeout(ctx, stepTimeout)
			defer cancel()
			return r.completeInShards(ctx, nodes[batchIndex%len(nodes)], requests)
		})
	}
	return group.Wait()
}

// completeInShards is completeRequests for keys of any shard. Those that node does not
// serve go to a running cache node of their shard, if possible in the same region.
func (r *run) completeInShards(ctx context.Context, node *process, requests []loadgen.Request) error {
	others := r.getRunning(pki.RoleCache)
	neighbors := slices.DeleteFunc(slices.Clone(others), func(other *process) bool { return other.Region != node.Region })
	candidates := slices.Concat([]*process{node}, neighbors, others)
	requestsByNode := map[*process][]loadgen.Request{}
	for _, request := range requests {
		index := slices.IndexFunc(candidates, func(p *process) bool { return r.history.GetNode(p.Name).ServesKey(request.Key) })
		if index < 0 {
			return fmt.Errorf("no running node serves %v", request.Key)
		}
		requestsByNode[candidates[index]] = append(requestsByNode[candidates[index]], request)
	}
	var group errgroup.Group
	for server, served := range requestsByNode {
		group.Go(func() error { return r.completeRequests(ctx, server, served) })
	}
	return group.Wait()
}

// completeRequests sends requests to node, and repeats each until it is
// acknowledged or answered fresh.
func (r *run) completeRequests(ctx context.Context, node *process, requests []loadgen.Request) error {
	if !slices.ContainsFunc(requests, func(request loadgen.Request) bool { return !request.Kind.IsWrite() }) {
		requests = r.generator.CommitMostWrites(requests)
	}
	return r.waitUntil(ctx, func() error {
		session, err := r.generator.OpenSession(ctx, node.Name)
		if err != nil {
			return err
		}
		defer session.Close()
		operations, err := session.Send(requests...).Wait(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		var remaining []loadgen.Request
		for index := range operations {
			if operations[index].Outcome != history.OutcomeOK {
				remaining = append(remaining, requests[index])
				err = errors.New(r.history.FormatOperation(&operations[index]))
			}
		}
		requests = remaining
		return err
	})
}

func (r *run) waitUntil(ctx context.Context, check func() error) error {
	if r.fleet == nil {
		return localcluster.Poll(ctx, check, func() error { return nil })
	}
	return r.fleet.WaitUntil(ctx, check)
}

func (r *run) runSteps(ctx context.Context) error {
	if err := r.setMark(ctx, markStart); err != nil {
		return err
	}
	start := r.marks[markStart]
	if err := r.generator.SetMix(r.scenario.getMix(loadgen.Mix{})); err != nil {
		return err
	}
	progressContext, stopProgress := context.WithCancel(ctx)
	var progress sync.WaitGroup
	progress.Go(func() { r.printProgress(progressContext, start) })
	defer progress.Wait()
	defer stopProgress()
	defer r.stopScan()
	for index := range r.scenario.Steps {
		step := &r.scenario.Steps[index]
		if err := r.runStep(ctx, step); err != nil {
			return fmt.Errorf("step %d (%s): %w", index+1, strings.TrimSpace(step.Do.name+" "+step.On), err)
		}
	}
	if r.runOperations != nil {
		r.runOperations(r.history)
	}
	return r.setMark(ctx, markEnd)
}

func (r *run) runStep(ctx context.Context, step *Step) error {
	if err := clock.Sleep(ctx, r.scenario.getDelay(step)); err != nil {
		return err
	}
	ctx, cancel := withTimeout(ctx, max(stepTimeout, 2*r.estimateTransferTime()))
	defer cancel()
	processes, err := r.selectProcesses(ctx, step.On)
	if err != nil {
		return err
	}
	if step.Mark != "" {
		if err := r.setMark(ctx, step.Mark); err != nil {
			return err
		}
	}
	if step.Do.name == "" {
		return nil
	}
	description, startedAt := describeStep(step, processes), time.Now()
	defer func() { r.timeline.addStep(startedAt, description, r.fleet.GetProcesses()) }()
	r.printer.printLine("%6.1fs  >>> %s", time.Since(r.marks[markStart]).Seconds(), description)
	return actions[step.Do.name].perform(&invocation{run: r, step: step, processes: processes}, ctx)
}

// estimateTransferTime returns the time in which one donor sends the base data set.
func (r *run) estimateTransferTime() time.Duration {
	config := &r.scenario.Fleet
	if config.TransferRate == 0 {
		return 0
	}
	itemBytes := float64(config.ValueSizes.Price + config.ValueSizes.Stock + config.ValueSizes.Catalog)
	return time.Duration(float64(config.Items)*itemBytes/float64(config.TransferRate)) * time.Second
}

// finalCheck tests that the fleet works, at any speed, after the load.
type finalCheck struct {
	description string
	perform     func(context.Context) error
}

func (c finalCheck) getTimeout(writeCount int64) time.Duration {
	if c.description != readBackDescription {
		return finalCheckTimeout
	}
	return finalCheckTimeout * time.Duration(1+writeCount/writesPerFinalCheckTimeout)
}

// listRecoveryCheck performs that check at once, because it needs the load. The full size has targets for recovery instead.
func (r *run) listRecoveryCheck(ctx context.Context) []finalCheck {
	if len(r.scenario.RecoveryChecks) == 0 || r.scenario.Size != SizeSmall {
		return nil
	}
	err := r.waitForRecovery(ctx)
	return []finalCheck{{"every region and node serves its load again", func(context.Context) error { return err }}}
}

func (r *run) listFinalChecks() []finalCheck {
	return slices.Concat(
		[]finalCheck{{"every running process is ready", func(ctx context.Context) error { return r.fleet.WaitUntilReady(ctx, r.getRunning()) }}},
		r.listClientChecks(r.getRunning(servingRoles...), r.monitor.fetchAudit),
		[]finalCheck{{"no process exited unexpectedly", func(context.Context) error { return r.fleet.CheckUnexpectedExits() }}},
	)
}

// listChecksAfterFailure omits the checks that need a working fleet. The history
// is still judged, because the failure may have followed a violation.
func (r *run) listChecksAfterFailure(stepError error) []finalCheck {
	return []finalCheck{
		{"every step completed", func(context.Context) error { return stepError }},
		{"the origin's audit is complete", r.monitor.fetchAudit},
	}
}

// listClientChecks returns the final checks that need no control of the processes.
func (r *run) listClientChecks(nodes []*process, fetchAudit func(context.Context) error) []finalCheck {
	return []finalCheck{
		{"every running node serves a write and a strict read", func(ctx context.Context) error { return r.probeNodes(ctx, nodes) }},
		{readBackDescription, r.readKeysBack},
		{"the origin's audit is complete", fetchAudit},
	}
}

// finishRun stops the load, performs checks, closes the clients and judges the history.
func (r *run) finishRun(ctx context.Context, checks []finalCheck, closeClients func() error) (*scoring.Report, error) {
	r.printer.printLine("Reading the written keys back and checking the history.")
	report := &scoring.Report{
		Scenario: r.scenario.Name, Size: string(r.scenario.Size), StartedAt: r.marks[markStart],
		Capacity: r.capacityNote, OriginBudget: r.scenario.Fleet.OriginBudget,
	}
	r.generator.Stop()
	writeCount := r.history.GetTotals()[history.Writes]
	for _, check := range checks {
		ctx, cancel := withTimeout(ctx, check.getTimeout(writeCount))
		report.FinalChecks = append(report.FinalChecks, newCheckResult(check.description, check.perform(ctx)))
		cancel()
	}
	report.FinalChecks = append(report.FinalChecks, newCheckResult("every reply is well-formed", closeClients()))
	if r.tables != nil {
		report.FinalChecks = append(report.FinalChecks, r.reportCommits())
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return report, r.completeReport(ctx, report)
}

func newCheckResult(description string, err error) scoring.TargetResult {
	if err != nil {
		return scoring.TargetResult{Target: description, Measured: err.Error()}
	}
	return scoring.TargetResult{Target: description, Measured: "yes", IsMet: true}
}

func (r *run) getRunning(roles ...pki.Role) []*process {
	return slices.DeleteFunc(r.fleet.GetProcesses(roles...), func(p *process) bool { return !p.IsResponsive() })
}

func (r *run) probeNodes(ctx context.Context, nodes []*process) error {
	var group errgroup.Group
	for index, node := range nodes {
		key := loadgen.FindServedKey(r.history.GetNode(node.Name), history.NewKey(0, uint64(index)))
		group.Go(func() error {
			return r.completeRequests(ctx, node, []loadgen.Request{{Kind: history.KindSet, Key: key}, {Kind: history.KindStrictGet, Key: key}})
		})
	}
	return group.Wait()
}

func (r *run) readKeysBack(ctx context.Context) error {
	if result := r.generator.ReadBack(ctx, r.scenario.ReadBackKeys); result.ReadKeys < result.SampledKeys {
		return fmt.Errorf("%d of %d keys were answered", result.ReadKeys, result.SampledKeys)
	}
	return nil
}

func (r *run) completeReport(ctx context.Context, report *scoring.Report) error {
	r.monitor.stopPolling()
	if r.fleet != nil {
		r.monitor.sampleFleet(ctx)
	}
	ctx, cancel := withTimeout(ctx, stepTimeout)
	defer cancel()
	for index, window := range r.scenario.getWindows() {
		if r.marks[markEnd].IsZero() {
			break // A step failed, so the window's marks may not exist.
		}
		result, err := r.scoreWindow(ctx, index, &window)
		if err != nil {
			return fmt.Errorf("window %q: %w", window.Name, err)
		}
		report.Windows = append(report.Windows, result)
	}
	config := &r.scenario.Fleet
	checked := checker.Check(r.history, checker.Options{
		Dataset: config.GetDataset(), StaleFamilies: config.GetStaleFamilies(), Audits: r.monitor.audits.GetAudits(),
		ShardCount: config.GetShardCount(), FleetBudget: r.fleetBudget,
	})
	checked.Merge(reportWrongReplies(r.generator.GetReplyCheck()))
	r.timeline.annotateViolations(&checked, r.history.Start())
	report.Conclude(checked)
	report.Timeline = r.buildPlotTimeline()
	return nil
}

func withTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %v", timeout))
}
