package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"

	"example.com/lodestar/client"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

const (
	// The value of ordersKey lists the buyers that have a unit, so one whose write has an unknown result can look for itself.
	ordersKey             = "orders:{1}"
	buyerCount, unitCount = 1000, 100
)

// orderStore reads ordersKey with STRICT. replace writes it if it has not changed, and reports whether that was acknowledged.
type orderStore func(ctx context.Context) (orders string, replace func(string) (bool, error), _ error)

func newRESPOrderStore(t *testing.T, address string) orderStore {
	pool := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, PoolSize: 32})
	t.Cleanup(func() { _ = pool.Close() })
	return func(ctx context.Context) (string, func(string) (bool, error), error) {
		reply, err := pool.Do(ctx, "LS.GET", ordersKey, "STRICT").Slice()
		if err != nil {
			return "", nil, err
		}
		orders, exists := reply[0].(string)
		return orders, func(next string) (bool, error) {
			arguments := []any{"SET", ordersKey, next, "NX"}
			if exists {
				arguments = append(arguments[:3], "IFEQ", orders)
			}
			err := pool.Do(ctx, arguments...).Err()
			if errors.Is(err, redis.Nil) {
				return false, nil
			}
			return err == nil, err
		}, nil
	}
}

func newHTTPOrderStore(t *testing.T, address string) orderStore {
	pool := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 32, MaxIdleConnsPerHost: 32}}
	t.Cleanup(pool.CloseIdleConnections)
	send := func(ctx context.Context, method, query, body string, header http.Header, expected ...int) (status int, tag, content string, _ error) {
		request, err := http.NewRequestWithContext(ctx, method, "http://"+address+"/v1/keys/"+url.PathEscape(ordersKey)+query, strings.NewReader(body))
		if err != nil {
			return 0, "", "", err
		}
		request.Header = header
		response, err := pool.Do(request)
		if err != nil {
			return 0, "", "", err
		}
		defer response.Body.Close()
		received, err := io.ReadAll(response.Body)
		if !slices.Contains(expected, response.StatusCode) {
			err = fmt.Errorf("status %d: %s", response.StatusCode, received)
		}
		return response.StatusCode, response.Header.Get("ETag"), string(received), err
	}
	return func(ctx context.Context) (string, func(string) (bool, error), error) {
		status, tag, orders, err := send(ctx, http.MethodGet, "?strict=true", "", http.Header{}, http.StatusOK, http.StatusNotFound)
		header := http.Header{"If-Match": {tag}}
		if status == http.StatusNotFound {
			header = http.Header{"If-None-Match": {"*"}}
		}
		return orders, func(next string) (bool, error) {
			status, _, _, err := send(ctx, http.MethodPut, "", next, header, http.StatusOK, http.StatusPreconditionFailed)
			return status == http.StatusOK, err
		}, err
	}
}

func newNativeOrderStore(t *testing.T, options client.Options) orderStore {
	fleet, err := client.New(t.Context(), options)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = fleet.Close() })
	return func(ctx context.Context) (string, func(string) (bool, error), error) {
		read, err := fleet.Get(ctx, ordersKey, client.Strict())
		return string(read.Value), func(next string) (bool, error) {
			_, err := fleet.SetIf(ctx, ordersKey, []byte(next), client.IfMatch(read))
			if errors.Is(err, client.ErrConditionFailed) {
				return false, nil
			}
			return err == nil, err
		}, err
	}
}

// buyUnit reports whether the buyer has got a unit.
func buyUnit(ctx context.Context, store orderStore, buyer string) (_ bool, err error) {
	for ctx.Err() == nil {
		var orders string
		var replace func(string) (bool, error)
		if orders, replace, err = store(ctx); err == nil {
			if buyers := strings.Fields(orders); slices.Contains(buyers, buyer) || len(buyers) >= unitCount {
				return slices.Contains(buyers, buyer), nil
			}
			var isApplied bool
			if isApplied, err = replace(orders + " " + buyer); isApplied {
				return true, nil
			}
		}
		if err != nil {
			time.Sleep(50 * time.Millisecond)
		}
	}
	return false, errors.Join(ctx.Err(), err)
}

// checkSale lets the buyers compete through every interface, and kills the active origin replica during the sale. buyInSQL may be nil.
func checkSale(t *testing.T, buyInSQL func(buyer string) bool, flags ...string) (soldOrders string) {
	_, processes := startUp(t, t.TempDir(), append(flags, "--nodes-per-region=1", "--partitions=8", "--origin-replicas=3", "--gateways-per-region=1", "--sidecars-per-region=1")...)
	var stores []orderStore
	for _, name := range []string{"cache-r0-0", "gateway-r1-0", "sidecar-r2-0"} {
		stores = append(stores, newRESPOrderStore(t, processes[name].RESPAddr), newHTTPOrderStore(t, processes[name].HTTPAddr))
	}
	seeds := []string{processes["cache-r1-0"].RESPAddr}
	stores = append(stores, newNativeOrderStore(t, client.Options{Addrs: seeds, BypassesGateways: true}), newNativeOrderStore(t, client.Options{Addrs: seeds, NearCacheBytes: 1 << 20}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	var soldCount atomic.Int64
	hasUnit := make([]bool, buyerCount)
	recordSale := func(index int, isSold bool) {
		if hasUnit[index] = isSold; isSold && soldCount.Add(1) == unitCount/2 {
			if err := syscall.Kill(processes["origin"].PID, syscall.SIGKILL); err != nil {
				t.Error(err)
			}
		}
	}
	var buyers sync.WaitGroup
	firstIndex := 0
	if buyInSQL != nil {
		firstIndex = unitCount / 4
		buyers.Go(func() {
			for index := range firstIndex {
				// Each follows a sale through Lodestar, and so races with the next round of writes.
				for count := soldCount.Load(); soldCount.Load() == count && count < unitCount && ctx.Err() == nil; {
					time.Sleep(time.Millisecond)
				}
				recordSale(index, buyInSQL(fmt.Sprint(index)))
			}
		})
	}
	for index := firstIndex; index < buyerCount; index++ {
		buyers.Go(func() {
			isSold, err := buyUnit(ctx, stores[index%len(stores)], fmt.Sprint(index))
			if recordSale(index, isSold); err != nil {
				t.Errorf("buyer %d: %v", index, err)
			}
		})
	}
	buyers.Wait()
	soldOrders = fetchUntilOK(t, processes["cache-r2-0"], http.MethodGet, "/v1/keys/"+url.PathEscape(ordersKey)+"?strict=true", "")
	recorded := strings.Fields(soldOrders)
	if len(recorded) != unitCount || soldCount.Load() != unitCount {
		t.Errorf("%d buyers have a unit, and the key lists %d, expected %d", soldCount.Load(), len(recorded), unitCount)
	}
	for index, isSold := range hasUnit {
		if isSold != slices.Contains(recorded, fmt.Sprint(index)) {
			t.Errorf("buyer %d has a unit: %t, but the orders are %s", index, isSold, soldOrders)
		}
	}
	return soldOrders
}

func TestBuyersGetExactlyTheStockThroughAnOriginFailover(t *testing.T) {
	acquireFleetSlot(t)
	checkSale(t, nil, "--items=10")
}

func TestBuyersGetExactlyTheStockOnPostgresBesideSQL(t *testing.T) {
	acquireFleetSlot(t)
	server := postgrestest.StartForTest(t)
	executeSQL(t, server, "CREATE TABLE orders (id int PRIMARY KEY, buyers text)")
	path := filepath.Join(t.TempDir(), "shop.toml")
	writeTextFile(t, path, fmt.Sprintf(`[origin.postgres]
		url = %q
		tables = [{ keys = "orders:{<id>}", table = "orders", value_column = "buyers", writes = "all" }]`, server.GetURL()))
	startLodestar(t, "postgres-setup", "--config", path, "--apply").expectExit("")
	conn, err := pgx.Connect(t.Context(), server.GetURL())
	requireSuccess(t, err)
	defer conn.Close(t.Context())
	orders := checkSale(t, func(buyer string) bool {
		tag, err := conn.Exec(t.Context(), "UPDATE orders SET buyers = buyers || ' ' || $1 WHERE cardinality(string_to_array(ltrim(buyers), ' ')) < $2", buyer, unitCount)
		if err != nil {
			t.Error(err)
		}
		return tag.RowsAffected() == 1
	}, "--postgres-config", path)
	if stored := executeSQL(t, server, "SELECT buyers FROM orders"); stored != orders {
		t.Errorf("SQL has the orders %s, expected %s", stored, orders)
	}
}
