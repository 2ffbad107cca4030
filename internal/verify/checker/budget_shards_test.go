package checker

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
)

func TestBudgetIsJudgedPerShardAndInSum(t *testing.T) {
	newAudit := func(shard int, readCount int64, changes ...[2]int64) Audit {
		return Audit{Shard: shard, Budget: 5, BudgetChanges: changes, ReadsPerMillisecond: [][2]int64{{10, readCount}}}
	}
	for name, test := range map[string]struct {
		audits       []Audit
		expected     string
		expectedPeak int64
	}{
		"both at their budgets": {[]Audit{newAudit(0, 5), newAudit(1, 5)}, "holds (10 checked)", 10},
		"one above its part":    {[]Audit{newAudit(0, 0), newAudit(1, 6)}, "shard 1: 6 origin reads", 6},
		"one without an audit":  {[]Audit{newAudit(0, 1)}, "shard 1: there is no audit", 1},
		"lowered, then raised":  {[]Audit{newAudit(0, 1, [2]int64{0, 5}, [2]int64{20, 4}), newAudit(1, 1, [2]int64{0, 5}, [2]int64{30, 6})}, "holds", 2},
		"raised, then lowered":  {[]Audit{newAudit(0, 1, [2]int64{0, 5}, [2]int64{30, 4}), newAudit(1, 1, [2]int64{0, 5}, [2]int64{20, 6})}, "sum to 11", 2},
	} {
		// The origins have one start time, so only the shard tells them apart.
		collector := NewAuditCollector()
		for _, audit := range test.audits {
			collector.AddAudit(audit, time.UnixMilli(0), time.UnixMilli(0))
		}
		var report Report
		report.CheckBudget(Options{Audits: collector.GetAudits(), ShardCount: 2, FleetBudget: 10})
		if verdict := report.Verdicts[Budget].String(); !strings.Contains(verdict, test.expected) || report.PeakOriginReads != test.expectedPeak {
			t.Errorf("%s: verdict = %q and peak = %d, expected %q and %d", name, verdict, report.PeakOriginReads, test.expected, test.expectedPeak)
		}
	}
}

func TestPriorVersionAppliesOnlyToItsShard(t *testing.T) {
	read := newGet(0, 1, 7, x)
	for shard := range 2 {
		options := testOptions
		options.PriorVersions = make([]keyspace.Version, 2)
		options.PriorVersions[shard] = 7
		if report := CheckKeys(newTestHistory(read), options); report.Holds() != (shard == read.Key.LocateShard(2)) {
			t.Errorf("with a prior version in shard %d, holds = %v", shard, report.Holds())
		}
	}
}
