package checker

import "time"

// FindBudget returns the budget of the second that ends at end, or 0 without an audit.
func FindBudget(audits []Audit, end time.Time) (budget int64) {
	for index, change := range listBudgetChanges(audits) {
		if index == 0 || change[0] <= end.UnixMilli() {
			budget = change[1]
		}
	}
	return budget
}
