// Package pgmodel tests a lodestar executable against real PostgreSQL servers, with SQL as the oracle.
// A seed selects a schema, a topology and a plan of steps, which run under reads and writes. It checks that:
//
//   - a fresh reply is a value that SQL showed on the primary within the last 2 s, or during a STRICT read;
//   - a key's versions never decrease at a node or gateway, and each has one value;
//   - an acknowledged write is kept wherever the database keeps its own commits, and a refused one is not applied;
//   - reads and writes resume after each step, and a step on one table leaves the others cached and readable;
//   - an outage or a clean switchover discards no entry, and a scan leaves the fleet warm.
//
// A seed fixes the choices, but not the timing of the processes.
package pgmodel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

const (
	tableCount            = 2
	partitionedTableIndex = 1
	// settleTime is the staleness bound, and time for the clients to read every key.
	settleTime = stalenessBound + 400*time.Millisecond
	// recoveryTimeout only separates slow from stuck, on a busy machine too.
	recoveryTimeout = 90 * time.Second
	retryInterval   = 200 * time.Millisecond
	readInterval    = 50 * time.Millisecond
	writeInterval   = 120 * time.Millisecond
)

// These select independent random sequences of one seed. Those below stepSeedCount belong to steps.
const (
	setupStream = stepSeedCount + iota
	planStream
	firstLoadStream
	layoutStream = firstLoadStream + 2*tableCount
)

// Options describe one schedule.
type Options struct {
	// Executable is the absolute path of lodestar.
	Executable string
	// Template is from NewTemplate.
	Template *postgrestest.Server
	// Directory receives the fleet's data, the logs of all processes, and the trace in steps.log.
	Directory string
	Seed      uint64
	// Plan, unless empty, replaces the seed's steps. An error names the failed step in this form.
	Plan string
	// StandbyCount, unless 0, gives each origin that many further replicas, and selects plans with their failovers.
	StandbyCount int
	// Without names actions that are replaced by their nested steps, so that a known fault hides no other.
	Without []string
	// IgnoresStalls makes a refused read of an undisturbed table a violation even if the machine has stalled.
	IgnoresStalls bool
	// PipelinesWrites adds pipelines to the background writes, which the origin commits in batches.
	PipelinesWrites bool
	Statistics      *Statistics
}

// schedule is one run.
type schedule struct {
	options Options
	// ctx ends with the first violation that a background goroutine passes to fail.
	ctx         context.Context
	fail        context.CancelCauseFunc
	logger      *slog.Logger
	cluster     *cluster
	fleet       *fleet
	client      *client
	tables      []*table
	oracle      oracle
	tokenSource tokenSource
	stalls      stallMonitor

	goroutines, pendingCommits sync.WaitGroup
	// hasLostSlot is true if the current top-level step has promoted a standby that may be unable to continue the stream.
	hasLostSlot bool
	// confirmations holds the statements that have run on the primary.
	confirmations []string
	// repairs revert the current top-level step's changes of the schema.
	repairs []func()
	// isOnlyStep is true if the current top-level step has no nested one.
	isOnlyStep       bool
	unmappedFamilies []string
	// depth is the number of steps in progress.
	depth int
	// cancellerCount is the number of steps in progress that cancel waits for the standby.
	cancellerCount int
}

// RunSchedule returns the first violation, or a failure of the servers.
func RunSchedule(ctx context.Context, options Options) (err error) {
	steps := drawSeedPlan(options.Seed)
	if options.StandbyCount > 0 {
		steps = drawReplicaPlan(options.Seed)
	}
	if options.Plan != "" {
		if steps, err = parsePlan(options.Plan); err != nil {
			return err
		}
	}
	steps = steps.removeActions(options.Without)
	trace, err := os.Create(filepath.Join(options.Directory, "steps.log"))
	if err != nil {
		return err
	}
	defer trace.Close()
	s := &schedule{options: options, logger: slog.New(slog.NewTextHandler(trace, nil))}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	defer func() { err = errors.Join(err, s.close(context.WithoutCancel(ctx))) }()
	if !options.IgnoresStalls {
		s.goroutines.Go(func() { s.fail(s.stalls.runProbes(s.ctx, options.Directory)) })
	}
	if err := s.start(); err != nil {
		return fmt.Errorf("start: %w", cmp.Or(context.Cause(s.ctx), err))
	}
	for index := range steps {
		if err := s.runAndCheck(steps[index : index+1]); err != nil {
			return fmt.Errorf("%w\nin the last step of %q", cmp.Or(context.Cause(s.ctx), err), steps[:index+1])
		}
	}
	return nil
}

func (s *schedule) start() error {
	random := rand.New(rand.NewPCG(s.options.Seed, setupStream))
	s.cluster = &cluster{topology: drawTopology(random, s.options.Template.Version)}
	s.cluster.isFenced = s.options.Seed%3 == 0
	s.logger.Info("starting", "version", s.options.Template.Version, "topology", fmt.Sprintf("%+v", s.cluster.topology))
	if err := s.cluster.start(s.ctx, s.options.Template); err != nil {
		return err
	}
	if err := s.createFleet(random); err != nil {
		return err
	}
	if err := s.recordPrimary(); err != nil {
		return err
	}
	for index := range tableCount {
		if err := s.createTable(random, index); err != nil {
			return err
		}
	}
	if err := errors.Join(s.writeConfig(), s.runSetup(), s.fleet.runCommand(s.ctx, "init")); err != nil {
		return err
	}
	for index, t := range s.tables {
		stream := uint64(firstLoadStream + 2*index)
		s.goroutines.Go(func() { s.readContinuously(t, rand.New(rand.NewPCG(s.options.Seed, stream))) })
		s.goroutines.Go(func() { s.writeContinuously(t, rand.New(rand.NewPCG(s.options.Seed, stream+1))) })
	}
	if err := s.fleet.startProcesses(s.fleet.processes...); err != nil {
		return err
	}
	return s.checkRecovery()
}

func (s *schedule) createFleet(random *rand.Rand) (err error) {
	l := drawLayout(rand.New(rand.NewPCG(s.options.Seed, layoutStream)))
	l.standbyCount = s.options.StandbyCount
	s.options.Statistics.addCheckCount(fmt.Sprintf("fleets of %+v", l), 1)
	s.logger.Info("creating the fleet", "layout", fmt.Sprintf("%+v", l))
	if s.fleet, err = newFleet(s.options.Executable, s.options.Directory, l); err != nil {
		return err
	}
	s.fleet.settings["partitions"] = 4
	s.fleet.originSettings["inline_limit"] = pickOne(random, "4KiB", "4KiB", "0")
	s.fleet.postgresSettings["url"] = s.cluster.getURL()
	s.fleet.postgresSettings["standby_url"] = formatURL(s.cluster.standbyEndpoint.getAddress())
	if s.cluster.isFenced {
		s.fleet.postgresSettings["failover"] = "fenced"
	}
	s.client = newClient(s.fleet, &s.oracle, &s.tokenSource)
	s.client.onStrictRead = func(r read) { s.fleet.locateKey(r.key).history.recordStrictRead(r.sentAt) }
	return nil
}

func (s *schedule) createTable(random *rand.Rand, index int) error {
	schema := drawTableSchema(random, index)
	s.options.Statistics.addCheckCount(fmt.Sprintf("tables with %d key columns", len(schema.keyColumns)), 1)
	t := newTable(schema, s.cluster, &s.oracle, s.fail)
	s.tables = append(s.tables, t)
	e := newExpander(schema, random, &s.tokenSource, 0, rowCount)
	ddl := e.expandTemplate(schema.buildDDL())
	s.logger.Info("creating a table", "ddl", ddl)
	return t.runTransaction(s.ctx, ddl+e.expandTemplate("; {populate}"))
}

func (s *schedule) writeConfig() error {
	var mappings []map[string]any
	for _, t := range s.tables {
		for _, f := range t.families {
			if !slices.Contains(s.unmappedFamilies, f.name) {
				mappings = append(mappings, t.buildMapping(f))
			}
		}
	}
	return s.fleet.writeConfig(mappings)
}

func (s *schedule) runSetup() error {
	return s.fleet.runCommand(s.ctx, "postgres-setup", "--apply", "--admin-url", s.cluster.primary.Load().GetURL())
}

// readContinuously alternates between the rows that change, and a window that moves over the others.
func (s *schedule) readContinuously(t *table, random *rand.Rand) {
	const windowRowCount = 20
	for firstRow := firstQuietRow; clock.Sleep(s.ctx, readInterval) == nil; firstRow += windowRowCount {
		if firstRow >= int(t.revealedCount.Load()) {
			firstRow = firstQuietRow
		}
		s.readAndCountRefusal(t, 0, firstQuietRow, random.IntN(3) == 0)
		s.readAndCountRefusal(t, firstRow, firstRow+windowRowCount, random.IntN(6) == 0)
	}
}

// readAndCountRefusal allows a refusal, unless the table is undisturbed.
func (s *schedule) readAndCountRefusal(t *table, firstRow, endRow int, isStrict bool) {
	wasUndisturbed := t.isUndisturbed.Load()
	err := s.client.readRows(s.ctx, s.client.drawServer(), t, firstRow, endRow, isStrict)
	if !wasUndisturbed || !t.isUndisturbed.Load() || s.ctx.Err() != nil {
		return
	}
	s.options.Statistics.addCheckCount("pages of undisturbed tables", 1)
	hasStall := s.stalls.hasRecentStall(time.Now())
	if hasStall {
		s.options.Statistics.addCheckCount("pages of undisturbed tables after a stall of the machine", 1)
	}
	if err == nil {
		return
	}
	s.options.Statistics.addCheckCount("pages of undisturbed tables that had a refusal", 1)
	err = fmt.Errorf("not isolated: refused during a step on another table: %w", err)
	namesOtherTable := slices.ContainsFunc(s.tables, func(other *table) bool { return other != t && strings.Contains(err.Error(), "public."+other.name) })
	if !hasStall || namesOtherTable {
		s.fail(err)
	}
}

// writeContinuously writes in SQL and through Lodestar. Either may fail during a step.
func (s *schedule) writeContinuously(t *table, random *rand.Rand) {
	for clock.Sleep(s.ctx, time.Duration(random.Int64N(int64(2*writeInterval)))) == nil {
		if random.IntN(3) == 0 {
			_ = s.client.writeRow(s.ctx, t, random)
			_ = s.client.writeRowConditionally(s.ctx, t)
			if s.options.PipelinesWrites {
				s.writePipeline(t, random)
			}
		} else {
			_ = t.runTransaction(s.ctx, newExpander(t.tableSchema, random, &s.tokenSource, 0, sqlRowCount).expandTemplate("{change}"))
		}
	}
}

func (s *schedule) close(ctx context.Context) (err error) {
	s.fail(nil)
	if s.fleet != nil {
		err = errors.Join(s.fleet.close(ctx), s.client.close())
	}
	s.goroutines.Wait()
	s.pendingCommits.Wait()
	for _, t := range s.tables {
		t.disconnectLocked(ctx)
	}
	return errors.Join(err, s.cluster.close(s.options.Directory))
}

// retryUntilTimeout returns the last error of attempt, unless a call succeeds.
func retryUntilTimeout(ctx context.Context, timeout time.Duration, attempt func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		if err := attempt(); err == nil || time.Now().After(deadline) || clock.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}
