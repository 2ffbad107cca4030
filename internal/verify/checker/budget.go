package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const budgetWindowMillis = 1000

// checkBudget judges promise 1 for one shard, across origin restarts, and returns the peak window.
func checkBudget(audits []Audit) (verdict Verdict, peak int64) {
	addViolation := func(at time.Time, format string, arguments ...any) {
		verdict.addViolation(func() Violation { return Violation{Description: fmt.Sprintf(format, arguments...), At: at} })
	}
	if len(audits) == 0 {
		addViolation(time.Time{}, "there is no audit, so the budget cannot be verified")
		return verdict, 0
	}

	changes := listBudgetChanges(audits)
	budget := changes[0][1]
	rejectedTotals := make(map[int64]int64)
	for _, audit := range audits {
		rejectedTotals[audit.StartedUnixMillis] = max(rejectedTotals[audit.StartedUnixMillis], audit.RejectedTotal)
	}
	for _, started := range slices.Sorted(maps.Keys(rejectedTotals)) {
		if rejectedTotals[started] > 0 {
			addViolation(time.Time{}, "the origin started at Unix ms %d has rejected_total %d, expected 0", started, rejectedTotals[started])
		}
	}

	samples := mergeAudits(audits)
	// The second that ends with a change is judged too, whether or not it ends with a read.
	for _, change := range changes[1:] {
		samples = append(samples, auditSample{unixMillis: change[0]})
	}
	slices.SortStableFunc(samples, func(a, b auditSample) int { return cmp.Compare(a.unixMillis, b.unixMillis) })
	var windowCount int64
	first := 0
	for _, sample := range samples {
		verdict.CheckedCount += sample.count
		windowCount += sample.count
		for ; samples[first].unixMillis <= sample.unixMillis-budgetWindowMillis; first++ {
			windowCount -= samples[first].count
		}
		for ; len(changes) > 0 && changes[0][0] <= sample.unixMillis; changes = changes[1:] {
			budget = changes[0][1]
		}
		peak = max(peak, windowCount)
		if windowCount > budget {
			addViolation(time.UnixMilli(sample.unixMillis), "%d origin reads from Unix ms %d to %d exceed the budget of %d",
				windowCount, samples[first].unixMillis, sample.unixMillis, budget)
		}
	}
	return verdict, peak
}

// listBudgetChanges returns the budgets in force over time, at least one. If an
// audit has no history, the least budget of all audits applies throughout.
func listBudgetChanges(audits []Audit) (changes [][2]int64) {
	hasHistory := slices.ContainsFunc(audits, func(audit Audit) bool { return len(audit.BudgetChanges) > 0 })
	for _, audit := range audits {
		if isStandby := hasHistory && audit.ReadsTotal == 0; len(audit.BudgetChanges) == 0 && !isStandby {
			least := slices.MinFunc(audits, func(a, b Audit) int { return cmp.Compare(a.Budget, b.Budget) })
			return [][2]int64{{0, least.Budget}}
		}
		changes = append(changes, audit.BudgetChanges...)
	}
	slices.SortStableFunc(changes, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	return changes
}
