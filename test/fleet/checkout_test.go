package fleet

import (
	"net/http"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// TestCheckoutRecipeSellsOnlyTheStock runs the statement of docs/start/migration.md for concurrent buyers.
func TestCheckoutRecipeSellsOnlyTheStock(t *testing.T) {
	acquireFleetSlot(t)
	const buyerCount, attemptCount, stock = 8, 20, 50
	statement := regexp.MustCompile("(?s)```sql\n(.*?)```").FindStringSubmatch(readTextFile(t, "../../docs/start/migration.md"))[1]
	server := postgrestest.StartForTest(t)
	executeSQL(t, server, readTutorialHeredoc(t, "SQL")+"ALTER TABLE products ADD stock int; UPDATE products SET stock = 50")
	example := readTutorialHeredoc(t, "EOF")
	path := filepath.Join(t.TempDir(), "shop.toml")
	writeTextFile(t, path, regexp.MustCompile(`postgres://[^"]*`).ReplaceAllLiteralString(example, server.GetURL()))
	startLodestar(t, "postgres-setup", "--config", path, "--apply").expectExit("")
	_, processes := startUp(t, t.TempDir(), "--postgres-config", path, "--regions", "1", "--nodes-per-region", "1")
	readPrice := func() string {
		return fetchUntilOK(t, processes["cache-r0-0"], http.MethodGet, "/v1/keys/price:%7B42%7D?strict=true", "")
	}
	sellAt := func(price string) int64 {
		var soldCount atomic.Int64
		var buyers sync.WaitGroup
		for range buyerCount {
			conn, err := pgx.Connect(t.Context(), server.GetURL())
			requireSuccess(t, err)
			buyers.Go(func() {
				defer conn.Close(t.Context())
				for range attemptCount {
					tag, err := conn.Exec(t.Context(), statement, 42, 1, price)
					if err != nil {
						t.Error(err)
					}
					soldCount.Add(tag.RowsAffected())
				}
			})
		}
		buyers.Wait()
		return soldCount.Load()
	}

	replacedPrice := readPrice()
	executeSQL(t, server, "UPDATE products SET price = 25")
	if soldCount := sellAt(replacedPrice); soldCount != 0 {
		t.Errorf("units sold at the replaced price = %d, expected 0", soldCount)
	}
	if soldCount := sellAt(readPrice()); soldCount != stock {
		t.Errorf("units sold at the current price = %d, expected %d", soldCount, stock)
	}
}
