package postgres

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/protocol"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/cdc"
)

func TestNullOfAnAddedDefaultIsReliableOnlyOnFixedReleases(t *testing.T) {
	f := startFleet(t, "CREATE TABLE products (id int PRIMARY KEY); INSERT INTO products VALUES (1); ALTER TABLE products ADD price int DEFAULT 100", priceTable)
	f.expectValue("price:{1}", "100")
	for version, expectedKind := range map[string]keyspace.Kind{
		"15.5": keyspace.KindInvalidated, "16.1 (Debian 16.1-1)": keyspace.KindInvalidated, "16.2": keyspace.KindAbsent, "18.0": keyspace.KindAbsent,
	} {
		bound := binding{Family: f.getMapping("price"), indexes: []int{0, 1}, sendsAddedDefaults: sendsAddedDefaults(version)}
		_, added := bound.decodeRow(&transaction{Transaction: new(cdc.Transaction)}, &protocol.RowMessage{NewTuple: []protocol.TupleColumn{{Text: []byte("1")}, {}}}, f.connector)
		if kind := added.GetKind(); kind != expectedKind {
			t.Errorf("kind on %s is %v, expected %v", version, kind, expectedKind)
		}
	}
}

func TestUpdateOfARowWithoutAKeyIsNoGap(t *testing.T) {
	f := newFleetAtLeast(t, 17, `CREATE TABLE products (price int); INSERT INTO products VALUES (1);
		ALTER TABLE products REPLICA IDENTITY FULL, ADD barcode text UNIQUE DEFAULT 'a'; INSERT INTO products VALUES (1, NULL)`).start(
		config.PostgresTable{Keys: "price:<barcode>", Table: "products", ValueColumn: "price"})
	f.expectValue("price:a", "1")
	f.execute("UPDATE products SET price = 2")
	f.expectValue("price:a", "2")
	f.expectGapCount(0)
}
