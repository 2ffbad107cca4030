package config

import (
	"strings"
	"testing"

	"example.com/lodestar/internal/security/pki"
)

func TestSpareFollowsTheReplicasOfItsShard(t *testing.T) {
	text := strings.Replace(readShardedFile(t), "[cache]", "log_spare = { region = 'eu', host = '10.0.1.99' }\n[cache]", 1)
	fleet, err := loadText(t, t.TempDir(), text)
	if err != nil {
		t.Fatal(err)
	}
	first, second := fleet.ListShards()[0], fleet.ListShards()[1]
	if servers := second.ListServers(pki.RoleLog); first.Log.HasSpare() || len(servers) != 4 || servers[3].Name != "log-s1-3" || servers[3].RPCAddr != "10.0.1.99:7422" {
		t.Errorf("log servers of shard 1 = %+v, expected the spare last, and none in shard 0", servers)
	}
}

func TestLoadNamesAWrongSpare(t *testing.T) {
	sharded := readShardedFile(t)
	for _, test := range []struct{ text, expectedError string }{
		{strings.Replace(validFile, "[log]", "[log]\nspare = { region = 'eu', host = 'a' }", 1), ":7: log.replicas is a list of 2, expected at least 3, because log.spare is set"},
		{strings.Replace(sharded, "[cache]", "log_spare.host = 'a'\n[cache]", 1), `:29: shards[1].log_spare.region is ""`},
		{strings.Replace(sharded, "[cache]", "[log]\nspare.host = 'a'\n[cache]", 1), `:30: log.spare is "a", expected it to be omitted`},
	} {
		if _, err := loadText(t, t.TempDir(), test.text); err == nil || !strings.Contains(err.Error(), FileName+test.expectedError) {
			t.Errorf("error = %v, expected %q", err, test.expectedError)
		}
	}
}
