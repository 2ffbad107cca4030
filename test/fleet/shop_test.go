package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// These queries return the text that the shop's pages must have.
const (
	productPageQuery = `SELECT concat_ws(' ', 'Category', category_id, name, description->>'text',
		(SELECT string_agg(concat_ws(' ', v.name, price_amount, currency, (SELECT sum(available) FROM stock WHERE variant_id = v.id), 'available Buy'), ' ' ORDER BY v.id)
			FROM variant v JOIN channel_listing ON variant_id = v.id AND channel_id = 1 WHERE product_id = product.id),
		'Other sellers', (SELECT string_agg(s.name || ' ' || price, ' ' ORDER BY s.id) FROM offer JOIN seller s ON s.id = seller_id WHERE product_id = product.id))
		FROM product WHERE slug = $1`
	listingQuery = `SELECT 'Products ' || string_agg(name, ' ' ORDER BY id) FROM product WHERE category_id = $1 AND deleted_at IS NULL`
)

var markupPattern = regexp.MustCompile(`(?s)^.*</style>|<[^>]*>`)

// runningShop is examples/shop, started by its own command.
type runningShop struct {
	t         *testing.T
	url       string
	database  *pgx.Conn
	processes []manifestEntry
}

func startShop(t *testing.T) *runningShop {
	t.Helper()
	installation := postgrestest.FindForTest(t)
	path := filepath.Dir(installation.GetProgramPath("postgres")) + ":" + os.Getenv("PATH")
	script := startChild(t, "env", "PATH="+path, "../../examples/shop/start", "127.0.0.1:0")
	t.Cleanup(func() {
		_ = script.command.Process.Signal(syscall.SIGTERM)
		waitUntil(t, "the start script exits", script.hasExited)
		if syscall.Kill(-script.command.Process.Pid, syscall.SIGKILL) == nil {
			t.Error("the start script left a process running")
		}
	})
	script.waitForOutput("Shop: ")
	match := regexp.MustCompile(`(?s)Fleet: (\S+).*psql '([^']*)'.*Shop: (\S+)`).FindStringSubmatch(script.stdout.String())
	var manifest struct{ Processes []manifestEntry }
	requireSuccess(t, json.Unmarshal([]byte(readTextFile(t, filepath.Join(match[1], "cluster.json"))), &manifest))
	database, err := pgx.Connect(t.Context(), match[2])
	requireSuccess(t, err)
	t.Cleanup(func() { _ = database.PgConn().Conn().Close() })
	return &runningShop{t: t, url: match[3], database: database, processes: manifest.Processes}
}

func (s *runningShop) execute(statements string) {
	s.t.Helper()
	_, err := s.database.Exec(s.t.Context(), statements)
	requireSuccess(s.t, err)
}

func queryShop[Value any](s *runningShop, query string, arguments ...any) (value Value) {
	s.t.Helper()
	requireSuccess(s.t, s.database.QueryRow(s.t.Context(), query, arguments...).Scan(&value))
	return value
}

// fetchPage returns the text that a browser would show.
func (s *runningShop) fetchPage(path string) (status int, text string) {
	status, body := fetchText(s.t.Context(), http.DefaultClient, http.MethodGet, s.url+path)
	return status, html.UnescapeString(strings.Join(strings.Fields(markupPattern.ReplaceAllString(body, " ")), " "))
}

func (s *runningShop) waitForPage(path, expected string) {
	s.t.Helper()
	waitUntil(s.t, path+" shows "+expected, func() bool { _, text := s.fetchPage(path); return strings.HasPrefix(text, expected) })
}

// buyUnit returns the status of a checkout, or 0 without a reply.
func (s *runningShop) buyUnit(slug string, variantID int, price string) int {
	response, err := http.PostForm(s.url+"/products/"+slug+"/checkout", url.Values{"variant": {strconv.Itoa(variantID)}, "price": {price}})
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (s *runningShop) countAllocatedUnits(variantID int) int64 {
	return queryShop[int64](s, "SELECT sum(quantity_allocated) FROM stock WHERE variant_id = $1", variantID)
}

// wipeRegion kills the cache nodes and the gateway of region, and empties their directories.
func (s *runningShop) wipeRegion(region string) (wiped []manifestEntry) {
	for _, process := range s.processes {
		if process.Region == region && process.RESPAddr != "" {
			requireSuccess(s.t, syscall.Kill(process.PID, syscall.SIGKILL))
			wiped = append(wiped, process)
		}
	}
	for _, process := range wiped {
		waitUntil(s.t, process.Name+" exits", func() bool { return errors.Is(syscall.Kill(process.PID, 0), syscall.ESRCH) })
		requireSuccess(s.t, os.RemoveAll(process.DataDir))
	}
	return wiped
}

func TestShopExample(t *testing.T) {
	acquireFleetSlot(t)
	shop := startShop(t)
	checkShopThroughRestart(t, shop)
	checkShopCatalogChanges(t, shop)
	checkShopCheckoutOutcomes(t, shop)
}

// checkShopThroughRestart restarts the shop's region empty, while pages are read, a price rises, and buyers compete for one variant.
func checkShopThroughRestart(t *testing.T, shop *runningShop) {
	expectedPages := map[string]string{}
	for id := 10; id <= 20; id++ {
		expectedPages[fmt.Sprint("/categories/", id)] = queryShop[string](shop, listingQuery, id)
		expectedPages[fmt.Sprint("/products/product-", id)] = queryShop[string](shop, productPageQuery, fmt.Sprint("product-", id))
	}
	shop.execute("SELECT pg_stat_statements_reset()")

	var workers sync.WaitGroup
	var isStopped atomic.Bool
	stopWorkers := func() { isStopped.Store(true); workers.Wait() }
	defer stopWorkers()
	startWorker := func(step func()) {
		workers.Go(func() {
			for !isStopped.Load() && !t.Failed() {
				step()
			}
		})
	}
	var pageCount, refusalCount, soldCount, unknownCount, unitLimit, minPrice atomic.Int64
	readPage := func(path string, isCorrect func(text string) bool) {
		switch status, text := shop.fetchPage(path); {
		case status == http.StatusServiceUnavailable:
			refusalCount.Add(1)
		case status != http.StatusOK || !isCorrect(text):
			t.Errorf("%s returned status %d and %q, expected %q or a price of at least %d", path, status, text, expectedPages[path], minPrice.Load())
		default:
			pageCount.Add(1)
		}
	}
	startWorker(func() {
		for path, expected := range expectedPages {
			readPage(path, func(text string) bool { return text == expected })
		}
	})
	// Variant 5 is the first of product 2. minPrice is the last price that was committed at least 2 s ago.
	startWorker(func() {
		var price int64
		const update = "UPDATE channel_listing SET price_amount = price_amount + 1 WHERE variant_id = 5 AND channel_id = 1 RETURNING price_amount"
		if err := shop.database.QueryRow(t.Context(), update).Scan(&price); err != nil {
			t.Error(err)
		}
		time.AfterFunc(2*time.Second, func() { minPrice.Store(price) })
		time.Sleep(50 * time.Millisecond)
	})
	startWorker(func() {
		expectedMinimum := minPrice.Load()
		readPage("/products/product-2", func(text string) bool {
			var price int64
			_, variants, _ := strings.Cut(text, "Size 1 ")
			_, err := fmt.Sscanf(variants, "%d", &price)
			return err == nil && price >= expectedMinimum
		})
	})
	// unitLimit keeps stock for each phase of the restart.
	const stockCount, buyerCount = 200, 4
	var soldOutCount atomic.Int64
	for range buyerCount {
		startWorker(func() {
			if soldCount.Load() >= unitLimit.Load() {
				time.Sleep(10 * time.Millisecond)
				return
			}
			switch status := shop.buyUnit("product-1", 1, "11.000 USD"); status {
			case http.StatusOK:
				soldCount.Add(1)
			case http.StatusGatewayTimeout:
				unknownCount.Add(1)
			case http.StatusConflict:
				soldOutCount.Add(1)
			case http.StatusServiceUnavailable:
			default:
				t.Errorf("checkout status = %d, expected 200, 409, 503 or 504", status)
			}
		})
	}
	// The buyers continue after waitForProgress, so that the next fault meets their writes.
	waitForProgress := func(phase string) {
		pages, price, units := pageCount.Load(), minPrice.Load(), soldCount.Load()
		unitLimit.Store(units + 30)
		waitUntil(t, "the shop serves "+phase, func() bool { return t.Failed() || (pageCount.Load() > pages+200 && minPrice.Load() > price) })
		units = soldCount.Load()
		unitLimit.Store(units + 30)
		waitUntil(t, "the shop sells "+phase, func() bool { return t.Failed() || soldCount.Load() >= units+10 })
	}
	waitForProgress("before the restart")
	wiped := shop.wipeRegion("r1")
	waitForProgress("while its region is down")
	for _, process := range wiped {
		startChild(t, process.Argv...)
	}
	unitLimit.Store(math.MaxInt64)
	for _, process := range wiped {
		fetchUntilOK(t, process, http.MethodGet, "/readyz", "")
	}
	pagesAtRestart := pageCount.Load()
	waitUntil(t, "the variant sells out", func() bool { return t.Failed() || (soldOutCount.Load() > 0 && pageCount.Load() > pagesAtRestart+200) })
	stopWorkers()

	// Only stock is excluded, because a checkout's write reads its row. The origin may ask for a key if other regions answer late.
	const callsQuery = `SELECT coalesce(sum(calls) FILTER (WHERE userid::regrole::text ~ $1), 0) FROM pg_stat_statements
		WHERE query ~* '\mSELECT\M.*\mFROM\M.*\m(product|variant|channel_listing|offer|seller)\M'`
	queryCount, otherRoleCount := queryShop[int64](shop, callsQuery, ""), queryShop[int64](shop, callsQuery, "^(?!lodestar$)")
	t.Logf("%d pages, %d refusals, %d queries, %d units sold, %d unknown", pageCount.Load(), refusalCount.Load(), queryCount, soldCount.Load(), unknownCount.Load())
	if otherRoleCount != 0 || queryCount > pageCount.Load()/20 {
		t.Errorf("%d queries for %d pages, %d not by the origin; expected at most 1 in 20, and 0", queryCount, pageCount.Load(), otherRoleCount)
	}
	if allocated := shop.countAllocatedUnits(1); allocated != stockCount || soldCount.Load() > allocated || soldCount.Load()+unknownCount.Load() < allocated {
		t.Errorf("%d of %d units are allocated after %d confirmed and %d unknown checkouts", allocated, stockCount, soldCount.Load(), unknownCount.Load())
	}
	shop.waitForPage("/products/product-1", queryShop[string](shop, productPageQuery, "product-1"))
	if queryShop[int64](shop, callsQuery, "^(?!lodestar$)") == 0 {
		t.Error("pg_stat_statements counts no query of the oracle, expected 1")
	}
}

func checkShopCatalogChanges(t *testing.T, shop *runningShop) {
	const slug = `a/b?c#{d}:"é" %2F`
	shop.execute(`UPDATE product SET slug = '` + slug + `', name = '<script>alert(''&lt;'')</script>' WHERE id = 3;
		UPDATE product SET deleted_at = now() WHERE id = 23; UPDATE product SET category_id = 4 WHERE id = 4;
		DELETE FROM variant WHERE id = 10; DELETE FROM offer WHERE product_id = 3 AND price = 11`)
	shop.waitForPage("/categories/4", queryShop[string](shop, listingQuery, 4))
	_, listing := fetchText(t.Context(), http.DefaultClient, http.MethodGet, shop.url+"/categories/4")
	link := html.UnescapeString(regexp.MustCompile(`href="([^"]*)"`).FindStringSubmatch(listing)[1])
	shop.waitForPage(link, queryShop[string](shop, productPageQuery, slug))
	for _, path := range []string{"product-3", "product-23", "%00", "%ff", strings.Repeat("a", 2000)} {
		shop.waitForPage("/products/"+path, "There is no such page.")
	}
}

func checkShopCheckoutOutcomes(t *testing.T, shop *runningShop) {
	// A warning at the commit makes the outcome of a write unknown, although it applies.
	shop.execute(`CREATE FUNCTION warn() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE WARNING 'at commit'; RETURN NULL; END$$;
		CREATE CONSTRAINT TRIGGER warn AFTER UPDATE ON stock INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION warn()`)
	for _, checkout := range []struct {
		name, slug, price string
		variantID         int
		expectedStatus    int
		expectedUnitCount int64
	}{
		{"a replaced price", "product-2", "15.000 USD", 5, http.StatusConflict, 0},
		{"another product's variant", "product-2", "12.000 USD", 2, http.StatusNotFound, 0},
		{"a soft-deleted product", "product-23", "99.000 USD", 89, http.StatusNotFound, 0},
		{"an unknown outcome", "product-1", "12.000 USD", 2, http.StatusGatewayTimeout, 1},
	} {
		var status int
		waitUntil(t, "the checkout is not refused", func() bool {
			status = shop.buyUnit(checkout.slug, checkout.variantID, checkout.price)
			return status != http.StatusServiceUnavailable
		})
		if unitCount := shop.countAllocatedUnits(checkout.variantID); status != checkout.expectedStatus || unitCount != checkout.expectedUnitCount {
			t.Errorf("%s: status %d and %d allocated units, expected %d and %d", checkout.name, status, unitCount, checkout.expectedStatus, checkout.expectedUnitCount)
		}
	}
}
