package postgres

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/status"
)

const variantsSchema = `CREATE TABLE variant (id int PRIMARY KEY, product_id int NOT NULL, seller text NOT NULL DEFAULT 'a', price int DEFAULT 1);
	INSERT INTO variant (id, product_id) VALUES (10, 1), (9, 1), (-2, 1), (20, 2)`

var (
	variantTable = config.PostgresTable{Keys: "variant:{<id>}", Table: "variant", Columns: []string{"price"}, Writes: config.WritesAll}
	variantsList = config.PostgresTable{Keys: "variants:{<product_id>}", Table: "variant", List: "variant:{<id>}", MaxRows: 100}
)

func formatVariants(ids ...int) string {
	keys := make([]string, len(ids))
	for index, id := range ids {
		keys[index] = fmt.Sprintf(`"variant:{%d}"`, id)
	}
	return "[" + strings.Join(keys, ",") + "]"
}

func (f *testFleet) getQueriedKeyCount() float64 {
	return testutil.ToFloat64(f.backend.Metrics.QueriedKeys)
}

// expectListUnchanged checks that the node answers key with its last version, without a query.
func (f *testFleet) expectListUnchanged(key string) {
	f.Helper()
	last, queriedCount := f.lastResults[key], f.getQueriedKeyCount()
	if result := f.expectValue(key, formatValue(last)); result.Version != last.Version || f.getQueriedKeyCount() != queriedCount {
		f.Fatalf("%s has version %d after %v queried keys, expected version %d and none", key, result.Version, f.getQueriedKeyCount()-queriedCount, last.Version)
	}
}

func TestListOfATextParentFindsItsIndexWhenAllIdentifiersAreQuoted(t *testing.T) {
	const quoteAll = "; CREATE INDEX ON variant (seller); ALTER DATABASE postgres SET quote_all_identifiers = on"
	f := startFleet(t, variantsSchema+quoteAll, variantTable, config.PostgresTable{Keys: "offers:<seller>", Table: "variant", List: "variant:{<id>}"})
	f.expectValue("offers:a", formatVariants(-2, 9, 10, 20))
}

func TestListFollowsItsRows(t *testing.T) {
	sellers := config.PostgresTable{Keys: "sellers:<product_id>", Table: "variant", List: "seller:<seller>"}
	f := startFleet(t, variantsSchema+"; CREATE UNIQUE INDEX listed ON variant (id, product_id, seller); ALTER TABLE variant REPLICA IDENTITY USING INDEX listed", variantTable, variantsList, sellers)
	f.expectValue("variants:{1}", formatVariants(-2, 9, 10))
	f.expectValue("variants:{2}", formatVariants(20))
	f.expectValue("variants:{3}", absent)
	f.expectValue("variants:{x}", absent)
	f.expectValue("sellers:1", `["seller:a"]`)
	f.expectInvalidKey("variants:{01}", "variants:{1}")

	for _, identity := range []string{"", "ALTER TABLE variant REPLICA IDENTITY FULL;"} {
		f.execute(identity + "UPDATE variant SET price = price + 1")
		f.write("variant:{9}", `{"price":7}`, frontend.StatusOK)
		f.expectListUnchanged("variants:{1}")
		f.expectListUnchanged("sellers:1")
	}
	f.execute(`UPDATE variant SET seller = '<"b\>' WHERE id = 9`)
	f.expectValue("sellers:1", `["seller:<\"b\\>","seller:a"]`)
	f.expectListUnchanged("variants:{1}")

	f.execute("UPDATE variant SET product_id = 3 WHERE id = 9; UPDATE variant SET id = 11 WHERE id = 10")
	f.expectValue("variants:{1}", formatVariants(-2, 11))
	f.expectValue("variants:{3}", formatVariants(9))
	f.expectListUnchanged("variants:{2}")
	f.write("variant:{20}", absent, frontend.StatusOK)
	f.expectValue("variants:{2}", absent)

	for _, value := range []string{"[]", absent} {
		if result := f.write("variants:{1}", value, frontend.StatusInvalid); !strings.Contains(result.Reason, "is a list, which is read-only") {
			t.Errorf("the reason is %q, expected it to name the list", result.Reason)
		}
	}
	f.execute("INSERT INTO variant (id, product_id) SELECT generate_series(101, 200), 4")
	if result := f.submitUntilAccepted(frontend.Request{Key: []byte("variants:{4}"), IsStrict: true}); strings.Count(string(result.Value), ",") != 99 {
		t.Errorf("the list is %q (%s), expected 100 keys", result.Value, result.Reason)
	}
	f.execute("INSERT INTO variant (id, product_id) VALUES (201, 4)")
	f.expectValue("variants:{2}", absent) // The node now has the invalidation.
	f.expectInvalidKey("variants:{4}", "more than 100 rows")
	f.execute("DELETE FROM variant WHERE id > 102")
	f.expectValue("variants:{4}", formatVariants(101, 102))
	f.expectGapCount(0)
	f.execute("TRUNCATE variant")
	f.expectValue("variants:{4}", absent)
}

func TestFilteredListsBesideRowFamilies(t *testing.T) {
	live := config.PostgresTable{Keys: "live:{<product_id>}", Table: "variant", List: "variant:{<id>}", Where: "deleted_at IS NULL", MaxRows: 4}
	bySeller := config.PostgresTable{Keys: "sold:<seller>", Table: "variant", List: "variant:{<id>}", Where: "deleted_at IS NULL AND price > 0", MaxRows: 6}
	f := startFleet(t, variantsSchema+`; ALTER TABLE variant ADD deleted_at timestamptz, REPLICA IDENTITY FULL;
		INSERT INTO variant (id, product_id, seller, deleted_at) SELECT generate_series(100, 149), 1, 'b', now();
		CREATE INDEX ON variant (product_id); CREATE INDEX ON variant (product_id, seller) WHERE deleted_at IS NULL; ANALYZE variant`, variantTable, variantsList, live, bySeller)
	f.expectValue("live:{1}", formatVariants(-2, 9, 10))
	f.expectValue("sold:a", formatVariants(-2, 9, 10, 20))
	// Without a partial index, the rows outside the filter are read, and so count.
	f.expectInvalidKey("sold:b", "more than 6 rows")

	f.execute("UPDATE variant SET price = 5; DELETE FROM variant WHERE id = 149; UPDATE variant SET product_id = 2 WHERE id = 148")
	f.expectListUnchanged("live:{1}")
	f.expectListUnchanged("sold:a")
	f.execute("UPDATE variant SET price = 0 WHERE id = 10")
	f.expectListUnchanged("live:{1}")
	f.expectValue("sold:a", formatVariants(-2, 9, 20))
	f.execute("UPDATE variant SET deleted_at = now() WHERE id IN (9, 20); UPDATE variant SET deleted_at = NULL WHERE id = 100")
	f.expectValue("live:{1}", formatVariants(-2, 10, 100))
	f.expectValue("live:{2}", absent)
	f.expectValue("sold:a", formatVariants(-2))

	f.requireNoError(f.export("/export", host.ExportOptions{}))
	f.restartNodeFrom("/export")
	f.expectListUnchanged("live:{1}")
	f.expectListUnchanged("sold:a")
	catalog, family := f.openRowReader(), f.getMapping("live")
	if count := f.countRowsRead(catalog, true, func() {
		f.requireNoError(catalog.queryRows(t.Context(), family, family.BuildListLookup([][]string{{"1"}, {"2"}}, 10), func([][]byte) {}))
	}); count > 3 {
		t.Errorf("the lookup read %d rows, expected only the 3 in the partial index", count)
	}
	f.expectGapCount(0)
}

func TestMoveWithoutTheListsReplicaIdentityIsAGap(t *testing.T) {
	f := startFleet(t, variantsSchema, variantsList)
	f.expectValue("variants:{1}", formatVariants(-2, 9, 10))
	f.execute("ALTER TABLE variant REPLICA IDENTITY DEFAULT; UPDATE variant SET product_id = 2 WHERE id = 9; ALTER TABLE variant REPLICA IDENTITY FULL")
	f.expectValue("variants:{1}", formatVariants(-2, 10))
	f.expectValue("variants:{2}", formatVariants(9, 20))
}

func TestWarmAndExportFillLists(t *testing.T) {
	// Product p has p variants. The last three are oversized.
	f := startFleet(t, variantsSchema+`; TRUNCATE variant;
		INSERT INTO variant (id, product_id) SELECT 1000 * p + v, p FROM generate_series(1, 103) p, generate_series(1, p) v ORDER BY v`, variantsList)
	expectLocalLists := func() {
		t.Helper()
		queriedCount := f.getQueriedKeyCount()
		for product := 1; product <= 100; product++ {
			f.expectValue(fmt.Sprintf("variants:{%d}", product), f.execute(fmt.Sprintf(
				`SELECT '[' || string_agg('"variant:{' || id || '}"', ',' ORDER BY id) || ']' FROM variant WHERE product_id = %d`, product)))
		}
		if count := f.getQueriedKeyCount() - queriedCount; count != 0 {
			t.Errorf("the lists cost %v queried keys, expected none", count)
		}
		f.expectInvalidKey("variants:{101}", "more than 100 rows")
		f.expectInvalidKey("variants:{103}", "more than 100 rows")
	}
	f.awaitFamily("variants")
	f.execute("DELETE FROM variant WHERE id IN (5001, 103001)")
	f.expectValue("variants:{0}", absent)
	f.scanUntil(new(status.WarmRequest), isScanComplete)
	expectLocalLists()
	f.requireNoError(f.export("/export", host.ExportOptions{Preload: 1}))
	f.restartNodeFrom("/export")
	expectLocalLists()
}

func TestListsOfEveryTableShapeStayWithinTheirPermits(t *testing.T) {
	const maxRowCount = 85 // Some lists of a site have one more.
	var schema string
	var tables []config.PostgresTable
	for _, shape := range postgrestest.TableShapes {
		schema += shape.BuildSchema(600) + fmt.Sprintf(`CREATE INDEX ON %[1]s (site DESC); CREATE INDEX ON %[1]s (size, site, quantity);
			ALTER TABLE %[1]s REPLICA IDENTITY FULL;`, shape.Name)
		tables = append(tables,
			config.PostgresTable{Keys: shape.Name + ":<site>", Table: shape.Name, List: "row:<id>", MaxRows: maxRowCount},
			config.PostgresTable{Keys: shape.Name + "_sized:<site>:<size>", Table: shape.Name, List: "row:<id>", MaxRows: maxRowCount})
	}
	f := newFleet(t, schema+`DO 'DECLARE member regclass; BEGIN FOR member IN SELECT oid FROM pg_class WHERE relispartition AND relkind = ''r'' LOOP
		EXECUTE format(''ALTER TABLE %s REPLICA IDENTITY FULL'', member); END LOOP; END'`, "autovacuum = off").start(tables...)
	catalog := f.openRowReader()
	f.executeOn(catalog.conn, "SET random_page_cost = 1000") // rowSettings would replace a setting of the server.
	for index, settings := range tables {
		shape, family := postgrestest.TableShapes[index/2], f.awaitFamily(settings.GetFamily())
		limits, keys, expectedCounts := family.GetListLimits(), [][]string{}, map[string]int{}
		for _, site := range []string{"6", "1000", "0", "1", "5"} {
			keys = append(keys, []string{site, "1"}[:len(family.GetKeyFields())])
		}
		f.requireNoError(json.Unmarshal([]byte(f.execute(fmt.Sprintf(`SELECT json_object_agg(key, count) FROM (SELECT concat_ws(':', '%s', %s) AS key, count(*) FROM %s GROUP BY 1) lists`,
			settings.GetFamily(), []string{"site", "site, size"}[index%2], shape.Name))), &expectedCounts))
		for step, rowLimit := range []int{1, 50, 1000, 1, 50, 1000, 1, 50, 1000} {
			var rows []origin.Write
			lookup := family.BuildListLookup(keys, rowLimit)
			if step >= 6 {
				lookup = family.BuildUnlockedLookup(keys, rowLimit)
			} else if step >= 3 {
				lookup = family.BuildPrunedLookup(keys, rowLimit)
			}
			readCount := f.countRowsRead(catalog, shape.HasDeadRows(), func() {
				f.requireNoError(catalog.queryRows(t.Context(), family, lookup, func(texts [][]byte) { rows = append(rows, family.BuildWrite(texts)) }))
			})
			var expectedKeys []string
			permitCount := 0
			for _, columns := range keys {
				key := settings.GetFamily() + ":" + strings.Join(columns, ":")
				count := min(max(expectedCounts[key], 1), maxRowCount+1, rowLimit-len(expectedKeys))
				if expectedKeys, permitCount = append(expectedKeys, slices.Repeat([]string{key}, count)...), permitCount+count; count > maxRowCount || count > 0 && len(expectedKeys) == rowLimit {
					permitCount += limits.Overhead
				}
			}
			if !slices.EqualFunc(rows, expectedKeys, func(row origin.Write, key string) bool { return string(row.Key) == key }) || readCount > permitCount {
				t.Errorf("%d rows of %s took %d reads, expected %d rows in the order of the keys, and at most %d reads", len(rows), settings.Keys, readCount, len(expectedKeys), permitCount)
			}
		}
	}
}

// awaitOversizedList returns once the origin reports key as too large at the cost of one permit.
func (f *testFleet) awaitOversizedList(key string) {
	f.Helper()
	f.waitUntil("the origin remembers that "+key+" is too large", func() bool {
		result := f.backend.ReadRows([][]byte{[]byte(key)}, skipReservation)[0]
		return errors.Is(result.Err, cdc.ErrListTooLarge) && result.RowCount == 1
	})
}

func TestOversizedListIsReadOnceForEachVersion(t *testing.T) {
	f := startFleet(t, variantsSchema+"; INSERT INTO variant (id, product_id) SELECT generate_series(100, 200), 3", variantsList)
	f.awaitOversizedList("variants:{3}")
	queriedCount := f.getQueriedKeyCount()
	time.Sleep(1100 * time.Millisecond) // Only the error of a list with rows outside its filter expires.
	if f.expectInvalidKey("variants:{3}", "more than 100 rows"); f.getQueriedKeyCount() != queriedCount {
		t.Errorf("a later read queried %v rows, expected 0", f.getQueriedKeyCount()-queriedCount)
	}
	// Without a marker, the origin hears of the delete only during the read.
	resume := f.pauseBackend("backend_type = 'walsender'")
	f.execute("DELETE FROM variant WHERE id = 100")
	results := make(chan origin.ReadResult)
	go func() { results <- f.backend.ReadRows([][]byte{[]byte("variants:{3}")}, skipReservation)[0] }()
	time.Sleep(100 * time.Millisecond) // A read that starts later passes too.
	resume()
	if result := <-results; errors.Is(result.Err, cdc.ErrListTooLarge) {
		t.Errorf("the read after a delete has the error %v, expected the list or a refusal", result.Err)
	}
	f.expectValue("variants:{3}", f.execute(`SELECT '[' || string_agg('"variant:{' || id || '}"', ',' ORDER BY id) || ']' FROM variant WHERE product_id = 3`))
}

// The delete of a row outside the filter has no record.
func TestErrorOfAListWithTooManyRowsOutsideItsFilterExpires(t *testing.T) {
	live := config.PostgresTable{Keys: "live:{<product_id>}", Table: "variant", List: "variant:{<id>}", Where: "price > 0", MaxRows: 4}
	f := startFleet(t, variantsSchema+"; ALTER TABLE variant REPLICA IDENTITY FULL; INSERT INTO variant SELECT generate_series(100, 109), 2, 'a', 0", live)
	f.awaitOversizedList("live:{2}")
	f.execute("DELETE FROM variant WHERE price = 0")
	f.waitUntil("the list is readable", func() bool {
		return string(f.backend.ReadRows([][]byte{[]byte("live:{2}")}, skipReservation)[0].Row.Value) == formatVariants(20)
	})
}

// From PostgreSQL 18, a unique index can be a GiST, which has no order. Earlier versions have only the exclusion constraint.
func TestListDoesNotUseTheIndexOfATemporalKey(t *testing.T) {
	f := startFleet(t, `CREATE EXTENSION btree_gist; CREATE TABLE price (id int PRIMARY KEY, product_id int NOT NULL, period int4range NOT NULL);
		DO $$BEGIN EXECUTE 'ALTER TABLE price ADD ' || CASE WHEN current_setting('server_version_num')::int >= 180000
			THEN 'UNIQUE (product_id, period WITHOUT OVERLAPS)' ELSE 'EXCLUDE USING gist (product_id WITH =, period WITH &&)' END; END$$;
		INSERT INTO price VALUES (1, 1, '[1,2)'), (2, 1, '[2,3)')`,
		config.PostgresTable{Keys: "prices:<product_id>", Table: "price", List: "price:<id>"})
	f.expectQueryResult(`SELECT count(*)::text FROM pg_indexes WHERE tablename = 'price' AND indexdef LIKE '%btree (product_id)'`, "1")
	f.expectValue("prices:1", `["price:1","price:2"]`)
}
