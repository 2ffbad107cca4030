package checker

import (
	"fmt"
	"time"
)

// CheckBudget sets the verdict on the budget, from the Audits, ShardCount and FleetBudget of options.
func (r *Report) CheckBudget(options Options) {
	verdict := Verdict{Promise: Budget}
	auditsByShard := groupAuditsByShard(options.Audits, max(int(options.ShardCount), 1))
	for shard, audits := range auditsByShard {
		shardVerdict, _ := checkBudget(audits)
		for index := range shardVerdict.Examples {
			if example := &shardVerdict.Examples[index]; len(auditsByShard) > 1 {
				example.Description = fmt.Sprintf("shard %d: %s", shard, example.Description)
			}
		}
		verdict.merge(shardVerdict)
	}
	if len(auditsByShard) > 1 {
		verdict.merge(checkBudgetSum(options.Audits, int64(options.FleetBudget)))
	}
	r.Verdicts[Budget] = verdict
	_, r.PeakOriginReads = checkBudget(options.Audits)
}

// checkBudgetSum compares the sum of the shards' budgets with fleetBudget after each change of one.
func checkBudgetSum(audits []Audit, fleetBudget int64) (verdict Verdict) {
	for _, shardAudits := range groupAuditsByShard(audits, 0) {
		for _, change := range listBudgetChanges(shardAudits) {
			at := time.UnixMilli(change[0])
			if total := FindBudget(audits, at); total > fleetBudget {
				description := fmt.Sprintf("the shards' budgets sum to %d at Unix ms %d, expected at most the fleet's %d", total, change[0], fleetBudget)
				verdict.addViolation(func() Violation { return Violation{Description: description, At: at} })
			}
		}
	}
	return verdict
}

// groupAuditsByShard returns the audits by shard, for at least minShardCount shards.
func groupAuditsByShard(audits []Audit, minShardCount int) [][]Audit {
	groups := make([][]Audit, minShardCount)
	for _, audit := range audits {
		for len(groups) <= audit.Shard {
			groups = append(groups, nil)
		}
		groups[audit.Shard] = append(groups[audit.Shard], audit)
	}
	return groups
}
