package postgres

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
)

func TestValueColumnAppliesTheOffsetOfAnRFC3339Time(t *testing.T) {
	table := writableItemTable
	table.TimeFormat = config.FormatRFC3339
	f := startFleet(t, "CREATE TABLE items (id int PRIMARY KEY, value timestamp)", table)
	for _, value := range []string{"2024-02-29T10:00:00+02:00", "2024-02-29 08:00:00"} {
		f.write("item:1", value, frontend.StatusOK)
		f.expectQueryResult("SELECT value FROM items", "2024-02-29 08:00:00")
	}
	f.write("item:1", "02/03/2024", frontend.StatusInvalid)
}

func TestValueMayRepeatTheIdentityOfItsRow(t *testing.T) {
	f := startFleet(t, `CREATE TABLE items (sku text PRIMARY KEY, id int GENERATED ALWAYS AS IDENTITY, price int);
		INSERT INTO items (sku, price) VALUES ('a', 10), ('b', 20); ANALYZE items`,
		config.PostgresTable{Keys: "item:<sku>", Table: "items", Columns: []string{"*"}, Writes: config.WritesAll})
	f.write("item:b", `{"sku":"b","id":2,"price":21}`, frontend.StatusOK)
	f.write("item:b", `{"id":1,"price":22}`, frontend.StatusInvalid)
	f.write("item:b", `{"id":null,"price":23}`, frontend.StatusInvalid)
	f.write("item:b", `{"id":1}`, frontend.StatusInvalid)
	f.write("item:c", `{"id":9,"price":30}`, frontend.StatusInvalid)
	f.write("item:c", `{"price":31}`, frontend.StatusOK)
	f.expectQueryResult("SELECT string_agg(items::text, '' ORDER BY sku) FROM items", "(a,1,10)(b,2,21)(c,3,31)")
}
