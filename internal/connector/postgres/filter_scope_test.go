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

func TestExportAfterAGapHasAnExistenceFilter(t *testing.T) {
	f := startFleet(t, productsSchema+";"+partitionedSchema, priceTable, itemTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("ALTER TABLE products ALTER price TYPE numeric(10, 2) USING price + 0")
	f.expectValue("price:{200}", absent)
	f.expectValue("item:2", absent)
	f.expectGapCount(1)
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	f.restartNodeFrom("/export")
	f.expectCached("price:{200}")
	f.expectCached("item:2")

	// A gap ends only its own family's part of the filter, also after a restart.
	f.execute("TRUNCATE items; INSERT INTO items VALUES (2, 'second')")
	f.expectValue("item:2", "second")
	f.expectCached("price:{200}")
	f.stopNode()
	f.startNode()
	f.expectCached("price:{200}")
	f.expectValue("item:2", "second")
	f.execute("INSERT INTO products VALUES (200, 2)")
	f.expectValue("price:{200}", "2.00")
}
