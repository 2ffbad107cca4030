package checker

import "time"

// FindBudget returns the sum of the shards' budgets for the second that ends at end, or 0 without an audit.
func FindBudget(audits []Audit, end time.Time) (total int64) {
	for _, shardAudits := range groupAuditsByShard(audits, 0) {
		var budget int64
		for index, change := range listBudgetChanges(shardAudits) {
			if index == 0 || change[0] <= end.UnixMilli() {
				budget = change[1]
			}
		}
		total += budget
	}
	return total
}
