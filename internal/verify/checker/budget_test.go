package checker

import (
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"
)

func newAudit(started int64, samples ...[2]int64) Audit {
	return Audit{StartedUnixMillis: started, Budget: 100, ReadsPerMillisecond: samples}
}

func TestBudget(t *testing.T) {
	type sample = [2]int64
	newChangedAudit := func(samples ...sample) []Audit {
		return []Audit{{StartedUnixMillis: 1, Budget: 10, ReadsPerMillisecond: samples, BudgetChanges: []sample{{1, 50}, {2000, 100}, {5000, 10}}}}
	}
	tests := []struct {
		name          string
		audits        []Audit
		expectedHolds bool
		expectedPeak  int64
	}{
		{"no audit", nil, false, 0},
		{"idle origin", []Audit{newAudit(1)}, true, 0},
		{"exactly the budget", []Audit{newAudit(1, sample{500, 60}, sample{1499, 40})}, true, 100},
		{"one read over, across a second's boundary", []Audit{newAudit(1, sample{500, 60}, sample{1499, 41})}, false, 101},
		{"1,001 milliseconds", []Audit{newAudit(1, sample{500, 100}, sample{1500, 100})}, true, 100},
		{"rejected read", []Audit{{StartedUnixMillis: 1, Budget: 100, RejectedTotal: 1}, newAudit(2)}, false, 0},
		{"overlapping audits of one process", []Audit{newAudit(1, sample{500, 60}, sample{600, 40}), newAudit(1, sample{500, 30})}, true, 100},
		{"each budget in force is used", newChangedAudit(sample{1999, 50}, sample{2000, 50}, sample{3999, 100}, sample{5000, 10}), true, 100},
		{"a raise is used too early", newChangedAudit(sample{1999, 51}), false, 51},
		{"a lowering is declared too early", newChangedAudit(sample{4500, 100}), false, 100},
		{"a lowering is ignored", newChangedAudit(sample{7000, 11}), false, 11},
		{"two replicas that started together", []Audit{newAudit(1, sample{500, 60}), {Replica: 1, StartedUnixMillis: 1, Budget: 100, ReadsPerMillisecond: []sample{{500, 41}}}}, false, 101},
		{"a raise beside a standby", append(newChangedAudit(sample{2000, 100}), Audit{Replica: 1, Budget: 50}), true, 100},
		{"window spans a restart", []Audit{newAudit(700, sample{900, 41}), newAudit(1, sample{500, 60})}, false, 101},
	}
	for _, test := range tests {
		if verdict, peak := checkBudget(test.audits); verdict.Holds() != test.expectedHolds || peak != test.expectedPeak {
			t.Errorf("%s: verdict %v with peak %d, expected holds = %v with peak %d", test.name, verdict, peak, test.expectedHolds, test.expectedPeak)
		}
	}
}

func TestFetchAudit(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.String() != "/v1/audit?since_ms=0" {
			http.NotFound(writer, request)
			return
		}
		_, _ = io.WriteString(writer, `{"started_unix_ms":1,"budget":2,"reads_total":7,"rejected_total":4,"reads_per_ms":[[10,1],[11,2],[12,4]],"now_unix_ms":13}`)
	}))
	defer server.Close()
	audit, err := FetchAudit(t.Context(), server.Listener.Addr().String(), time.Time{})
	if expected := (Audit{0, 0, 1, 2, 7, 4, [][2]int64{{10, 1}, {11, 2}, {12, 4}}, 13, nil}); err != nil || !reflect.DeepEqual(audit, expected) {
		t.Fatalf("FetchAudit = %+v, %v, expected %+v", audit, err, expected)
	}
	if _, err := FetchAudit(t.Context(), server.Listener.Addr().String(), time.UnixMilli(5)); err == nil {
		t.Error("FetchAudit accepted status 404")
	}
}
