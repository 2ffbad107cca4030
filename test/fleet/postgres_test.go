package fleet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/verify/scenario"
)

// executeSQL returns the first value of the last statement.
func executeSQL(t *testing.T, server *postgrestest.Server, statements string) string {
	t.Helper()
	conn, err := pgconn.Connect(t.Context(), server.GetURL())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	results, err := conn.Exec(t.Context(), statements).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	if rows := results[len(results)-1].Rows; len(rows) > 0 {
		return string(rows[0][0])
	}
	return ""
}

// postgresChaosCoreCount is the core count from which the chaos run gets its whole load. That load, of values
// of up to 32 KB that do not fit in memory, needs about 8 cores without any fault, and other fleets run beside it.
const postgresChaosCoreCount = 16

func loadPostgresScenario(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	if name != "chaos" {
		loaded, err := scenario.Load(name, scenario.SizeSmall)
		requireSuccess(t, err)
		return loaded
	}
	const seed, gatewaysPerRegion, shardCount = 1, 0, 1
	generated, err := scenario.GenerateChaos(seed, 10*time.Second, scenario.SizeSmall, gatewaysPerRegion, shardCount, 1)
	requireSuccess(t, err)
	generated.AdaptChaosToPostgres()
	generated.LoadScale = min(float64(runtime.GOMAXPROCS(0))/postgresChaosCoreCount, 1)
	return generated
}

func TestScenariosOnPostgres(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"region-wipe", "long-pause", "log-trim", "all-wipe-warm", "chaos"} {
		t.Run(name, func(t *testing.T) {
			acquireFleetSlot(t)
			server := postgrestest.StartForTest(t)
			loaded := loadPostgresScenario(t, name)
			var progress outputBuffer
			report, err := scenario.Run(t.Context(), loaded, scenario.RunOptions{Executable: executable, Progress: &progress, PostgresURL: server.GetURL()})
			if err != nil || !report.IsPassed {
				t.Fatalf("%v\n%s%v", err, &progress, report)
			}
			const query = "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication) + (SELECT count(*) FROM pg_stat_user_tables)"
			if count := executeSQL(t, server, query); count != "0" {
				t.Errorf("%s slots, publications and tables remain, expected none", count)
			}
		})
	}
}

// The reads exceed the budget throughout, while each process on their path fails in turn.
func TestBudgetHoldsAtPostgres(t *testing.T) {
	acquireFleetSlot(t)
	const budget = 200
	server := postgrestest.StartForTest(t, postgrestest.StatementLogSettings...)
	steps := ""
	for _, name := range []string{"admission-0", "origin"} {
		steps += fmt.Sprintf(`{ small_after = "2500ms", do = "pause", on = %[1]q }, { small_after = "2s", do = "resume", on = %[1]q },
			{ small_after = "2500ms", do = "kill", on = %[1]q }, { do = "start", on = %[1]q },`, name)
	}
	path := filepath.Join(t.TempDir(), "budget.toml")
	content := fmt.Sprintf(`steps = [%s { small_after = "3s" }]
		read_back_keys = 100
		recovery_checks = ["answered == 100%%", "acknowledged >= 99%%"]
		fleet = { preload = 0.0, origin_budget = %d }
		overall.checks = ["count(fresh_at_any_latency) > 0"]`, steps, budget)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	startLodestar(t, "verify", "--scenario", path, "--size", "small", "--postgres", server.GetURL()).expectExit("")
	total, peak, err := server.CountLoggedReads()
	if t.Logf("the server read %d keys, and at most %d in one second", total, peak); err != nil || peak > budget || total < 2*budget {
		t.Fatalf("error = %v; expected none, at least %d keys, and at most %d in one second", err, 2*budget, budget)
	}
}

// readTutorialHeredoc returns the here-document of docs/start/postgres.md that ends with delimiter.
func readTutorialHeredoc(t *testing.T, delimiter string) string {
	t.Helper()
	return regexp.MustCompile(`(?s)<<'` + delimiter + `'\n(.*?)\n` + delimiter).FindStringSubmatch(readTextFile(t, "../../docs/start/postgres.md"))[1]
}

// TestPostgresQuickStart uses the tables and the config file of docs/start/postgres.md, and then loses the origin's disk.
func TestPostgresQuickStart(t *testing.T) {
	acquireShortFleetSlot(t)
	server := postgrestest.StartForShortTest(t)
	executeSQL(t, server, readTutorialHeredoc(t, "SQL"))
	example := readTutorialHeredoc(t, "EOF")
	path, directory := filepath.Join(t.TempDir(), "shop.toml"), t.TempDir()
	if err := os.WriteFile(path, regexp.MustCompile(`postgres://[^"]*`).ReplaceAllLiteral([]byte(example), []byte(server.GetURLFor("lodestar"))), 0o600); err != nil {
		t.Fatal(err)
	}
	upFlags := []string{"--postgres-config", path, "--regions", "1", "--nodes-per-region", "1"}
	startLodestar(t, append([]string{"up", "--dir", directory, "--base-port", "0"}, upFlags...)...).expectExit("see lodestar postgres-setup")
	check := startLodestar(t, "postgres-setup", "--config", path)
	check.expectExit("repeat with --apply")
	for statement := range strings.SplitSeq(strings.TrimSuffix(check.stdout.String(), ";\n"), ";\n") {
		executeSQL(t, server, statement)
	}
	startLodestar(t, "postgres-setup", "--config", path, "--apply").expectExit("")

	up, processes := startUp(t, directory, upFlags...)
	getURL := func(name, path string) string { return "http://" + processes[name].HTTPAddr + path }
	waitForPrice := func(expected string) (version uint64) {
		waitUntil(t, "the price is "+expected, func() bool {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, getURL("cache-r0-0", "/v1/keys/price:%7B42%7D"), http.NoBody)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			var price string
			_, _ = fmt.Fscan(response.Body, &price)
			version, _ = strconv.ParseUint(response.Header.Get("Lodestar-Version"), 10, 64)
			return price == expected
		})
		return version
	}
	waitForPrice("19.99")
	for key, expected := range map[string]string{"product:{42}": `{"title":"Kettle","price":19.99}`, "stock:{42}:berlin": "7"} {
		if value := runLodestar(t, "get", key, "--dir", directory); value != expected {
			t.Errorf("get %s = %q, expected %q", key, value, expected)
		}
	}
	executeSQL(t, server, "UPDATE products SET price = 17.5")
	version := waitForPrice("17.50")
	fleetPath := filepath.Join(directory, "lodestar.toml")
	if err := os.WriteFile(fleetPath, []byte(readTextFile(t, fleetPath)+"\n[[origin.postgres.tables]]\nkeys = 'item:<id>'\ntable = 'products'\ncolumns = ['price']\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	startLodestar(t, "get", "item:42", "--dir", directory).expectExit("lodestar reload")
	if output := runLodestar(t, "reload", "--dir", directory); !strings.Contains(output, fleetPath) || !strings.Contains(output, "price, product, stock, item") {
		t.Errorf("reload printed %q, expected %s and its families", output, fleetPath)
	}
	mappedText := readTextFile(t, fleetPath)
	for _, file := range []struct{ text, expectedError string }{
		{regexp.MustCompile(`(?m)^\s*\[+origin\.postgres.*\n([^\[\n].*\n|\n)*`).ReplaceAllString(mappedText, ""), "has no [origin.postgres]"}, {mappedText, ""},
	} {
		if err := os.WriteFile(fleetPath, []byte(file.text), 0o600); err != nil {
			t.Fatal(err)
		}
		startLodestar(t, "reload", "--dir", directory).expectExit(file.expectedError)
	}
	startLodestar(t, "get", "item:42", "--dir", directory).expectExit("")
	_, metrics := fetchText(t.Context(), http.DefaultClient, http.MethodGet, getURL("origin", "/metrics"))
	for _, name := range regexp.MustCompile(`lodestar_postgres_\w+`).FindAllString(readTextFile(t, "../../deploy/prometheus/rules.yml"), -1) {
		if !strings.Contains(metrics, "\n"+name+" ") {
			t.Errorf("the origin lacks the metric %s of an alert rule", name)
		}
	}
	up.stopWithSignal(syscall.SIGINT, "")

	for name, process := range processes {
		if name == "origin" || process.Role == "log" {
			if err := os.RemoveAll(process.DataDir); err != nil {
				t.Fatal(err)
			}
		}
	}
	executeSQL(t, server, "UPDATE products SET price = 15")
	startLodestar(t, "create-log", "--dir", directory, "--budget=40000").expectExit("repeat with --adopt-slot")
	startLodestar(t, "create-log", "--dir", directory, "--budget=40000", "--adopt-slot").expectExit("")
	_, processes = startUp(t, directory, upFlags...)
	if laterVersion := waitForPrice("15.00"); laterVersion <= version {
		t.Errorf("version is %d after the loss of the origin's disk, expected above %d", laterVersion, version)
	}
}
