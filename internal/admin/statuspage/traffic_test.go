package statuspage

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const markupKey = `price:"><u>東京`

// newTrafficFleet returns two nodes that refuse some reads of price, and a gateway that absorbs most reads of one key.
func newTrafficFleet() *mockFleet {
	fleet := newMockFleet(2, "r0", "r1")
	fleet.changeProcesses(pki.RoleCache, "", func(node *status.Process) {
		node.HotKeys = []status.HotKey{{Key: []byte(markupKey), ReadsPerSecond: 900, MissesPerSecond: 1, RefusalsPerSecond: 2}, {Key: []byte("stock:\xff 1"), ReadsPerSecond: 10}}
	})
	fleet.changeProcesses(pki.RoleCache, "r1", func(node *status.Process) { node.HotKeys[0].ReadsPerSecond = 1100 })
	gateway := status.NewProcess(pki.RoleGateway, nil, false)
	gateway.Name, gateway.Region, gateway.Gateway = "gateway", "r0", new(status.Gateway)
	gateway.HotKeys = []status.HotKey{{Key: []byte("stock:\xff 1"), ReadsPerSecond: 5000}}
	fleet.processes = append(fleet.processes, gateway)
	return fleet
}

func TestFamiliesAndHotKeysAreSummedByRole(t *testing.T) {
	fleet := newTrafficFleet()
	r := newServer(fleet.advanceSecond()).recordSeconds(fleet, 5)
	v := buildView(r, "")
	expectedFamilies := []familyView{
		{Name: "price", Role: "nodes", Reads: "2,000", Local: "90.00%", Misses: "160", Stale: "0", Refusals: "40", IsAlarming: true},
		{Name: "stock", Role: "nodes", Reads: "200", Local: "100%", Misses: "0", Stale: "0", Refusals: "0"},
	}
	if !slices.Equal(v.Families, expectedFamilies) {
		t.Errorf("families = %+v, expected %+v", v.Families, expectedFamilies)
	}
	v.addHotKeys(r.fleet, true)
	expectedKeys := []hotKeyView{{`"stock:\xff 1"`, "5,000", "0", "0", "gateway"}, {`"price:\"><u>東京"`, "2,000", "2", "4", "r1-0"}}
	if !slices.Equal(v.HotKeys, expectedKeys) {
		t.Errorf("hot keys = %+v, expected %+v", v.HotKeys, expectedKeys)
	}
}

func TestKeysAreTextAndNeedReadAccess(t *testing.T) {
	fleet := newTrafficFleet()
	s := newServer(fleet.advanceSecond())
	s.recordSeconds(fleet, 1)
	s.authenticator = auth.NewAuthenticator(auth.AccessNone, auth.NewCredential("a", auth.AccessMonitor, "monitor"), auth.NewCredential("b", auth.AccessRead, "read"))
	fetchPage := func(token string) string {
		recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		s.newHandler().ServeHTTP(recorder, request)
		return recorder.Body.String()
	}
	if page := fetchPage("read"); !strings.Contains(page, "&lt;u&gt;東京") || strings.Contains(page, "<u>") {
		t.Error("the page of a reader lacks the escaped key, or has its markup")
	}
	if page := fetchPage("monitor"); strings.Contains(page, "東京") || !strings.Contains(page, "viewer with read access") || !strings.Contains(page, "! price") {
		t.Error("the page of a monitor has a key, or lacks the families or the reason")
	}
	fleet.changeProcesses(pki.RoleCache, "", func(node *status.Process) { node.HotKeys, node.HidesHotKeys = nil, true })
	if s.recordSeconds(fleet, 1); !strings.Contains(fetchPage("read"), "--token-file") {
		t.Error("the page does not say that its own token lacks read access")
	}
}
