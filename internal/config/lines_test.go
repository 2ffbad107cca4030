package config

import (
	"strings"
	"testing"
)

func TestTablesInsideAnArrayBelongToItsLastElement(t *testing.T) {
	const shard = "[[shards]]\n[shards.origin]\nhost = 'a'\n[[shards.log_replicas]]\nhost = 'b'\n"
	lines, problems := indexLines([]byte(strings.Repeat(shard, 2)))
	if len(problems) > 0 || lines["shards[1].origin.host"] != 8 || lines["shards[1].log_replicas[0].host"] != 10 {
		t.Errorf("lines are %v with the problems %v, expected the second shard's hosts on lines 8 and 10", lines, problems)
	}
}
