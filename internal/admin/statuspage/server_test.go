package statuspage

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

func fetchPath(s *server, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	s.newHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func newServer(fleet *status.Fleet) *server {
	s := &server{authenticator: auth.NewAuthenticator(auth.AccessRead)}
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

func TestHeadlineSaysWhatClientsGetAndWhy(t *testing.T) {
	const allSucceed = "Reads: 100% fresh. Writes: 100% acknowledged. "
	// The processes are the origin, 2 admission servers, 2 log replicas, and the nodes r0-0 and r1-0.
	tests := []struct {
		change         func(m *mockFleet)
		expectedHealth status.Health
		expected       string
	}{
		{func(*mockFleet) {}, status.HealthGood, allSucceed + "All 7 processes are ready."},
		{func(m *mockFleet) { m.startEmptyNode(&m.processes[6]) }, status.HealthImpaired, allSucceed + "7 processes: 6 ready, 1 warming."},
		{
			func(m *mockFleet) { m.processes[0].Origin = &status.Origin{Budget: 100, RejectedTotal: 1200} },
			status.HealthFailing, allSucceed + "Budget violated: the origin has rejected 1,200 reads. None of the 7 processes reports a fault of its own.",
		},
		{
			func(m *mockFleet) {
				m.startEmptyNode(&m.processes[6])
				m.processes[0].Origin = &status.Origin{Budget: 100, RejectedTotal: 1200}
			},
			status.HealthFailing, allSucceed + "Budget violated: the origin has rejected 1,200 reads. 7 processes: 6 ready, 1 warming.",
		},
		{
			func(m *mockFleet) { m.processes[6].Cache.Writes.Refused = 200 },
			status.HealthFailing, "Reads: 100% fresh. Writes: 66.66% acknowledged, 33.33% refused. Requests fail in r1. None of the 7 processes reports a fault of its own.",
		},
		{
			func(m *mockFleet) {
				m.processes[0].Origin = &status.Origin{Budget: 100, ReadsLastSecond: 98}
				m.changeProcesses(pki.RoleCache, "", func(node *status.Process) {
					node.Cache.Reads.Stale, node.Cache.Reads.Refused = 5000, 30_000
					node.Cache.RefusalsByCode = map[string]uint64{"busy": 1, "over_budget": 29_999}
				})
			},
			status.HealthFailing, "Reads: 30.00% fresh, 10.00% stale, 60.00% refused. Writes: 100% acknowledged. " +
				"Misses use 98% of the origin's budget. The most frequent refusal is over_budget. None of the 7 processes reports a fault of its own.",
		},
		{
			func(m *mockFleet) {
				m.processes[0].State, m.processes[0].Reason = status.StateNotReady, "the database is down"
				m.changeProcesses(pki.RoleCache, "", stopProcess)
			},
			status.HealthFailing, "Reads: no traffic. Writes: no traffic. origin is not ready: the database is down. " +
				"r0-0 is unreachable: connection refused. No cache node is ready. 7 processes: 4 ready, 1 not ready, 2 unreachable.",
		},
		{
			func(m *mockFleet) {
				m.processes[0].State, m.processes[0].Reason = status.StateNotReady, "a column is missing"
				m.processes[6].State, m.processes[6].Reason = status.StateNotReady, "a consequence"
				m.processes[6].Cache.RefusalsByCode = map[string]uint64{"other": 1}
			},
			status.HealthImpaired, allSucceed + "origin is not ready: a column is missing. 7 processes: 5 ready, 2 not ready.",
		},
		{
			func(m *mockFleet) { m.processes[6].Cache.Writes.Invalid = 1000 },
			status.HealthImpaired, allSucceed + "Most writes get ERR replies, which name the cause. All 7 processes are ready.",
		},
		{
			func(m *mockFleet) {
				gateway := status.NewProcess(pki.RoleGateway, nil, false)
				gateway.StartedUnixMS, gateway.Gateway = 1, &status.Gateway{Reads: status.Reads{Local: 3, Refused: 1}}
				gateway.Region = "r1"
				m.processes = append(m.processes, gateway)
			},
			status.HealthFailing, "Reads at gateways: 75.00% fresh, 25.00% refused. Writes at gateways: no traffic. " +
				"Reads at cache nodes: 100% fresh. Writes at cache nodes: 100% acknowledged. Requests fail in r1. None of the 8 processes reports a fault of its own.",
		},
	}
	for _, test := range tests {
		fleet := newMockFleet(2, "r0", "r1")
		s := newServer(fleet.advanceSecond())
		test.change(fleet)
		headline := buildView(s.recordSeconds(fleet, 1), "").Headline
		if text := strings.Join(append(headline.Outcomes, headline.Causes...), " "); text != test.expected || headline.Health != test.expectedHealth {
			t.Errorf("headline is %q with health %d, expected %q with %d", text, headline.Health, test.expected, test.expectedHealth)
		}
	}
}

func TestRegionShowsWhatItsGatewaysAnswer(t *testing.T) {
	fleet := newMockFleet(2, "r0", "r1")
	s := newServer(fleet.advanceSecond())
	fleet.changeProcesses(pki.RoleCache, "", stopProcess)
	gateway := status.NewProcess(pki.RoleGateway, nil, false)
	gateway.Region, gateway.StartedUnixMS = "r1", 1
	gateway.Gateway = &status.Gateway{Reads: status.Reads{Peer: 3, Refused: 1}, Writes: status.Writes{Acknowledged: 7}}
	fleet.processes = append(fleet.processes, gateway)
	v := buildView(s.recordSeconds(fleet, 1), "")
	if text := fmt.Sprint(v.Figures, v.Regions[1].Figures); !strings.Contains(text, "Writes/s 7") || !strings.Contains(text, "Gateway fresh 75.00%") {
		t.Errorf("figures are %s, expected the gateway's 7 writes and its fresh share", text)
	}
}

func TestHeadlineForgetsPastRefusals(t *testing.T) {
	fleet := newMockFleet(2, "r0", "r1")
	s := newServer(fleet.advanceSecond())
	fleet.processes[6].Cache.Reads.Refused = 1000
	during := buildView(s.recordSeconds(fleet, recentPollCount), "").Headline
	if after := buildView(s.recordSeconds(fleet, 1), "").Headline; during.Health != status.HealthFailing || after.Health != status.HealthGood {
		t.Fatalf("headlines are %v and then %v, expected a failing and then a good one", during, after)
	}
}

func TestWarmCountsTheWholeKeySpace(t *testing.T) {
	fleet := newMockFleet(8, "r0", "r1")
	fleet.changeProcesses(pki.RoleCache, "r0", func(node *status.Process) { node.Cache.EntryCount = mockEntryCount / 50 })
	fleet.changeProcesses(pki.RoleCache, "r1", func(node *status.Process) {
		if node.Name != "r1-0" {
			stopProcess(node)
		}
	})
	expectFigures := func(expected string) {
		t.Helper()
		var texts []string
		for _, region := range buildView(&recording{fleet: collectFleet(t.Context(), fleet.newClient(), nil)}, "").Regions {
			last := region.Figures[len(region.Figures)-1]
			texts = append(texts, last.Name, last.Value)
		}
		if text := strings.Join(texts, " "); text != expected {
			t.Errorf("the regions show %q, expected %q", text, expected)
		}
	}
	expectFigures("Warm 2% Warm 25%")
	fleet.changeProcesses(pki.RoleOrigin, "", func(origin *status.Process) { origin.Origin.KeyCount = 0 })
	expectFigures("Loaded 100% Loaded 25%")
	fleet.changeProcesses(pki.RoleOrigin, "", stopProcess)
	expectFigures("Warm " + noValue + " Warm " + noValue)
}

func TestLostNodeStaysVisible(t *testing.T) {
	fleet := newMockFleet(2, "r0", "r1")
	fleet.lostNodes = []status.Member{{Name: "r1-7", Role: pki.RoleCache, Region: "r1", HTTPAddr: "lost.invalid:7401"}}
	s := newServer(collectFleet(t.Context(), fleet.newClient(), nil))
	if v := buildView(s.latest.Load(), ""); v.Headline.Health != status.HealthImpaired || len(v.Problems) != 1 || v.Problems[0].Names[0] != "r1-7" {
		t.Errorf("headline is %v and problems are %v, expected an impaired fleet that has lost r1-7", v.Headline, v.Problems)
	}
	if targets := fetchPath(s, "/v1/targets").Body.String(); !strings.Contains(targets, "lost.invalid:7401") {
		t.Errorf("targets are %s, expected the lost node among them", targets)
	}
}

func TestShareNeverRoundsUpToTheTarget(t *testing.T) {
	if text := status.FormatShare(999_899, 1_000_000) + " " + status.FormatShare(9_999_999, 10_000_000); text != "99.98% 99.99%" {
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
