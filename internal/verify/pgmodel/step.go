package pgmodel

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
)

// blockedCommitWait is how long a step waits for a statement while the synchronous standby is down.
const blockedCommitWait = 300 * time.Millisecond

// standalonePattern matches the statements that cannot run in a transaction.
var standalonePattern = regexp.MustCompile(`^(VACUUM|REINDEX|CLUSTER|(COMMIT|ROLLBACK) PREPARED)|CONCURRENTLY`)

// stepRun is a step in progress.
type stepRun struct {
	*schedule
	*expander
	step   *step
	target *table
	// shard has the processes that the step concerns.
	shard *shard
}

// isTopLevel reports whether no other step's fault is in effect, until the nested steps run.
func (r *stepRun) isTopLevel() bool { return r.depth == 1 }

func (s *schedule) runSteps(p plan) error {
	s.depth++
	defer func() { s.depth-- }()
	for _, current := range p {
		s.logger.Info("step", "plan", plan{current})
		s.options.Statistics.addActionCounts(current.action.name, actionCounts{steps: 1})
		target := s.tables[current.getTableIndex()]
		random := rand.New(rand.NewPCG(s.options.Seed, current.seed))
		r := &stepRun{schedule: s, step: &current, target: target, expander: newExpander(target.tableSchema, random, &s.tokenSource, firstQuietRow, rowCount)}
		r.shard = s.fleet.shards[int(current.seed/tableCount)%len(s.fleet.shards)]
		r.constants["{slot}"] = r.shard.slot
		if err := current.action.run(r); err != nil {
			return fmt.Errorf("%s: %w", current.action.name, err)
		}
	}
	return context.Cause(s.ctx)
}

// runNested runs the nested steps, and gives clients time to see the state before and after them.
func (r *stepRun) runNested() error {
	r.sleepRandomly()
	if len(r.step.nested) == 0 {
		return nil
	}
	defer r.sleepRandomly()
	return r.runSteps(r.step.nested)
}

func (r *stepRun) sleepRandomly() {
	_ = clock.Sleep(r.ctx, pickOne(r.random, 0, 20*time.Millisecond, 300*time.Millisecond, settleTime)) // runSteps reports a cancellation.
}

// runSQL expands each template, and commits it as the application. The server may reject it in the state that other steps have left.
func (r *stepRun) runSQL(templates ...string) {
	for _, template := range templates {
		statements, run := r.expandTemplate(template), r.target.runTransaction
		if standalonePattern.MatchString(statements) {
			run = r.target.runStatement
		}
		r.awaitCommit(statements, func() error { return run(r.ctx, statements) })
	}
}

// awaitCommit runs commit, and leaves it in the background if commits are blocked.
func (r *stepRun) awaitCommit(statements string, commit func() error) {
	done := make(chan struct{})
	r.pendingCommits.Go(func() {
		defer close(done)
		r.recordOutcome(statements, commit())
	})
	var timeout <-chan time.Time
	if r.cluster.areCommitsBlocked() {
		timeout = time.After(blockedCommitWait)
	}
	select {
	case <-done:
	case <-timeout:
	}
}

// runAdminSQL runs templates that change no value on the primary.
func (r *stepRun) runAdminSQL(templates ...string) {
	for _, template := range templates {
		statements := r.expandTemplate(template)
		_, err := runQuery(r.ctx, r.cluster.primary.Load(), statements)
		r.recordOutcome(statements, err)
	}
}

func (r *stepRun) recordOutcome(operation string, err error) {
	r.logger.Info("ran", "operation", fmt.Sprintf("%.1500s", operation), "error", err)
	if getErrorCode(err) == codeSyntaxError {
		r.fail(fmt.Errorf("invalid template in %s: %w", r.step.action.name, err))
	}
	counts := actionCounts{succeeded: 1}
	if err != nil {
		counts = actionCounts{rejected: 1}
	}
	r.options.Statistics.addActionCounts(r.step.action.name, counts)
}

// revealRowsDuring calls run while clients read rows for the first time.
func (r *stepRun) revealRowsDuring(run func()) {
	const revealedRowCount = 12
	firstRow := int(r.target.revealedCount.Load())
	var readers sync.WaitGroup
	for ordinal := firstRow; ordinal < min(firstRow+revealedRowCount, rowCount); ordinal++ {
		readers.Go(func() {
			_ = clock.Sleep(r.ctx, time.Duration(ordinal-firstRow)*2*time.Millisecond)
			// The reads of one key must not overlap.
			keys := slices.DeleteFunc(r.target.listKeys(ordinal, ordinal+1), func(key string) bool { return isListKey(key) && ordinal%2 == 1 })
			_ = r.client.readKeys(r.ctx, r.client.drawServer(), keys, false) // A refusal is allowed.
		})
	}
	run()
	readers.Wait()
	r.target.revealedCount.Store(int32(min(firstRow+revealedRowCount, rowCount)))
}

// pauseApplication waits for the commits in progress, and holds back further ones until resume is called.
func (s *schedule) pauseApplication() (resume func()) {
	for _, t := range s.tables {
		t.mutex.Lock()
	}
	return func() {
		for _, t := range s.tables {
			t.mutex.Unlock()
		}
	}
}

// sleepPastBound lets clients read the present state once no earlier one is allowed.
func (s *schedule) sleepPastBound() {
	_ = clock.Sleep(s.ctx, settleTime) // runSteps reports a cancellation.
}
