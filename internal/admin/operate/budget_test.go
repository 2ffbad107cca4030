package operate

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

func TestBudgetRequestFollowsTheClockAndTheOriginsRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const futureRevision uint64 = 1 << 50
		for name, test := range map[string]struct {
			known    *uint64
			expected uint64
		}{
			"earlier release": {nil, 0},
			"no change yet":   {new(uint64(0)), uint64(time.Now().UnixMilli())}, //nolint:gosec // the time is after 1970
			"later revision":  {new(futureRevision), futureRevision + 1},
		} {
			requests := make(chan status.BudgetRequest, 1)
			address := startMockProcess(t, func() status.Process {
				process := newOriginStatus(nil, status.Origin{Budget: 7, TargetBudget: 7, BudgetRevision: test.known})
				process.Name = "origin"
				return process
			}, func(writer http.ResponseWriter, httpRequest *http.Request) {
				var request status.BudgetRequest
				if err := json.NewDecoder(httpRequest.Body).Decode(&request); err != nil {
					t.Error(err)
				}
				requests <- request
				status.WriteJSON(writer, request)
			})
			seeds := []status.Member{{Name: "origin", Role: pki.RoleOrigin, HTTPAddr: address}}
			operator := &Operator{Progress: progress.NewReporter(io.Discard), Client: &status.Client{HTTP: mockClient, Seeds: seeds}}
			if _, err := operator.SetBudget(t.Context(), 7); err != nil {
				t.Fatal(err)
			}
			if request := <-requests; request.Revision != test.expected {
				t.Errorf("%s: the revision is %d, expected %d", name, request.Revision, test.expected)
			}
		}
	})
}
