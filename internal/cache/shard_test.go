package cache

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// firstShard does not contain priceKey. The mock backend would answer it all the same.
var firstShard = keyspace.ShardCount(2).GetShard(0)

func TestKeyOfAnotherShardIsRefused(t *testing.T) {
	f := startFleet(t, 1)
	node := f.nodes["r0-0"]
	node.options.Shard = firstShard
	for _, refused := range []*call{node.get(priceKey), node.getPriceStrictly(), node.setPrice()} {
		if code := refused.expectStatus(frontend.StatusRefused).Code; code != frontend.RefusalWrongShard {
			t.Errorf("refusal code = %v, expected %v", code, frontend.RefusalWrongShard)
		}
	}
	f.expectOriginReads(0)
}

func TestForwardedKeyOfAnotherShardStartsNoFill(t *testing.T) {
	f := startFleet(t, 1)
	owner := f.nodes["r0-0"]
	owner.options.Shard = firstShard
	f.nodes["r0-1"].get(priceKey).wait()
	if _, isResident := owner.partitions.ObserveLocal(owner.partitions.locateKey([]byte(priceKey)), keyspace.HashKey([]byte(priceKey)), []byte(priceKey)); isResident {
		t.Error("the owner holds a key of another shard")
	}
}

func TestLogOfAnotherShardStopsTheNode(t *testing.T) {
	f := startFleet(t, 1)
	var failure error
	node := f.nodes["r0-0"]
	node.options.Shard, node.options.OnFatal = firstShard, func(err error) { failure = err }
	f.assign(1, placement.NoNode)
	f.run(time.Second)
	if failure == nil || !strings.Contains(failure.Error(), "shard 0 of 2, and its log replicas serve shard 0 of 1") {
		t.Errorf("fatal error = %v, expected one that names both shards", failure)
	}
}
