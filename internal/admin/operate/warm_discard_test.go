package operate

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

func TestWarmScansEachDiscardedFamilyAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		decodeFamily := func(request *http.Request) string {
			var body status.WarmRequest
			if request.Method != http.MethodGet {
				if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
					t.Error(err)
				}
			}
			return body.Family
		}
		node := newNodeStatus("node")
		member := node.Member
		member.HTTPAddr = startMockProcess(t, func() status.Process { return node }, func(writer http.ResponseWriter, request *http.Request) {
			status.WriteJSON(writer, map[string]status.NodeScan{
				"":       {State: status.NodeScanComplete, DiscardedFamilies: []string{"stock", "banner"}},
				"banner": {State: status.NodeScanReceiving},
				"stock":  {State: status.NodeScanComplete},
			}[decodeFamily(request)])
		})
		operator := startMockLeader(t, func() *status.Placement { return &status.Placement{Epoch: 1, Nodes: []status.Member{member}} }, http.NotFound)
		var mutex sync.Mutex
		var families []string
		address := startMockProcess(t, func() status.Process { return status.NewProcess(pki.RoleOrigin, nil, false) }, func(writer http.ResponseWriter, request *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			family := decodeFamily(request)
			families = slices.Compact(append(families, family))
			status.WriteJSON(writer, status.OriginScan{ScanID: 1, RowCount: 10, RestartCount: map[string]int{"banner": maxRescanRestartCount}[family]})
		})
		operator.Client.Seeds = append(operator.Client.Seeds, status.Member{Name: "origin", Role: pki.RoleOrigin, HTTPAddr: address})

		result, err := operator.WarmFleet(t.Context(), WarmOptions{})
		if err != nil {
			t.Fatal(err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if expected := []string{"", "banner", "stock"}; !slices.Equal(families, expected) {
			t.Errorf("scanned families = %q, expected %q", families, expected)
		}
		if text := result.String(); !strings.Contains(text, "20 rows") || !strings.Contains(text, `"banner" is not warm`) || strings.Contains(text, "stock") {
			t.Errorf("result = %q, expected 20 rows, and only banner as not warm", text)
		}
	})
}
