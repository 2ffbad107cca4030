package pgmodel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/security/pki"
)

const (
	// ordinaryKeyCount is small, so that rows often compete for a key. It is also the number of IDs.
	ordinaryKeyCount = 12
	changesPerStep   = 120

	ordinarySchema = `
		CREATE TABLE product (id int PRIMARY KEY, slug int NOT NULL UNIQUE, name text, body text, deleted_at timestamptz);
		CREATE TABLE variant (id int PRIMARY KEY, sku int UNIQUE, name text); ALTER TABLE variant REPLICA IDENTITY FULL;
		CREATE TABLE level (id serial PRIMARY KEY, item int NOT NULL, name text, deleted_at timestamptz); CREATE UNIQUE INDEX ON level (item) WHERE deleted_at IS NULL;
		CREATE TABLE stock (id int PRIMARY KEY, quantity int, allocated int DEFAULT 0, available int GENERATED ALWAYS AS (quantity - allocated) STORED);
		ALTER TABLE product ALTER body SET STORAGE EXTERNAL; ALTER SEQUENCE level_id_seq RESTART 1000; GRANT USAGE ON SEQUENCE level_id_seq TO lodestar;
		CREATE PUBLICATION other FOR TABLE variant, stock`
)

// ordinaryFamily maps the keys name:1 to name:ordinaryKeyCount.
type ordinaryFamily struct{ name, table, keyColumn, valueColumn, filter, writes string }

var ordinaryFamilies = []ordinaryFamily{
	{"product", "product", "id", "name", "deleted_at IS NULL", "update"},
	{"slug", "product", "slug", "body", "deleted_at IS NULL", "none"},
	{"variant", "variant", "id", "sku", "", "none"},
	{"sku", "variant", "sku", "name", "", "update"},
	{"level", "level", "item", "name", "deleted_at IS NULL", "all"},
	{"available", "stock", "id", "available", "", "none"},
	{"sellable", "stock", "id", "quantity", "available > 0", "none"},
}

// In ordinaryChanges, each # stands for a random key or ID, and each @ for a new token. A change that violates a constraint is rolled back.
var ordinaryChanges = []string{
	"INSERT INTO product VALUES (#, #, '@', repeat('@', 400))", "UPDATE product SET name = '@' WHERE id = #", "UPDATE product SET slug = # WHERE id = #",
	"UPDATE product SET deleted_at = CASE WHEN deleted_at IS NULL THEN now() END WHERE id IN (#, #)", "DELETE FROM product WHERE id = # AND slug < #",
	"UPDATE product SET slug = -slug; UPDATE product SET slug = -slug % 12 + 1",
	"INSERT INTO variant VALUES (#, #, '@')", "UPDATE variant SET sku = NULL WHERE id = #", "UPDATE variant SET sku = #, name = '@' WHERE id = #", "DELETE FROM variant WHERE id = #",
	"UPDATE variant SET sku = -sku; UPDATE variant SET sku = 13 + sku",
	"INSERT INTO level VALUES (#, #, '@')", "INSERT INTO level (item, name, deleted_at) VALUES (#, '@', now())", "UPDATE level SET name = '@' WHERE item = #",
	"UPDATE level SET deleted_at = now() WHERE item = #", "UPDATE level SET deleted_at = NULL WHERE id % 12 + 1 = #", "UPDATE level SET item = # WHERE id % 12 + 1 = #",
	"DELETE FROM level WHERE item = # AND id % 2 = # % 2",
	"INSERT INTO stock VALUES (#, @)", "UPDATE stock SET allocated = quantity - # + 4 WHERE id = #", "UPDATE stock SET quantity = @ WHERE id = #", "DELETE FROM stock WHERE id = #",
}

// ordinaryModel makes every change in one goroutine, and samples all keys in SQL after each.
type ordinaryModel struct {
	*countedFleet
	families []ordinaryFamily
	keys     []string
	random   *rand.Rand
	conn     *pgconn.PgConn
	// seenValues holds each value that a family's keys have had.
	seenValues map[string]map[string]bool
}

func listOrdinaryMappings(families []ordinaryFamily) (mappings []map[string]any) {
	for _, f := range families {
		mappings = append(mappings, map[string]any{"keys": f.name + ":<" + f.keyColumn + ">", "table": f.table, "value_column": f.valueColumn, "where": f.filter, "writes": f.writes})
	}
	return mappings
}

func (m *ordinaryModel) sampleValues() {
	var queries []string
	for _, f := range m.families {
		queries = append(queries, fmt.Sprintf("ARRAY(SELECT coalesce((SELECT %s::text FROM %s WHERE %s = requested AND %s), '%s') FROM generate_series(1, %d) requested)",
			f.valueColumn, f.table, f.keyColumn, cmp.Or(f.filter, "true"), valueAbsent, ordinaryKeyCount))
	}
	startedAt := time.Now()
	text, err := queryText(m.t.Context(), m.conn, "SELECT array_to_string("+strings.Join(queries, " || ")+", '|')")
	requireNoError(m.t, err)
	values := strings.Split(text, "|")
	m.client.oracle.recordValues(m.keys, values, startedAt, time.Now())
	for index, value := range values {
		m.seenValues[m.families[index/ordinaryKeyCount].name][value] = true
	}
}

func (m *ordinaryModel) drawKey() string { return strconv.Itoa(1 + m.random.IntN(ordinaryKeyCount)) }

func (m *ordinaryModel) drawChange() string {
	change := pickOne(m.random, ordinaryChanges...)
	for strings.ContainsAny(change, "#@") {
		change = strings.Replace(strings.Replace(change, "#", m.drawKey(), 1), "@", m.client.tokens.takeToken(), 1)
	}
	return "DO $$BEGIN " + change + "; EXCEPTION WHEN unique_violation THEN END$$;"
}

// writeKey requires that an acknowledged write is what SQL then shows, and that any other is not.
func (m *ordinaryModel) writeKey() {
	key, value := pickOne(m.random, "product:", "sku:", "level:")+m.drawKey(), m.client.tokens.takeToken()
	arguments := pickOne(m.random, []any{"SET", key, value}, []any{"SET", key, value, "XX"}, []any{"DEL", key})
	err := m.client.drawServer().Do(m.t.Context(), arguments...).Err()
	m.sampleValues()
	switch current := m.client.oracle.listCurrentValues([]string{key})[0]; {
	case isErrorReply(err, "UNKNOWN "):
		m.client.oracle.recordUnknownWrite(m.keys, value, valueAbsent)
	case arguments[0] == "DEL" && err == nil && current != valueAbsent, arguments[0] == "SET" && (err == nil) != (current == value):
		m.t.Fatalf("%v returned %v, and SQL then shows %s", arguments, err, current)
	}
}

func (m *ordinaryModel) changeRows(hasWrites bool) {
	for range changesPerStep {
		if hasWrites && m.random.IntN(6) == 0 {
			m.writeKey()
		}
		var statements string
		for range 1 + m.random.IntN(4) {
			statements += m.drawChange()
		}
		_, err := queryText(m.t.Context(), m.conn, statements)
		requireNoError(m.t, err)
		m.sampleValues()
		_ = clock.Sleep(m.t.Context(), 2*time.Millisecond) // Reads then see most states.
	}
}

func (m *ordinaryModel) restartProcesses(role pki.Role, isWiped bool) {
	for _, process := range m.listProcesses(role) {
		requireNoError(m.t, process.Kill(m.t.Context()))
		if isWiped {
			requireNoError(m.t, process.WipeDisk())
		}
	}
	m.changeRows(false)
	requireNoError(m.t, m.startProcesses(m.processes...))
}

// runDuringChanges runs a command of the executable.
func (m *ordinaryModel) runDuringChanges(arguments ...string) {
	result := make(chan error, 1)
	go func() {
		result <- retryUntilTimeout(m.t.Context(), recoveryTimeout, func() error { return m.runCommand(m.t.Context(), arguments...) })
	}()
	m.changeRows(false)
	requireNoError(m.t, <-result)
}

func (m *ordinaryModel) changeFilters() {
	m.families[0].filter, m.families[3].filter, m.families[4].filter = "deleted_at IS NOT NULL", "id < 7", "deleted_at IS NULL AND item <> 3"
	requireNoError(m.t, m.writeConfig(listOrdinaryMappings(m.families)))
	m.requireCommand("reload")
	m.sampleValues()
}

func TestOrdinarySchemasMatchSQL(t *testing.T) {
	runOnEachVersion(t, ordinarySchema, listOrdinaryMappings(ordinaryFamilies), func(t *testing.T, f *countedFleet) {
		m := &ordinaryModel{countedFleet: f, families: slices.Clone(ordinaryFamilies), random: rand.New(rand.NewPCG(*firstSeed, 0)), seenValues: map[string]map[string]bool{}}
		for _, family := range m.families {
			m.seenValues[family.name] = map[string]bool{}
			for id := range ordinaryKeyCount {
				m.keys = append(m.keys, fmt.Sprint(family.name, ":", id+1))
			}
		}
		var err error
		m.conn, err = connectTo(t.Context(), f.primary)
		requireNoError(t, err)
		defer m.conn.Close(t.Context())
		m.sampleValues()

		ctx, cancel := context.WithCancel(t.Context())
		var reader sync.WaitGroup
		var strictPassCount atomic.Int64
		defer reader.Wait()
		defer cancel()
		reader.Go(func() {
			for isStrict := true; clock.Sleep(ctx, time.Millisecond) == nil; isStrict = !isStrict {
				if f.client.readKeys(ctx, f.client.drawServer(), m.keys, isStrict) == nil && isStrict {
					strictPassCount.Add(1)
				}
			}
		})
		// checkReads waits for a strict read of every key that starts after its call.
		checkReads := func() {
			expectedCount := strictPassCount.Load() + 2
			requireNoError(t, retryUntilTimeout(ctx, recoveryTimeout, func() error {
				if strictPassCount.Load() < expectedCount {
					return errors.New("some keys are refused")
				}
				return nil
			}))
			sampledAt := time.Now()
			m.sampleValues()
			_, err := f.client.oracle.checkReads(sampledAt)
			requireNoError(t, err)
		}
		for _, step := range []func(){
			func() {},
			func() { m.restartProcesses(pki.RoleOrigin, false) },
			func() { m.restartProcesses(pki.RoleCache, true); m.runDuringChanges("warm") },
			func() { m.runDuringChanges("export", "--output", filepath.Join(t.TempDir(), "export")) },
			m.changeFilters,
		} {
			step()
			checkReads()
			m.changeRows(true)
			checkReads()
		}
		for _, name := range slices.Sorted(maps.Keys(m.seenValues)) {
			if count := len(m.seenValues[name]); count < ordinaryKeyCount/2 {
				t.Errorf("family %s had %d distinct values, expected at least %d", name, count, ordinaryKeyCount/2)
			}
		}
	})
}
