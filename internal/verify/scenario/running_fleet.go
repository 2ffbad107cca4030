package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/scoring"
)

// auditInterval bounds the origin reads that a crash hides from VerifyFleet, which
// cannot fetch the audit just before a fault.
const auditInterval = 25 * time.Millisecond

// FleetOptions describe a running fleet and the load to apply to it.
type FleetOptions struct {
	// Nodes lists every cache node.
	Nodes    []history.Node
	Operator *config.Operator
	// RegionRTT is added between each region's clients and the nodes of other regions.
	RegionRTT time.Duration
	Load      loadgen.Mix
	Duration  time.Duration
	Seed      uint64
	// Progress receives a line for each second. It is required.
	Progress io.Writer
	// ExplainsMisses adds the causes of each second's misses to Progress.
	ExplainsMisses bool
	// RunOperations, if not nil, runs after Duration, and the load lasts until it returns.
	// The caller can score the history once VerifyFleet has returned.
	RunOperations func(*history.History)
}

// VerifyFleet applies load to a fleet that it does not control, while the caller
// injects faults, and judges the promises. The fleet must never have had a write,
// because the checker needs all of them. An error means that the run could not be
// completed; the report says whether it passed.
func VerifyFleet(ctx context.Context, options FleetOptions) (*scoring.Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	operator := options.Operator
	sources := ListAuditSources(operator.Fleet)
	for _, source := range sources {
		if err := checkOriginIsUnwritten(ctx, &process{Name: "origin", HTTPAddr: source.HTTPAddr, HTTPClient: operator.HTTPClient}); err != nil {
			return nil, err
		}
	}
	audits := checker.NewAuditCollector(sources...)
	audits.Client = operator.HTTPClient
	if err := audits.FetchAudit(ctx); err != nil {
		return nil, err
	}
	r := &run{
		scenario: options.buildScenario(int(checker.FindBudget(audits.GetAudits(), time.Now()))), fleetBudget: operator.Fleet.Origin.Budget,
		printer: &progressPrinter{output: options.Progress}, marks: map[string]time.Time{}, runOperations: options.RunOperations,
	}
	var err error
	r.generator, err = loadgen.New(ctx, loadgen.Options{
		Nodes: options.Nodes, Dataset: r.scenario.Fleet.GetDataset(), RegionRoundTrip: options.RegionRTT, Seed: options.Seed,
		TLS: operator.TLS, Token: operator.Token, ExplainsMisses: options.ExplainsMisses,
	})
	if err != nil {
		return nil, err
	}
	closeClients := sync.OnceValue(r.generator.Close)
	defer func() { _ = closeClients() }()
	r.history = r.generator.History()
	r.monitor = startAuditMonitor(ctx, audits, auditInterval)
	defer r.monitor.stopPolling()

	r.printer.printLine("Applying load for %v from %s.", options.Duration, time.Now().UTC().Format(time.RFC3339Nano))
	if err := r.runSteps(ctx); err != nil {
		return nil, err
	}
	var nodes []*process
	for _, node := range options.Nodes {
		nodes = append(nodes, &process{Name: node.Name})
	}
	return r.finishRun(ctx, r.listClientChecks(nodes, audits.FetchAudit), closeClients)
}

func (o *FleetOptions) validate() error {
	if o.Operator.Fleet.Origin.Postgres != nil {
		return errors.New("the config file has origin.postgres, expected the simulated origin: verify-fleet overwrites keys, and checks reads against the simulated origin's data set; " +
			"for a fleet in front of PostgreSQL, run lodestar audit, which only reads")
	}
	if o.Duration <= 0 || o.RegionRTT < 0 {
		return fmt.Errorf("duration is %v and region round trip is %v, expected above 0 and at least 0", o.Duration, o.RegionRTT)
	}
	for index, node := range o.Nodes {
		if slices.ContainsFunc(o.Nodes[:index], func(other history.Node) bool { return other.Name == node.Name }) {
			return fmt.Errorf("node %s is listed twice", node.Name)
		}
	}
	return o.Load.Validate()
}

func (o *FleetOptions) buildScenario(originBudget int) *Scenario {
	return &Scenario{
		Name: "the running fleet", TimeScale: 1, LoadScale: 1, Load: o.Load,
		Fleet: localcluster.Config{
			Layout: localcluster.Layout{BaseData: o.Operator.Fleet.Origin.Simulated.BaseData, Shards: int(o.Operator.Fleet.GetShardCount())}, OriginBudget: originBudget,
			StaleFamilies: strings.Join(slices.Sorted(maps.Keys(o.Operator.Fleet.GetMaxStaleByFamily())), ","),
		},
		Steps:   []Step{{After: config.Duration{Duration: o.Duration}}},
		Overall: Window{Name: "Whole run", From: instant{mark: markStart}, To: instant{mark: markEnd}},
	}
}

func checkOriginIsUnwritten(ctx context.Context, origin *process) error {
	metrics, err := origin.ScrapeMetrics(ctx)
	if err != nil {
		return err
	}
	if writeCount := metrics["lodestar_origin_committed_index"] - metrics["lodestar_origin_leading_no_op_records"]; writeCount > 0 {
		return fmt.Errorf("the origin at %s holds %.0f writes, expected a new fleet: the checker must see every write", origin.HTTPAddr, writeCount)
	}
	return nil
}

// startAuditMonitor returns a monitor that collects audits and this machine's CPU use, and no process's metrics.
func startAuditMonitor(ctx context.Context, audits *checker.AuditCollector, interval time.Duration) *monitor {
	m := &monitor{audits: audits}
	ctx, m.cancel = context.WithCancel(ctx)
	m.pollers.Go(func() { audits.Poll(ctx, interval) })
	m.pollers.Go(func() { m.pollMachine(ctx) })
	return m
}
