package scenario

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/exchange"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
)

const (
	partResultFormat = 3
	// exchangeTimeout bounds the wait for the other generators after the load.
	exchangeTimeout = 5 * time.Minute
	// partReadBackKeys bounds the written keys that one generator reads back.
	partReadBackKeys = 20_000
)

// PlanRun holds the settings that are the same on all generators of a run.
type PlanRun struct {
	// Start is when the load starts, on each generator's wall clock.
	Start time.Time `json:"start"`
	// Nodes lists every cache node, gateway and sidecar, and Generators every generator with the address of its exchange.
	Nodes      []history.Node  `json:"nodes"`
	Generators []history.Node  `json:"generators"`
	Dataset    dataset.Dataset `json:"dataset"`
	// PreloadedItems is the number of items, from item 0, that the nodes hold.
	PreloadedItems uint64   `json:"preloaded_items"`
	StaleFamilies  []string `json:"stale_families"`
	// OriginBudget is that of the config file, for all shards together.
	OriginBudget int `json:"origin_budget"`
	// LoadScale multiplies the plan's rates.
	LoadScale float64 `json:"load_scale"`
	Seed      uint64  `json:"seed"`
	// Clients holds each region's application processes, which its generators divide.
	Clients loadgen.ClientCounts `json:"clients"`
}

// PartOptions configure one generator's part of a Plan.
type PartOptions struct {
	PlanRun
	Plan *Plan
	// Index selects this generator in Generators.
	Index int
	// Listener serves the exchange. Its clients need Token.
	Listener net.Listener
	// AuditSources lists every origin replica.
	AuditSources []checker.AuditSource
	// TLS, Token and HTTPClient reach the fleet and the other generators.
	TLS        *tls.Config
	Token      string
	HTTPClient *http.Client
	// Progress receives a line for each second.
	Progress io.Writer
}

// PartResult is what one generator measured and checked. MergeParts judges those of a run.
type PartResult struct {
	Format int `json:"format"`
	PlanRun
	RunID    string `json:"run_id"`
	Index    int    `json:"index"`
	PlanName string `json:"plan_name"`
	PlanText string `json:"plan_text"`
	// Tallies is parallel to Plan.listFilters.
	Tallies []history.Tally `json:"tallies"`
	// Checked holds the verdicts on the keys that this generator checked.
	Checked checker.Report     `json:"checked"`
	Replies loadgen.ReplyCheck `json:"replies"`
	// Failures describes what did not complete after the load.
	Failures         []string      `json:"failures"`
	ClockUncertainty time.Duration `json:"clock_uncertainty_ns"`
	StartSkew        time.Duration `json:"start_skew_ns"`
	// Audits is set by the first generator only.
	Audits []checker.Audit `json:"audits"`
}

// part is a generator's run. The embedded run supplies progress lines.
type part struct {
	run
	PartOptions
	exchange      *exchange.Exchange
	burstKey      history.Key
	priorVersions []keyspace.Version
	result        *PartResult
}

// RunPart offers one generator's share of a plan's load, and checks its share of the
// sampled keys. The fleet may have had writes, but only from earlier runs. If ctx ends after the
// load, it returns both an error and a result, whose Failures name what was not checked.
func RunPart(ctx context.Context, options PartOptions) (*PartResult, error) {
	p := &part{PartOptions: options}
	source := options.Plan.source
	p.result = &PartResult{Format: partResultFormat, PlanRun: p.PlanRun, Index: p.Index, PlanName: source.fileName, PlanText: string(source.content)}
	p.result.Start = p.Start.UTC()
	p.result.RunID = fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(p.result.PlanRun, p.result.PlanText)))
	if err := p.connectGenerator(ctx); err != nil {
		return nil, err
	}
	closeClients := sync.OnceValue(p.generator.Close)
	defer func() { _ = closeClients() }()
	authenticator := auth.NewAuthenticator(auth.AccessNone, auth.NewCredential("generator", auth.AccessRead, p.Token))
	server := &http.Server{Handler: authenticator.Require(auth.AccessRead, p.exchange), ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(p.Listener) }() // The peers report a failure.
	defer func() { _ = server.Close() }()

	audits := checker.NewAuditCollector(p.AuditSources...)
	audits.Client = p.HTTPClient
	if err := p.prepareLoad(ctx, audits); err != nil {
		return nil, fmt.Errorf("before the start at %s: %w", p.result.Start.Format(time.RFC3339), err)
	}
	if p.monitor = (&monitor{audits: audits}); p.Index == 0 {
		p.monitor = startAuditMonitor(ctx, audits, sampleInterval)
		defer p.monitor.stopPolling()
	}
	earlierCPUTime := getOwnCPUTime()
	if err := p.offerLoad(ctx); err != nil {
		return nil, err
	}
	totals := p.history.GetTotals()
	p.printer.printLine("This generator, with its clients, used %v of CPU time per key.",
		(getOwnCPUTime()-earlierCPUTime)/time.Duration(max(totals[history.Reads]+totals[history.Writes], 1)))
	p.result.Tallies = p.history.GetTallies()
	readBackContext, cancel := withTimeout(ctx, finalCheckTimeout)
	defer cancel()
	failures := []error{p.readKeysBack(readBackContext), closeClients()}
	if p.Index == 0 {
		failures = append(failures, audits.FetchAudit(ctx))
		p.result.Audits = audits.GetAudits()
	}
	for _, err := range append(failures, p.checkSample(ctx)) {
		if err != nil {
			p.result.Failures = append(p.result.Failures, err.Error())
		}
	}
	p.result.Replies = p.generator.GetReplyCheck()
	return p.result, ctx.Err()
}

func (p *part) connectGenerator(ctx context.Context) error {
	uncachedCount := p.Dataset.Items - p.PreloadedItems
	switch {
	case p.PreloadedItems > p.Dataset.Items || uncachedCount == 0 && p.Plan.Burst.Count > 0:
		return fmt.Errorf("%d of %d items are preloaded, expected at most all, and fewer for a burst", p.PreloadedItems, p.Dataset.Items)
	case !(p.LoadScale > 0):
		return fmt.Errorf("load scale is %v, expected more than 0", p.LoadScale)
	}
	filters, err := p.Plan.listFilters(p.Start, p.Nodes)
	if err != nil {
		return err
	}
	// Each run has its own key, because a burst leaves its key cached.
	p.burstKey = history.NewKey(0, p.PreloadedItems+uint64(p.Start.Unix())%max(uncachedCount, 1))
	options := loadgen.Options{
		Nodes: p.Nodes, Dataset: p.Dataset, DrawnItems: p.PreloadedItems, Seed: p.Seed, TLS: p.TLS, Token: p.Token,
		Part: &loadgen.Part{Index: p.Index, Start: p.Start}, Clients: p.Clients,
		Sample:       &loadgen.Sample{Keys: []history.Key{p.burstKey}, PlannedReadCount: p.Plan.Load.ReadRate * p.LoadScale * p.Plan.GetDuration().Seconds()},
		TallyFilters: filters, ExplainsMisses: true, PlannedMix: (&Scenario{Load: p.Plan.Load, LoadScale: p.LoadScale}).getMix(loadgen.Mix{}),
	}
	options.Part.Host, _, _ = net.SplitHostPort(p.Generators[p.Index].Addr)
	for _, generator := range p.Generators {
		options.Part.Regions = append(options.Part.Regions, generator.Region)
	}
	if p.Plan.ReadsUncachedItems {
		options.DrawnItems = p.Dataset.Items
	}
	if p.generator, err = loadgen.New(ctx, options); err != nil {
		return err
	}
	p.history, p.printer = p.generator.History(), &progressPrinter{output: p.Progress}
	p.scenario = &Scenario{Load: p.Plan.Load, LoadScale: p.LoadScale, ReadBackKeys: partReadBackKeys}
	p.scenario.Fleet.OriginBudget = p.OriginBudget
	var addrs []string
	for _, generator := range p.Generators {
		addrs = append(addrs, generator.Addr)
	}
	p.exchange = exchange.New(exchange.Options{History: p.history, Addrs: addrs, Index: p.Index, RunID: p.result.RunID, Client: p.HTTPClient})
	return nil
}

// prepareLoad must end before the start, so that every generator's marker precedes all load.
func (p *part) prepareLoad(ctx context.Context, audits *checker.AuditCollector) error {
	ctx, cancel := context.WithDeadline(ctx, p.history.Start())
	defer cancel()
	if err := p.waitUntil(ctx, func() (err error) {
		p.priorVersions, err = p.generator.WriteMarkers(ctx)
		return err
	}); err != nil {
		return fmt.Errorf("write a marker: %w", err)
	}
	if p.Index == 0 {
		if err := audits.FetchAudit(ctx); err != nil {
			return err
		}
	}
	return p.exchange.MeasureClocks(ctx)
}

func (p *part) offerLoad(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	start := p.history.Start()
	if err := errors.Join(clock.Sleep(ctx, time.Until(start)), p.generator.SetMix(p.scenario.getMix(loadgen.Mix{}))); err != nil {
		return err
	}
	background.Go(func() { p.printProgress(ctx, start) })
	defer p.generator.Stop()
	if burst := p.Plan.Burst; burst.Count > 0 {
		at := start.Add(p.Plan.getOffset(burst.At))
		if err := clock.Sleep(ctx, time.Until(at)); err != nil {
			return err
		}
		p.generator.OfferClientBurst(p.burstKey, burst.Count, at)
	}
	return clock.Sleep(ctx, time.Until(start.Add(p.Plan.GetDuration())))
}

// checkSample checks this generator's keys on all generators' operations, with the
// clock error allowed for, and the order of its own operations exactly.
func (p *part) checkSample(ctx context.Context) error {
	p.printer.printLine("Exchanging and checking the sampled operations.")
	ctx, cancel := withTimeout(ctx, exchangeTimeout)
	defer cancel()
	options := checker.Options{Dataset: p.Dataset, StaleFamilies: p.StaleFamilies, PriorVersions: p.priorVersions}
	gathered := history.NewSampled(p.Nodes, history.Sampling{Start: p.Start})
	err := p.exchange.MeasureClocks(ctx)
	if err == nil {
		err = p.exchange.GatherOperations(ctx, gathered)
	}
	if err == nil {
		p.result.Checked = checker.CheckKeys(gathered, options)
	}
	own := checker.CheckOrder(p.history, options)
	for promise := range own.Verdicts {
		own.Verdicts[promise].CheckedCount = 0 // The checker of each key counts them.
	}
	p.result.Checked.Merge(own)
	p.result.ClockUncertainty, p.result.StartSkew = p.exchange.GetClockError()
	return err
}

func getOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
