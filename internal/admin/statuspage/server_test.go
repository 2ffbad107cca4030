package statuspage

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/security/pki"
)

func fetchPath(s *server, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	s.newHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func newServer(fleet *status.Fleet) *server {
	s := new(server)
	s.latest.Store(&recording{fleet: fleet})
	return s
}

func (s *server) recordSeconds(fleet *mockFleet, count int) *recording {
	for range count {
		s.latest.Store(s.latest.Load().extend(fleet.advanceSecond()))
	}
	return s.latest.Load()
}

func TestViewersAddNoRequestsToTheFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMockFleet(30, "r0", "r1", "r2")
		s := newServer(fleet.advanceSecond())
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second+pollInterval/2)
		defer cancel()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				fetchPath(s, "/")
			}
		}()
		s.pollFleet(ctx, fleet.newClient)
		time.Sleep(time.Second)
		for _, process := range fleet.processes {
			if count := fleet.requestCounts[process.Name]; count != 10 {
				t.Errorf("%s got %d requests in 10 s, expected 10", process.Name, count)
			}
		}
	})
}

func TestRegionRestartLeavesAGapAndTwoEvents(t *testing.T) {
	fleet := newMockFleet(4, "r0", "r1")
	s := newServer(fleet.advanceSecond())
	s.recordSeconds(fleet, 1)
	fleet.changeProcesses(pki.RoleCache, "r1", stopProcess)
	s.recordSeconds(fleet, 2)
	fleet.changeProcesses(pki.RoleCache, "r1", fleet.startEmptyNode)
	timeline := s.recordSeconds(fleet, 1).buildTimeline()

	var counts []plot.ReadCounts
	for _, sample := range timeline.Samples[1:] {
		counts = append(counts, sample.Regions["r1"])
	}
	if expected := []plot.ReadCounts{{Total: 30_000, Fresh: 30_000, Local: 30_000}, {}, {}, {Total: 30_000, Fresh: 30_000}}; !slices.Equal(counts, expected) {
		t.Errorf("r1 has the counts %v, expected %v", counts, expected)
	}
	if expected := []plot.Event{{Seconds: -2, Label: "r1: 2 processes unreachable"}, {Seconds: 0, Label: "r1: 2 processes up"}}; !slices.Equal(timeline.Events, expected) {
		t.Errorf("events are %v, expected %v", timeline.Events, expected)
	}
	if r := s.recordSeconds(fleet, 400); len(r.samples) != 301 || len(r.events) != 0 {
		t.Errorf("after 400 s, %d samples and %d events remain, expected 301 and 0", len(r.samples), len(r.events))
	}
}

func TestTargetsOutliveTheLogReplicas(t *testing.T) {
	fleet := newMockFleet(2, "r0", "r1")
	previous := collectFleet(t.Context(), fleet.newClient(), nil)
	fleet.changeProcesses(pki.RoleLog, "", stopProcess)
	fleet.changeProcesses(pki.RoleCache, "r1", stopProcess)

	if reply := fetchPath(newServer(collectFleet(t.Context(), fleet.newClient(), nil)), "/v1/targets"); reply.Code != http.StatusServiceUnavailable {
		t.Errorf("without any list of cache nodes, the status is %d, expected 503", reply.Code)
	}
	var groups []targetGroup
	if err := json.Unmarshal(fetchPath(newServer(collectFleet(t.Context(), fleet.newClient(), previous)), "/v1/targets").Body.Bytes(), &groups); err != nil {
		t.Fatal(err)
	}
	expected := map[string]string{"instance": "r1-0", "role": "cache", "region": "r1"}
	if len(groups) != len(fleet.processes)+1 || !maps.Equal(groups[len(groups)-1].Labels, expected) {
		t.Errorf("targets are %v, expected the server and every process, ending with %v", groups, expected)
	}
}

func TestHeadlineReportsTheWorstCondition(t *testing.T) {
	fleet := newMockFleet(2, "r0", "r1")
	expectHeadline := func(expected string, expectedState status.State) {
		t.Helper()
		if headline, style := describeFleet(fleet.advanceSecond()); headline != expected || style.State != expectedState {
			t.Errorf("headline is %q (%s), expected %q (%s)", headline, style.State, expected, expectedState)
		}
	}
	expectHeadline("All 7 processes are ready", status.StateReady)
	fleet.changeProcesses(pki.RoleCache, "r1", fleet.startEmptyNode)
	expectHeadline("7 processes: 6 ready, 1 warming", status.StateWarming)
	fleet.processes[0].Origin.RejectedTotal = 1200
	expectHeadline("Budget violated: the origin has rejected 1,200 reads", status.StateUnreachable)
}

func TestShareNeverRoundsUpToTheTarget(t *testing.T) {
	if text := formatShare(999_899, 1_000_000) + " " + formatShare(9_999_999, 10_000_000); text != "99.98% 99.99%" {
		t.Fatalf("shares are %s, expected 99.98%% 99.99%%", text)
	}
}

func BenchmarkPageOf400Nodes(b *testing.B) {
	fleet := newMockFleet(400, "r0", "r1", "r2")
	s := newServer(fleet.advanceSecond())
	s.recordSeconds(fleet, 300)
	for b.Loop() {
		b.ReportMetric(float64(fetchPath(s, "/").Body.Len()), "bytes/page")
	}
}
