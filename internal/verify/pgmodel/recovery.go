package pgmodel

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// runAndCheck runs a top-level step, repairs what an operator would, and checks everything that clients have seen.
func (s *schedule) runAndCheck(p plan) error {
	s.repairs, s.isOnlyStep, s.hasLostSlot = nil, len(p[0].nested) == 0, false
	earlierReads := s.oracle.listLastReads(s.expectImpacts(p))
	if err := s.runSteps(p); err != nil {
		return err
	}
	if err := s.repairFaults(); err != nil {
		return fmt.Errorf("repair: %w", err)
	}
	if err := s.checkRecovery(); err != nil {
		return err
	}
	if !s.hasLostSlot {
		if err := s.oracle.checkVersionsKept(earlierReads); err != nil {
			return err
		}
		s.options.Statistics.addCheckCount("versions kept through "+p[0].action.name, len(earlierReads))
	}
	return s.cluster.removeServers(s.options.Directory, s.cluster.primary.Load(), s.cluster.standby)
}

// expectImpacts marks the tables that p must leave readable, and returns the keys that it must leave cached.
func (s *schedule) expectImpacts(p plan) (keptKeys []string) {
	for index, t := range s.tables {
		highest := p.getImpact(index)
		t.isUndisturbed.Store(highest == impactNone)
		for familyIndex, f := range t.families {
			// A new column changes a mapping of all columns.
			hasNewColumn := slices.Contains(f.columns, "*") && p.hasAction("add-empty-column", index)
			if highest <= impactRefusal && !hasNewColumn {
				keptKeys = append(keptKeys, t.keys[familyIndex][firstQuietRow:firstColdRow]...)
			}
		}
	}
	return keptKeys
}

func (s *schedule) repairFaults() error {
	s.logger.Info("repairing")
	if err := s.cluster.restoreStandby(s.ctx); err != nil {
		return err
	}
	if err := s.cluster.waitForReplay(s.ctx); err != nil {
		return err
	}
	s.pendingCommits.Wait()
	// Blocked commits run in any order, so one repair can depend on any other.
	for range s.repairs {
		for _, repair := range slices.Backward(s.repairs) {
			repair()
		}
	}
	if err := s.runSetup(); err != nil {
		return err
	}
	return s.fleet.startProcesses(s.fleet.processes...)
}

// checkRecovery waits until every key is read strictly and both kinds of write succeed, and checks the reads so far.
func (s *schedule) checkRecovery() error {
	random := rand.New(rand.NewPCG(s.options.Seed, setupStream))
	var violation error
	recoveryErr := retryUntilTimeout(s.ctx, recoveryTimeout, func() (err error) {
		for _, t := range s.tables {
			err = cmp.Or(err, s.probeTable(t, random))
		}
		if err != nil {
			s.confirmHistory()
		}
		violation = cmp.Or(s.fleet.checkExits(), s.checkReads())
		if violation != nil {
			return nil
		}
		return err
	})
	if recoveryErr != nil {
		recoveryErr = fmt.Errorf("no recovery within %v: %w\n%s", recoveryTimeout, recoveryErr, s.readStatus())
	}
	return cmp.Or(context.Cause(s.ctx), violation, recoveryErr)
}

func (s *schedule) probeTable(t *table, random *rand.Rand) error {
	if err := s.client.readTable(s.ctx, t); err != nil {
		return err
	}
	update := newExpander(t.tableSchema, random, &s.tokenSource, 0, sqlRowCount).expandTemplate("{upsert}; {update}")
	if err := t.runTransaction(s.ctx, update); err != nil {
		return fmt.Errorf("write %s in SQL: %w", t.name, err)
	}
	if err := s.client.writeRow(s.ctx, t, random); err != nil {
		return fmt.Errorf("write %s through Lodestar: %w", t.name, err)
	}
	return nil
}

func (s *schedule) checkReads() error {
	sampledAt := time.Now()
	for _, t := range s.tables {
		if err := retryUntilTimeout(s.ctx, recoveryTimeout, func() error { return t.sampleCommitted(s.ctx) }); err != nil {
			return fmt.Errorf("sample %s: %w", t.name, err)
		}
	}
	readCount, err := s.oracle.checkReads(sampledAt)
	s.options.Statistics.addClientCounts(readCount, int(s.client.acknowledgedCount.Swap(0)))
	return err
}

// checkUndisturbedTablesReadable runs while another table's fault lasts.
func (s *schedule) checkUndisturbedTablesReadable() error {
	for _, t := range s.tables {
		if !t.isUndisturbed.Load() {
			continue
		}
		s.options.Statistics.addCheckCount("tables read during a fault of another", 1)
		if err := retryUntilTimeout(s.ctx, recoveryTimeout, func() error { return s.client.readTable(s.ctx, t) }); err != nil {
			return fmt.Errorf("not isolated: refused for %v during a step on another table: %w", recoveryTimeout, err)
		}
	}
	return nil
}
