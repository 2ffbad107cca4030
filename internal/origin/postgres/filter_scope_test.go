package postgres

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/host"
)

func TestFilterAnswersOnlyForTheMappingsOfItsExport(t *testing.T) {
	f := startFleet(t, productsSchema+";"+partitionedSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	changed := priceTable
	changed.Keys, changed.KeyColumn = "price:eu:<id>", ""
	f.config.Tables = []config.PostgresTable{changed, itemTable}
	f.restartNodeFrom("/export")
	f.expectInvalidKey("item:1", "lodestar reload")
	f.expectInvalidKey("price:eu:1", "price:{")
	f.expectCached("price:{987654}")
}
