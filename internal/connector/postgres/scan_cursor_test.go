package postgres

import (
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/status"
)

func TestScanPassesLockedTables(t *testing.T) {
	const schema = productsSchema + `;
		CREATE TABLE adverts (id bigint PRIMARY KEY, text text); INSERT INTO adverts VALUES (1, 'a');
		CREATE TABLE banners (id bigint PRIMARY KEY, text text); INSERT INTO banners VALUES (1, 'b')`
	f := startFleet(t, schema, priceTable,
		config.PostgresTable{Keys: "advert:*", Table: "adverts", KeyColumn: "id", ValueColumn: "text"},
		config.PostgresTable{Keys: "banner:*", Table: "banners", KeyColumn: "id", ValueColumn: "text"})
	f.waitUntil("the families are readable", func() bool { return f.backend.GetFamilies().CheckReadable() == nil })
	advertHolder, bannerHolder, request := f.connect(), f.connect(), new(status.WarmRequest)
	f.executeOn(advertHolder, "BEGIN; LOCK adverts")
	f.executeOn(bannerHolder, "BEGIN; LOCK banners")
	scanUntilBlocked := func(rowCount uint64) {
		f.scanUntil(request, func(atOrigin status.OriginScan, atNode status.NodeScan) bool {
			return atNode.RowCount == rowCount && strings.Contains(atOrigin.Failure, "adverts")
		})
	}
	scanUntilBlocked(100)
	f.executeOn(bannerHolder, "ROLLBACK")
	scanUntilBlocked(101)
	f.executeOn(advertHolder, "ROLLBACK")
	if progress := f.scanUntil(request, isScanComplete); progress.RowCount != 102 {
		t.Errorf("the scan read %d rows, expected 102", progress.RowCount)
	}
	f.expectValue("advert:1", "a")
	f.expectValue("banner:1", "b")
	for item := 1; item <= 100; item += 9 {
		f.expectValue(fmt.Sprintf("price:{%d}", item), fmt.Sprintf("%d.00", item))
	}
	f.expectNoQueriedKey()
}
