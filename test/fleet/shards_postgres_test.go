package fleet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

const (
	productsTable   = "CREATE ROLE lodestar LOGIN; CREATE TABLE products (id bigint PRIMARY KEY, price text);"
	productsMapping = "[origin.postgres]\nurl = %q\n[[origin.postgres.tables]]\nkeys = 'price:{<id>}'\ntable = 'products'\nvalue_column = 'price'\nwrites = 'update'\n"
)

// waitForState reads key through the gateway until it has the expected value, or is absent if that is empty.
func (f *operatedFleet) waitForState(key, expected string) (state storedKey) {
	f.Helper()
	waitUntil(f.T, fmt.Sprintf("%s is %q", key, expected), func() bool {
		state, _ = exchangeKey(f.T, f.processes["gateway-r0-0"], http.MethodGet, key, "")
		return string(state.Value) == expected
	})
	return state
}

func (f *operatedFleet) expectLaterVersion(key, expected string, earlier uint64) uint64 {
	f.Helper()
	state, _ := exchangeKey(f.T, f.processes["gateway-r0-0"], http.MethodGet, key, "")
	if string(state.Value) != expected || state.Version <= earlier {
		f.Errorf("%s = %v, expected %q at a version above %d", key, state, expected, earlier)
	}
	return state.Version
}

func TestShardsShareADatabase(t *testing.T) {
	acquireFleetSlot(t)
	server, path := postgrestest.StartForTest(t), filepath.Join(t.TempDir(), "shop.toml")
	executeSQL(t, server, productsTable+"INSERT INTO products SELECT id, 'first' FROM generate_series(2, 101) AS id")
	writeTextFile(t, path, fmt.Sprintf(productsMapping, server.GetURLFor("lodestar")))
	runLodestar(t, "postgres-setup", "--config", path, "--shards=2", "--apply", "--admin-url", server.GetURL())
	flags := []string{"--postgres-config", path, "--gateways-per-region=1", "--preload=1"}
	f, up := startShardedFleet(t, flags...)
	if count := f.waitUntilReady().Regions[0].EntryCount; count != 100 {
		t.Errorf("the nodes hold %d entries, expected each of the 100 rows once", count)
	}

	executeSQL(t, server, "UPDATE products SET price = 'second'")
	// The row moves from the first shard to the second.
	executeSQL(t, server, "UPDATE products SET id = 1 WHERE id = 2")
	f.waitForState(firstShardKey, "")
	f.waitForState(secondShardKey, "second")
	if origins := f.waitUntilReady().GetOrigins(); origins[0].CommittedIndex+origins[1].CommittedIndex != 102 {
		t.Errorf("the logs have %d and %d records, expected each of the 102 changes once", origins[0].CommittedIndex, origins[1].CommittedIndex)
	}
	f.waitForOutput("", "set", secondShardKey, "third")
	version := f.waitForState(secondShardKey, "third").Version

	f.editConfig(func(fleet *config.Fleet) {
		fleet.Origin.Postgres.Tables = append(fleet.Origin.Postgres.Tables, config.PostgresTable{Keys: "item:{<id>}", Table: "products", ValueColumn: "price"})
	})
	f.expectResult(true, "", "reload")
	f.waitForOutput("^third$", "get", "item:{1}")
	f.waitForOutput("^second$", "get", "item:{3}")
	up.stopWithSignal(syscall.SIGTERM, "")

	for _, name := range []string{"origin-s1", "log-s1-0", "log-s1-1", "log-s1-2"} {
		requireSuccess(t, os.RemoveAll(f.processes[name].DataDir))
	}
	executeSQL(t, server, "UPDATE products SET price = 'fourth'")
	runLodestar(t, "create-log", "--budget=40000", "--dir", f.directory, "--shard=1", "--adopt-slot")
	up, f.processes = startUp(t, f.directory, flags...)
	f.waitForState("price:{3}", "fourth")
	version = f.expectLaterVersion(secondShardKey, "fourth", version)
	up.stopWithSignal(syscall.SIGTERM, "")

	// docs/operate/shards.md changes the shard count in this way.
	f.editConfig(func(fleet *config.Fleet) { fleet.Shards = fleet.Shards[:1] })
	runLodestar(t, "postgres-setup", "--dir", f.directory, "--apply", "--admin-url", server.GetURL())
	runLodestar(t, "create-log", "--budget=40000", "--dir", f.directory, "--shard=0")
	layoutPath := filepath.Join(f.directory, "data", "layout.json")
	writeTextFile(t, layoutPath, strings.Replace(readTextFile(t, layoutPath), `"shards": 2`, `"shards": 1`, 1))
	executeSQL(t, server, "UPDATE products SET price = 'fifth'")
	_, f.processes = startUp(t, f.directory, flags...)
	f.expectLaterVersion(secondShardKey, "fifth", version)
}

func TestShardsHaveADatabaseEach(t *testing.T) {
	acquireFleetSlot(t)
	first, second, path := postgrestest.StartForTest(t), postgrestest.StartForTest(t), filepath.Join(t.TempDir(), "shop.toml")
	executeSQL(t, first, productsTable+"INSERT INTO products VALUES (2, 'first'), (1, 'misplaced')")
	executeSQL(t, second, productsTable+"INSERT INTO products VALUES (1, 'second')")
	writeTextFile(t, path, fmt.Sprintf(productsMapping+"[[shards]]\n[[shards]]\npostgres.url = %q\n", first.GetURLFor("lodestar"), second.GetURLFor("lodestar")))
	startLodestar(t, "postgres-setup", "--config", path, "--apply", "--admin-url", first.GetURL()).expectExit("add --shard")
	runLodestar(t, "postgres-setup", "--config", path, "--apply", "--admin-url", first.GetURL(), "--shard=0")
	runLodestar(t, "postgres-setup", "--config", path, "--apply", "--admin-url", second.GetURL(), "--shard=1")
	f, _ := startShardedFleet(t, "--postgres-config", path, "--gateways-per-region=1")
	f.waitForState(firstShardKey, "first")
	f.waitForState(secondShardKey, "second")

	f.waitForOutput("", "set", secondShardKey, "written")
	if price := executeSQL(t, second, "SELECT price FROM products"); price != "written" {
		t.Errorf("the second database has %q, expected the write of its shard's key", price)
	}
	executeSQL(t, first, "UPDATE products SET price = 'updated'")
	f.waitForState(firstShardKey, "updated")
	expectValue(t, f.processes["gateway-r0-0"], secondShardKey, "written")
}
