package fleet

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/verify/testsize"
)

const auditSchema = `CREATE EXTENSION pg_surgery;
	CREATE TABLE prices (id int PRIMARY KEY, amount int) WITH (autovacuum_enabled = off);
	CREATE TABLE stock (id int PRIMARY KEY, units int) PARTITION BY HASH (id);
	CREATE TABLE stock_0 PARTITION OF stock FOR VALUES WITH (MODULUS 2, REMAINDER 0);
	CREATE TABLE stock_1 PARTITION OF stock FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	CREATE TABLE variants (product_id int, id int, PRIMARY KEY (product_id, id));
	INSERT INTO prices SELECT id, 100 + id FROM generate_series(1, 8) id;
	INSERT INTO stock SELECT id, 0 FROM generate_series(1, 8) id;
	INSERT INTO variants SELECT id % 4, id FROM generate_series(1, 12) id;
	ANALYZE`

var auditRegions = []string{"r0", "r1", "r2"}

// sumMetric adds the series of name at url whose labels contain each of fragments.
func sumMetric(t *testing.T, url, name string, fragments ...string) (sum float64) {
	t.Helper()
	_, body := fetchText(t.Context(), http.DefaultClient, http.MethodGet, url)
	for _, match := range regexp.MustCompile(`(?m)^`+name+`(\{.*\})? (\S+)$`).FindAllStringSubmatch(body, -1) {
		if !slices.ContainsFunc(fragments, func(fragment string) bool { return !strings.Contains(match[1], fragment) }) {
			value, err := strconv.ParseFloat(match[2], 64)
			requireSuccess(t, err)
			sum += value
		}
	}
	return sum
}

// startValkey returns the address of a server that has no password.
func startValkey(t *testing.T) string {
	t.Helper()
	if _, err := exec.LookPath("valkey-server"); err != nil {
		t.Skip("valkey-server is not on PATH")
	}
	for {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireSuccess(t, err)
		requireSuccess(t, listener.Close())
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		server := startChild(t, "valkey-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", t.TempDir())
		waitUntil(t, "Valkey listens or exits", func() bool { return server.hasExited() || strings.Contains(server.stdout.String(), "Ready to accept") })
		if !strings.Contains(server.stdout.String(), "Address already in use") {
			return listener.Addr().String()
		}
	}
}

// flipRows moves keys back and forth between two states, at periods on both sides of the staleness bound, and keeps cacheAside current.
func flipRows(ctx context.Context, t *testing.T, server *postgrestest.Server, cacheAside *redis.Client) {
	conn, err := pgx.Connect(t.Context(), server.GetURL())
	if err != nil {
		t.Error(err)
		return
	}
	defer conn.Close(t.Context())
	for tick := 1; ctx.Err() == nil && !t.Failed(); tick++ {
		for id, period := range map[int]int{1: 1, 2: 7, 3: 50, 4: 95, 5: 160} {
			if tick%period != 0 {
				continue
			}
			units, key := tick/period%2, fmt.Sprintf("shop:stock:{%d}", id)
			statements := fmt.Sprintf(`UPDATE stock SET units = %[1]d WHERE id = %[2]d; DELETE FROM variants WHERE id = 100 + %[2]d;
				INSERT INTO variants SELECT %[2]d, 100 + %[2]d WHERE %[1]d = 1`, units, id)
			// The key is not in Redis while the row changes, so no delay of this goroutine makes it stale.
			if err = cacheAside.Del(t.Context(), key).Err(); err == nil {
				_, err = conn.Exec(t.Context(), statements)
			}
			if err == nil {
				err = cacheAside.Set(t.Context(), key, units, 0).Err()
			}
			if err != nil {
				t.Error(err)
			}
		}
		// Redis is timed only by a key that stays unchanged through its comparison, which a busy machine prolongs beyond every period above.
		if id := 1000 + tick; tick%25 == 0 {
			if _, err = conn.Exec(t.Context(), "INSERT INTO stock VALUES ($1, 0)", id); err == nil {
				err = cacheAside.Set(t.Context(), fmt.Sprintf("shop:stock:{%d}", id), 0, 0).Err()
			}
			if err != nil {
				t.Error(err)
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// injectStalePrice replaces a row behind logical decoding, by reviving the row of an aborted transaction. Every copy of the former price is then stale.
func injectStalePrice(t *testing.T, server *postgrestest.Server, id, amount int) {
	t.Helper()
	executeSQL(t, server, fmt.Sprintf(`DO $$ DECLARE old_row tid; new_row tid; BEGIN
		BEGIN
			DELETE FROM prices WHERE id = %[1]d RETURNING ctid INTO old_row;
			INSERT INTO prices VALUES (%[1]d, %[2]d) RETURNING ctid INTO new_row;
			PERFORM heap_force_freeze('prices', ARRAY[new_row]), heap_force_kill('prices', ARRAY[old_row]);
			RAISE EXCEPTION 'roll back';
		EXCEPTION WHEN raise_exception THEN END; END $$`, id, amount))
	if stored := executeSQL(t, server, fmt.Sprintf("SELECT string_agg(amount::text, ',') FROM prices WHERE id = %d", id)); stored != strconv.Itoa(amount) {
		t.Fatalf("the injected price is %q, expected %d", stored, amount)
	}
}

func TestAuditFindsOnlyInjectedValues(t *testing.T) {
	acquireFleetSlot(t)
	server, redisAddress := postgrestest.StartForTest(t), startValkey(t)
	executeSQL(t, server, auditSchema)
	path, directory := filepath.Join(t.TempDir(), "shop.toml"), t.TempDir()
	writeTextFile(t, path, fmt.Sprintf(`[origin.postgres]
		url = %q
		tables = [
			{ keys = "price:{<id>}", table = "prices", value_column = "amount" },
			{ keys = "stock:{<id>}", table = "stock", value_column = "units" },
			{ keys = "variants:{<product_id>}", table = "variants", list = "variant:{<id>}" },
		]`, server.GetURL()))
	runLodestar(t, "postgres-setup", "--config", path, "--apply")
	_, processes := startUp(t, directory, "--postgres-config", path, "--regions", "3", "--nodes-per-region", "1", "--gateways-per-region", "1", "--origin-replicas", "3")
	cacheAside := redis.NewClient(&redis.Options{Addr: redisAddress})
	defer cacheAside.Close()
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, stopWriter := context.WithCancel(t.Context())
	defer stopWriter()
	writer.Go(func() { flipRows(ctx, t, server, cacheAside) })

	audit := startLodestar(t, "audit", "--dir", directory, "--keys-per-second", "300", "--listen", "127.0.0.1:0", "--compare-redis", "redis://"+redisAddress, "--redis-key-prefix", "shop:")
	audit.waitForOutput("/metrics\n")
	metricsURL := strings.TrimSpace(strings.TrimPrefix(audit.stdout.String(), "Metrics: "))
	countResults := func(result string, labels ...string) float64 {
		return sumMetric(t, metricsURL, "lodestar_audit_comparisons_total", append(labels, `result="`+result+`"`)...)
	}
	// waitForResults waits until each region has more of them than it has now.
	waitForResults := func(result string, families ...string) {
		t.Helper()
		counts := map[[2]string]float64{}
		for _, family := range families {
			for _, region := range auditRegions {
				labels := [2]string{`family="` + family + `"`, `region="` + region + `"`}
				counts[labels] = countResults(result, labels[:]...)
			}
		}
		for labels, count := range counts {
			waitUntil(t, fmt.Sprint(labels, " has the result ", result), func() bool { return countResults(result, labels[:]...) > count })
		}
	}
	waitForResults("match", "price", "stock", "variants")
	for _, label := range []string{`region="r0"`, `region="r1"`, `region="r2"`, `cache="redis"`} {
		waitUntil(t, "a change is timed at "+label, func() bool {
			return sumMetric(t, metricsURL, "lodestar_audit_commit_to_visible_seconds_bucket", label, `family="stock"`, `le="2"`) > 0
		})
	}
	// Nothing else reads the fleet, and each comparison has two queries.
	comparedCount := countResults("match", `region="r0"`)
	if readCount := sumMetric(t, "http://"+processes["origin"].HTTPAddr+"/metrics", "lodestar_origin_audited_reads_total"); readCount < 2*comparedCount {
		t.Errorf("the budget's audit has %v reads, expected at least two for each of %v comparisons", readCount, comparedCount)
	}

	requireSuccess(t, syscall.Kill(processes["origin"].PID, syscall.SIGKILL))
	waitUntil(t, "a comparison has met the failover", func() bool { return countResults("unverified") > 0 })
	waitForResults("match", "price", "stock", "variants")
	waitUntil(t, "a key has changed during its comparison", func() bool { return countResults("changed") > 0 })
	if count := countResults("mismatch"); count > 0 || countResults("match", `cache="redis"`) == 0 {
		t.Fatalf("%v mismatches, expected none, and matches in Redis:\n%s", count, &audit.stderr)
	}

	for _, region := range auditRegions {
		expectValue(t, processes["cache-"+region+"-0"], "price:{7}", "107")
		expectValue(t, processes["cache-"+region+"-0"], "price:{8}", "108")
	}
	injectStalePrice(t, server, 7, 999)
	executeSQL(t, server, "SELECT heap_force_kill('prices', ARRAY(SELECT ctid FROM prices WHERE id = 8))")
	requireSuccess(t, cacheAside.Set(t.Context(), "shop:price:{3}", "1", 0).Err())
	// A key without a row or a change is compared only if it is hot.
	waitUntil(t, "the lost delete is logged", func() bool {
		sendRequest(t, processes["gateway-r1-0"], http.MethodGet, "/v1/keys/price:{8}", "")
		return strings.Contains(audit.stderr.String(), "msg=mismatch process=audit key=price:{8} ")
	})
	waitUntil(t, "each cache has a mismatch", func() bool {
		return strings.Contains(audit.stderr.String(), "expected=999") && countResults("mismatch", `cache="redis"`) > 0 &&
			!slices.ContainsFunc(auditRegions, func(region string) bool { return countResults("mismatch", `region="`+region+`"`) == 0 })
	})
	if count := countResults("mismatch") - countResults("mismatch", `family="price"`); count > 0 {
		t.Errorf("%v mismatches are of other families than price", count)
	}
	audit.stopWithSignal(syscall.SIGINT, "replies differed from the database")
	injected := regexp.MustCompile(`key=price:\{7\} cache=lodestar region=r\d server=\S+ value=107 expected=999 |key=price:\{3\} cache=redis .* value=1 expected=103 |key=price:\{8\} .* value=108 expected=\(absent\) `)
	records := regexp.MustCompile(`msg=mismatch .*`).FindAllString(audit.stderr.String(), -1)
	if slices.ContainsFunc(records, func(record string) bool { return !injected.MatchString(record) }) {
		t.Errorf("the log has the mismatches %q, expected only the injected ones", records)
	}
	t.Log(&audit.stdout)
}

func TestAuditRejectsBadInput(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	startLodestar(t, "audit", "--dir", newDeployment(t).directory).expectExit("expected origin.postgres")
}
