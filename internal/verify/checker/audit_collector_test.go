package checker

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

const hourMillis = 3_600_000

func TestCollectorJudgesBudgetAcrossClockSteps(t *testing.T) {
	for _, test := range []struct {
		name string
		// The second process's reads are separationMillis after the first's in real time.
		separationMillis, clockStepMillis int64
		expectedPeak                      int64
	}{
		{"no step", 999, 0, 120},
		{"a forward step hides no violation", 999, hourMillis, 120},
		{"a backward step hides no violation", 999, -hourMillis, 120},
		{"a backward step makes no violation", 1000, -1000, 60},
	} {
		collector := NewAuditCollector()
		// addProcess adds 60 reads at realMillis, from a slow, a quick and another slow fetch.
		addProcess := func(realMillis, clockStepMillis int64) {
			auditMillis := 10*hourMillis + realMillis + clockStepMillis
			for index, delays := range [][2]int64{{90, 0}, {1, 1}, {0, 90}} {
				elapsedMillis := int64(100 * index)
				audit := newAudit(auditMillis-realMillis%7, [2]int64{auditMillis, int64(20 * (index + 1))})
				audit.NowUnixMillis = auditMillis + elapsedMillis
				repliedAt := collector.base.Add(time.Duration(realMillis+elapsedMillis) * time.Millisecond)
				collector.AddAudit(audit, repliedAt.Add(-time.Duration(delays[0])*time.Millisecond), repliedAt.Add(time.Duration(delays[1])*time.Millisecond))
			}
		}
		addProcess(0, 0)
		addProcess(test.separationMillis, test.clockStepMillis)
		if _, peak := checkBudget(collector.GetAudits()); peak != test.expectedPeak {
			t.Errorf("%s: peak = %d, expected %d", test.name, peak, test.expectedPeak)
		}
		if readCount := collector.CountReads(collector.base, collector.base.Add(time.Second)); readCount != test.expectedPeak {
			t.Errorf("%s: CountReads = %d, expected %d", test.name, readCount, test.expectedPeak)
		}
		if readCount := collector.CountReads(collector.base.Add(time.Millisecond), collector.base.Add(time.Second)); readCount != test.expectedPeak-60 {
			t.Errorf("%s: CountReads from 1 ms = %d, expected %d", test.name, readCount, test.expectedPeak-60)
		}
	}
}

func TestCollectorMissesNoReadAfterABackwardStep(t *testing.T) {
	var current atomic.Pointer[Audit]
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sinceMillis, _ := strconv.ParseInt(request.URL.Query().Get("since_ms"), 10, 64)
		audit := *current.Load()
		audit.ReadsPerMillisecond = slices.DeleteFunc(slices.Clone(audit.ReadsPerMillisecond), func(count [2]int64) bool { return count[0] < sinceMillis })
		_ = json.NewEncoder(writer).Encode(audit)
	}))
	defer server.Close()
	collector := NewAuditCollector(AuditSource{HTTPAddr: server.Listener.Addr().String()})
	for _, audit := range []Audit{
		{StartedUnixMillis: 2 * hourMillis, NowUnixMillis: 2*hourMillis + 5, ReadsPerMillisecond: [][2]int64{{2 * hourMillis, 1}, {2*hourMillis + 5, 1}}},
		{StartedUnixMillis: 2 * hourMillis, NowUnixMillis: 2*hourMillis + 9, ReadsPerMillisecond: [][2]int64{{2 * hourMillis, 1}, {2*hourMillis + 5, 2}}},
		{StartedUnixMillis: hourMillis, NowUnixMillis: hourMillis + 3, ReadsPerMillisecond: [][2]int64{{hourMillis + 1, 4}}},
	} {
		current.Store(&audit)
		if err := collector.FetchAudit(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if verdict, _ := checkBudget(collector.GetAudits()); verdict.CheckedCount != 7 {
		t.Errorf("CheckedCount = %d, expected 7", verdict.CheckedCount)
	}
}
