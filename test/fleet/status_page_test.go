package fleet

import (
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

// monitoredFleet is a secured fleet with a status page, which uses a monitor token.
type monitoredFleet struct {
	*localcluster.Fleet
	t        *testing.T
	operator *config.Operator
	// directory holds the files lodestar-token and lodestar-ca.pem.
	directory, fleetDirectory string
	page                      *child
	pageURL                   string
}

func startMonitoredFleet(t *testing.T) *monitoredFleet {
	settings := localcluster.NewConfig()
	settings.NodesPerRegion, settings.Items, settings.Preload, settings.Partitions, settings.OriginBudget = 1, 1_000_000, 0.001, 8, 48
	settings.BasePort, settings.SecureClients, settings.NetworkFaults = 0, true, true
	f := &monitoredFleet{t: t, directory: t.TempDir(), fleetDirectory: t.TempDir()}
	var err error
	if f.Fleet, err = localcluster.Start(t.Context(), localcluster.Options{Config: settings, Directory: f.fleetDirectory, Executable: executable}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	if f.operator, err = f.LoadOperator(); err != nil {
		t.Fatal(err)
	}
	writeTextFile(t, filepath.Join(f.directory, "lodestar-ca.pem"), readTextFile(t, f.operator.Fleet.GetSecrets().GetTrustPath()))
	f.issueMonitorToken()
	f.page = startLodestar(t, "status-page", "--dir", f.fleetDirectory, "--token-file", filepath.Join(f.directory, "lodestar-token"), "--listen", "127.0.0.1:0")
	f.pageURL = waitForStatusPageURL(f.page)
	return f
}

func waitForStatusPageURL(process *child) string {
	process.waitForOutput("Status page: ")
	return regexp.MustCompile(`Status page: (\S+)`).FindStringSubmatch(process.stdout.String())[1]
}

func (f *monitoredFleet) issueMonitorToken() string {
	token := runLodestar(f.t, "credentials", "--dir", f.fleetDirectory, "add", "monitoring", "--access", "monitor")
	writeTextFile(f.t, filepath.Join(f.directory, "lodestar-token"), token+"\n")
	return token
}

func TestStatusPageNeedsCredentialsAndFollowsTheirRotation(t *testing.T) {
	acquireFleetSlot(t)
	f := startMonitoredFleet(t)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: f.operator.TLS}}
	getURL := func(password, path string) string {
		return strings.Replace(f.pageURL, "//", "//monitoring:"+password+"@", 1) + path
	}
	for _, path := range []string{"", "v1/targets", "metrics", "page.js"} {
		for _, url := range []string{f.pageURL + path, getURL("wrong", path)} {
			if status, body := fetchText(t.Context(), client, http.MethodGet, url); status != http.StatusUnauthorized {
				t.Errorf("%s returned %d %s, expected 401", url, status, body)
			}
		}
	}
	oldToken, token := strings.TrimSpace(readTextFile(t, filepath.Join(f.directory, "lodestar-token"))), f.issueMonitorToken()
	keyURL := "https://monitoring:" + oldToken + "@" + f.GetProcesses(pki.RoleCache)[0].HTTPAddr + "/v1/keys/k"
	waitUntil(t, "a node accepts the token, and forbids it a key", func() bool {
		status, _ := fetchText(t.Context(), client, http.MethodGet, keyURL)
		return status == http.StatusForbidden
	})
	startLodestar(t, "credentials", "--dir", f.fleetDirectory, "remove", "monitoring", "--keep-newest").expectExit("")
	waitUntil(t, "the page and the origin reject the old token", func() bool {
		pageStatus, _ := fetchText(t.Context(), client, http.MethodGet, getURL(oldToken, ""))
		originStatus, _ := fetchText(t.Context(), client, http.MethodGet, "https://monitoring:"+oldToken+"@"+f.GetProcesses(pki.RoleOrigin)[0].HTTPAddr+"/v1/status")
		return pageStatus == http.StatusUnauthorized && originStatus == http.StatusUnauthorized
	})
	if err := f.GetProcesses(pki.RoleCache)[1].Kill(t.Context()); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the page shows the dead node alone as unreachable", func() bool {
		_, body := fetchText(t.Context(), client, http.MethodGet, getURL(token, ""))
		return strings.Contains(body, "9 processes: 8 ready, 1 unreachable") && strings.Contains(body, "cache-r1-0: unreachable")
	})
	f.page.stopWithSignal(syscall.SIGTERM, "")
	output := f.page.stdout.String() + f.page.stderr.String()
	for _, process := range f.GetProcesses() {
		output += readTextFile(t, process.LogFile)
	}
	if strings.Contains(output, token) || strings.Contains(output, oldToken) || strings.Contains(output, f.operator.Token) {
		t.Errorf("the logs contain a token:\n%s", output)
	}
}

func TestUpServesItsStatusPage(t *testing.T) {
	acquireFleetSlot(t)
	directory := t.TempDir()
	up, _ := startUp(t, directory, "--regions", "1", "--nodes-per-region", "1", "--items", "1000", "--partitions", "8")
	waitUntil(t, "the page shows a ready fleet", func() bool {
		_, body := fetchText(t.Context(), http.DefaultClient, http.MethodGet, waitForStatusPageURL(up))
		return strings.Contains(body, "All 7 processes are ready")
	})
	configPath := filepath.Join(directory, config.FileName)
	writeTextFile(t, configPath, regexp.MustCompile(`127\.0\.0\.1(["'],?\s+http_port)`).ReplaceAllString(readTextFile(t, configPath), "127.0.0.2$1"))
	waitUntil(t, "the page follows the servers to their new addresses", func() bool {
		_, body := fetchText(t.Context(), http.DefaultClient, http.MethodGet, waitForStatusPageURL(up)+"v1/targets")
		return strings.Contains(body, "127.0.0.2:")
	})
	startLodestar(t, "status-page", "--dir", directory, "--listen", "0.0.0.0:0").expectExit("expected a loopback address")
	up.stopWithSignal(syscall.SIGINT, "")
}

func TestVerifyWritesAReportFile(t *testing.T) {
	acquireFleetSlot(t)
	directory := t.TempDir()
	scenarioPath, reportPath := filepath.Join(directory, "pause.toml"), filepath.Join(directory, "report.html")
	startLodestar(t, "verify", "--scenario", "baseline", "--report", directory).expectExit("is a directory")
	startLodestar(t, "verify", "--scenario", "baseline", "--report", filepath.Join(directory, "absent", "report.html")).expectExit("no such file")

	writeTextFile(t, scenarioPath, `steps = [{ small_after = "1s", do = "pause", on = "r1" }, { do = "resume", on = "r1" }, { small_after = "3s" }]`)
	startLodestar(t, "verify", "--scenario", scenarioPath, "--size", "small", "--items", "1000", "--report", reportPath).expectExit("")
	content := readTextFile(t, reportPath)
	for _, expected := range []string{`class="event"><title>pause r1 (2 nodes)`, `class="series" d="M`, "0 promises violated"} {
		if !strings.Contains(content, expected) {
			t.Errorf("the report lacks %s:\n%s", expected, content)
		}
	}
}

func TestRunWithoutAResultLeavesNoEarlierReport(t *testing.T) {
	reportPath := filepath.Join(t.TempDir(), "report.html")
	inputPath := filepath.Join(t.TempDir(), "malformed.toml")
	writeTextFile(t, inputPath, "malformed")
	for _, arguments := range [][]string{{"verify", "--scenario", inputPath}, {"verify-merge", inputPath}} {
		writeTextFile(t, reportPath, "passed")
		startLodestar(t, append(arguments, "--report", reportPath)...).expectExit("malformed.toml")
		if content := readTextFile(t, reportPath); content != "" {
			t.Errorf("%s left the report %q, expected an empty file", arguments[0], content)
		}
	}
}
