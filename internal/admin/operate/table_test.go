package operate

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// mockFleet answers as one log replica and 400 cache nodes. Region r1 hangs, and r2 warms.
type mockFleet struct{ nodes []status.Member }

func (m *mockFleet) RoundTrip(request *http.Request) (*http.Response, error) {
	process := status.NewProcess(pki.RoleCache, nil, false)
	process.Region, process.Name, _ = strings.Cut(request.URL.Host, ".")
	process.Cache = &status.Cache{ProofAgeSeconds: new(0.1), FollowedPartitions: 30, WarmFraction: 1, EntryCount: 10}
	switch {
	case process.Name == "log-0":
		process.Role, process.Cache, process.Log = pki.RoleLog, nil, &status.Log{IsLeader: true}
		process.Placement = &status.Placement{Epoch: 1, Nodes: m.nodes}
	case process.Region == "r1":
		<-request.Context().Done()
		return nil, request.Context().Err()
	case process.Region == "r2":
		process.State, process.Cache.WarmFraction, process.Cache.WarmRemainingSeconds = status.StateWarming, 0.425, new(95.0)
	}
	recorder := httptest.NewRecorder()
	status.WriteJSON(recorder, process)
	return recorder.Result(), nil
}

func TestStatusOfLargeFleetTakesOneTimeoutAndOneScreen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := new(mockFleet)
		for index := range 400 {
			region, name := fmt.Sprint("r", index%3), fmt.Sprint("node-", index)
			mock.nodes = append(mock.nodes, status.Member{Name: name, Role: pki.RoleCache, Region: region, HTTPAddr: region + "." + name})
		}
		startedAt := time.Now()
		fleet := status.Collect(t.Context(), &status.Client{HTTP: &http.Client{Transport: mock}, Seeds: []status.Member{
			{HTTPAddr: "r1.node-1"}, {Name: "log-1", Role: pki.RoleLog, Region: "r1", HTTPAddr: "r1.log-1"}, {HTTPAddr: "r0.log-0"},
		}})
		if elapsed := time.Since(startedAt); elapsed != status.DefaultTimeout || len(fleet.Processes) != 402 {
			t.Fatalf("Collect found %d processes in %v, expected 402 in one timeout", len(fleet.Processes), elapsed)
		}
		var summary, listing strings.Builder
		WriteStatus(&summary, fleet, false)
		WriteStatus(&listing, fleet, true)
		expected := regexp.MustCompile(`(?s)r0 +134 ready +100ms +0 +100% +1,340 .*r1 +133 unreachable +- .*r2 +133 warming .* 42%, about 1m35s left` +
			`.*log-1 +r1 +unreachable +no reply within 1s.*\nnode-1 +r1 .*\nnode-4 +r1 .*256 more nodes`)
		if !expected.MatchString(summary.String()) || strings.Count(summary.String(), "\n") > 24 || strings.Count(listing.String(), "\nnode-") != 400 {
			t.Fatalf("unexpected summary, or a listing without 400 nodes:\n%s", &summary)
		}
	})
}
