// Package checker judges a fleet's promises from the outside: from a history of
// what clients sent and received, and from the origin's audits.
//
// The history must hold every write that the fleet received since it was created,
// or since Options.PriorVersions. It may omit a key altogether.
package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

// StalenessBound is how long after a version is known a fresh read may return an older one.
const StalenessBound = 2 * time.Second

// maxExampleCount bounds the violations that a Verdict describes.
const maxExampleCount = 3

// Promise is one guarantee of the fleet.
type Promise int

// The four promises, and those of the two read options.
const (
	Budget Promise = iota
	BoundedStaleness
	MonotonicPerNode
	Durability
	Strict
	MinVersion
	promiseCount
)

func (p Promise) String() string {
	return [...]string{"budget", "bounded staleness", "monotonic per node", "durability", "STRICT", "MINVERSION"}[p]
}

// Options describes the fleet under test.
type Options struct {
	// Dataset is the base data set.
	Dataset dataset.Dataset
	// StaleFamilies are the families that allow marked-stale replies.
	StaleFamilies []string
	// ShardCount is the fleet's, or 0 for one shard. With several, their budgets may sum to FleetBudget at most.
	ShardCount  keyspace.ShardCount
	FleetBudget int
	// PriorVersions is empty or indexed by shard. Each is at or past the version of every write before
	// the history, and below that of every write in it. The contents of the earlier
	// versions are unknown, so only their agreement is checked.
	PriorVersions []keyspace.Version
	// Audits holds any number of audits of each origin process, in any order, on
	// one time base (see AuditCollector). With none of a shard, the budget promise fails.
	Audits []Audit
}

func (o *Options) getPriorVersion(key history.Key) keyspace.Version {
	if len(o.PriorVersions) == 0 {
		return 0
	}
	return o.PriorVersions[key.LocateShard(keyspace.ShardCount(len(o.PriorVersions)))]
}

// Violation is one breach of a promise.
type Violation struct {
	Description string
	// Operations are the few that explain it, one line each. The last is at fault.
	Operations []string
	// At is when the violation was observed, or zero if that is unknown.
	At time.Time
	// Faults describes the faults that precede it, one line each. The caller of Check sets it.
	Faults []string
}

// Verdict is the result for one promise.
type Verdict struct {
	Promise Promise
	// CheckedCount counts the replies that the promise constrains or, for Budget,
	// the origin reads.
	CheckedCount   int64
	ViolationCount int64
	// Examples describes the first few violations found.
	Examples []Violation
}

// Holds reports whether no violation was found.
func (v Verdict) Holds() bool { return v.ViolationCount == 0 }

// String returns one line, followed by the examples if there are any.
func (v Verdict) String() string {
	if v.Holds() && v.CheckedCount == 0 {
		return fmt.Sprintf("%-18v  not exercised", v.Promise)
	}
	if v.Holds() {
		return fmt.Sprintf("%-18v  holds (%d checked)", v.Promise, v.CheckedCount)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%-18v  VIOLATED (%d violations, %d checked)", v.Promise, v.ViolationCount, v.CheckedCount)
	for _, example := range v.Examples {
		text.WriteString("\n  " + example.Description)
		for _, operation := range example.Operations {
			text.WriteString("\n    " + operation)
		}
		if len(example.Faults) > 0 {
			text.WriteString("\n    after these steps:\n      " + strings.Join(example.Faults, "\n      "))
		}
	}
	return text.String()
}

// addViolation counts a violation, and calls describe only if an example is needed.
func (v *Verdict) addViolation(describe func() Violation) {
	v.ViolationCount++
	if len(v.Examples) < maxExampleCount {
		v.Examples = append(v.Examples, describe())
	}
}

func (v *Verdict) merge(other Verdict) {
	v.CheckedCount += other.CheckedCount
	v.ViolationCount += other.ViolationCount
	v.Examples = append(v.Examples, other.Examples[:min(len(other.Examples), maxExampleCount-len(v.Examples))]...)
}

// Report is the result of Check.
type Report struct {
	// Verdicts is indexed by Promise.
	Verdicts [promiseCount]Verdict
	// PeakOriginReads is the highest number of origin reads in 1,000 consecutive milliseconds.
	PeakOriginReads int64
	// MaxStaleness is the longest time by which a fresh read was sent after a
	// newer version was known.
	MaxStaleness time.Duration
}

// Holds reports whether every promise holds.
func (r Report) Holds() bool {
	return !slices.ContainsFunc(r.Verdicts[:], func(v Verdict) bool { return !v.Holds() })
}

func (r Report) String() string {
	var text strings.Builder
	for _, verdict := range r.Verdicts {
		text.WriteString(verdict.String() + "\n")
	}
	return text.String()
}

// Check judges every promise. No operation may be in flight, because a read can
// return a write that the history does not yet hold.
func Check(h *history.History, options Options) Report {
	report := CheckKeys(h, options)
	report.CheckBudget(options)
	return report
}

// CheckKeys is Check without the budget.
func CheckKeys(h *history.History, options Options) Report { return checkKeys(h, options, true) }

// CheckOrder is CheckKeys for a history that lacks some operations of its keys,
// writes included. It judges the order of versions, but not their contents.
func CheckOrder(h *history.History, options Options) Report { return checkKeys(h, options, false) }

// Merge adds the verdicts of other to r.
func (r *Report) Merge(other Report) {
	for promise := range promiseCount {
		r.Verdicts[promise].Promise = promise
		r.Verdicts[promise].merge(other.Verdicts[promise])
	}
	r.MaxStaleness, r.PeakOriginReads = max(r.MaxStaleness, other.MaxStaleness), max(r.PeakOriginReads, other.PeakOriginReads)
}
