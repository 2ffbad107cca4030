package admission

import (
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
)

func TestKeyOfAnotherShardUsesNoPermit(t *testing.T) {
	f := startTestFleet(t, 1200)
	for _, server := range f.servers {
		server.options.Shard = keyspace.ShardCount(2).GetShard(0)
	}
	client := f.startClient("r0")
	own, foreign := client.fetchKey("price:{2}"), client.fetchKey("price:{1}")
	f.world.Run(time.Second)
	f.checkHit(own, localRoundTrip)
	f.checkRefusal(foreign, refusalWrongShard, localRoundTrip)
	f.checkReadCount(1)
}
