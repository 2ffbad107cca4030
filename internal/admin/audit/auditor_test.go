package audit

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

func TestOriginOfAnEarlierReleaseIsNamedAsSuch(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	view := &fleetView{client: &status.Client{HTTP: server.Client()}, fleet: &status.Fleet{
		Shards:    []status.Shard{{ActiveOrigin: "origin"}},
		Processes: []status.Process{{Member: status.Member{Name: "origin", Role: pki.RoleOrigin, HTTPAddr: server.Listener.Addr().String()}}},
	}}
	if err := view.callOrigin(t.Context(), 0, http.MethodGet, status.SampleFamiliesPath, nil, new([]string)); !strings.Contains(fmt.Sprint(err), "upgrade it") {
		t.Errorf("callOrigin = %v, expected the advice to upgrade", err)
	}
}
