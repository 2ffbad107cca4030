package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

// startLoad sends every cache node hits, strict reads and writes until the test
// ends. While the result is true, it also sends more misses than the budget.
func (f *monitoredFleet) startLoad() *atomic.Bool {
	var isMissing atomic.Bool
	var missCount atomic.Int64
	var clients sync.WaitGroup
	ctx := f.t.Context()
	client := f.operator.NewHTTPClient(&http.Transport{MaxIdleConnsPerHost: 64})
	f.t.Cleanup(clients.Wait)
	for _, node := range f.GetProcesses(pki.RoleCache) {
		startRequest := func(method, key string) {
			clients.Go(func() { fetchText(ctx, client, method, "https://"+node.HTTPAddr+"/v1/keys/"+key) })
		}
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				startRequest(http.MethodGet, "price:%7B1%7D")
				startRequest(http.MethodGet, "price:%7B2%7D?strict=true")
				startRequest(http.MethodPut, "stock:%7B3%7D")
				for index := 0; index < 3 && isMissing.Load(); index++ {
					startRequest(http.MethodGet, fmt.Sprintf("price:%%7B%d%%7D", 1000+missCount.Add(1)))
				}
			}
		})
	}
	return &isMissing
}

func applyToAll(processes []*localcluster.Process, action func(*localcluster.Process) error) func() error {
	return func() (err error) {
		for _, process := range processes {
			err = errors.Join(err, action(process))
		}
		return err
	}
}

func TestPrometheusMonitorsAFleet(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("prometheus is not on PATH")
	}
	acquireFleetSlot(t)
	f := startMonitoredFleet(t)
	p := startPrometheus(t, f.directory, f.pageURL)
	isMissing := f.startLoad()
	p.waitForResult("count(up == 1) == 10")
	checkDashboardQueries(t, p)
	checkRuleSelectors(t, p)

	kill := func(process *localcluster.Process) error { return process.Kill(t.Context()) }
	expectAlertsWhileDown := func(processes []*localcluster.Process, alerts ...string) {
		t.Helper()
		p.expectAlerts(applyToAll(processes, kill), applyToAll(processes, (*localcluster.Process).Start), alerts...)
	}
	setMissing := func(value bool) func() error { return func() error { isMissing.Store(value); return nil } }
	p.expectAlerts(setMissing(true), setMissing(false), "LodestarBudgetNearlyExhausted")
	expectAlertsWhileDown(f.GetProcesses(pki.RoleCache)[1:2], `LodestarRegionDown region="r1"`, `LodestarProcessDown instance="cache-r1-0"`)
	p.expectAlerts(
		func() error {
			return f.BlockRoutes([]netem.Route{{From: "r2", To: "r0"}, {From: "r2", To: "r1"}, {From: "r0", To: "r2"}, {From: "r1", To: "r2"}})
		},
		func() error { return f.BlockRoutes(nil) },
		`LodestarProofExpired region="r2"`, `LodestarReadsNotFresh region="r2"`, `LodestarRegionDown region="r2"`)
	expectAlertsWhileDown(f.GetProcesses(pki.RoleAdmission), "LodestarPermitsMissing")
	origin := f.GetProcesses(pki.RoleOrigin)[0]
	p.expectAlerts(origin.Pause, origin.Resume, "LodestarOriginDown", `LodestarWritesFailing region="r0"`)
	expectAlertsWhileDown(f.GetProcesses(pki.RoleLog), "LodestarLogHasNoLeader", `LodestarProofExpired region="r0"`)
	p.expectAlerts(func() error {
		return os.Truncate(filepath.Join(f.operator.Fleet.GetSecrets().GetRolePath(pki.RoleOrigin), auth.FileName), 0)
	}, nil, `LodestarCredentialReloadFailing instance="origin"`)
	p.expectAlerts(f.page.command.Process.Kill, nil, `LodestarProcessDown role="status-page"`)
	p.waitForResult("count(up == 1) == 9")

	var data struct {
		Groups []struct {
			Rules []struct{ Name, Health, LastError string }
		}
	}
	p.callAPI("rules", &data)
	for _, rule := range data.Groups[0].Rules {
		if rule.Health != "ok" {
			t.Errorf("rule %s has health %s: %s", rule.Name, rule.Health, rule.LastError)
		}
	}
	if count := p.countResults(`max_over_time(ALERTS{alertname="LodestarBudgetViolated"}[1h])`); count > 0 {
		t.Error("LodestarBudgetViolated fired, expected the budget to hold")
	}
}

func checkDashboardQueries(t *testing.T, p prometheusServer) {
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr string }
		}
	}
	if err := json.Unmarshal([]byte(readTextFile(t, "../../deploy/grafana/dashboard.json")), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatalf("dashboard has %d panels and the error %v", len(dashboard.Panels), err)
	}
	variables := strings.NewReplacer("$region", "r0|r1", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			p.waitForResult(variables.Replace(target.Expr))
		}
	}
}

// checkRuleSelectors finds a rule that can never fire because it misspells a metric or a label.
func checkRuleSelectors(t *testing.T, p prometheusServer) {
	selectors := regexp.MustCompile(`\b((region:)?lodestar_[\w:]+|process_\w+|up\b)(\{.*?\})?`).FindAllString(readTextFile(t, "../../deploy/prometheus/rules.yml"), -1)
	if len(selectors) == 0 {
		t.Fatal("rules.yml has no selector")
	}
	for _, selector := range selectors {
		// TestPostgresQuickStart, TestAuditFindsOnlyInjectedValues and TestGatewayJoinsASecuredFleetAndFollowsRotations check the others.
		if !strings.HasPrefix(selector, "lodestar_postgres_") && !strings.HasPrefix(selector, "lodestar_gateway_") && !strings.HasPrefix(selector, "lodestar_audit_") &&
			selector != `up{job="lodestar-audit"}` {
			p.waitForResult(selector)
		}
	}
}
