package scenario

import (
	"context"
	"fmt"

	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/scoring"
	"example.com/lodestar/internal/verify/sqltables"
)

// createTables makes PostgreSQL the origin of the run's fleet.
func (r *run) createTables(ctx context.Context, serverURL string) (err error) {
	if r.tables, err = sqltables.Create(ctx, serverURL, r.directory, r.scenario.Fleet.GetDataset(), r.scenario.Fleet.GetShardCount()); err != nil {
		return fmt.Errorf("--postgres: %w", err)
	}
	r.scenario.Fleet.Postgres = r.tables.Config
	r.printer.printLine("The origin is PostgreSQL, in schema %s.", r.tables.Config.Slot)
	return nil
}

// reportCommits states how many of the applied writes bypassed Lodestar.
func (r *run) reportCommits() scoring.TargetResult {
	var commitCount, writeCount int
	for _, chunk := range r.history.GetChunks() {
		for index := range chunk {
			if o := &chunk[index]; o.Outcome == history.OutcomeCommitted {
				commitCount, writeCount = commitCount+1, writeCount+1
			} else if o.Kind.IsWrite() && o.Outcome == history.OutcomeOK {
				writeCount++
			}
		}
	}
	return scoring.TargetResult{
		Target: "most writes were plain SQL", Measured: fmt.Sprintf("%d of %d", commitCount, writeCount), IsMet: 2*commitCount > writeCount,
	}
}
