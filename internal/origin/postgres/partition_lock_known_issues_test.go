package postgres

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestLockedPartitionRefusesNoMissOfAnotherWithAMultiColumnKey(t *testing.T) {
	f := startFleet(t, `CREATE TABLE stock (site int, sku int, quantity int, PRIMARY KEY (site, sku)) PARTITION BY LIST (site);
		CREATE TABLE stock_1 PARTITION OF stock FOR VALUES IN (1); CREATE TABLE stock_2 PARTITION OF stock FOR VALUES IN (2);
		INSERT INTO stock VALUES (1, 1, 5), (1, 2, 6)`, config.PostgresTable{Keys: "stock:<site>:<sku>", Table: "stock", ValueColumn: "quantity"})
	f.expectValue("stock:1:1", "5")
	f.executeOn(f.connect(), "BEGIN; LOCK stock_2")
	_, symptom := f.readAtOrigin("stock:1:2")
	if symptom != nil && !hasCode(symptom, codeLockNotAvailable) {
		t.Fatal(symptom)
	}
	knownissue.ExpectFailure(t, symptom)
}
