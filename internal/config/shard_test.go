package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/security/pki"
)

func readShardedFile(t *testing.T) string {
	t.Helper()
	content, err := os.ReadFile("../../deploy/lodestar-shards.toml")
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestViewHasOneShardsPartOfTheFleet(t *testing.T) {
	directory := t.TempDir()
	text := strings.Replace(readShardedFile(t), "[cache]", `postgres = { url = "postgres://second/shop", password_file = "second" }
[origin.postgres]
url = "postgres://first/shop"
tables = [{ keys = "price:<id>", table = "products", value_column = "price" }]
[cache]`, 1)
	fleet, err := loadText(t, directory, text)
	if err != nil {
		t.Fatal(err)
	}
	first, second := fleet.ListShards()[0], fleet.ListShards()[1]
	if origin := second.GetOrigin(); origin.Name != "origin-s1" || origin.RPCAddr != "10.0.0.12:7412" || len(second.ListServers()) != 9 {
		t.Errorf("servers of shard 1 = %+v, expected its own 9", second.ListServers())
	}
	if second.Origin.Budget != 20000 || second.Cache.InitialNodes != 2 || second.GetShardCount() != 2 {
		t.Errorf("shard 1 = %+v, expected half of the budget and of the nodes", second)
	}
	if database := first.Origin.Postgres; database.URL != "postgres://first/shop" || database.GetSlot() != "lodestar_s0" || database.CountShards() != 1 {
		t.Errorf("database of shard 0 = %+v, expected the common one with a slot of its own", database)
	}
	if database := second.Origin.Postgres; database.URL != "postgres://second/shop" || database.PasswordFile != filepath.Join(directory, "second") {
		t.Errorf("database of shard 1 = %+v, expected its own", database)
	}
	if hosts := fleet.ListCertificateHosts()[pki.RoleLog]; !slices.Contains(hosts, "10.0.1.11") || !slices.Contains(hosts, "10.0.1.13") {
		t.Errorf("hosts of the log's certificate = %v, expected those of both shards", hosts)
	}
}

func TestLoadNamesTheWrongSettingOfAShard(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedError string }{
		{"40000", "1", ":6: origin.budget is 1, expected at least 2 with 2 shards"},
		{"= 256", "= 1", ":3: partitions is 1, expected at least 2 with 2 shards"},
		{"initial_nodes = 4", "initial_nodes = 1", ":31: cache.initial_nodes is 1, expected 0, or at least 2"},
		{"10.0.1.13", "10.0.1.11", ":24: shards[1].log_replicas[1].http_port is 7421, expected a port that is free on its host, but shards[0].log_replicas[1].http_port on line 15"},
		{"[origin]", "[origin]\nserver.host = 'a'", `:6: origin.server is "a", expected it to be omitted`},
		{"[cache]", "[[shards]]\n[cache]", ":29: shards[2].log_replicas is a list of 0"},
		{"[cache]", "postgres.url = 'postgres://a/b'\n[cache]", ":29: shards[1].postgres is set without [origin.postgres]"},
		{"[cache]", "postgres.url = 'postgres://a:b@c/d'\n[cache]", ":29: shards[1].postgres.url has a password"},
		{"[cache]", strings.Repeat("[[shards]]\n", 63) + "[cache]", ":1: shards is a list of 65, expected at most 64"},
	} {
		_, err := loadText(t, t.TempDir(), strings.Replace(readShardedFile(t), test.original, test.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), FileName+test.expectedError) {
			t.Errorf("with %.40q, error = %v, expected %q", test.replacement, err, test.expectedError)
		}
	}
}
