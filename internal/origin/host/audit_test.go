package host

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

func TestLimiterMatchesSlidingWindow(t *testing.T) {
	const budget = 20
	random := rand.New(rand.NewPCG(1, 2))
	now := clock.Instant(12345)
	audit, startedAt := NewAudit(budget, now, time.UnixMilli(0)), now
	var allowedMilliseconds []int64
	for range 50_000 {
		now = now.Add(time.Duration(random.Int64N(int64([]time.Duration{time.Millisecond, 50 * time.Millisecond, 3 * time.Second}[random.IntN(101)/50]))))
		millisecond := now.Sub(startedAt).Milliseconds()
		expected := len(allowedMilliseconds) < budget || allowedMilliseconds[len(allowedMilliseconds)-budget] <= millisecond-1000
		if isAllowed := audit.RecordRead(now, true); isAllowed != expected {
			t.Fatalf("read at millisecond %d: allowed = %v, expected %v", millisecond, isAllowed, expected)
		}
		if expected {
			allowedMilliseconds = append(allowedMilliseconds, millisecond)
		}
	}
	report := audit.GetReport(0)
	if report.ReadsTotal != 50_000 || report.RejectedTotal != int64(50_000-len(allowedMilliseconds)) || report.RejectedTotal == 0 {
		t.Fatalf("%d reads and %d rejections, with %d allowed", report.ReadsTotal, report.RejectedTotal, len(allowedMilliseconds))
	}
	retained := time.Duration(report.ReadsPerMS[len(report.ReadsPerMS)-1][0]-report.ReadsPerMS[0][0]) * time.Millisecond
	if retained < 10*time.Minute || retained > 12*time.Minute {
		t.Fatalf("the audit covers %v of %v, expected 10 to 12 minutes", retained, now.Sub(startedAt))
	}
}

func TestAuditEndpoint(t *testing.T) {
	h := &Host{env: rpctest.NewWorld(1).Start(rpc.Address{Region: "r0", HostPort: "origin:1"}), Audit: NewAudit(2, 0, time.UnixMilli(5000))}
	for _, millisecond := range []int{1, 7, 7} {
		h.Audit.RecordRead(clock.Instant(time.Duration(millisecond)*time.Millisecond), true)
	}
	mux := http.NewServeMux()
	h.RegisterRoutes(mux)
	var nowUnixMS int64
	h.env.Do(func() { nowUnixMS = 5000 + h.env.Now().Sub(0).Milliseconds() })
	totals := fmt.Sprintf(`{"now_unix_ms":%d,`, nowUnixMS) + `"started_unix_ms":5000,"budget":2,"reads_total":3,"rejected_total":1,"reads_per_ms":`
	for query, expectedBody := range map[string]string{
		"":               totals + `[[5001,1],[5007,2]]}`,
		"?since_ms=5007": totals + `[[5007,2]]}`,
		"?since_ms=5008": totals + `[]}`,
		"?since_ms=x":    `since_ms is "x", expected Unix milliseconds`,
	} {
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/audit"+query, nil))
		if body := strings.TrimSpace(recorder.Body.String()); body != expectedBody {
			t.Errorf("GET /v1/audit%s = %s, expected %s", query, body, expectedBody)
		}
	}
}
