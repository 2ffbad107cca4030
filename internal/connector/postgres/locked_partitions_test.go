package postgres

import (
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

func TestManyMissesOfALockedPartitionRefuseNoMissOfAnother(t *testing.T) {
	const rowCount = 300
	lockedByShape := map[string]string{"hashed": "hashed_3", "hashed_mixed": "hashed_mixed_0", "ranged": "ranged_200", "defaulted": "defaulted_200", "nested": "nested_c", "soft_deleted_hashed": "soft_deleted_hashed_1"}
	var schema string
	var shapes []postgrestest.TableShape
	tables := []config.PostgresTable{{Keys: "list:<id>", Table: "ranged_hashed", List: "row:<site>"}}
	for _, shape := range postgrestest.AllTableShapes {
		if lockedByShape[shape.Name] != "" {
			shapes = append(shapes, shape)
			tables = append(tables, config.PostgresTable{Keys: shape.GetKeyTemplate(), Table: shape.Name, ValueColumn: "quantity", Where: shape.Where})
		}
		if lockedByShape[shape.Name] != "" || shape.Name == "ranged_hashed" {
			schema += shape.BuildSchema(rowCount)
		}
	}
	f := startFleet(t, schema, tables...)
	f.awaitFamily("list")
	// expectOnlyLockedKeysRefused takes expressions for each row's key and value.
	expectOnlyLockedKeysRefused := func(table, partition, key, value, lock string) {
		rows := strings.Fields(f.execute(fmt.Sprintf(`SELECT string_agg(concat_ws('|', %s, CASE WHEN tableoid IN (SELECT relid FROM pg_partition_tree('%s')) THEN 'locked' ELSE %s::text END), ' ' ORDER BY id DESC)
			FROM %s WHERE size IS NOT NULL`, key, partition, value, table)))
		keys := make([][]byte, len(rows))
		for index, row := range rows {
			keys[index] = []byte(strings.Split(row, "|")[0])
		}
		conn := f.connect()
		f.executeOn(conn, "BEGIN; "+lock+partition)
		// The first read meets the lock, and the second follows its failure.
		for range 2 {
			for index, result := range f.backend.ReadRows(keys, skipReservation) {
				found := string(result.Row.Value)
				if hasCode(result.Err, codeLockNotAvailable) {
					found = "locked"
				}
				if string(keys[index])+"|"+found != rows[index] {
					t.Fatalf("%s is %q with the error %v, expected %s", keys[index], found, result.Err, rows[index])
				}
			}
		}
		f.executeOn(conn, "ROLLBACK")
	}
	for index, shape := range shapes {
		key := fmt.Sprintf("concat_ws(':', '%s', %s)", shape.Name, strings.Join(shape.KeyColumns, ", "))
		lock := "LOCK "
		if index == 0 {
			lock = "REINDEX TABLE " // It locks only the indexes against reads.
		}
		expectOnlyLockedKeysRefused(shape.Name, lockedByShape[shape.Name], key, "quantity", lock)
	}
	expectOnlyLockedKeysRefused("ranged_hashed", "ranged_hashed_b_1", "'list:' || id", `format('["row:%s"]', site)`, "LOCK ")
}
