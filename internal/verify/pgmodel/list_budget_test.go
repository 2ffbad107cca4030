package pgmodel

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

func TestServerReadsOfListsStayWithinTheBudget(t *testing.T) {
	const readerCount, pageKeyCount, floodDuration = 8, 20, 4 * time.Second
	// List n has n % 60 rows, so some are empty and some oversized.
	const schema = `CREATE TABLE offer (id int, product int, PRIMARY KEY (product, id)) PARTITION BY HASH (id);
		CREATE TABLE offer_0 PARTITION OF offer FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE offer_1 PARTITION OF offer FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		INSERT INTO offer SELECT generate_series(1, product % 60), product FROM generate_series(1, 3000) product`
	mappings := []map[string]any{{"keys": "offers:<product>", "table": "offer", "list": "offer:<id>", "max_rows": 50}}
	runOnEachVersion(t, schema, mappings, func(t *testing.T, f *countedFleet) {
		f.expectValues(map[string]string{"offers:0": valueAbsent}, true)
		var answeredRowCount, lastProduct atomic.Int64
		var readers sync.WaitGroup
		startedAt := time.Now()
		for range readerCount {
			readers.Go(func() {
				for time.Since(startedAt) < floodDuration || answeredRowCount.Load() < 2*countedBudget && time.Since(startedAt) < recoveryTimeout {
					products := map[string]int64{}
					var keys []string
					for range pageKeyCount {
						product := lastProduct.Add(1) % 3000
						keys = append(keys, fmt.Sprint("offers:", product))
						products[keys[len(keys)-1]] = product
					}
					reads, _ := f.client.fetchReads(t.Context(), f.client.drawServer(), keys, false) // Most are refused.
					for _, current := range reads {
						childCount := int64(strings.Count(current.value, "offer:"))
						if childCount != products[current.key]%60 || childCount > 50 {
							t.Errorf("%s has %d children, expected %d, and an error above 50", current.key, childCount, products[current.key]%60)
						}
						if current.source == sourceOrigin {
							answeredRowCount.Add(childCount)
						}
					}
					time.Sleep(readInterval)
				}
			})
		}
		readers.Wait()
		f.stopOrigin()
		limit := countedBudget * int(time.Since(startedAt)/time.Second+1)
		rowCount := f.countRows(&postgrestest.TableShape{Name: "offer"})
		t.Logf("%d rows were read and %d answered, with a limit of %d", rowCount, answeredRowCount.Load(), limit)
		if rowCount > limit || answeredRowCount.Load() < 2*countedBudget {
			t.Errorf("%d rows were read and %d answered, expected at most %d, and at least %d", rowCount, answeredRowCount.Load(), limit, 2*countedBudget)
		}
	})
}
